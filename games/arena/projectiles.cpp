#include "arena/projectiles.h"

#include <algorithm>

#include "arena/combat.h"
#include "arena/physics.h"
#include "arena/placement.h"
#include "arena/player_input.h"

namespace arena {
namespace {

// A jump rises less than a metre.
constexpr std::uint32_t kMaxHitHeight = kMeter + kPlayerHeight;

struct Population {
  const ProjectileType& type;
  Weapon weapon;
  std::size_t target_count;
};

std::array<Population, 2> get_populations(const TickState& tick) {
  return {{{tick.schema.rocket, Weapon::kRocket, tick.settings.rocket_count},
           {tick.schema.grenade, Weapon::kGrenade, tick.settings.grenade_count}}};
}

std::int32_t draw_lifetime_ticks(const TickState& tick) {
  return tick.to_ticks(tick.settings.projectile_lifetime_s * tick.random.draw_real(0.5, 1.5));
}

// Fires from a random player, or from a random home while the match has none.
ObjectId spawn_projectile(const TickState& tick, const ProjectileType& type) {
  World& world = tick.world;
  const ObjectId projectile = world.spawn(type.type);
  Muzzle muzzle;
  if (world.count_objects(tick.schema.player.type) > 0) {
    const ObjectId shooter = tick.draw_object(tick.schema.player.type);
    muzzle = get_muzzle(world, shooter);
    world.set_owner(projectile, world.get_owner(shooter));
  } else {
    muzzle = {.position = draw_goal(tick.settings, projectile.index, tick.random),
              .yaw = tick.random.draw_int(0, kFullTurn - 1)};
  }
  launch_projectile(world, type, projectile, muzzle, tick.random);
  world.set(projectile, type.expiry_tick, tick.get_tick() + draw_lifetime_ticks(tick));
  return projectile;
}

void advance_projectile(const TickState& tick, const ProjectileType& type, ObjectId projectile,
                        std::int32_t age_ticks) {
  World& world = tick.world;
  type.position.set(
      world, projectile,
      type.position.get(world, projectile) + type.velocity.get(world, projectile) * age_ticks);
  tick.add_to_field(projectile, type.height,
                    world.get(projectile, type.vertical_velocity) * age_ticks +
                        type.gravity * age_ticks * (age_ticks + 1) / 2);
  tick.add_to_field(projectile, type.vertical_velocity, type.gravity * age_ticks);
  tick.add_to_field(projectile, type.expiry_tick, -age_ticks);
}

// Returns true if `projectile` has hit a player other than its owner.
bool apply_collision(const TickState& tick, const PlayerGrid& grid, const Population& population,
                     ObjectId projectile, Vector2 position, std::int32_t height) {
  bool has_hit = false;
  grid.for_each_within(position, kPlayerRadius, [&](const PlayerGrid::Entry& player) {
    const PlayerIndex owner = tick.world.get_owner(projectile);
    if (!has_hit && height >= player.height && height <= player.height + kPlayerHeight &&
        owner != tickwire::kNoPlayer && owner != tick.world.get_owner(player.id)) {
      apply_hit(tick, owner, player.id, population.weapon);
      has_hit = true;
    }
  });
  return has_hit;
}

// Returns a bit for each of the 64 slots from `first_slot` for which `predicate` holds.
template <class Predicate>
std::uint64_t select_slots(std::size_t first_slot, Predicate predicate) {
  std::array<std::uint8_t, 64> flags;  // Bytes, so that the compiler vectorizes the loop.
  for (std::size_t index = 0; index < flags.size(); ++index) {
    flags[index] = predicate(first_slot + index);
  }
  // The product has the lowest bit of each of eight bytes in its highest byte.
  constexpr std::uint64_t kGatherFactor = 0x0102040810204080;
  std::uint64_t slots = 0;
  for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, 8>>(flags)) {
    slots = slots >> 8 | (word * kGatherFactor & std::uint64_t{0xff} << 56);
  }
  return slots;
}

void update_population(const TickState& tick, const PlayerGrid& grid,
                       const Population& population) {
  World& world = tick.world;
  const ProjectileType& type = population.type;
  const BodyColumns body(world, type);
  const std::span<std::int32_t> expiry_ticks = world.get_column(type.expiry_tick);
  const std::size_t first_index = world.get_range(type.type).first_index;
  const std::int32_t now = tick.get_tick();
  for (std::size_t first_slot = 0; first_slot < expiry_ticks.size(); first_slot += 64) {
    // Most projectiles fly above the players or far from them. No branch excludes them, because
    // it would often be mispredicted.
    std::uint64_t slots =
        select_slots(first_slot, [&](std::size_t slot) { return now >= expiry_ticks[slot]; });
    std::uint64_t low_slots = select_slots(first_slot, [&](std::size_t slot) {
      return static_cast<std::uint32_t>(body.z[slot]) <= kMaxHitHeight;
    });
    for (; low_slots != 0; low_slots &= low_slots - 1) {
      const auto bit = static_cast<std::size_t>(std::countr_zero(low_slots));
      slots |= std::uint64_t{grid.has_candidates(body.get_position(first_slot + bit))} << bit;
    }
    slots &= world.get_alive_mask().get_words()[(first_index + first_slot) / 64];
    for (; slots != 0; slots &= slots - 1) {
      const std::size_t slot = first_slot + static_cast<std::size_t>(std::countr_zero(slots));
      const ObjectId id = world.get_id(first_index + slot);
      if (expiry_ticks[slot] == 0) {  // A player has fired it in this tick.
        expiry_ticks[slot] = now + draw_lifetime_ticks(tick);
      }
      if (now >= expiry_ticks[slot] ||
          apply_collision(tick, grid, population, id, body.get_position(slot), body.z[slot])) {
        world.despawn(id);
      }
    }
  }
  for (std::size_t count = world.count_objects(type.type); count < population.target_count;
       ++count) {
    spawn_projectile(tick, type);
  }
}

}  // namespace

void populate_projectiles(const TickState& tick) {
  for (const Population& population : get_populations(tick)) {
    for (std::size_t count = 0; count < population.target_count; ++count) {
      const ObjectId projectile = spawn_projectile(tick, population.type);
      const std::int32_t lifetime = tick.world.get(projectile, population.type.expiry_tick);
      advance_projectile(tick, population.type, projectile, tick.random.draw_int(0, lifetime - 1));
    }
  }
}

void update_projectiles(const TickState& tick, const PlayerGrid& grid) {
  for (const Population& population : get_populations(tick)) {
    update_population(tick, grid, population);
  }
}

}  // namespace arena
