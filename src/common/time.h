// Conversions between ticks and time.
#pragma once

#include <chrono>

#include "tickwire/types.h"

namespace tickwire {

using namespace std::chrono_literals;

inline constexpr TimePoint kNever = TimePoint::max();

// Returns the time from tick 0 to `tick`, without accumulating a rounding error.
constexpr Duration get_tick_offset(Tick tick, int tick_rate) {
  return Duration(1s) * static_cast<std::int64_t>(tick) / tick_rate;
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

constexpr Duration from_milliseconds(double milliseconds) {
  return from_seconds(milliseconds / 1000);
}

}  // namespace tickwire
