#include "arena/placement.h"

#include <algorithm>

namespace arena {
namespace {

// Homes outside the hotspot fill a central square with this share of the arena's side. Players who
// run to uniformly random goals also thin out towards the walls.
constexpr double kHomeAreaShare = 0.61;
// Leaves room inside the hotspot for the movement around a home.
constexpr double kHotspotHomeShare = 0.8;

// Returns the fractional part of `index * step`, which irrational steps spread evenly over [0, 1).
double get_sequence_value(std::size_t index, double step) {
  const double value = 0.5 + static_cast<double>(index) * step;
  return value - static_cast<double>(static_cast<std::int64_t>(value));
}

}  // namespace

Vector2 get_home(const Settings& settings, std::size_t index) {
  const Vector2 center{settings.arena_size / 2, settings.arena_size / 2};
  // Rounds to the nearest integer.
  const auto count_hotspot_homes = [&](std::size_t home_count) {
    return (static_cast<std::size_t>(static_cast<double>(2 * home_count) * settings.hotspot_share) +
            1) /
           2;
  };
  const std::size_t hotspot_index = count_hotspot_homes(index);
  const bool is_in_hotspot = count_hotspot_homes(index + 1) > hotspot_index;
  const std::size_t sequence_index = is_in_hotspot ? hotspot_index : index - hotspot_index;
  const double u = get_sequence_value(sequence_index, 0.7548776662466927);
  const double v = get_sequence_value(sequence_index, 0.5698402909980532);
  if (is_in_hotspot) {
    return center + make_polar_vector(static_cast<std::int32_t>(u * kFullTurn),
                                      std::sqrt(v) * settings.hotspot_radius * kHotspotHomeShare);
  }
  const double side = settings.arena_size * kHomeAreaShare;
  return center + Vector2{static_cast<std::int32_t>((u - 0.5) * side),
                          static_cast<std::int32_t>((v - 0.5) * side)};
}

Vector2 draw_goal(const Settings& settings, std::size_t index, tickwire::Random& random) {
  const Vector2 offset{random.draw_int(-kWanderRadius, kWanderRadius),
                       random.draw_int(-kWanderRadius, kWanderRadius)};
  return clamp_to_arena(get_home(settings, index) + offset, settings.arena_size);
}

Vector2 clamp_to_arena(Vector2 point, std::int32_t arena_size) {
  return {std::clamp(point.x, 0, arena_size), std::clamp(point.y, 0, arena_size)};
}

}  // namespace arena
