// Notices a task of a worker that stays inside the game's code, as in an endless loop or a
// deadlock.
#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "runtime/system/signals.h"

namespace tickwire {

// A timer interrupts a long-running task several times per failure timeout. Time is measured in
// handled interrupts, so a pause of the thread, the process or the machine counts once at most. Use
// it only on the constructing thread.
class GameWatchdog {
 public:
  // Both run in a signal handler that has interrupted Match::is_executing_on_this_thread.
  struct Handlers {
    // Runs often enough to keep standbys from timing out, until the task returns or is given up.
    std::function<void()> handle_stall;
    std::function<void()> handle_timeout;  // Runs once per task.
  };

  GameWatchdog(Duration failure_timeout, Handlers handlers);

  void start_task(TimePoint now);
  void finish_task() { running_task_.store(0, std::memory_order_relaxed); }
  // Call before the thread sleeps, so that the timer does not wake it.
  void stop_timer();

 private:
  void check_task();

  const Duration interval_;
  const std::int64_t max_check_count_;
  const Handlers handlers_;
  std::uint64_t task_count_ = 0;
  std::optional<TimePoint> timer_start_time_;
  std::atomic<std::uint64_t> running_task_ = 0;  // Its number, or 0 between tasks.

  // Used only in the signal handler.
  std::uint64_t checked_task_ = 0;
  std::int64_t check_count_ = 0;
  std::int64_t page_fault_count_ = 0;

  ThreadInterrupter interrupter_;
};

}  // namespace tickwire
