// Notices a task of a worker that stays inside the game's code, as in an endless loop.
#pragma once

#include <atomic>
#include <functional>

#include "runtime/signals.h"

namespace tickwire {

// It measures CPU time, so a pause or a starved thread is never blamed on the game. Use it only on
// the constructing thread.
class GameWatchdog {
 public:
  // Both run in a signal handler that has interrupted Match::is_executing_on_this_thread.
  struct Handlers {
    // Runs often enough to keep standbys from timing out, until the task returns or is given up.
    std::function<void()> handle_stall;
    std::function<void()> handle_timeout;  // Runs once per task.
  };

  GameWatchdog(Duration failure_timeout, Handlers handlers);

  // Call before each task.
  void start_task() { is_same_task_.store(false, std::memory_order_relaxed); }

 private:
  void check_task();

  Duration interval_;
  Duration timeout_;
  Handlers handlers_;
  std::atomic<bool> is_same_task_ = false;  // As at the previous check.
  Duration check_time_{};                   // The thread's CPU time at the previous check.
  Duration task_duration_{};                // Since the task's first check.
  bool has_timed_out_ = false;
  ThreadCpuTimer timer_;
};

}  // namespace tickwire
