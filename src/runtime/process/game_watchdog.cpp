#include "runtime/process/game_watchdog.h"

#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "match/match.h"

namespace tickwire {
namespace {

constexpr int kChecksPerFailureTimeout = 8;
// With the failover that follows, the match resumes well within 2 s.
constexpr Duration kMinTimeout = 1s;

std::int64_t count_major_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_majflt;
}

}  // namespace

GameWatchdog::GameWatchdog(Duration failure_timeout, Handlers handlers)
    : interval_(failure_timeout / kChecksPerFailureTimeout),
      max_check_count_(std::max(kMinTimeout, 2 * failure_timeout) / interval_),
      handlers_(std::move(handlers)),
      interrupter_([this] { check_task(); }) {}

// A task is first interrupted after one to two intervals, so a busy thread restarts the timer only
// once per interval.
void GameWatchdog::start_task(TimePoint now) {
  if (!timer_start_time_ || now >= *timer_start_time_ + interval_) {
    interrupter_.start_timer(2 * interval_, interval_);
    timer_start_time_ = now;
  }
  running_task_.store(++task_count_, std::memory_order_relaxed);
}

void GameWatchdog::stop_timer() {
  if (std::exchange(timer_start_time_, std::nullopt)) {
    interrupter_.stop_timer();
  }
}

void GameWatchdog::check_task() {
  const std::uint64_t task = running_task_.load(std::memory_order_relaxed);
  const bool is_new_task = std::exchange(checked_task_, task) != task;
  // A machine that swaps is at fault, not the game, and its matches should fail over.
  const std::int64_t page_fault_count = count_major_page_faults();
  const bool is_paging = std::exchange(page_fault_count_, page_fault_count) != page_fault_count;
  if (is_new_task) {
    check_count_ = 1;
  } else if (task != 0 && !is_paging && check_count_ < max_check_count_ &&
             Match::is_executing_on_this_thread()) {
    ++check_count_ < max_check_count_ ? handlers_.handle_stall() : handlers_.handle_timeout();
  }
}

}  // namespace tickwire
