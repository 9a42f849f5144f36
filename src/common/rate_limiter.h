#pragma once

#include <algorithm>

#include "tickwire/types.h"

namespace tickwire {

// A token bucket for one operation per `1 s / RatePerSecond`, in bursts of up to `BurstCount`.
template <int RatePerSecond, int BurstCount>
class RateLimiter {
 public:
  [[nodiscard]] bool can_acquire(TimePoint now) const {
    return theoretical_arrival_time_ <= now + kInterval * (BurstCount - 1);
  }

  // Returns false, and changes nothing, if the operation would exceed the limit.
  bool try_acquire(TimePoint now) {
    if (!can_acquire(now)) {
      return false;
    }
    theoretical_arrival_time_ = std::max(theoretical_arrival_time_, now) + kInterval;
    return true;
  }

 private:
  static constexpr Duration kInterval = Duration(std::chrono::seconds(1)) / RatePerSecond;

  TimePoint theoretical_arrival_time_ =
      TimePoint::min();  // When the operations so far are paid for.
};

}  // namespace tickwire
