// The match parameters of the arena, converted to its units.
#pragma once

#include <cstdint>
#include <vector>

#include "tickwire/parameters.h"

namespace arena {

struct Settings {
  std::int32_t arena_size = 0;
  std::int32_t hotspot_radius = 0;
  double hotspot_share = 0;
  std::size_t rocket_count = 0;
  std::size_t grenade_count = 0;
  std::size_t ball_count = 0;
  std::size_t drone_count = 0;
  std::size_t pickup_count = 0;
  double projectile_lifetime_s = 0;
  double event_rate_hz = 0;
  double match_duration_s = 0;
  bool uses_float_physics = false;
};

[[nodiscard]] std::vector<tickwire::ParameterSpec> get_parameter_specs();
[[nodiscard]] Settings read_settings(const tickwire::MatchParameters& parameters);

}  // namespace arena
