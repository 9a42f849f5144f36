// Chooses when in the tick period a new match ticks.
#pragma once

#include <span>

#include "common/time.h"

namespace tickwire {

// Returns a time in [now, now + one period) that is in the middle of the widest gap between the
// ticks of other matches. `tick_times` has any one tick time of each; there must be at least one.
[[nodiscard]] TimePoint choose_start_time(std::span<const TimePoint> tick_times, int tick_rate,
                                          TimePoint now);

}  // namespace tickwire
