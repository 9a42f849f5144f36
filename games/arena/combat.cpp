#include "arena/combat.h"

#include <algorithm>

#include "arena/event_budget.h"
#include "arena/placement.h"
#include "arena/player_input.h"

namespace arena {
namespace {

constexpr double kRespawnDelaySeconds = 1;
// Also bounds mispredictions: a client can predict neither its death nor its respawn.
constexpr double kSpawnProtectionSeconds = 3;
// Twice as far as a player runs in the 300 ms of rewind history. Others need no rewind.
constexpr std::int32_t kMaxRewindDistance = 6 * kMeter;
constexpr std::int32_t kPointsPerKill = 10;

std::int32_t get_damage(Weapon weapon) { return weapon == Weapon::kRailgun ? 50 : 35; }

void kill_player(const TickState& tick, PlayerIndex attacker, ObjectId victim, Weapon weapon) {
  const PlayerType& player = tick.schema.player;
  const ScoreRowType& row = tick.schema.score_row;
  World& world = tick.world;
  world.set(victim, player.health, 0);
  player.velocity.set(world, victim, {});
  world.set(victim, player.vertical_velocity, 0);
  world.set(victim, player.timer_tick, tick.get_tick() + tick.to_ticks(kRespawnDelaySeconds));
  tick.add_to_field(world.get(victim, player.score_row), row.deaths, 1);
  if (const ObjectId killer = world.get_viewer(attacker).avatar; world.contains(killer)) {
    tick.add_to_field(world.get(killer, player.score_row), row.kills, 1);
    tick.add_to_field(world.get(killer, player.score_row), row.points, kPointsPerKill);
  }
  tick.context.emit(tick.schema.event.kill,
                    KillEvent{.killer = attacker,
                              .victim = world.get_owner(victim),
                              .weapon = static_cast<std::int32_t>(weapon),
                              .position = player.position.get(world, victim)});
}

}  // namespace

void apply_hit(const TickState& tick, PlayerIndex attacker, ObjectId victim, Weapon weapon) {
  const PlayerType& player = tick.schema.player;
  World& world = tick.world;
  const std::int32_t health = world.get(victim, player.health);
  if (health == 0 || tick.get_tick() < world.get(victim, player.timer_tick)) {
    return;
  }
  const std::int32_t absorbed = std::min(world.get(victim, player.armor), get_damage(weapon) / 2);
  const std::int32_t remaining_health = health - (get_damage(weapon) - absorbed);
  tick.add_to_field(victim, player.armor, -absorbed);
  if (remaining_health <= 0 && EventBudget(tick).try_spend()) {
    kill_player(tick, attacker, victim, weapon);
  } else {
    world.set(victim, player.health, std::max(remaining_health, 1));
  }
}

void fire_railgun(const TickState& tick, const tickwire::InputContext& input) {
  const PlayerType& player = tick.schema.player;
  const ObjectId shooter = tick.world.get_viewer(input.player).avatar;
  const Muzzle muzzle = get_muzzle(tick.world, shooter);
  const Vector2 ray = make_polar_vector(muzzle.yaw, kRailgunRange);
  ObjectId victim;
  std::int32_t victim_distance = kRailgunRange + 1;
  tick.world.for_each(player.type, [&](ObjectId target) {
    const Vector2 offset = player.position.get(tick.world, target) - muzzle.position;
    if (compute_line_distance(ray, kRailgunRange, offset) > kMaxRewindDistance ||
        target == shooter || tick.world.get(target, player.health) == 0) {
      return;
    }
    const auto x = tick.context.rewind(input.view_time, target, player.position.x);
    const auto y = tick.context.rewind(input.view_time, target, player.position.y);
    if (!x || !y) {
      return;
    }
    const std::int32_t distance =
        intersect_ray(ray, kRailgunRange, Vector2{*x, *y} - muzzle.position, kPlayerRadius);
    if (distance >= 0 && distance < victim_distance) {
      victim = target;
      victim_distance = distance;
    }
  });
  if (!victim.is_null()) {
    apply_hit(tick, input.player, victim, Weapon::kRailgun);
  }
}

void spawn_player(const TickState& tick, ObjectId player) {
  const PlayerType& type = tick.schema.player;
  World& world = tick.world;
  type.position.set(world, player, draw_goal(tick.settings, world.get_owner(player), tick.random));
  world.set(player, type.height, 0);
  world.set(player, type.health, kMaxHealth);
  world.set(player, type.armor, 0);
  world.set(player, type.timer_tick, tick.get_tick() + tick.to_ticks(kSpawnProtectionSeconds));
  world.mark_teleported(player);
}

void respawn_due_players(const TickState& tick) {
  const PlayerType& type = tick.schema.player;
  tick.world.for_each(type.type, [&](ObjectId player) {
    if (tick.world.get(player, type.health) == 0 &&
        tick.get_tick() >= tick.world.get(player, type.timer_tick)) {
      spawn_player(tick, player);
    }
  });
}

}  // namespace arena
