// The minimum snapshot rate of one client.
#pragma once

#include <optional>

#include "scenario/bots/client_meter.h"

namespace tickwire {

inline constexpr std::uint64_t kMinSnapshotCountPerSecond = 20;

// Returns the interval in which too few snapshots were sent, if `second` ends one. Rounding can
// take one snapshot from a second, but not from two consecutive seconds, which then miss together.
inline std::optional<TimeInterval> find_rate_miss(const std::optional<TrafficSecond>& previous,
                                                  const TrafficSecond& second) {
  if (second.snapshot_count < kMinSnapshotCountPerSecond - 1) {
    return second.interval;
  }
  if (second.snapshot_count < kMinSnapshotCountPerSecond && previous &&
      previous->interval.end == second.interval.start &&
      previous->snapshot_count < kMinSnapshotCountPerSecond) {
    return TimeInterval{previous->interval.start, second.interval.end};
  }
  return std::nullopt;
}

}  // namespace tickwire
