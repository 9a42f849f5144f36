// What the nodes and the viewers of a broadcast agree on. Each segment is a complete demo.
#pragma once

#include <string_view>

#include "tickwire/types.h"

namespace tickwire {

using BroadcastSegmentIndex = std::uint64_t;

inline constexpr std::chrono::seconds kBroadcastSegmentDuration{2};
// The name of any other segment is its decimal index.
inline constexpr std::string_view kLatestSegmentName = "latest";

// The HTTP status of the response to a request for a segment.
inline constexpr int kSegmentFoundStatus = 200;
inline constexpr int kBroadcastEndedStatus = 204;
inline constexpr int kBroadcastForbiddenStatus = 403;
inline constexpr int kSegmentPendingStatus = 404;
inline constexpr int kSegmentExpiredStatus = 410;

[[nodiscard]] inline Tick count_segment_ticks(int tick_rate) {
  return static_cast<Tick>(kBroadcastSegmentDuration.count()) * static_cast<Tick>(tick_rate);
}

// Segment 0 starts at tick 1.
[[nodiscard]] inline BroadcastSegmentIndex get_segment_index(Tick tick, int tick_rate) {
  return (tick - 1) / count_segment_ticks(tick_rate);
}

}  // namespace tickwire
