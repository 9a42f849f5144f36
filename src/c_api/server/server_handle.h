// The object behind a tw_server pointer.
#pragma once

#include "c_api/field_access.h"
#include "runtime/game/engine_process.h"
#include "tickwire/tickwire_server.h"

struct tw_server {
  // What the functions of the API may use while the handler runs.
  struct Scope {
    int32_t kind = -1;  // TW_CALL_*, or -1 outside the handler.
    const tickwire::World* world = nullptr;
    tickwire::TickContext* context = nullptr;
    tickwire::InputContext* input = nullptr;
    tickwire::Bytes* saved_state = nullptr;
    bool* is_preloaded = nullptr;
  };

  explicit tw_server(tickwire::EngineChannel engine_channel);

  // Runs the handler. Throws GameError if that has called tw_server_fail.
  void run_call(Scope call_scope, tw_call call);

  tickwire::EngineChannel channel;
  tickwire::GameDefinition game;
  tickwire::Bytes schema_file;
  std::optional<tickwire::MatchInfo> match_info;
  tw_call_handler handler = nullptr;
  void* user_data = nullptr;
  Scope scope;
  std::optional<std::string> failure;
  tw_error error{};
  std::uint64_t last_level_id = 0;
  tickwire::GameServer game_server;
};

namespace tickwire::c_api {

// Runs `body`, which returns a Status. A failed allocation ends the process, because it may have
// interrupted a change of the world.
template <class Body>
tw_status run_server_call(tw_server* server, Body body) noexcept {
  return server == nullptr ? TW_INVALID_ARGUMENT : run_guarded(&server->error, [&]() -> Status {
    try {
      return body();
    } catch (const std::bad_alloc&) {
      server->channel.connection.exit_out_of_memory();
    }
  });
}

// The same, but returns an error that names `allowed_calls` unless `is_allowed(scope)` holds.
template <class Predicate, class Body>
tw_status run_scoped_call(tw_server* server, Predicate is_allowed, std::string_view allowed_calls,
                          Body body) noexcept {
  return run_server_call(server, [&]() -> Status {
    if (!is_allowed(server->scope)) {
      return make_error(StatusCode::kFailedPrecondition, "this function can only be called in {}",
                        allowed_calls);
    }
    return body();
  });
}

}  // namespace tickwire::c_api
