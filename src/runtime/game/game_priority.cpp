#include "runtime/game/game_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

namespace tickwire {
namespace {

// Each step of the nice value divides a thread's weight by 1.25.
constexpr int kNiceIncrement = 10;
constexpr int kNiceIncrementPerRequest = 3;
constexpr std::uint32_t kMaxCountedRequestCount = 3;

int get_own_nice_value() { return getpriority(PRIO_PROCESS, 0); }

bool set_priority(pid_t thread_id, int policy, int nice_value) {
  const sched_param parameters{};
  return setpriority(PRIO_PROCESS, thread_id, nice_value) == 0 &&
         sched_setscheduler(thread_id, policy, &parameters) == 0;
}

}  // namespace

bool lower_thread_priority(pid_t thread_id, std::uint32_t earlier_request_count) {
  const auto count = static_cast<int>(std::min(earlier_request_count, kMaxCountedRequestCount));
  return set_priority(thread_id, SCHED_BATCH,
                      get_own_nice_value() + kNiceIncrement + kNiceIncrementPerRequest * count);
}

bool restore_thread_priority(pid_t thread_id) {
  return set_priority(thread_id, SCHED_OTHER, get_own_nice_value());
}

bool can_restore_thread_priority() {
  bool is_permitted = false;
  try {
    std::thread([&, nice_value = get_own_nice_value()] {
      is_permitted =
          lower_thread_priority(gettid(), 0) && set_priority(gettid(), SCHED_OTHER, nice_value);
    }).join();
  } catch (const std::system_error&) {
    return false;
  }
  return is_permitted;
}

}  // namespace tickwire
