#pragma once

#include <algorithm>
#include <span>

#include "common/serialization.h"
#include "common/time.h"

namespace tickwire {

// [start, end). `end` is kNever for an interval that does not end.
struct TimeInterval {
  TimePoint start;
  TimePoint end;

  [[nodiscard]] static TimeInterval of_instant(TimePoint time) { return {time, time + 1ns}; }

  [[nodiscard]] bool is_empty() const { return start >= end; }
  [[nodiscard]] bool contains(TimePoint time) const { return start <= time && time < end; }
  [[nodiscard]] Duration get_duration() const { return is_empty() ? Duration() : end - start; }
  [[nodiscard]] TimeInterval intersect(const TimeInterval& other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
  [[nodiscard]] bool overlaps(const TimeInterval& other) const {
    return !intersect(other).is_empty();
  }
  [[nodiscard]] bool overlaps_any(std::span<const TimeInterval> others) const {
    return std::ranges::any_of(others, [&](const TimeInterval& other) { return overlaps(other); });
  }
  [[nodiscard]] TimeInterval extend_end(Duration duration) const {
    return {start, end == kNever ? kNever : end + duration};
  }

  TICKWIRE_FIELDS(start, end)
};

}  // namespace tickwire
