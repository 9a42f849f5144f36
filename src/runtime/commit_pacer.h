// When the journal commits. The journal thread and the simulator share it.
#pragma once

#include <algorithm>

#include "common/time.h"

namespace tickwire {

// Records that are not urgent wait at most this long for their fsync to start.
inline constexpr Duration kBackgroundCommitInterval = 100ms;

// A commit costs about 100 us of CPU time. Up to 250 a second and worker start at once; beyond that
// they are spaced, so that each takes several matches' events (journal/journal-sync.md).
class CommitPacer {
 public:
  explicit CommitPacer(std::size_t worker_count)
      : spacing_(kSpacingPerWorker / static_cast<std::int64_t>(worker_count)) {}

  // Returns the time from which the next commit may start.
  [[nodiscard]] TimePoint get_allowed_time() const { return paid_time_ + spacing_; }
  void record_commit(TimePoint start_time) {
    paid_time_ = std::max(paid_time_, start_time - kBurstCount * spacing_) + spacing_;
  }

 private:
  static constexpr Duration kSpacingPerWorker = 4ms;
  static constexpr int kBurstCount = 4;

  Duration spacing_;
  TimePoint paid_time_;
};

}  // namespace tickwire
