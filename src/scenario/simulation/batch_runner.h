// Runs the workers of a large simulated fleet on several threads. A datagram between workers takes
// at least one window, so within a window they cannot affect each other.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "scenario/simulation/event_queue.h"

namespace tickwire {

class BatchTask {
 public:
  virtual ~BatchTask() = default;

  // Does the work that is due before `end_time`. Runs beside other tasks, so it must not change
  // anything that they share.
  virtual void run_until(TimePoint end_time) = 0;
  // Runs afterwards, on the queue's thread, in the order in which the tasks were added. The result
  // of a simulation therefore does not depend on the number of threads.
  virtual void apply_effects() = 0;
};

class BatchRunner {
 public:
  BatchRunner(EventQueue& queue, Duration window, std::size_t thread_count);

  // Runs `task` within one window, unless it has expired by then.
  void add_task(std::weak_ptr<BatchTask> task);

 private:
  void run_batch();
  void run_unclaimed_tasks(std::unique_lock<std::mutex>& lock);

  EventQueue& queue_;
  Duration window_;
  std::vector<std::weak_ptr<BatchTask>> tasks_;
  // A batch waits only for threads that have claimed tasks, because the machine may be busy.
  std::mutex mutex_;
  std::condition_variable_any work_condition_;
  std::condition_variable done_condition_;
  std::size_t unclaimed_count_ = 0;
  std::size_t unfinished_count_ = 0;
  std::vector<std::jthread> threads_;  // They outlive a batch, because the codec has thread state.
};

}  // namespace tickwire
