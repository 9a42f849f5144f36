#include "arena/player_input.h"

#include <algorithm>

#include "arena/placement.h"

namespace arena {
namespace {

using tickwire::InputContext;

constexpr std::int32_t kRunSpeed = 36;
constexpr std::int32_t kJumpSpeed = 22;
constexpr std::int32_t kMuzzleHeight = 400;
constexpr std::int32_t kRocketSpeed = 110;
constexpr std::int32_t kGrenadeSpeed = 70;
constexpr std::int32_t kGrenadeVerticalSpeed = 85;
constexpr std::int32_t kMaxSpread = 1043;  // 0.1 radians.
constexpr int kProjectileShotsPerSecond = 6;
constexpr int kRailgunShotsPerSecond = 2;

void run(InputContext& context, ObjectId avatar) {
  const ArenaSchema& schema = get_schema();
  const PlayerType& player = schema.player;
  World& world = context.world;
  const std::int32_t direction = context.input.get(schema.input.move_direction);
  const Vector2 desired =
      direction == kNoDirection ? Vector2{} : make_polar_vector(direction * 256, kRunSpeed);
  const Vector2 start = player.position.get(world, avatar);
  const Vector2 velocity = steer_towards(player.velocity.get(world, avatar), desired);
  const Vector2 end = clamp_to_arena(start + velocity, schema.match_state.get_arena_size(world));
  player.position.set(world, avatar, end);
  player.velocity.set(world, avatar, end - start);
}

void jump_or_fall(InputContext& context, ObjectId avatar) {
  const ArenaSchema& schema = get_schema();
  const PlayerType& player = schema.player;
  World& world = context.world;
  const std::int32_t height = world.get(avatar, player.height);
  const std::int32_t velocity =
      height > 0 ? std::max(world.get(avatar, player.vertical_velocity) + kGravity, -height)
                 : context.input.get(schema.input.jump) * kJumpSpeed;
  world.set(avatar, player.vertical_velocity, velocity);
  world.set(avatar, player.height, height + velocity);
}

Weapon fire_weapon(InputContext& context, ObjectId avatar) {
  const ArenaSchema& schema = get_schema();
  World& world = context.world;
  const auto weapon = static_cast<Weapon>(context.input.get(schema.input.weapon));
  const std::int32_t cooldown_ticks = world.get(avatar, schema.player.cooldown_ticks);
  if (cooldown_ticks > 0 || weapon == Weapon::kNone) {
    world.set(avatar, schema.player.cooldown_ticks, std::max(cooldown_ticks - 1, 0));
    return Weapon::kNone;
  }
  if (weapon == Weapon::kRailgun) {
    world.set(avatar, schema.player.cooldown_ticks, context.tick_rate / kRailgunShotsPerSecond);
    return weapon;
  }
  world.set(avatar, schema.player.cooldown_ticks, context.tick_rate / kProjectileShotsPerSecond);
  const ProjectileType& type = weapon == Weapon::kRocket ? schema.rocket : schema.grenade;
  if (const ObjectId projectile = context.spawn(type.type); !projectile.is_null()) {
    // The client cannot read the match's generator, so the spread is seeded by the input.
    tickwire::Random random(context.sequence << 16 | context.player);
    launch_projectile(world, type, projectile, get_muzzle(world, avatar), random);
  }
  return weapon;
}

}  // namespace

Weapon apply_player_input(InputContext& context) {
  const ArenaSchema& schema = get_schema();
  World& world = context.world;
  const ObjectId avatar = find_player_avatar(world, context.player);
  if (avatar.is_null()) {
    return Weapon::kNone;
  }
  world.set(avatar, schema.player.yaw, context.input.get(schema.input.yaw));
  world.set(avatar, schema.player.pitch, context.input.get(schema.input.pitch));
  if (world.get(avatar, schema.player.health) == 0) {
    return Weapon::kNone;
  }
  run(context, avatar);
  jump_or_fall(context, avatar);
  return fire_weapon(context, avatar);
}

Muzzle get_muzzle(const World& world, ObjectId player) {
  const PlayerType& type = get_schema().player;
  return {.position = type.position.get(world, player),
          .height = world.get(player, type.height),
          .yaw = world.get(player, type.yaw),
          .pitch = world.get(player, type.pitch)};
}

void launch_projectile(World& world, const ProjectileType& type, ObjectId projectile,
                       const Muzzle& muzzle, tickwire::Random& random) {
  const bool is_ballistic = type.gravity != 0;
  const std::int32_t yaw = muzzle.yaw + random.draw_int(-kMaxSpread, kMaxSpread);
  const std::int32_t pitch = muzzle.pitch + random.draw_int(-kMaxSpread / 2, kMaxSpread / 2);
  type.position.set(world, projectile, muzzle.position);
  world.set(projectile, type.height, muzzle.height + kMuzzleHeight);
  type.velocity.set(world, projectile,
                    make_polar_vector(yaw, is_ballistic ? kGrenadeSpeed : kRocketSpeed));
  world.set(projectile, type.vertical_velocity,
            is_ballistic ? kGrenadeVerticalSpeed : make_polar_vector(pitch, kRocketSpeed).y);
}

}  // namespace arena
