// Runs each of a worker's background tasks on a thread of its own, so that a long one delays
// no other task.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "runtime/system/system.h"

namespace tickwire {

// A task starts at the normal priority, so that a short one completes promptly on a saturated
// machine. After kNormalPriorityCpuTime it runs under SCHED_IDLE, where any other thread preempts
// it at once. Not thread-safe.
class BackgroundThreads {
 public:
  static constexpr Duration kNormalPriorityCpuTime = 10ms;

  // Notifies `wakeup`, which must outlive this object, after each task.
  explicit BackgroundThreads(const WakeupEvent& wakeup);
  // Does not wait for the tasks.
  ~BackgroundThreads();

  // A task that `keeps_priority` never changes to SCHED_IDLE. If the system refuses a thread, the
  // task runs on a reserve thread, after the earlier such tasks.
  void start_task(std::uint64_t task_id, std::function<void()> function,
                  bool keeps_priority = false);
  // Returns the ids of the tasks that have completed since the last call, and lowers the priority
  // of those that have used their CPU time.
  std::vector<std::uint64_t> poll_tasks();

  // Returns false if a task of any instance is still running after `timeout`.
  static bool wait_for_all_tasks(Duration timeout);

 private:
  struct Notifier;
  struct Task;
  struct ReserveQueue;

  static void run_task(Task& task, Notifier& notifier);

  std::shared_ptr<Notifier> notifier_;
  std::shared_ptr<ReserveQueue> reserve_queue_;
  std::vector<std::shared_ptr<Task>> tasks_;
};

}  // namespace tickwire
