// Limits how fast a worker's primaries may seed standbys, where that can wait. Each new standby
// starts a game process and loads a checkpoint, so the repairs of all matches at once would
// overload the workers that a fault has left. journal/overload-recovery.md and
// journal/failover-lag.md have the measurements.
#pragma once

#include <algorithm>

#include "common/time.h"

namespace tickwire {

class SeedingBudget {
 public:
  void set_idle_share(double idle_share) {
    interval_ = idle_share * to_seconds(kMaxInterval) > kIdleSecondsPerSeeding
                    ? std::max(from_seconds(kIdleSecondsPerSeeding / idle_share), kMinInterval)
                    : kMaxInterval;
  }

  bool try_acquire(TimePoint now) {
    if (paid_time_ > now + std::max(kBurstDuration - interval_, Duration::zero())) {
      return false;
    }
    paid_time_ = std::max(paid_time_, now) + interval_;
    return true;
  }

 private:
  // About four times the CPU time of a seeding, so that seedings leave most of the idle time.
  static constexpr double kIdleSecondsPerSeeding = 0.04;
  static constexpr Duration kMinInterval = 50ms;
  // A worker that is always behind must still restore the redundancy of its matches.
  static constexpr Duration kMaxInterval = 500ms;
  // The seedings of this time may start at once.
  static constexpr Duration kBurstDuration = 200ms;

  Duration interval_ = kMinInterval;
  TimePoint paid_time_ = TimePoint::min();  // The end of the intervals of all seedings so far.
};

}  // namespace tickwire
