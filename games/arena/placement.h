// Where players and objects gather. Each has a fixed home, by its index, and moves between random
// goals around it. The density is therefore the same at every tick and for every seed.
#pragma once

#include "arena/geometry.h"
#include "arena/settings.h"
#include "tickwire/random.h"

namespace arena {

inline constexpr std::int32_t kWanderRadius = 16 * kMeter;
// The mean interval at which a bot or a drone changes its goal.
inline constexpr std::int32_t kMeanGoalTicks = 35;

// Of any run of consecutive indices, `settings.hotspot_share` have their home in the hotspot.
[[nodiscard]] Vector2 get_home(const Settings& settings, std::size_t index);

// Returns a point inside the arena, up to kWanderRadius from the home of `index` on each axis.
[[nodiscard]] Vector2 draw_goal(const Settings& settings, std::size_t index,
                                tickwire::Random& random);

[[nodiscard]] Vector2 clamp_to_arena(Vector2 point, std::int32_t arena_size);

}  // namespace arena
