// Air hockey for two teams: the part that the server and the client share.
#pragma once

#include <tickwire/client.h>

#include <algorithm>

namespace hockey {

using namespace tickwire;

// In metres, from the centre of the table. Team 0 defends the goal at negative x.
constexpr float kHalfLength = 10;
constexpr float kHalfWidth = 5;
constexpr float kMillimeter = 0.001F;

struct HockeySchema {
  std::shared_ptr<Schema> schema = std::make_shared<Schema>();

  TypeId paddle = schema->add_type("paddle", {.capacity = kMaxPlayerCount});
  FloatField paddle_x = schema->add_float(paddle, "x", kMillimeter, {.predicted = true});
  FloatField paddle_y = schema->add_float(paddle, "y", kMillimeter, {.predicted = true});

  TypeId puck = schema->add_type("puck", {.capacity = 1, .can_teleport = true});
  FloatField puck_x = schema->add_float(puck, "x", kMillimeter);
  FloatField puck_y = schema->add_float(puck, "y", kMillimeter);
  FloatField puck_velocity_x = schema->add_float(puck, "velocity_x", kMillimeter);
  FloatField puck_velocity_y = schema->add_float(puck, "velocity_y", kMillimeter);
  IntField goals[2] = {schema->add_int(puck, "goals_0"), schema->add_int(puck, "goals_1")};

  InputField move_x = schema->add_input("move_x", -100, 100);
  InputField move_y = schema->add_input("move_y", -100, 100);

  EventType goal_event = schema->add_event("goal");

  HockeySchema() {
    // Velocities are per second, and the game is usually played at 60 ticks per second.
    schema->add_motion(puck_x, puck_velocity_x, {.denominator = 60});
    schema->add_motion(puck_y, puck_velocity_y, {.denominator = 60});
  }
};

inline const HockeySchema kSchema;

struct GoalEvent {
  std::int32_t team;
  std::int32_t goal_count;
};

inline ObjectId get_puck(const World& world) {
  return world.get_id(world.get_range(kSchema.puck).first_index);
}

// Runs on the server, and on the client to predict the player's own paddle.
inline void move_paddle(InputContext& context) {
  constexpr float kSpeed = 6;
  World& world = context.world;
  const ObjectId paddle = world.get_viewer(context.player).avatar;
  const auto move = [&](FloatField position, InputField control, float limit) {
    const float distance = context.input.get(control) / 100.0F * kSpeed / context.tick_rate;
    world.set(paddle, position, std::clamp(world.get(paddle, position) + distance, -limit, limit));
  };
  move(kSchema.paddle_x, kSchema.move_x, kHalfLength);
  move(kSchema.paddle_y, kSchema.move_y, kHalfWidth);
}

// Stands in for a player's controls: moves behind the puck, to push it towards the other goal.
inline Input chase_puck(const Client& client) {
  const World& world = client.get_predicted_world();
  const auto steer = [&](FloatField own, FloatField target, float offset) {
    const float distance =
        world.get(get_puck(world), target) + offset - world.get(client.get_avatar(), own);
    return static_cast<std::int32_t>(distance * 200);
  };
  const float behind = client.get_session().player % 2 == 0 ? -0.4F : 0.4F;
  Input input;
  input.set(kSchema.move_x, steer(kSchema.paddle_x, kSchema.puck_x, behind));
  input.set(kSchema.move_y, steer(kSchema.paddle_y, kSchema.puck_y, 0));
  return input;
}

}  // namespace hockey
