#pragma once

#include <algorithm>
#include <utility>

#include "common/time.h"

namespace tickwire::replication {

// Estimates the time of tick 0 on a standby's clock from the match time in its primary's messages.
// A delay can only make a sample late, so the estimate is the earliest sample; samples expire after
// one to two windows, so that it follows clock drift.
class ScheduleTracker {
 public:
  // Returns the new estimate.
  TimePoint add_sample(Duration match_time, TimePoint now) {
    if (now >= window_end_) {
      previous_minimum_ = std::exchange(current_minimum_, kNever);
      window_end_ = now + kWindow;
    }
    current_minimum_ = std::min(current_minimum_, now - match_time);
    return std::min(previous_minimum_, current_minimum_);
  }

 private:
  static constexpr Duration kWindow = 1s;

  TimePoint previous_minimum_ = kNever;
  TimePoint current_minimum_ = kNever;
  TimePoint window_end_ = TimePoint::min();
};

}  // namespace tickwire::replication
