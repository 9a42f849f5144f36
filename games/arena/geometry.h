// Units and plane geometry. The results are bit-identical with every compiler: they use only the
// operations that IEEE 754 rounds exactly (+, -, *, / and square root).
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace arena {

// Positions are in 1/256 m, velocities in position units per tick, and angles in 1/65536 turn.
inline constexpr std::int32_t kMeter = 256;
inline constexpr std::int32_t kFullTurn = 65536;
inline constexpr std::int32_t kGravity = -1;
inline constexpr double kRadiansPerAngleUnit = 6.283185307179586 / kFullTurn;

struct Vector2 {
  std::int32_t x = 0;
  std::int32_t y = 0;

  friend Vector2 operator+(Vector2 a, Vector2 b) { return {a.x + b.x, a.y + b.y}; }
  friend Vector2 operator-(Vector2 a, Vector2 b) { return {a.x - b.x, a.y - b.y}; }
  friend Vector2 operator*(Vector2 a, std::int32_t scale) { return {a.x * scale, a.y * scale}; }
  bool operator==(const Vector2&) const = default;
};

inline std::int64_t compute_dot(Vector2 a, Vector2 b) {
  return std::int64_t{a.x} * b.x + std::int64_t{a.y} * b.y;
}

inline bool is_within(Vector2 offset, std::int64_t radius) {
  return compute_dot(offset, offset) <= radius * radius;
}

// A Taylor series on a quarter turn, with an error below 0.0002. std::sin differs between
// standard libraries.
inline double compute_sine(std::int32_t angle) {
  std::int32_t folded = static_cast<std::int16_t>(angle);
  if (folded > kFullTurn / 4) {
    folded = kFullTurn / 2 - folded;
  } else if (folded < -kFullTurn / 4) {
    folded = -kFullTurn / 2 - folded;
  }
  const double x = folded * kRadiansPerAngleUnit;
  const double square = x * x;
  return x * (1 - square * (1.0 / 6 - square * (1.0 / 120 - square * (1.0 / 5040))));
}

inline Vector2 make_polar_vector(std::int32_t angle, double length) {
  return {static_cast<std::int32_t>(length * compute_sine(angle + kFullTurn / 4)),
          static_cast<std::int32_t>(length * compute_sine(angle))};
}

// Returns a vector in the direction of `offset` that is at most `length` long.
inline Vector2 scale_to_length(Vector2 offset, std::int32_t length) {
  const auto x = static_cast<float>(offset.x);
  const auto y = static_cast<float>(offset.y);
  const float scale = static_cast<float>(length) / (std::sqrt(x * x + y * y) + 1);
  return {static_cast<std::int32_t>(x * scale), static_cast<std::int32_t>(y * scale)};
}

// Returns `velocity`, changed towards `desired` by no more than the steering limit on each axis.
inline Vector2 steer_towards(Vector2 velocity, Vector2 desired) {
  constexpr std::int32_t kMaxSteering = 4;
  return velocity + Vector2{std::clamp(desired.x - velocity.x, -kMaxSteering, kMaxSteering),
                            std::clamp(desired.y - velocity.y, -kMaxSteering, kMaxSteering)};
}

// Returns the distance of `offset` from the line through `ray`, which is `range` long.
inline std::int64_t compute_line_distance(Vector2 ray, std::int32_t range, Vector2 offset) {
  return std::abs(compute_dot({-ray.y, ray.x}, offset)) / range;
}

// Returns the distance along the ray at which it passes within `radius` of a target, or -1 if it
// misses. `target_offset` is relative to the ray's origin, and `ray` is `range` long.
inline std::int32_t intersect_ray(Vector2 ray, std::int32_t range, Vector2 target_offset,
                                  std::int32_t radius) {
  const std::int64_t along = compute_dot(ray, target_offset) / range;
  const bool is_hit =
      along >= 0 && along <= range && compute_line_distance(ray, range, target_offset) <= radius;
  return is_hit ? static_cast<std::int32_t>(along) : -1;
}

}  // namespace arena
