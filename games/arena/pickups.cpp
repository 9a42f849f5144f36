#include "arena/pickups.h"

#include <algorithm>
#include <limits>

#include "arena/event_budget.h"
#include "arena/placement.h"

namespace arena {
namespace {

constexpr std::int32_t kPickupRadius = PlayerGrid::kMaxRadius;
constexpr std::int32_t kRefillAmount = 10;
// A drop lands where the player will be after this many ticks.
constexpr std::int32_t kDropLeadTicks = 16;
// The time in which drops use up the event budget's surplus.
constexpr double kDropTimeSeconds = 0.4;

void spawn_pickup(const TickState& tick, Vector2 position) {
  const PickupType& type = tick.schema.pickup;
  const ObjectId pickup = tick.world.spawn(type.type);
  type.position.set(tick.world, pickup, position);
  tick.world.set(pickup, type.kind, tick.random.draw_int(0, static_cast<int>(PickupKind::kBonus)));
}

ObjectId find_nearest_player(const PlayerGrid& grid, Vector2 position) {
  ObjectId nearest;
  std::int64_t nearest_square = std::numeric_limits<std::int64_t>::max();
  grid.for_each_within(position, kPickupRadius, [&](const PlayerGrid::Entry& player) {
    const std::int64_t square = compute_dot(player.position - position, player.position - position);
    if (square < nearest_square) {
      nearest = player.id;
      nearest_square = square;
    }
  });
  return nearest;
}

void award_pickup(const TickState& tick, ObjectId pickup, ObjectId player) {
  const ArenaSchema& schema = tick.schema;
  World& world = tick.world;
  const auto refill = [&](IntField field, std::int32_t max) {
    world.set(player, field, std::min(world.get(player, field) + kRefillAmount, max));
  };
  const ObjectId row = world.get(player, schema.player.score_row);
  const auto kind = static_cast<PickupKind>(world.get(pickup, schema.pickup.kind));
  switch (kind) {
    case PickupKind::kHealth:
      refill(schema.player.health, kMaxHealth);
      break;
    case PickupKind::kArmor:
      refill(schema.player.armor, kMaxArmor);
      break;
    case PickupKind::kBonus:
      tick.add_to_field(row, schema.score_row.points, 1);
      break;
  }
  tick.context.emit(schema.event.pickup,
                    PickupEvent{.player = world.get_owner(player),
                                .kind = static_cast<std::uint16_t>(kind),
                                .total_points = world.get(row, schema.score_row.points),
                                .position = schema.pickup.position.get(world, pickup)});
}

// Moves random pickups into the paths of random players while the match has too few events.
void drop_pickups(const TickState& tick) {
  const PlayerType& type = tick.schema.player;
  if (tick.settings.pickup_count == 0 || tick.world.count_objects(type.type) == 0) {
    return;
  }
  const double mean_count = EventBudget(tick).get_surplus() / (kDropTimeSeconds * tick.tick_rate);
  for (auto count = static_cast<int>(mean_count + tick.random.draw_real()); count > 0; --count) {
    const ObjectId player = tick.draw_object(type.type);
    const Vector2 position = type.position.get(tick.world, player) +
                             type.velocity.get(tick.world, player) * kDropLeadTicks;
    tick.world.despawn(tick.draw_object(tick.schema.pickup.type));
    spawn_pickup(tick, clamp_to_arena(position, tick.settings.arena_size));
  }
}

}  // namespace

void populate_pickups(const TickState& tick) {
  for (std::size_t count = tick.world.count_objects(tick.schema.pickup.type);
       count < tick.settings.pickup_count; ++count) {
    const auto home_index = static_cast<std::size_t>(tick.random.draw_int(0, 1023));
    spawn_pickup(tick, draw_goal(tick.settings, home_index, tick.random));
  }
}

void update_pickups(const TickState& tick, const PlayerGrid& grid) {
  const PickupType& type = tick.schema.pickup;
  tick.world.for_each(type.type, [&](ObjectId pickup) {
    const ObjectId player = find_nearest_player(grid, type.position.get(tick.world, pickup));
    if (!player.is_null() && EventBudget(tick).try_spend()) {
      award_pickup(tick, pickup, player);
      tick.world.despawn(pickup);
    }
  });
  populate_pickups(tick);
  drop_pickups(tick);
}

}  // namespace arena
