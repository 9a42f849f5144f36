// The threads on which a game's process runs its loads, at a low priority.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <set>

#include "match/levels.h"

namespace tickwire {

// A thread that the game starts in a load inherits the low priority, until that load ends. Only the
// process's main thread may call this object, which must live as long as the process.
class LoadThreads {
 public:
  // A load cannot be cancelled, so that of a failed request runs on. With one thread, a load that
  // never returns would prevent every later one.
  static constexpr int kMaxLevelLoadCount = 2;

  LoadThreads();

  // Returns when `function` has. See get_load_nice_value for `earlier_request_count`.
  void run_load(std::uint32_t earlier_request_count, const std::function<void()>& function);
  // The load starts at the first poll that waits, or that finds fewer than kMaxLevelLoadCount
  // running.
  LevelLoad make_level_load(std::function<LoadedLevel()> load);

  // Returns whether a level load, other than the caller, may have used up the process's memory. The
  // allocator can keep that memory mapped after the load's end. Any thread may call this.
  [[nodiscard]] static bool may_compete_with_level_load();

 private:
  LoadedLevel run_level_load(const std::function<LoadedLevel()>& load);

  int normal_nice_value_;
  std::atomic<int> level_load_count_ = 0;
  std::mutex mutex_;
  std::set<pid_t> level_thread_ids_;  // Guarded by `mutex_`.
};

}  // namespace tickwire
