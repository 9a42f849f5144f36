// A server of the C API whose backend commands report what the API has done. See game.toml.
#include <fmt/format.h>

#include <array>
#include <cstdlib>
#include <string>

#include "tickwire/tickwire_server.h"

namespace {

constexpr uint32_t kPlayerType = 0;
constexpr uint32_t kSecretType = 1;
constexpr uint32_t kBulletType = 2;
constexpr tw_field kOwner{kPlayerType, 0};
constexpr tw_field kTick{kPlayerType, 2};
constexpr tw_field kName{kPlayerType, 3};
constexpr tw_field kBullet{kPlayerType, 4};
constexpr tw_field kSecretX{kSecretType, 0};

tw_server* server = nullptr;
std::string history;  // One line per notable call. It is the saved state.

void require_ok(tw_status status) {
  if (status != TW_OK) {
    tw_server_fail(server, std::string(tw_server_get_error_message(server)).c_str());
  }
}

std::string describe_status(tw_status status) {
  return fmt::format("{}: {}\n", status, tw_server_get_error_message(server));
}

tw_object_id get_object(uint32_t type_index, size_t ordinal) {
  std::array<tw_object_id, 2> ids{};
  size_t count = 0;
  require_ok(tw_server_list_objects(server, type_index, ids.data(), ids.size(), &count));
  return ids.at(ordinal);
}

double read_number(tw_field field, tw_object_id id) {
  double value = 0;
  require_ok(tw_server_read_numbers(server, field, &id, 1, &value));
  return value;
}

std::string describe_match() {
  tw_match_info info{};
  const char* level = "";
  double is_ranked = 0;
  double gravity = 0;
  require_ok(tw_server_get_match_info(server, &info));
  require_ok(tw_server_get_string_parameter(server, "level", &level));
  require_ok(tw_server_get_number_parameter(server, "is_ranked", &is_ranked));
  require_ok(tw_server_get_number_parameter(server, "gravity", &gravity));
  return fmt::format("{} {} {} {} {} {}", info.match_id, info.player_capacity, info.tick_rate,
                     level, is_ranked, gravity);
}

void handle_call(void* user_data, tw_server* caller, const tw_call* call);

std::string misuse_api() {
  const tw_object_id player = get_object(kPlayerType, 0);
  const tw_object_id secret = get_object(kSecretType, 0);
  const tw_view_time time{};
  const std::string bytes(TW_MAX_EVENT_BYTES + 1, 'x');
  tw_object_id id{};
  double number = 0.5;
  tw_server* other = nullptr;
  tw_error error{};
  std::string text = describe_status(tw_server_spawn(server, 10, &id));
  text += describe_status(tw_server_spawn(server, kSecretType, &id));
  text += describe_status(tw_server_spawn(server, kBulletType, nullptr));
  text += describe_status(tw_server_spawn_predicted(server, kBulletType, &id));
  text += describe_status(tw_server_despawn(server, {}));
  text += describe_status(tw_server_write_numbers(server, kTick, &player, 1, &number));
  text += describe_status(tw_server_write_numbers(server, kTick, &secret, 1, &number));
  text += describe_status(tw_server_write_numbers(server, kOwner, &player, 1, &number));
  text += describe_status(tw_server_write_bytes(server, kName, player, bytes.data(), 9));
  text += describe_status(tw_server_set_owner(server, secret, 0));
  text += describe_status(tw_server_set_owner(server, player, 1000));
  text += describe_status(tw_server_set_group(server, player, 65536));
  text += describe_status(tw_server_set_visible_objects(server, 0, kPlayerType, &player, 1));
  text += describe_status(tw_server_rewind_numbers(server, &time, kSecretX, &secret, 1, &number));
  text += describe_status(tw_server_emit_event(server, 1, TW_AUDIENCE_ALL, 0, nullptr, 0));
  text += describe_status(tw_server_emit_event(server, 0, -1, 0, nullptr, 0));
  text += describe_status(tw_server_emit_event(server, 0, 0, 0, bytes.data(), bytes.size()));
  text += describe_status(tw_server_get_number_parameter(server, "level", &number));
  text += describe_status(tw_server_log(server, 3, ""));
  text += describe_status(tw_server_save(server, nullptr, 0));
  text += describe_status(tw_server_handle_request(server, 0, handle_call, nullptr));
  text += describe_status(tw_server_destroy(server));
  text += describe_status(tw_server_set_ai_input(server, 0, nullptr, 0));
  text += describe_status(tw_server_request_level(server, ""));
  text += describe_status(tw_server_complete_preload(server));
  tw_server_attach(TW_SERVER_API_VERSION, &other, &error);
  return text + error.message;
}

// Each player's `tick` field holds the tick, so a rewound value is its own time.
std::string describe_player(const tw_call& call) {
  tw_object_id avatar{};
  uint32_t group = 0;
  require_ok(tw_server_get_viewer(server, 0, &avatar, &group));
  const tw_view_time time{call.tick - 8, call.tick - 4, 128, 0};
  const std::array ids{avatar, tw_object_id{avatar.index, 99}};
  std::array<double, 2> rewound{};
  require_ok(tw_server_rewind_numbers(server, &time, kTick, ids.data(), 2, rewound.data()));
  std::string name(8, '\0');
  size_t name_size = 0;
  require_ok(tw_server_read_bytes(server, kName, avatar, name.data(), name.size(), &name_size));
  tw_object_id bullet{};
  require_ok(tw_server_read_references(server, kBullet, &avatar, 1, &bullet));
  double round_trip_ms = -1;
  tw_server_get_round_trip_time(server, 0, &round_trip_ms);
  return fmt::format("name={} group={} owner={} bullet_owner={} age={} stale={} has_rtt={}",
                     name.substr(0, name_size), group, read_number(kOwner, avatar),
                     read_number({kBulletType, 0}, bullet),
                     static_cast<double>(call.tick) - rewound[0], rewound[1], round_trip_ms >= 0);
}

std::string run_backend_command(const tw_call& call, const std::string& command) {
  if (command == "show-0" || command == "show-1") {
    const tw_object_id secret = get_object(kSecretType, command == "show-0" ? 0 : 1);
    require_ok(tw_server_set_visible_objects(server, 0, kSecretType, &secret, 1));
  } else if (command == "follow") {
    const tw_object_id secret = get_object(kSecretType, 0);
    require_ok(tw_server_set_visible_objects(server, 3, kSecretType, &secret, 1));
    require_ok(tw_server_follow_player(server, 0, 3, 0, 0));
  } else if (command == "kick") {
    require_ok(tw_server_kick(server, 0));
  } else if (command == "log") {
    require_ok(tw_server_log(server, TW_LOG_WARNING, "logged by the probe"));
  } else if (command == "fail") {
    tw_server_fail(server, "failed on request");
  } else if (command == "out-of-memory") {
    throw std::bad_alloc();
  }
  return command == "misuse"   ? misuse_api()
         : command == "match"  ? describe_match()
         : command == "player" ? describe_player(call)
                               : history;
}

void add_player(const tw_call& call) {
  tw_object_id id{};
  require_ok(tw_server_spawn(server, kPlayerType, &id));
  require_ok(tw_server_set_owner(server, id, call.player));
  require_ok(tw_server_set_group(server, id, 7));
  require_ok(tw_server_set_viewer(server, call.player, id, 7));
  require_ok(tw_server_write_bytes(server, kName, id, call.player_id, 3));
}

void handle_call(void* /*user_data*/, tw_server* /*caller*/, const tw_call* call) {
  const std::string bytes(call->bytes, call->bytes + call->size);
  tw_object_id id{};
  if (call->kind == TW_CALL_LOAD && describe_match().find("missing") != std::string::npos) {
    tw_server_fail(server, "the level is missing");
  } else if (call->kind == TW_CALL_START) {
    history = "start\n";
    for (const double x : {1.5, 2.5}) {
      require_ok(tw_server_spawn(server, kSecretType, &id));
      require_ok(tw_server_write_numbers(server, kSecretX, &id, 1, &x));
    }
  } else if (call->kind == TW_CALL_RESTORE) {
    history = fmt::format("{}restore {}\n{}", bytes, read_number(kSecretX, get_object(1, 1)),
                          describe_status(tw_server_spawn(server, kBulletType, &id)));
  } else if (call->kind == TW_CALL_SAVE) {
    require_ok(tw_server_save(server, history.data(), history.size()));
  } else if (call->kind == TW_CALL_JOIN) {
    history += fmt::format("join {} {} {}\n", call->player, call->player_id, bytes);
    add_player(*call);
  } else if (call->kind == TW_CALL_LEAVE) {
    history += fmt::format("leave {} {}\n", call->player, call->leave_reason);
    require_ok(tw_server_despawn(server, call->avatar));
  } else if (call->kind == TW_CALL_INPUT && call->input_sequence == 1) {
    history += fmt::format("input {} {}\n", call->player, call->input_values[0]);
    require_ok(tw_server_spawn_predicted(server, kBulletType, &id));
    require_ok(tw_server_write_reference(server, kBullet, call->avatar, id));
  } else if (call->kind == TW_CALL_PLAYER_COMMAND) {
    if (bytes == "crash") {
      std::abort();
    }
    require_ok(tw_server_emit_event(server, 0, TW_AUDIENCE_GROUP, 7, bytes.data(), bytes.size()));
  } else if (call->kind == TW_CALL_BACKEND_COMMAND) {
    const std::string reply = run_backend_command(*call, bytes);
    require_ok(tw_server_set_command_reply(server, reply.data(), reply.size()));
  } else if (call->kind == TW_CALL_STEP) {
    const auto tick = static_cast<double>(call->tick);
    if (id = get_object(kPlayerType, 0); id.generation != 0) {
      require_ok(tw_server_write_numbers(server, kTick, &id, 1, &tick));
    }
  }
}

}  // namespace

int main() {
  if (tw_server_attach(TW_SERVER_API_VERSION, &server, nullptr) != TW_OK) {
    return EXIT_FAILURE;
  }
  while (tw_server_handle_request(server, 5, handle_call, nullptr) != TW_STOPPED) {
  }
  return tw_server_destroy(server);
}
