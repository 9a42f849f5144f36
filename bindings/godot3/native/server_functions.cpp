// The functions behind server.gd.
#include <span>

#include "binding.h"
#include "tickwire/tickwire_server.h"

namespace tickwire::godot {
namespace {

using Id = tw_object_id;

// Throws unless `status` is TW_OK or `tolerated`. Returns true for TW_OK.
bool check_status(const tw_server* server, tw_status status, tw_status tolerated = TW_OK) {
  if (status != TW_OK && status != tolerated) {
    throw std::runtime_error(tw_server_get_error_message(server));
  }
  return status == TW_OK;
}

template <class... Parameters, class... Arguments>
void call_server(tw_status (*function)(tw_server*, Parameters...), tw_server* server,
                 Arguments... arguments) {
  check_status(server, function(server, arguments...));
}

// For a function whose parameters need no conversion.
template <auto kFunction>
constexpr auto kForwarder = []<class... Parameters>(tw_status (*)(tw_server*, Parameters...)) {
  return +[](tw_server* server, Parameters... values) {
    call_server(kFunction, server, values...);
  };
}(kFunction);

template <auto kFunction>
void pass_bytes(tw_server* server, const Bytes& bytes) {
  call_server(kFunction, server, bytes.data(), bytes.size());
}

template <auto kFunction>
Id spawn_object(tw_server* server, std::uint32_t type) {
  Id id{};
  check_status(server, kFunction(server, type, &id), TW_RESOURCE_EXHAUSTED);
  return id;
}

struct Target {
  const Variant& object;
  std::size_t input_count;
};

void forward_call(void* user_data, tw_server* server, const tw_call* call) {
  const Target& target = *static_cast<const Target*>(user_data);
  const tw_view_time& time = call->view_time;
  const std::vector<Variant> arguments = make_array(
      call->kind, call->tick, call->is_catching_up, call->player, call->avatar,
      Bytes(call->bytes, call->bytes + call->size),
      call->kind == TW_CALL_INPUT
          ? make_array(std::span(call->input_values, target.input_count), call->input_sequence,
                       make_array(time.from_tick, time.to_tick, time.fraction, time.viewer),
                       call->age_ticks)
          : make_array(call->player_id != nullptr ? call->player_id : "", call->is_spectator,
                       call->leave_reason, call->level_id,
                       call->level_name != nullptr ? call->level_name : ""));
  if (!target.object.call_method("_dispatch_call", arguments)) {
    tw_server_fail(server, "the server's node has been freed");
  }
}

}  // namespace

TICKWIRE_GODOT_FUNCTION(attach, [] {
  tw_server* server = nullptr;
  if (tw_error error; tw_server_attach(TW_SERVER_API_VERSION, &server, &error) != TW_OK) {
    throw std::runtime_error(error.message);
  }
  return server;
})
TICKWIRE_GODOT_FUNCTION(get_schema_file, [](tw_server* server) {
  const std::uint8_t* bytes = nullptr;
  std::size_t size = 0;
  call_server(tw_server_get_schema_file, server, &bytes, &size);
  return Bytes(bytes, bytes + size);
})
TICKWIRE_GODOT_FUNCTION(handle_request, [](tw_server* server, double timeout_ms,
                                           const Variant& object, std::size_t input_count) {
  Target target{object, input_count};
  const tw_status status = tw_server_handle_request(server, timeout_ms, forward_call, &target);
  check_status(server, status == TW_STOPPED ? TW_OK : status, TW_NOT_FOUND);
  return status;
})
TICKWIRE_GODOT_FUNCTION(get_match_info, [](tw_server* server) {
  tw_match_info info{};
  call_server(tw_server_get_match_info, server, &info);
  return make_array(info.match_id, info.player_capacity, info.tick_rate);
})
TICKWIRE_GODOT_FUNCTION(get_number_parameter, [](tw_server* server, const std::string& name) {
  double value = 0;
  call_server(tw_server_get_number_parameter, server, name.c_str(), &value);
  return value;
})
TICKWIRE_GODOT_FUNCTION(get_string_parameter, [](tw_server* server, const std::string& name) {
  const char* value = "";
  call_server(tw_server_get_string_parameter, server, name.c_str(), &value);
  return value;
})
TICKWIRE_GODOT_FUNCTION(fail, [](tw_server* server, const std::string& message) {
  call_server(tw_server_fail, server, message.c_str());
})
TICKWIRE_GODOT_FUNCTION(save, &pass_bytes<tw_server_save>)
TICKWIRE_GODOT_FUNCTION(set_command_reply, &pass_bytes<tw_server_set_command_reply>)
TICKWIRE_GODOT_FUNCTION(finish, &pass_bytes<tw_server_finish>)

TICKWIRE_GODOT_FUNCTION(list_objects, [](tw_server* server, std::uint32_t type) {
  return read_elements<Id>(
      [&](auto... output) { call_server(tw_server_list_objects, server, type, output...); });
})
TICKWIRE_GODOT_FUNCTION(read_numbers, [](tw_server* server, tw_field field,
                                         const std::vector<Id>& ids) {
  std::vector<double> values(ids.size());
  call_server(tw_server_read_numbers, server, field, ids.data(), ids.size(), values.data());
  return values;
})
TICKWIRE_GODOT_FUNCTION(read_reference, [](tw_server* server, tw_field field, Id id) {
  call_server(tw_server_read_references, server, field, &id, 1, &id);
  return id;
})
TICKWIRE_GODOT_FUNCTION(read_bytes, [](tw_server* server, tw_field field, Id id) {
  return read_elements<std::uint8_t>(
      [&](auto... output) { call_server(tw_server_read_bytes, server, field, id, output...); });
})
TICKWIRE_GODOT_FUNCTION(get_viewer, [](tw_server* server, std::uint32_t player) {
  Id avatar{};
  std::uint32_t group = 0;
  call_server(tw_server_get_viewer, server, player, &avatar, &group);
  return make_array(avatar, group);
})

TICKWIRE_GODOT_FUNCTION(spawn, &spawn_object<tw_server_spawn>)
TICKWIRE_GODOT_FUNCTION(spawn_predicted, &spawn_object<tw_server_spawn_predicted>)
TICKWIRE_GODOT_FUNCTION(despawn, kForwarder<tw_server_despawn>)
TICKWIRE_GODOT_FUNCTION(write_number, [](tw_server* server, tw_field field, Id id, double value) {
  call_server(tw_server_write_numbers, server, field, &id, 1, &value);
})
TICKWIRE_GODOT_FUNCTION(write_reference, kForwarder<tw_server_write_reference>)
TICKWIRE_GODOT_FUNCTION(write_bytes, [](tw_server* server, tw_field field, Id id,
                                        const Bytes& bytes) {
  call_server(tw_server_write_bytes, server, field, id, bytes.data(), bytes.size());
})
TICKWIRE_GODOT_FUNCTION(set_owner, kForwarder<tw_server_set_owner>)
TICKWIRE_GODOT_FUNCTION(set_group, kForwarder<tw_server_set_group>)
TICKWIRE_GODOT_FUNCTION(mark_teleported, kForwarder<tw_server_mark_teleported>)
TICKWIRE_GODOT_FUNCTION(set_viewer, kForwarder<tw_server_set_viewer>)
TICKWIRE_GODOT_FUNCTION(follow_player, kForwarder<tw_server_follow_player>)
TICKWIRE_GODOT_FUNCTION(set_visible_objects, [](tw_server* server, std::uint32_t player,
                                                std::uint32_t type, const std::vector<Id>& ids) {
  call_server(tw_server_set_visible_objects, server, player, type, ids.data(), ids.size());
})

TICKWIRE_GODOT_FUNCTION(rewind_numbers, [](tw_server* server,
                                           const std::vector<std::uint64_t>& time, tw_field field,
                                           const std::vector<Id>& ids) {
  if (time.size() != 4) {
    throw std::invalid_argument("view_time must have 4 elements");
  }
  const tw_view_time view_time{time[0], time[1], static_cast<std::uint32_t>(time[2]),
                               static_cast<std::uint32_t>(time[3])};
  std::vector<double> values(ids.size());
  call_server(tw_server_rewind_numbers, server, &view_time, field, ids.data(), ids.size(),
              values.data());
  return values;
})
TICKWIRE_GODOT_FUNCTION(emit_event, [](tw_server* server, std::uint32_t type, const Bytes& payload,
                                       std::int32_t audience, std::uint32_t target) {
  call_server(tw_server_emit_event, server, type, audience, target, payload.data(), payload.size());
})
TICKWIRE_GODOT_FUNCTION(draw_random, [](tw_server* server) {
  double value = 0;
  call_server(tw_server_draw_random, server, &value);
  return value;
})
TICKWIRE_GODOT_FUNCTION(get_round_trip_time, [](tw_server* server, std::uint32_t player) {
  double milliseconds = -1;
  check_status(server, tw_server_get_round_trip_time(server, player, &milliseconds), TW_NOT_FOUND);
  return milliseconds;
})
TICKWIRE_GODOT_FUNCTION(log, [](tw_server* server, std::int32_t level, const std::string& message) {
  call_server(tw_server_log, server, level, message.c_str());
})
TICKWIRE_GODOT_FUNCTION(set_ai_player_count, kForwarder<tw_server_set_ai_player_count>)
TICKWIRE_GODOT_FUNCTION(set_ai_input, [](tw_server* server, std::uint32_t player,
                                         const std::vector<std::int32_t>& values) {
  call_server(tw_server_set_ai_input, server, player, values.data(), values.size());
})
TICKWIRE_GODOT_FUNCTION(is_ai_player, [](tw_server* server, std::uint32_t player) {
  std::int32_t is_ai = 0;
  call_server(tw_server_is_ai_player, server, player, &is_ai);
  return is_ai;
})
TICKWIRE_GODOT_FUNCTION(request_level, [](tw_server* server, const std::string& name) {
  call_server(tw_server_request_level, server, name.c_str());
})
TICKWIRE_GODOT_FUNCTION(complete_preload, kForwarder<tw_server_complete_preload>)
TICKWIRE_GODOT_FUNCTION(kick, kForwarder<tw_server_kick>)

}  // namespace tickwire::godot
