#include "runtime/game_watchdog.h"

#include <algorithm>
#include <utility>

#include "match/match.h"

namespace tickwire {
namespace {

constexpr int kChecksPerFailureTimeout = 10;
// With the failover that follows, the match resumes well within 2 s.
constexpr Duration kMinTimeout = 1s;
// The kernel checks CPU timers at its scheduler tick, of at most 10 ms.
constexpr Duration kMaxTimerDelay = 20ms;

}  // namespace

GameWatchdog::GameWatchdog(Duration failure_timeout, Handlers handlers)
    : interval_(failure_timeout / kChecksPerFailureTimeout),
      timeout_(std::max(kMinTimeout, 2 * failure_timeout)),
      handlers_(std::move(handlers)),
      timer_(interval_, [this] { check_task(); }) {}

void GameWatchdog::check_task() {
  const Duration cpu_time = read_thread_cpu_time();
  // A guest kernel may book a pause of its virtual machine as CPU time, so a long step is capped.
  task_duration_ +=
      std::min(cpu_time - std::exchange(check_time_, cpu_time), interval_ + kMaxTimerDelay);
  if (!is_same_task_.exchange(true, std::memory_order_relaxed)) {
    task_duration_ = {};
    has_timed_out_ = false;
  }
  if (task_duration_ < interval_ * 3 / 2 || has_timed_out_ ||
      !Match::is_executing_on_this_thread()) {
    return;
  }
  has_timed_out_ = task_duration_ >= timeout_;
  has_timed_out_ ? handlers_.handle_timeout() : handlers_.handle_stall();
}

}  // namespace tickwire
