#include "runtime/game/core_binding.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <utility>

namespace tickwire {
namespace {

// Returns an empty set after an error. A `thread_id` of 0 is the calling thread.
cpu_set_t read_affinity(pid_t thread_id) {
  cpu_set_t cores{};
  sched_getaffinity(thread_id, sizeof cores, &cores);
  return cores;
}

bool has_affinity(pid_t thread_id, const cpu_set_t& cores) {
  const cpu_set_t actual_cores = read_affinity(thread_id);
  return CPU_EQUAL(&actual_cores, &cores);
}

bool set_affinity(pid_t thread_id, const cpu_set_t& cores) {
  return sched_setaffinity(thread_id, sizeof cores, &cores) == 0;
}

}  // namespace

void GameCoreBinding::register_thread() {
  thread_local const pid_t own_id = gettid();
  thread_id.store(own_id, std::memory_order_relaxed);
}

void GameCoreBinding::release_thread() {
  if (is_bound.exchange(false)) {
    set_affinity(0, requested_cores);
  }
}

void CoreBinder::bind_threads(pid_t game_pid, GameCoreBinding& game) {
  if (game_pid <= 0 || game.thread_id != game_pid) {
    return;
  }
  const cpu_set_t allowed_cores = read_affinity(0);
  if (CPU_COUNT(&allowed_cores) <= 1 || poll_run_queue_wait() > max_run_queue_wait_ ||
      !has_affinity(game_pid, allowed_cores)) {
    return;
  }
  update_requested_cores(allowed_cores);
  cpu_set_t current_core{};
  CPU_SET(sched_getcpu(), &current_core);
  is_bound_ = set_affinity(0, current_core);
  if (is_bound_ && set_affinity(game_pid, current_core)) {
    game.requested_cores = requested_cores_;
    game.is_bound = true;
  }
}

void CoreBinder::release_thread() {
  if (std::exchange(is_bound_, false)) {
    set_affinity(0, requested_cores_);
  }
}

Duration CoreBinder::poll_run_queue_wait() {
  if (!schedstat_file_.is_open()) {
    schedstat_file_ = FileDescriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  }
  // The second number is the wait in nanoseconds.
  std::array<char, 64> text{};
  const char* const separator = pread(schedstat_file_.get(), text.data(), text.size() - 1, 0) > 0
                                    ? std::strchr(text.data(), ' ')
                                    : nullptr;
  if (separator == nullptr) {
    return Duration::max();
  }
  const std::chrono::nanoseconds total_wait(std::strtoll(separator, nullptr, 10));
  return total_wait - std::exchange(total_run_queue_wait_, total_wait);
}

// The kernel reports the intersection of the requested cores and the cpuset. If only the cpuset
// limits the thread, it must request all cores again, or it would not follow a cpuset that grows.
void CoreBinder::update_requested_cores(const cpu_set_t& allowed_cores) {
  if (CPU_EQUAL(&allowed_cores, &allowed_cores_)) {
    return;
  }
  allowed_cores_ = allowed_cores;
  std::memset(&requested_cores_, 0xff, sizeof requested_cores_);
  if (!set_affinity(0, requested_cores_) || !has_affinity(0, allowed_cores)) {
    requested_cores_ = allowed_cores;
    set_affinity(0, requested_cores_);
  }
}

}  // namespace tickwire
