#include "runtime/system/background_threads.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "runtime/system/detached_thread.h"

namespace tickwire {
namespace {

std::atomic<int> running_task_count = 0;

}  // namespace

struct BackgroundThreads::Notifier {
  std::mutex mutex;
  const WakeupEvent* wakeup = nullptr;  // Null once the owner is destroyed.
};

// The owner neither locks nor joins, which would be a priority inversion with a SCHED_IDLE thread.
struct BackgroundThreads::Task {
  std::uint64_t id = 0;
  std::function<void()> function;
  clockid_t cpu_clock{};             // Valid once `thread_id` is set.
  std::atomic<pid_t> thread_id = 0;  // 0 before the start.
  bool has_final_priority = false;
  std::atomic<bool> is_complete = false;
};

// Its thread never changes to SCHED_IDLE, so the owner may lock it.
struct BackgroundThreads::ReserveQueue {
  // A null task ends the thread.
  void push(std::shared_ptr<Task> task) {
    const std::scoped_lock lock(mutex);
    tasks.push_back(std::move(task));
    condition.notify_one();
  }

  std::shared_ptr<Task> pop() {
    std::unique_lock lock(mutex);
    condition.wait(lock, [this] { return !tasks.empty(); });
    std::shared_ptr<Task> task = std::move(tasks.front());
    tasks.pop_front();
    return task;
  }

  std::mutex mutex;
  std::condition_variable condition;
  std::deque<std::shared_ptr<Task>> tasks;
};

BackgroundThreads::BackgroundThreads(const WakeupEvent& wakeup)
    : notifier_(std::make_shared<Notifier>()), reserve_queue_(std::make_shared<ReserveQueue>()) {
  notifier_->wakeup = &wakeup;
  std::thread([queue = reserve_queue_, notifier = notifier_] {
    while (const std::shared_ptr<Task> task = queue->pop()) {
      run_task(*task, *notifier);
    }
  }).detach();
}

BackgroundThreads::~BackgroundThreads() {
  reserve_queue_->push(nullptr);
  const std::scoped_lock lock(notifier_->mutex);
  notifier_->wakeup = nullptr;
}

void BackgroundThreads::start_task(std::uint64_t task_id, std::function<void()> function,
                                   bool keeps_priority) {
  const auto task = tasks_.emplace_back(std::make_shared<Task>());
  task->id = task_id;
  task->function = std::move(function);
  task->has_final_priority = keeps_priority;
  ++running_task_count;
  if (!start_detached_thread([task, notifier = notifier_] { run_task(*task, *notifier); })) {
    task->has_final_priority = true;
    reserve_queue_->push(task);
  }
}

void BackgroundThreads::run_task(Task& task, Notifier& notifier) {
  set_thread_name("background");
  pthread_getcpuclockid(pthread_self(), &task.cpu_clock);
  task.thread_id = gettid();
  std::exchange(task.function, nullptr)();
  task.is_complete = true;
  if (const std::scoped_lock lock(notifier.mutex); notifier.wakeup != nullptr) {
    notifier.wakeup->notify();
  }
  --running_task_count;
}

std::vector<std::uint64_t> BackgroundThreads::poll_tasks() {
  std::vector<std::uint64_t> completed_ids;
  std::erase_if(tasks_, [&](const std::shared_ptr<Task>& task) {
    if (task->is_complete) {
      completed_ids.push_back(task->id);
      return true;
    }
    if (timespec cpu_time{}; !task->has_final_priority && task->thread_id != 0 &&
                             clock_gettime(task->cpu_clock, &cpu_time) == 0 &&
                             from_timespec(cpu_time) > kNormalPriorityCpuTime) {
      const sched_param parameters{};
      sched_setscheduler(task->thread_id, SCHED_IDLE, &parameters);
      task->has_final_priority = true;
    }
    return false;
  });
  return completed_ids;
}

bool BackgroundThreads::wait_for_all_tasks(Duration timeout) {
  const TimePoint deadline = read_monotonic_clock() + timeout;
  while (running_task_count > 0 && read_monotonic_clock() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  return running_task_count == 0;
}

}  // namespace tickwire
