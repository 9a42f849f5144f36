#include "scenario/simulation/batch_runner.h"

#include <utility>

namespace tickwire {
namespace {

// Fewer tasks are done before another thread has woken up.
constexpr std::size_t kMinParallelTaskCount = 32;

}  // namespace

BatchRunner::BatchRunner(EventQueue& queue, Duration window, std::size_t thread_count)
    : queue_(queue), window_(window), barrier_(static_cast<std::ptrdiff_t>(thread_count)) {
  while (threads_.size() + 1 < thread_count) {
    threads_.emplace_back([this] {
      for (barrier_.arrive_and_wait(); !is_stopping_; barrier_.arrive_and_wait()) {
        run_unclaimed_tasks();
        barrier_.arrive_and_wait();
      }
    });
  }
}

BatchRunner::~BatchRunner() {
  is_stopping_ = true;
  barrier_.arrive_and_wait();
}

void BatchRunner::add_task(std::weak_ptr<BatchTask> task) {
  if (tasks_.empty()) {
    queue_.post(queue_.get_time() + window_, [this] { run_batch(); });
  }
  tasks_.push_back(std::move(task));
}

void BatchRunner::run_batch() {
  next_task_index_ = 0;
  if (tasks_.size() < kMinParallelTaskCount) {
    run_unclaimed_tasks();
  } else {
    barrier_.arrive_and_wait();
    run_unclaimed_tasks();
    barrier_.arrive_and_wait();
  }
  for (const std::weak_ptr<BatchTask>& weak_task : std::exchange(tasks_, {})) {
    if (const auto task = weak_task.lock()) {
      task->apply_effects();
    }
  }
}

void BatchRunner::run_unclaimed_tasks() {
  for (std::size_t index = next_task_index_++; index < tasks_.size(); index = next_task_index_++) {
    if (const auto task = tasks_[index].lock()) {
      task->run_until(queue_.get_time());
    }
  }
}

}  // namespace tickwire
