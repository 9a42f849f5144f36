#include "runtime/game/game_main.h"

#include <new>

#include "match/game_exception.h"
#include "runtime/game/load_threads.h"
#include "runtime/game/memory_limit.h"
#include "runtime/system/system.h"

namespace tickwire {

void serve_game(const GameDefinition& game, WorkerConnection& connection,
                Duration extra_load_cost) {
  if (std::get_new_handler() == nullptr) {
    std::set_new_handler([] {
      if (LoadThreads::may_compete_with_level_load() && use_memory_reserve()) {
        return;
      }
      has_allocation_failed = true;
      throw std::bad_alloc();
    });
  }
  GameServer server(game, connection.get_memory().executing_player);
  static auto* const threads = new LoadThreads;  // A level's load may outlast this function.
  server.set_level_load_starter([](const std::string& /*name*/, std::function<LoadedLevel()> load) {
    return threads->make_level_load(std::move(load));
  });
  server.set_clock(read_monotonic_clock);
  for (auto request = connection.wait_for_request(); request.is_ok();
       request = connection.wait_for_request()) {
    if (!*request) {
      continue;
    }
    GameResponseParts response;
    if (std::holds_alternative<LoadGameRequest>(**request) ||
        std::holds_alternative<StartGameRequest>(**request)) {
      threads->run_load(connection.get_memory().earlier_request_count, [&] {
        consume_cpu_time(std::exchange(extra_load_cost, {}));
        response = server.handle_request(**request);
      });
    } else {
      response = server.handle_request(**request);
    }
    release_memory_reserve();
    connection.exit_if_allocation_failed(server);
    connection.send_response(response);
  }
}

}  // namespace tickwire
