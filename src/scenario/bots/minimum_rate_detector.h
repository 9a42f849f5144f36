// Finds the intervals in which a client is sent snapshots at the minimum rate or below it.
#pragma once

#include <array>
#include <optional>

#include "scenario/time_interval.h"
#include "tickwire/types.h"

namespace tickwire {

class MinimumRateDetector {
 public:
  // Returns the interval if this snapshot starts or ends one. Until it ends, its `end` is kNever.
  std::optional<TimeInterval> record_snapshot(TimePoint send_time) {
    const TimePoint previous_time = send_times_[(snapshot_count_ - 1) % kGapCount];
    const TimePoint window_start =
        std::exchange(send_times_[snapshot_count_ % kGapCount], send_time);
    const bool is_minimum_rate =
        ++snapshot_count_ > kGapCount && send_time - window_start >= kMinWindowDuration;
    if (is_minimum_rate == start_time_.has_value()) {
      return std::nullopt;
    }
    if (is_minimum_rate) {
      start_time_ = window_start;
      return TimeInterval{window_start, kNever};
    }
    return TimeInterval{*std::exchange(start_time_, std::nullopt), previous_time};
  }

 private:
  static constexpr std::size_t kGapCount = 4;
  // The gaps between snapshots at the minimum rate, less 10% for jitter.
  static constexpr Duration kMinWindowDuration = Duration(900ms) * int{kGapCount} / kMinTickRate;

  std::array<TimePoint, kGapCount> send_times_{};
  std::size_t snapshot_count_ = 0;
  std::optional<TimePoint> start_time_;
};

}  // namespace tickwire
