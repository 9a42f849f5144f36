#include "runtime/game_watchdog.h"

#include <algorithm>

#include "match/match.h"

namespace tickwire {
namespace {

constexpr int kChecksPerFailureTimeout = 10;
// With the failover that follows, the match resumes well within 2 s.
constexpr Duration kMinTimeout = 1s;

}  // namespace

GameWatchdog::GameWatchdog(Duration failure_timeout, Handlers handlers)
    : interval_(failure_timeout / kChecksPerFailureTimeout),
      timeout_(std::max(kMinTimeout, 2 * failure_timeout)),
      handlers_(std::move(handlers)),
      timer_(interval_, [this] { check_task(); }) {}

void GameWatchdog::check_task() {
  const Duration cpu_time = read_thread_cpu_time();
  if (!is_same_task_.exchange(true, std::memory_order_relaxed)) {
    task_start_time_ = cpu_time;
    has_timed_out_ = false;
  }
  const Duration duration = cpu_time - task_start_time_;
  if (duration < interval_ * 3 / 2 || has_timed_out_ || !Match::is_executing_on_this_thread()) {
    return;
  }
  has_timed_out_ = duration >= timeout_;
  has_timed_out_ ? handlers_.handle_timeout() : handlers_.handle_stall();
}

}  // namespace tickwire
