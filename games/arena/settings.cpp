#include "arena/settings.h"

#include <string>
#include <utility>

#include "arena/geometry.h"

namespace arena {
namespace {

using tickwire::ParameterSpec;

ParameterSpec make_count_spec(std::string name, double default_value, double sweep_value) {
  return {.name = std::move(name),
          .default_value = default_value,
          .max = 30000,
          .is_integer = true,
          .sweep_value = sweep_value};
}

}  // namespace

std::vector<ParameterSpec> get_parameter_specs() {
  using namespace std::string_literals;
  return {
      {.name = "size_m", .default_value = 256.0, .min = 16, .max = 4096, .sweep_value = 64.0},
      make_count_spec("projectile_count", 1200, 12),
      {.name = "projectile_lifetime_s", .default_value = 2.0, .min = 0.1, .max = 30},
      make_count_spec("bouncing_count", 500, 4),
      make_count_spec("steered_count", 200, 2),
      make_count_spec("pickup_count", 36, 6),
      {.name = "hotspot_share", .default_value = 0.3, .max = 1},
      {.name = "hotspot_radius_m", .default_value = 24.0, .min = 1, .max = 2048},
      {.name = "float_physics", .default_value = false},
      {.name = "declares_determinism", .default_value = true},
      {.name = "event_rate_hz", .default_value = 20.0, .max = 1000},
      {.name = "match_duration_s", .default_value = 600.0, .min = 1, .max = 86400},
      {.name = "relevance", .default_value = "nearby"s, .choices = {"nearby", "all"}},
      {.name = "relevance_radius_m",
       .default_value = 64.0,
       .min = 1,
       .max = 8192,
       .sweep_value = 24.0},
  };
}

Settings read_settings(const tickwire::MatchParameters& parameters) {
  const auto get_length = [&](std::string_view name) {
    return static_cast<std::int32_t>(parameters.get_number(name) * kMeter);
  };
  const auto get_count = [&](std::string_view name) {
    return static_cast<std::size_t>(parameters.get_int(name));
  };
  const std::size_t projectile_count = get_count("projectile_count");
  return {.arena_size = get_length("size_m") / 2 * 2,
          .hotspot_radius = get_length("hotspot_radius_m"),
          .hotspot_share = parameters.get_number("hotspot_share"),
          .rocket_count = projectile_count - projectile_count / 3,
          .grenade_count = projectile_count / 3,
          .ball_count = get_count("bouncing_count"),
          .drone_count = get_count("steered_count"),
          .pickup_count = get_count("pickup_count"),
          .projectile_lifetime_s = parameters.get_number("projectile_lifetime_s"),
          .event_rate_hz = parameters.get_number("event_rate_hz"),
          .match_duration_s = parameters.get_number("match_duration_s"),
          .uses_float_physics = parameters.get_bool("float_physics")};
}

}  // namespace arena
