// The effect of one input on its own player. The server and client prediction both run this code.
#pragma once

#include "arena/schema.h"
#include "tickwire/input.h"
#include "tickwire/random.h"

namespace arena {

inline constexpr std::int32_t kPlayerRadius = kMeter / 2;
inline constexpr std::int32_t kPlayerHeight = 2 * kMeter;
inline constexpr std::int32_t kRailgunRange = 48 * kMeter;

// Moves the player and spawns the projectile that it fires. Returns the weapon that was fired.
Weapon apply_player_input(tickwire::InputContext& context);

// Where a projectile starts and in which direction.
struct Muzzle {
  Vector2 position;
  std::int32_t height = 0;
  std::int32_t yaw = 0;
  std::int32_t pitch = 0;
};

[[nodiscard]] Muzzle get_muzzle(const World& world, ObjectId player);

// Sets the position and velocity of a new `projectile` of `type`. `random` supplies the spread.
void launch_projectile(World& world, const ProjectileType& type, ObjectId projectile,
                       const Muzzle& muzzle, tickwire::Random& random);

}  // namespace arena
