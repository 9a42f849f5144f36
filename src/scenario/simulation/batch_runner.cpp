#include "scenario/simulation/batch_runner.h"

#include <algorithm>
#include <span>
#include <utility>

namespace tickwire {
namespace {

constexpr std::size_t kTasksPerClaim = 16;

}  // namespace

BatchRunner::BatchRunner(EventQueue& queue, Duration window, std::size_t thread_count)
    : queue_(queue), window_(window) {
  while (threads_.size() + 1 < thread_count) {
    threads_.emplace_back([this](const std::stop_token& stop) {
      std::unique_lock lock(mutex_);
      while (work_condition_.wait(lock, stop, [this] { return unclaimed_count_ > 0; })) {
        run_unclaimed_tasks(lock);
      }
    });
  }
}

void BatchRunner::add_task(std::weak_ptr<BatchTask> task) {
  if (tasks_.empty()) {
    queue_.post(queue_.get_time() + window_, [this] { run_batch(); });
  }
  tasks_.push_back(std::move(task));
}

void BatchRunner::run_batch() {
  std::unique_lock lock(mutex_);
  unclaimed_count_ = unfinished_count_ = tasks_.size();
  if (tasks_.size() > kTasksPerClaim) {
    work_condition_.notify_all();
  }
  run_unclaimed_tasks(lock);
  done_condition_.wait(lock, [this] { return unfinished_count_ == 0; });
  lock.unlock();
  for (const std::weak_ptr<BatchTask>& weak_task : std::exchange(tasks_, {})) {
    if (const auto task = weak_task.lock()) {
      task->apply_effects();
    }
  }
}

void BatchRunner::run_unclaimed_tasks(std::unique_lock<std::mutex>& lock) {
  while (unclaimed_count_ > 0) {
    const std::size_t count = std::min(unclaimed_count_, kTasksPerClaim);
    unclaimed_count_ -= count;
    const auto claimed_tasks = std::span(tasks_).subspan(unclaimed_count_, count);
    lock.unlock();
    for (const std::weak_ptr<BatchTask>& weak_task : claimed_tasks) {
      if (const auto task = weak_task.lock()) {
        task->run_until(queue_.get_time());
      }
    }
    lock.lock();
    unfinished_count_ -= count;
  }
  done_condition_.notify_one();
}

}  // namespace tickwire
