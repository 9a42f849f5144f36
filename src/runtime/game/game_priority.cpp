#include "runtime/game/game_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "runtime/system/process_usage.h"

namespace tickwire {
namespace {

// Each step of the nice value divides a thread's weight by 1.25.
constexpr int kLateTickNiceIncrement = 9;
constexpr int kLoadNiceIncrement = 10;
constexpr int kNiceIncrementPerRequest = 3;
constexpr std::uint32_t kMaxCountedRequestCount = 3;
constexpr int kMaxNiceValue = 19;
// A thread that a pass has not reached yet can start another. The limit is for a game that keeps
// lowering its own threads.
constexpr int kMaxRestorePassCount = 3;

// Returns true if both have changed. The policy needs no permission.
bool set_priority(pid_t thread_id, int policy, int nice_value) {
  const sched_param parameters{};
  const bool has_nice_value = setpriority(PRIO_PROCESS, thread_id, nice_value) == 0;
  return sched_setscheduler(thread_id, policy, &parameters) == 0 && has_nice_value;
}

}  // namespace

int get_own_nice_value() { return getpriority(PRIO_PROCESS, 0); }

int get_load_nice_value(int normal_value, std::uint32_t earlier_request_count) {
  const auto count = static_cast<int>(std::min(earlier_request_count, kMaxCountedRequestCount));
  return std::min(normal_value + kLoadNiceIncrement + kNiceIncrementPerRequest * count,
                  kMaxNiceValue);
}

int get_late_tick_nice_value(int normal_value) {
  return std::min(normal_value + kLateTickNiceIncrement, kMaxNiceValue);
}

bool lower_thread_priority(pid_t thread_id, int nice_value) {
  return set_priority(thread_id, SCHED_BATCH, nice_value);
}

void restore_priorities(pid_t pid, int low_value, int normal_value,
                        const std::set<pid_t>& excluded_thread_ids) {
  const auto restore_thread = [&](pid_t thread_id) {
    return !excluded_thread_ids.contains(thread_id) &&
           sched_getscheduler(thread_id) == SCHED_BATCH &&
           getpriority(PRIO_PROCESS, thread_id) == low_value &&
           set_priority(thread_id, SCHED_OTHER, normal_value);
  };
  restore_thread(pid);  // Also without /proc.
  bool has_changed = true;
  for (int pass = 0; pass < kMaxRestorePassCount && std::exchange(has_changed, false); ++pass) {
    for (const std::filesystem::path& thread : list_thread_directories(pid)) {
      has_changed |= restore_thread(std::stoi(thread.filename()));
    }
  }
}

bool can_restore_thread_priority() {
  bool is_permitted = false;
  try {
    std::thread([&, nice_value = get_own_nice_value()] {
      is_permitted = lower_thread_priority(gettid(), get_late_tick_nice_value(nice_value)) &&
                     set_priority(gettid(), SCHED_OTHER, nice_value);
    }).join();
  } catch (const std::system_error&) {
    return false;
  }
  return is_permitted;
}

}  // namespace tickwire
