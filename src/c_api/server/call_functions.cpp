// The functions that a tw_call_handler calls.
#include <algorithm>
#include <limits>

#include "c_api/server/server_handle.h"
#include "common/byte_stream.h"
#include "runtime/game/viewer_masks.h"

using namespace tickwire;
using namespace tickwire::c_api;

static_assert(TW_AUDIENCE_PLAYER == static_cast<int>(Audience::Kind::kPlayer));
static_assert(TW_LOG_ERROR == static_cast<int>(LogLevel::kError));

namespace {

using Scope = tw_server::Scope;

constexpr std::size_t kMaxGroup = std::numeric_limits<GroupId>::max();

// Returns `body(const MatchInfo&)`.
template <class Body>
tw_status read_match_info(tw_server* server, Body body) {
  return run_scoped_call(
      server, [&](const Scope&) { return server->match_info.has_value(); }, "or after TW_CALL_LOAD",
      [&] { return body(*server->match_info); });
}

// Returns `body(const World&)`.
template <class Body>
tw_status read_world(tw_server* server, Body body) {
  return run_scoped_call(
      server, [](const Scope& scope) { return scope.world != nullptr; },
      "a tick call or TW_CALL_RESTORE", [&] { return body(*server->scope.world); });
}

// Returns `body(TickContext&)`.
template <class Body>
tw_status use_context(tw_server* server, Body body) {
  return run_scoped_call(
      server, [](const Scope& scope) { return scope.context != nullptr; },
      "a tick call (TW_CALL_START to TW_CALL_LEVEL_OUTCOME)",
      [&] { return body(*server->scope.context); });
}

// Returns `body(World&)`.
template <class Body>
tw_status change_world(tw_server* server, Body body) {
  return use_context(server, [&](TickContext& context) { return body(context.get_world()); });
}

bool is_in_handler(const Scope& scope) { return scope.kind >= 0; }

auto match_kind(int32_t kind) {
  return [kind](const Scope& scope) { return scope.kind == kind; };
}

template <class Number>
Status check_range(std::string_view name, Number value, std::size_t max) {
  if (std::cmp_less(value, 0) || std::cmp_greater(value, max)) {
    return make_error(StatusCode::kInvalidArgument, "{} ({}) must be from 0 to {}", name, value,
                      max);
  }
  return {};
}

Status check_player(const World& world, uint32_t player, std::string_view name = "player") {
  return check_range(name, player, world.get_layout().viewer_capacity - 1);
}

Status check_bytes(const void* bytes, size_t size, std::size_t max_size) {
  TICKWIRE_REQUIRE_POINTER(bytes, size);
  return check_range("size", size, max_size);
}

Status check_object_option(const World& world, tw_object_id id, bool TypeOptions::* option,
                           std::string_view option_name) {
  TICKWIRE_RETURN_IF_ERROR(check_object(world, id));
  return check_type_option(world.get_schema().get_type(world.get_type(from_c_id(id))), option,
                           option_name);
}

// Returns the default value, which gives the type.
Result<const ParameterValue*> find_parameter(const tw_server& server, const char* name,
                                             bool is_string) {
  TICKWIRE_REQUIRE_POINTER(name);
  const auto spec = std::ranges::find(server.game.parameters, name, &ParameterSpec::name);
  if (spec == server.game.parameters.end() ||
      std::holds_alternative<std::string>(spec->default_value) != is_string) {
    return make_error(StatusCode::kNotFound, "name (\"{}\") is not a {} parameter of the game file",
                      name, is_string ? "string" : "number or boolean");
  }
  return &spec->default_value;
}

}  // namespace

tw_status tw_server_get_match_info(tw_server* server, tw_match_info* out_info) {
  return read_match_info(server, [&](const MatchInfo& info) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_info);
    *out_info = {info.match_id.c_str(), static_cast<uint32_t>(info.player_capacity),
                 info.tick_rate};
    return {};
  });
}

tw_status tw_server_get_number_parameter(tw_server* server, const char* name, double* out_value) {
  return read_match_info(server, [&](const MatchInfo& info) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_value);
    const auto value = find_parameter(*server, name, /*is_string=*/false);
    TICKWIRE_RETURN_IF_ERROR(value);
    *out_value = std::holds_alternative<bool>(**value)
                     ? static_cast<double>(info.parameters.get_bool(name))
                     : info.parameters.get_number(name);
    return {};
  });
}

tw_status tw_server_get_string_parameter(tw_server* server, const char* name,
                                         const char** out_value) {
  return read_match_info(server, [&](const MatchInfo& info) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_value);
    TICKWIRE_RETURN_IF_ERROR(find_parameter(*server, name, /*is_string=*/true));
    *out_value = info.parameters.get_string(name).c_str();
    return {};
  });
}

tw_status tw_server_fail(tw_server* server, const char* message) {
  return run_scoped_call(server, is_in_handler, "the handler", [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(message);
    server->failure = server->failure.value_or(message);
    return {};
  });
}

tw_status tw_server_exit_out_of_memory(tw_server* server) {
  return run_server_call(server,
                         [&]() -> Status { server->channel.connection.exit_out_of_memory(); });
}

tw_status tw_server_save(tw_server* server, const void* bytes, size_t size) {
  return run_scoped_call(server, match_kind(TW_CALL_SAVE), "TW_CALL_SAVE", [&]() -> Status {
    Bytes& saved = *server->scope.saved_state;
    TICKWIRE_RETURN_IF_ERROR(check_bytes(bytes, size, kMaxSavedStateBytes - saved.size()));
    ByteWriter(saved).write_bytes(to_bytes(bytes, size));
    return {};
  });
}

tw_status tw_server_set_command_reply(tw_server* server, const void* bytes, size_t size) {
  return run_scoped_call(
      server, match_kind(TW_CALL_BACKEND_COMMAND), "TW_CALL_BACKEND_COMMAND", [&]() -> Status {
        TICKWIRE_RETURN_IF_ERROR(check_bytes(bytes, size, kMaxCommandReplyBytes));
        server->scope.context->set_command_reply(to_string_view(to_bytes(bytes, size)));
        return {};
      });
}

tw_status tw_server_complete_preload(tw_server* server) {
  return run_scoped_call(server, match_kind(TW_CALL_PRELOAD_LEVEL), "TW_CALL_PRELOAD_LEVEL", [&] {
    *server->scope.is_preloaded = true;
    return Status();
  });
}

tw_status tw_server_spawn_predicted(tw_server* server, uint32_t type_index, tw_object_id* out_id) {
  return run_scoped_call(server, match_kind(TW_CALL_INPUT), "TW_CALL_INPUT", [&] {
    return spawn_object(server->scope.input->world, server->scope.input, type_index, out_id);
  });
}

tw_status tw_server_list_objects(tw_server* server, uint32_t type_index, tw_object_id* out_ids,
                                 size_t capacity, size_t* out_count) {
  return read_world(server, [&](const World& world) {
    return list_objects(world, type_index, out_ids, capacity, out_count);
  });
}

tw_status tw_server_read_numbers(tw_server* server, tw_field field, const tw_object_id* ids,
                                 size_t count, double* out_values) {
  return read_world(server, [&](const World& world) {
    return read_numbers(world, field, ids, count, out_values);
  });
}

tw_status tw_server_read_references(tw_server* server, tw_field field, const tw_object_id* ids,
                                    size_t count, tw_object_id* out_targets) {
  return read_world(server, [&](const World& world) {
    return read_references(world, field, ids, count, out_targets);
  });
}

tw_status tw_server_read_bytes(tw_server* server, tw_field field, tw_object_id id, void* out_bytes,
                               size_t capacity, size_t* out_size) {
  return read_world(server, [&](const World& world) {
    return read_bytes(world, field, id, out_bytes, capacity, out_size);
  });
}

tw_status tw_server_get_viewer(tw_server* server, uint32_t player, tw_object_id* out_avatar,
                               uint32_t* out_group) {
  return read_world(server, [&](const World& world) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_avatar);
    TICKWIRE_REQUIRE_POINTER(out_group);
    TICKWIRE_RETURN_IF_ERROR(check_player(world, player));
    const Viewer& viewer = world.get_viewer(static_cast<PlayerIndex>(player));
    *out_avatar = to_c_id(world.contains(viewer.avatar) ? viewer.avatar : ObjectId());
    *out_group = viewer.group;
    return {};
  });
}

tw_status tw_server_spawn(tw_server* server, uint32_t type_index, tw_object_id* out_id) {
  return change_world(
      server, [&](World& world) { return spawn_object(world, nullptr, type_index, out_id); });
}

tw_status tw_server_despawn(tw_server* server, tw_object_id id) {
  return change_world(server, [&](World& world) { return despawn_object(world, id); });
}

tw_status tw_server_write_numbers(tw_server* server, tw_field field, const tw_object_id* ids,
                                  size_t count, const double* values) {
  return change_world(server, [&](World& world) {
    const FieldInfo* const info = find_field_info(world.get_schema(), field);
    return info != nullptr && info->name.starts_with('$')
               ? make_error(StatusCode::kInvalidArgument, "field \"{}\" is read-only", info->name)
               : write_numbers(world, field, ids, count, values);
  });
}

tw_status tw_server_write_reference(tw_server* server, tw_field field, tw_object_id id,
                                    tw_object_id target) {
  return change_world(server,
                      [&](World& world) { return write_reference(world, field, id, target); });
}

tw_status tw_server_write_bytes(tw_server* server, tw_field field, tw_object_id id,
                                const void* bytes, size_t size) {
  return change_world(server,
                      [&](World& world) { return write_bytes(world, field, id, bytes, size); });
}

tw_status tw_server_set_owner(tw_server* server, tw_object_id id, uint32_t player) {
  return change_world(server, [&](World& world) -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_object_option(world, id, &TypeOptions::has_owner, "has_owner"));
    TICKWIRE_RETURN_IF_ERROR(player == TW_NO_PLAYER ? Status() : check_player(world, player));
    world.set_owner(from_c_id(id), static_cast<PlayerIndex>(player));
    return {};
  });
}

tw_status tw_server_set_group(tw_server* server, tw_object_id id, uint32_t group) {
  return change_world(server, [&](World& world) -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_object_option(world, id, &TypeOptions::has_group, "has_group"));
    TICKWIRE_RETURN_IF_ERROR(check_range("group", group, kMaxGroup));
    world.set_group(from_c_id(id), static_cast<GroupId>(group));
    return {};
  });
}

tw_status tw_server_mark_teleported(tw_server* server, tw_object_id id) {
  return change_world(server, [&](World& world) { return mark_teleported(world, id); });
}

tw_status tw_server_set_viewer(tw_server* server, uint32_t player, tw_object_id avatar,
                               uint32_t group) {
  return change_world(server, [&](World& world) -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_player(world, player));
    TICKWIRE_RETURN_IF_ERROR(avatar.generation == 0 ? Status() : check_object(world, avatar));
    TICKWIRE_RETURN_IF_ERROR(check_range("group", group, kMaxGroup));
    world.set_viewer(
        static_cast<PlayerIndex>(player),
        {avatar.generation == 0 ? ObjectId() : from_c_id(avatar), static_cast<GroupId>(group)});
    return {};
  });
}

tw_status tw_server_follow_player(tw_server* server, uint32_t player, uint32_t followed_player,
                                  uint32_t group, int32_t shares_owner_fields) {
  return change_world(server, [&](World& world) -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_player(world, player));
    TICKWIRE_RETURN_IF_ERROR(check_player(world, followed_player));
    TICKWIRE_RETURN_IF_ERROR(check_range("group", group, kMaxGroup));
    world.set_viewer(
        static_cast<PlayerIndex>(player),
        Viewer::make_follower(static_cast<PlayerIndex>(followed_player),
                              {static_cast<GroupId>(group), shares_owner_fields != 0}));
    return {};
  });
}

tw_status tw_server_set_visible_objects(tw_server* server, uint32_t player, uint32_t type_index,
                                        const tw_object_id* ids, size_t count) {
  return change_world(server, [&](World& world) -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_player(world, player));
    const Result<TypeId> type = select_type(world.get_schema(), type_index);
    TICKWIRE_RETURN_IF_ERROR(type);
    TICKWIRE_RETURN_IF_ERROR(check_objects(world, *type, ids, count));
    const TypeInfo& info = world.get_schema().get_type(*type);
    const std::optional<ViewerBit> bit = ViewerBit::find(info, static_cast<PlayerIndex>(player));
    if (!bit) {
      return make_error(StatusCode::kInvalidArgument, "type \"{}\" lacks has_viewer_mask",
                        info.name);
    }
    bit->clear_in_all_objects(world);
    for (const tw_object_id id : std::span(ids, count)) {
      world.set(from_c_id(id), bit->field, world.get(from_c_id(id), bit->field) | bit->value);
    }
    return {};
  });
}

tw_status tw_server_rewind_numbers(tw_server* server, const tw_view_time* time, tw_field field,
                                   const tw_object_id* ids, size_t count, double* out_values) {
  return use_context(server, [&](TickContext& context) -> Status {
    TICKWIRE_REQUIRE_POINTER(time);
    TICKWIRE_REQUIRE_POINTER(ids, count);
    TICKWIRE_REQUIRE_POINTER(out_values, count);
    TICKWIRE_RETURN_IF_ERROR(check_range("time->fraction", time->fraction, UINT8_MAX));
    TICKWIRE_RETURN_IF_ERROR(check_range("time->viewer", time->viewer, TW_NO_PLAYER));
    const Schema& schema = *server->game.schema;
    const Result<const FieldInfo*> selected = select_field(schema, field, FieldKind::kInt);
    TICKWIRE_RETURN_IF_ERROR(selected);
    const FieldInfo& info = **selected;
    TICKWIRE_RETURN_IF_ERROR(check_type_option(schema.get_type(info.column.type),
                                               &TypeOptions::rewindable, "rewindable"));
    const ViewTime view_time{time->from_tick, time->to_tick,
                             static_cast<std::uint8_t>(time->fraction),
                             static_cast<PlayerIndex>(time->viewer)};
    const auto rewind_all = [&](auto typed_field) {
      std::transform(ids, ids + count, out_values, [&](tw_object_id id) {
        const auto value = context.rewind(view_time, from_c_id(id), typed_field);
        return value ? static_cast<double>(*value) : std::numeric_limits<double>::quiet_NaN();
      });
    };
    if (info.kind == FieldKind::kFloat) {
      rewind_all(make_float_field(info));
    } else {
      rewind_all(IntField{info.column});
    }
    return {};
  });
}

tw_status tw_server_emit_event(tw_server* server, uint32_t event_type, int32_t audience,
                               uint32_t target, const void* bytes, size_t size) {
  return use_context(server, [&](TickContext& context) -> Status {
    if (const size_t count = server->game.schema->get_event_names().size(); event_type >= count) {
      return make_error(StatusCode::kNotFound, "event_type ({}) must be below {}", event_type,
                        count);
    }
    TICKWIRE_RETURN_IF_ERROR(check_range("audience", audience, TW_AUDIENCE_PLAYER));
    TICKWIRE_RETURN_IF_ERROR(
        audience == TW_AUDIENCE_PLAYER
            ? check_player(context.get_world(), target, "target")
            : check_range("target", target, audience == TW_AUDIENCE_GROUP ? kMaxGroup : 0));
    TICKWIRE_RETURN_IF_ERROR(check_bytes(bytes, size, kMaxEventBytes));
    context.emit_event({static_cast<std::uint16_t>(event_type)}, to_bytes(bytes, size),
                       {static_cast<Audience::Kind>(audience), static_cast<std::uint16_t>(target)});
    return {};
  });
}

tw_status tw_server_draw_random(tw_server* server, double* out_value) {
  return use_context(server, [&](TickContext& context) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_value);
    *out_value = context.get_random().draw_real();
    return {};
  });
}

tw_status tw_server_get_round_trip_time(tw_server* server, uint32_t player, double* out_ms) {
  return use_context(server, [&](TickContext& context) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_ms);
    TICKWIRE_RETURN_IF_ERROR(check_player(context.get_world(), player));
    const auto time = context.get_round_trip_time(static_cast<PlayerIndex>(player));
    if (!time) {
      return make_error(StatusCode::kNotFound, "player ({}) has no round-trip time", player);
    }
    *out_ms = to_milliseconds(*time);
    return {};
  });
}

tw_status tw_server_log(tw_server* server, int32_t level, const char* message) {
  return run_scoped_call(server, is_in_handler, "the handler", [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_range("level", level, TW_LOG_ERROR));
    TICKWIRE_REQUIRE_POINTER(message);
    if (TickContext* const context = server->scope.context) {
      context->log(static_cast<LogLevel>(level), message);
    } else {
      server->game_server.add_log_message(static_cast<LogLevel>(level), message);
    }
    return {};
  });
}

tw_status tw_server_request_level(tw_server* server, const char* name) {
  return use_context(server, [&](TickContext& context) -> Status {
    TICKWIRE_REQUIRE_POINTER(name);
    if (const std::size_t size = std::string_view(name).size();
        size == 0 || size > kMaxLevelNameBytes) {
      return make_error(StatusCode::kInvalidArgument, "name has {} bytes; it must have 1 to {}",
                        size, kMaxLevelNameBytes);
    }
    if (!context.request_level(name)) {
      return {StatusCode::kFailedPrecondition, "an earlier level request has no outcome yet"};
    }
    return {};
  });
}

tw_status tw_server_set_ai_player_count(tw_server* server, uint32_t count) {
  return use_context(server, [&](TickContext& context) -> Status {
    context.set_ai_player_count(count);
    return {};
  });
}

tw_status tw_server_set_ai_input(tw_server* server, uint32_t player, const int32_t* values,
                                 size_t count) {
  return use_context(server, [&](TickContext& context) -> Status {
    TICKWIRE_REQUIRE_POINTER(values, count);
    if (player >= kMaxPlayerCount || !context.is_ai_player(static_cast<PlayerIndex>(player))) {
      return make_error(StatusCode::kInvalidArgument, "player ({}) is not an AI player", player);
    }
    if (const size_t field_count = server->game.schema->get_input_fields().size();
        count != field_count) {
      return make_error(StatusCode::kInvalidArgument,
                        "count ({}) must be the number of input fields, {}", count, field_count);
    }
    Input input;
    std::copy_n(values, count, input.values.begin());
    context.set_ai_input(static_cast<PlayerIndex>(player), input);
    return {};
  });
}

tw_status tw_server_is_ai_player(tw_server* server, uint32_t player, int32_t* out_is_ai) {
  return use_context(server, [&](TickContext& context) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_is_ai);
    TICKWIRE_RETURN_IF_ERROR(check_player(context.get_world(), player));
    *out_is_ai = context.is_ai_player(static_cast<PlayerIndex>(player)) ? 1 : 0;
    return {};
  });
}

tw_status tw_server_kick(tw_server* server, uint32_t player) {
  return use_context(server, [&](TickContext& context) -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_player(context.get_world(), player));
    context.kick(static_cast<PlayerIndex>(player));
    return {};
  });
}

tw_status tw_server_finish(tw_server* server, const void* bytes, size_t size) {
  const auto is_allowed = [](const Scope& scope) {
    return scope.context != nullptr && scope.kind != TW_CALL_START;
  };
  return run_scoped_call(server, is_allowed, "a tick call after TW_CALL_START", [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_bytes(bytes, size, kMaxResultBytes));
    server->scope.context->finish(std::string(to_string_view(to_bytes(bytes, size))));
    return {};
  });
}
