#include "runtime/game/load_threads.h"

#include <pthread.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "runtime/game/game_priority.h"
#include "runtime/system/background_threads.h"
#include "runtime/system/detached_thread.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

std::atomic<bool> has_started_level_load = false;
thread_local bool is_level_thread = false;

}  // namespace

bool LoadThreads::may_compete_with_level_load() {
  return has_started_level_load && !is_level_thread;
}

LoadThreads::LoadThreads() : normal_nice_value_(get_own_nice_value()) {}

// An unprivileged thread cannot raise its priority, so a load has a thread of its own. It starts at
// the normal priority, so that a short one completes promptly on a saturated machine.
void LoadThreads::run_load(std::uint32_t earlier_request_count,
                           const std::function<void()>& function) {
  std::atomic<pid_t> thread_id = 0;
  std::packaged_task<void()> task([&] {
    thread_id = gettid();
    function();
  });
  const std::future<void> completion = task.get_future();
  std::jthread thread;
  try {
    thread = std::jthread(std::ref(task));
  } catch (const std::system_error&) {
    task();
  }
  constexpr Duration kLimit = BackgroundThreads::kNormalPriorityCpuTime;
  while (completion.wait_for(kLimit / 2) == std::future_status::timeout) {
    clockid_t clock{};
    timespec cpu_time{};
    if (thread_id != 0 && pthread_getcpuclockid(thread.native_handle(), &clock) == 0 &&
        clock_gettime(clock, &cpu_time) == 0 && from_timespec(cpu_time) > kLimit) {
      const int nice_value = get_load_nice_value(normal_nice_value_, earlier_request_count);
      lower_thread_priority(thread_id, nice_value);
      thread.join();
      const std::scoped_lock lock(mutex_);
      restore_priorities(getpid(), nice_value, normal_nice_value_, level_thread_ids_);
      break;
    }
  }
}

LoadedLevel LoadThreads::run_level_load(const std::function<LoadedLevel()>& load) {
  const int nice_value = get_load_nice_value(normal_nice_value_, /*earlier_request_count=*/0);
  has_started_level_load = is_level_thread = true;
  std::unique_lock lock(mutex_);
  level_thread_ids_.insert(gettid());
  lock.unlock();
  lower_thread_priority(gettid(), nice_value);
  LoadedLevel level = load();
  lock.lock();
  restore_priorities(getpid(), nice_value, normal_nice_value_, level_thread_ids_);
  level_thread_ids_.erase(gettid());
  return level;
}

// The thread is detached, because a load that has timed out may never return.
LevelLoad LoadThreads::make_level_load(std::function<LoadedLevel()> load) {
  const auto future = std::make_shared<std::future<LoadedLevel>>();
  return [this, future, load = std::move(load)](bool waits) -> std::optional<LoadedLevel> {
    if (!future->valid()) {
      if (!waits && level_load_count_ >= kMaxLevelLoadCount) {
        return std::nullopt;
      }
      std::promise<LoadedLevel> promise;
      *future = promise.get_future();
      ++level_load_count_;
      if (!start_detached_thread([this, load, promise = std::move(promise)]() mutable {
            std::exchange(promise, {}).set_value(run_level_load(load));
            --level_load_count_;  // A level that nobody needs is destroyed by now.
          })) {
        --level_load_count_;
        return Status(StatusCode::kResourceExhausted, "cannot start a thread");
      }
    }
    if (!waits && future->wait_for(0s) == std::future_status::timeout) {
      return std::nullopt;
    }
    return future->get();
  };
}

}  // namespace tickwire
