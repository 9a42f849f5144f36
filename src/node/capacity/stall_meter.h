// Measures how much of its recent time a worker has lost in stalls. A worker that keeps stalling is
// no better a host than a silent peer, and probably shares the cause, so it waits longer before it
// replaces one. This backoff applies to all its replicas, and outlives them.
#pragma once

#include <algorithm>
#include <cmath>

#include "common/time.h"

namespace tickwire {

class StallMeter {
 public:
  explicit StallMeter(Duration failure_timeout) : failure_timeout_(failure_timeout) {}

  // One pause, however long, does not predict another, so it counts as one failure timeout at most.
  void record_stall(Duration duration, TimePoint now) {
    stalled_time_ = get_stalled_time(now) + std::min(duration, failure_timeout_);
    stall_end_time_ = now;
  }

  // Returns the time to add to each failure timeout. It is zero after a single stall.
  [[nodiscard]] Duration get_timeout_extension(TimePoint now) const {
    if (stalled_time_ <= failure_timeout_) {
      return {};
    }
    return std::clamp(kExtensionFactor * (get_stalled_time(now) - failure_timeout_),
                      Duration::zero(), kMaxExtension);
  }

 private:
  static constexpr Duration kDecayTime = 1s;
  static constexpr int kExtensionFactor = 4;
  static constexpr Duration kMaxExtension = 500ms;

  [[nodiscard]] Duration get_stalled_time(TimePoint now) const {
    const double age = std::max(to_seconds(now - stall_end_time_) / to_seconds(kDecayTime), 0.0);
    return from_seconds(to_seconds(stalled_time_) * std::exp(-age));
  }

  Duration failure_timeout_;
  Duration stalled_time_{};  // At `stall_end_time_`.
  TimePoint stall_end_time_;
};

}  // namespace tickwire
