#include "arena/ambient_objects.h"

#include <algorithm>

#include "arena/physics.h"
#include "arena/placement.h"

namespace arena {
namespace {

constexpr std::int32_t kBallSpeed = 20;
constexpr std::int32_t kMinBounceSpeed = 20;  // A flight takes twice this many ticks.
constexpr std::int32_t kMaxBounceSpeed = 40;
constexpr std::int32_t kDroneSpeed = 60;
constexpr std::int32_t kMaxDroneClimbSpeed = 15;
constexpr std::int32_t kMinDroneHeight = 2 * kMeter;
constexpr std::int32_t kMaxDroneHeight = 8 * kMeter;

ObjectId spawn_body(const TickState& tick, const BodyType& type, std::size_t slot) {
  const ObjectId id = tick.world.spawn(type.type);
  type.position.set(tick.world, id, draw_goal(tick.settings, slot, tick.random));
  return id;
}

void launch_ball(const TickState& tick, const BodyColumns& ball, std::size_t slot) {
  const Vector2 goal = draw_goal(tick.settings, slot, tick.random);
  ball.set_velocity(slot, scale_to_length(goal - ball.get_position(slot), kBallSpeed),
                    tick.random.draw_int(kMinBounceSpeed, kMaxBounceSpeed));
}

}  // namespace

void populate_ambient_objects(const TickState& tick) {
  const BodyColumns ball(tick.world, tick.schema.ball);
  for (std::size_t slot = 0; slot < tick.settings.ball_count; ++slot) {
    spawn_body(tick, tick.schema.ball, slot);
    launch_ball(tick, ball, slot);
    const std::int32_t age_ticks = tick.random.draw_int(0, 2 * ball.velocity_z[slot] - 1);
    ball.z[slot] = ball.velocity_z[slot] * age_ticks + kGravity * age_ticks * (age_ticks + 1) / 2;
    ball.velocity_z[slot] += kGravity * age_ticks;
  }
  const DroneType& drone = tick.schema.drone;
  for (std::size_t slot = 0; slot < tick.settings.drone_count; ++slot) {
    const ObjectId id = spawn_body(tick, drone, slot);
    tick.world.set(id, drone.height, tick.random.draw_int(kMinDroneHeight, kMaxDroneHeight));
    drone.goal.set(tick.world, id, draw_goal(tick.settings, slot, tick.random));
  }
}

void steer_drones(const TickState& tick) {
  const DroneType& type = tick.schema.drone;
  const BodyColumns drone(tick.world, type);
  const std::span<std::int32_t> goal_x = tick.world.get_column(type.goal.x);
  const std::span<std::int32_t> goal_y = tick.world.get_column(type.goal.y);
  const std::size_t count = tick.settings.drone_count;
  for (std::size_t slot = 0; slot < count; ++slot) {
    const Vector2 desired = scale_to_length(
        Vector2{goal_x[slot], goal_y[slot]} - drone.get_position(slot), kDroneSpeed);
    const Vector2 velocity = steer_towards(drone.get_velocity(slot), desired);
    drone.velocity_x[slot] = velocity.x;
    drone.velocity_y[slot] = velocity.y;
  }
  // The random changes have a loop of their own, so that the compiler can vectorize the first.
  for (std::size_t slot = 0; slot < count; ++slot) {
    // One draw supplies the four 16-bit random numbers that a drone needs.
    std::uint64_t bits = tick.random.draw_bits();
    const auto draw_below = [&bits](std::uint32_t limit) {
      bits = std::rotr(bits, 16);
      return static_cast<std::int32_t>((bits & 0xffff) * limit >> 16);
    };
    if (draw_below(kMeanGoalTicks) == 0) {
      const Vector2 goal = draw_goal(tick.settings, slot, tick.random);
      goal_x[slot] = goal.x;
      goal_y[slot] = goal.y;
    }
    const Vector2 turbulence{draw_below(3) - 1, draw_below(3) - 1};
    const std::int32_t lift = (drone.z[slot] < kMinDroneHeight ? 1 : 0) -
                              (drone.z[slot] > kMaxDroneHeight ? 1 : 0) + draw_below(3) - 1;
    drone.set_velocity(
        slot, drone.get_velocity(slot) + turbulence,
        std::clamp(drone.velocity_z[slot] + lift, -kMaxDroneClimbSpeed, kMaxDroneClimbSpeed));
  }
}

void bounce_balls(const TickState& tick) {
  const BodyColumns ball(tick.world, tick.schema.ball);
  const auto size = static_cast<std::uint32_t>(tick.settings.arena_size);
  for (std::size_t slot = 0; slot < tick.settings.ball_count; ++slot) {
    // A negative coordinate converts to a large unsigned one.
    if (ball.z[slot] <= 0 || static_cast<std::uint32_t>(ball.x[slot]) > size ||
        static_cast<std::uint32_t>(ball.y[slot]) > size) {
      const Vector2 position = clamp_to_arena(ball.get_position(slot), tick.settings.arena_size);
      ball.x[slot] = position.x;
      ball.y[slot] = position.y;
      ball.z[slot] = std::max(ball.z[slot], 0);
      launch_ball(tick, ball, slot);
    }
  }
}

}  // namespace arena
