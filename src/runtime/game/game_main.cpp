#include "runtime/game/game_main.h"

#include <pthread.h>
#include <unistd.h>

#include <future>
#include <new>
#include <thread>

#include "runtime/game/game_priority.h"
#include "runtime/system/background_threads.h"
#include "runtime/system/detached_thread.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

std::atomic<bool> has_allocation_failed = false;

// An unprivileged thread cannot raise its priority, so a load has a thread of its own. It starts at
// the normal priority, so that a short one completes promptly on a saturated machine.
void run_at_low_priority(std::uint32_t earlier_request_count,
                         const std::function<void()>& function) {
  std::atomic<pid_t> thread_id = 0;
  std::packaged_task<void()> task([&] {
    thread_id = gettid();
    function();
  });
  const std::future<void> completion = task.get_future();
  std::jthread thread;
  try {
    thread = std::jthread(std::ref(task));
  } catch (const std::system_error&) {
    task();
  }
  constexpr Duration kLimit = BackgroundThreads::kNormalPriorityCpuTime;
  while (completion.wait_for(kLimit / 2) == std::future_status::timeout) {
    clockid_t clock{};
    timespec cpu_time{};
    if (thread_id != 0 && pthread_getcpuclockid(thread.native_handle(), &clock) == 0 &&
        clock_gettime(clock, &cpu_time) == 0 && from_timespec(cpu_time) > kLimit) {
      lower_thread_priority(thread_id, earlier_request_count);
      break;
    }
  }
}

// The thread is detached, because a load that has timed out may never return.
LevelLoad start_level_load(const std::string& /*name*/, const std::function<LoadedLevel()>& load) {
  const auto promise = std::make_shared<std::promise<LoadedLevel>>();
  const auto future = std::make_shared<std::future<LoadedLevel>>(promise->get_future());
  if (!start_detached_thread([promise, load] {
        lower_thread_priority(gettid(), /*earlier_request_count=*/0);
        promise->set_value(load());
      })) {
    promise->set_value(Status(StatusCode::kResourceExhausted, "cannot start a thread"));
  }
  return [future](bool waits) -> std::optional<LoadedLevel> {
    if (!waits && future->wait_for(0s) == std::future_status::timeout) {
      return std::nullopt;
    }
    return future->get();
  };
}

}  // namespace

void serve_game(const GameDefinition& game, WorkerConnection& connection,
                Duration extra_load_cost) {
  if (std::get_new_handler() == nullptr) {
    std::set_new_handler([] {
      has_allocation_failed = true;
      throw std::bad_alloc();
    });
  }
  GameServer server(game, connection.get_memory().executing_player);
  server.set_level_load_starter(start_level_load);
  server.set_clock(read_monotonic_clock);
  for (auto request = connection.wait_for_request(); request.is_ok();
       request = connection.wait_for_request()) {
    if (!*request) {
      continue;
    }
    GameResponseParts response;
    if (std::holds_alternative<LoadGameRequest>(**request) ||
        std::holds_alternative<StartGameRequest>(**request)) {
      run_at_low_priority(connection.get_memory().earlier_request_count, [&] {
        consume_cpu_time(std::exchange(extra_load_cost, {}));
        response = server.handle_request(**request);
      });
    } else {
      response = server.handle_request(**request);
    }
    // As a crash, it evicts the player that has caused it. Another exception aborts the match.
    if (has_allocation_failed.exchange(false) && server.has_request_failed()) {
      connection.get_memory().is_out_of_memory = 1;
      _exit(EXIT_FAILURE);
    }
    connection.send_response(response);
  }
}

}  // namespace tickwire
