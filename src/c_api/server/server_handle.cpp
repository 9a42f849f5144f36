// The main loop's functions, and the Game that turns each of its calls into a tw_call.
#include "c_api/server/server_handle.h"

#include <thread>

#include "client/schema_file.h"
#include "match/game_exception.h"
#include "runtime/game/viewer_masks.h"
#include "runtime/system/system.h"
#include "test_support/fault_commands.h"

using namespace tickwire;
using namespace tickwire::c_api;

static_assert(TW_STOPPED == static_cast<int>(StatusCode::kUnavailable));
static_assert(TW_LEAVE_CRASHED_GAME == static_cast<int>(LeaveReason::kCrashedGame));
static_assert(TW_NO_PLAYER == kNoPlayer);

namespace {

constexpr double kMaxFiniteTimeoutMs = 1e9;

tw_call add_bytes(tw_call call, ByteSpan bytes) {
  call.bytes = reinterpret_cast<const uint8_t*>(bytes.data());
  call.size = bytes.size();
  return call;
}

// Stands for a level in the engine's memory, from the start of its load.
class EngineLevel final : public Level {
 public:
  EngineLevel(tw_server& server, std::string name)
      : server_(server), id_(++server.last_level_id), name_(std::move(name)) {}
  EngineLevel(const EngineLevel&) = delete;
  EngineLevel& operator=(const EngineLevel&) = delete;

  // There is no handler while the server is destroyed. A failure of this call has no effect.
  ~EngineLevel() override {
    if (!is_set_ && server_.handler != nullptr) {
      run_guarded(nullptr, [&] {
        run_call({.kind = TW_CALL_DISCARD_LEVEL});
        return Status();
      });
    }
  }

  // Returns true if the level is loaded.
  Result<bool> continue_load() {
    return catch_game_exception([&]() -> Result<bool> {
      bool is_preloaded = false;
      run_call({.kind = TW_CALL_PRELOAD_LEVEL, .is_preloaded = &is_preloaded});
      return is_preloaded;
    });
  }

  void set_as_current() {
    is_set_ = true;
    run_call({.kind = TW_CALL_SET_LEVEL});
  }

 private:
  void run_call(tw_server::Scope scope) {
    server_.run_call(scope, {.level_id = id_, .level_name = name_.c_str()});
  }

  tw_server& server_;
  std::uint64_t id_;
  std::string name_;
  bool is_set_ = false;
};

LevelLoad start_level_load(tw_server& server, const std::string& name) {
  // The pointer is shared because a std::function must be copyable.
  return [level = std::make_shared<std::unique_ptr<EngineLevel>>(std::make_unique<EngineLevel>(
              server, name))](bool waits) -> std::optional<LoadedLevel> {
    for (;; std::this_thread::sleep_for(1ms)) {
      const Result<bool> is_loaded = (*level)->continue_load();
      if (!is_loaded.is_ok()) {
        return is_loaded.get_status();
      }
      if (*is_loaded) {
        return std::unique_ptr<Level>(std::move(*level));
      }
      if (!waits) {
        return std::nullopt;
      }
    }
  };
}

class EngineGame final : public Game {
 public:
  explicit EngineGame(tw_server& server) : server_(server) {}

  void start(TickContext& context) override { run_tick_call(context, TW_CALL_START); }

  void handle_join(TickContext& context, const JoinInfo& join) override {
    // The seat's previous holder may have seen what this player must not.
    for (const TypeInfo& type : context.get_world().get_schema().get_types()) {
      if (const std::optional<ViewerBit> bit = ViewerBit::find(type, join.player)) {
        bit->clear_in_all_objects(context.get_world());
      }
    }
    const std::string player_id(join.player_id);
    run_player_call(context, TW_CALL_JOIN, join.player,
                    add_bytes({.player_id = player_id.c_str(),
                               .is_spectator = join.is_spectator,
                               .is_ai = join.is_ai},
                              to_byte_span(join.player_data)));
  }
  void handle_disconnect(TickContext& context, PlayerIndex player) override {
    run_player_call(context, TW_CALL_DISCONNECT, player);
  }
  void handle_reconnect(TickContext& context, PlayerIndex player) override {
    run_player_call(context, TW_CALL_RECONNECT, player);
  }
  void handle_leave(TickContext& context, PlayerIndex player, LeaveReason reason) override {
    run_player_call(context, TW_CALL_LEAVE, player, {.leave_reason = static_cast<int32_t>(reason)});
  }

  void apply_input(TickContext& context, InputContext& input) override {
    const ViewTime& time = input.view_time;
    run_player_call(context, TW_CALL_INPUT, input.player,
                    {.input_values = input.input.values.data(),
                     .input_sequence = input.sequence,
                     .view_time = {time.from_tick, time.to_tick, time.fraction, time.viewer},
                     .age_ticks = input.age_ticks},
                    &input);
  }
  void handle_missing_input(TickContext& context, PlayerIndex player) override {
    run_player_call(context, TW_CALL_MISSING_INPUT, player);
  }
  void handle_player_command(TickContext& context, PlayerIndex player, ByteSpan command) override {
    run_player_call(context, TW_CALL_PLAYER_COMMAND, player, add_bytes({}, command));
  }
  void handle_backend_command(TickContext& context, std::string_view command) override {
    run_tick_call(context, TW_CALL_BACKEND_COMMAND, add_bytes({}, to_byte_span(command)));
  }
  void handle_end_request(TickContext& context) override {
    run_tick_call(context, TW_CALL_END_REQUEST);
  }
  void set_level(std::unique_ptr<Level> level) override {
    dynamic_cast<EngineLevel&>(*level).set_as_current();
  }
  void handle_level_load(TickContext& context, std::string_view name,
                         const Status& status) override {
    const std::string level_name(name);
    run_tick_call(
        context, TW_CALL_LEVEL_OUTCOME,
        add_bytes({.level_name = level_name.c_str()}, to_byte_span(status.get_message())));
  }
  void step(TickContext& context) override { run_tick_call(context, TW_CALL_STEP); }

  void save(Bytes& output) const override {
    server_.run_call({.kind = TW_CALL_SAVE, .saved_state = &output}, {});
  }
  Status restore(const World& world, ByteSpan saved) override {
    server_.run_call({.kind = TW_CALL_RESTORE, .world = &world}, add_bytes({}, saved));
    return {};
  }

 private:
  void run_tick_call(TickContext& context, int32_t kind, tw_call call = {},
                     InputContext* input = nullptr) {
    call.is_catching_up = context.is_catching_up();
    server_.run_call({kind, &context.get_world(), &context, input}, call);
  }

  void run_player_call(TickContext& context, int32_t kind, PlayerIndex player, tw_call call = {},
                       InputContext* input = nullptr) {
    const ObjectId avatar = context.get_world().get_viewer(player).avatar;
    call.player = player;
    call.avatar = to_c_id(context.get_world().contains(avatar) ? avatar : ObjectId());
    run_tick_call(context, kind, call, input);
  }

  tw_server& server_;
};

Status check_outside_handler(const tw_server& server) {
  if (server.scope.kind >= 0) {
    return {StatusCode::kFailedPrecondition, "this function cannot be called from the handler"};
  }
  return {};
}

}  // namespace

tw_server::tw_server(EngineChannel engine_channel)
    : channel(std::move(engine_channel)),
      game(make_game_definition(channel.file)),
      schema_file(encode_schema_file(*game.schema)),
      game_server(game, channel.connection.get_memory().executing_player) {
  game_server.set_clock(read_monotonic_clock);
  game_server.set_level_load_starter(
      [this](const std::string& name, const std::function<LoadedLevel()>& /*load*/) {
        return start_level_load(*this, name);
      });
  game.create_match = [this](const MatchInfo& info) {
    match_info = info;
    run_call({.kind = TW_CALL_LOAD}, {});
    return channel.file.make_setup(info, std::make_unique<EngineGame>(*this));
  };
}

void tw_server::run_call(Scope call_scope, tw_call call) {
  call.kind = call_scope.kind;
  call.tick = call_scope.world != nullptr ? call_scope.world->get_tick() : 0;
  scope = call_scope;
  handler(user_data, this, &call);
  scope = {};
  if (failure) {
    throw GameError("the game failed: " + *std::exchange(failure, std::nullopt));
  }
}

tw_status tw_server_attach(uint32_t api_version, tw_server** out_server, tw_error* out_error) {
  return run_guarded(out_error, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(out_server);
    if (api_version != TW_SERVER_API_VERSION) {
      return make_error(StatusCode::kInvalidArgument, "api_version is {}, but this library has {}",
                        api_version, TW_SERVER_API_VERSION);
    }
    install_fault_commands();
    Result<EngineChannel> channel = attach_engine();
    TICKWIRE_RETURN_IF_ERROR(channel);
    *out_server = new tw_server(*std::move(channel));
    return {};
  });
}

tw_status tw_server_destroy(tw_server* server) {
  const tw_status status =
      server == nullptr ? TW_OK
                        : run_server_call(server, [&] { return check_outside_handler(*server); });
  if (status == TW_OK) {
    delete server;
  }
  return status;
}

const char* tw_server_get_error_message(const tw_server* server) {
  return server == nullptr ? "server is NULL" : server->error.message;
}

tw_status tw_server_get_schema_file(tw_server* server, const uint8_t** out_bytes,
                                    size_t* out_size) {
  return run_server_call(server, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(out_bytes);
    TICKWIRE_REQUIRE_POINTER(out_size);
    *out_bytes = reinterpret_cast<const uint8_t*>(server->schema_file.data());
    *out_size = server->schema_file.size();
    return {};
  });
}

tw_status tw_server_handle_request(tw_server* server, double timeout_ms, tw_call_handler handler,
                                   void* user_data) {
  return run_server_call(server, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_outside_handler(*server));
    if (handler == nullptr) {
      return {StatusCode::kInvalidArgument, "handler is NULL"};
    }
    if (std::isnan(timeout_ms) || timeout_ms < 0) {
      return make_error(StatusCode::kInvalidArgument, "timeout_ms ({}) must be at least 0",
                        timeout_ms);
    }
    WorkerConnection& connection = server->channel.connection;
    const Result<std::optional<GameRequest>> request = connection.wait_for_request(
        timeout_ms > kMaxFiniteTimeoutMs ? Duration::max() : from_milliseconds(timeout_ms));
    if (!request.is_ok()) {
      return {StatusCode::kUnavailable, request.get_status().get_message()};
    }
    if (!*request) {
      return {StatusCode::kNotFound, "no request has arrived"};
    }
    server->handler = handler;
    server->user_data = user_data;
    const GameResponseParts response = server->game_server.handle_request(**request);
    connection.exit_if_allocation_failed(server->game_server);
    connection.send_response(response);
    server->scope = {};  // A handler in C++ may have thrown.
    server->handler = nullptr;
    return {};
  });
}
