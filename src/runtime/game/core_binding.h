// Keeps a worker and its game on one core for a round trip. The scheduler would wake each on
// another idle core, which has cold caches, and in a virtual machine can take a millisecond to
// resume. No thread stays bound, so the scheduler still balances the load, and the threads that a
// game starts may use every core. See journal/game-round-trip.md.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <atomic>

#include "runtime/system/system.h"

namespace tickwire {

// The game's side. Lives in the shared memory. Its initial content is zero.
struct GameCoreBinding {
  // Call on the thread that is about to wait for a request.
  void register_thread();
  // Call on that thread when a request has arrived. Restores its affinity.
  void release_thread();

  std::atomic<pid_t> thread_id;
  std::atomic<bool> is_bound;
  cpu_set_t requested_cores;
};

// The worker's side. Use it on one thread.
class CoreBinder {
 public:
  // A thread that has waited longer than `max_run_queue_wait` for a core since its previous round
  // trip is not bound. It probably shares its core, and the kernel moves it when it next wakes up.
  explicit CoreBinder(Duration max_run_queue_wait = 500us)
      : max_run_queue_wait_(max_run_queue_wait) {}

  // Binds the calling thread and the main thread of `game_pid`, which must be asleep, to the
  // current core. Does nothing if another thread of the game waits for the request, if the two
  // threads have different affinities, or if they have only one core.
  void bind_threads(pid_t game_pid, GameCoreBinding& game);
  // Restores the affinity of the calling thread, if it is bound.
  void release_thread();

 private:
  // Returns the wait since the previous call, or Duration::max() if the kernel does not report it.
  Duration poll_run_queue_wait();
  void update_requested_cores(const cpu_set_t& allowed_cores);

  Duration max_run_queue_wait_;
  FileDescriptor schedstat_file_;
  Duration total_run_queue_wait_{};
  cpu_set_t allowed_cores_{};
  cpu_set_t requested_cores_{};
  bool is_bound_ = false;
};

}  // namespace tickwire
