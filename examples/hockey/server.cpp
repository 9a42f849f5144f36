// The rules of air hockey, a bot, and Tickwire's whole command line for them.
#include <tickwire/server.h>

#include <cmath>
#include <string>

#include "hockey.h"

namespace hockey {
namespace {

class HockeyGame final : public Game {
 public:
  explicit HockeyGame(const MatchInfo& info)
      : winning_goal_count_(info.parameters.get_int("winning_goal_count")),
        tick_seconds_(1.0F / info.tick_rate) {}

  void start(TickContext& context) override {
    context.get_world().spawn(kSchema.puck);
    serve_puck(context);
  }

  void handle_join(TickContext& context, const JoinInfo& join) override {
    if (!join.is_spectator) {
      World& world = context.get_world();
      const ObjectId paddle = world.spawn(kSchema.paddle);
      world.set(paddle, kSchema.paddle_x, join.player % 2 == 0 ? -kHalfLength : kHalfLength);
      world.set_viewer(join.player, {.avatar = paddle});
    }
  }

  void handle_leave(TickContext& context, PlayerIndex player, LeaveReason /*reason*/) override {
    World& world = context.get_world();
    world.despawn(world.get_viewer(player).avatar);
  }

  void apply_input(TickContext& /*context*/, InputContext& input) override { move_paddle(input); }

  void step(TickContext& context) override {
    World& world = context.get_world();
    world.for_each(kSchema.paddle, [&](ObjectId paddle) { hit_puck(world, paddle); });
    move_puck(world, kSchema.puck_y, kSchema.puck_velocity_y, kHalfWidth);
    if (move_puck(world, kSchema.puck_x, kSchema.puck_velocity_x, kHalfLength)) {
      score_goal(context, world.get(get_puck(world), kSchema.puck_x) > 0 ? 0 : 1);
    }
  }

 private:
  static void serve_puck(TickContext& context) {
    World& world = context.get_world();
    const ObjectId puck = get_puck(world);
    world.set(puck, kSchema.puck_x, 0);
    for (const FloatField velocity : {kSchema.puck_velocity_x, kSchema.puck_velocity_y}) {
      world.set(puck, velocity, static_cast<float>(context.get_random().draw_real(-6, 6)));
    }
    world.mark_teleported(puck);
  }

  static void hit_puck(World& world, ObjectId paddle) {
    constexpr float kReach = 0.8F;
    constexpr float kShotSpeed = 14;
    const ObjectId puck = get_puck(world);
    const float x = world.get(puck, kSchema.puck_x) - world.get(paddle, kSchema.paddle_x);
    const float y = world.get(puck, kSchema.puck_y) - world.get(paddle, kSchema.paddle_y);
    const float distance = std::sqrt(x * x + y * y);
    if (distance > 0 && distance < kReach) {
      world.set(puck, kSchema.puck_velocity_x, x / distance * kShotSpeed);
      world.set(puck, kSchema.puck_velocity_y, y / distance * kShotSpeed);
    }
  }

  // Moves the puck along one axis. Returns true if it has bounced off the wall at `limit`.
  bool move_puck(World& world, FloatField position, FloatField velocity, float limit) const {
    const ObjectId puck = get_puck(world);
    const float speed = world.get(puck, velocity) * (1 - 0.2F * tick_seconds_);
    const float moved = world.get(puck, position) + speed * tick_seconds_;
    const bool has_bounced = std::abs(moved) > limit;
    world.set(puck, position, std::clamp(moved, -limit, limit));
    world.set(puck, velocity, has_bounced ? -speed : speed);
    return has_bounced;
  }

  void score_goal(TickContext& context, int team) const {
    World& world = context.get_world();
    const std::int32_t goal_count = world.get(get_puck(world), kSchema.goals[team]) + 1;
    world.set(get_puck(world), kSchema.goals[team], goal_count);
    context.emit(kSchema.goal_event, GoalEvent{team, goal_count});
    serve_puck(context);
    if (goal_count == winning_goal_count_) {
      context.finish("team " + std::to_string(team) + " wins");
    }
  }

  int winning_goal_count_;
  float tick_seconds_;
};

class HockeyBot final : public Bot {
 public:
  Input choose_input(const Client& client) override { return chase_puck(client); }
  void predict_input(InputContext& context) override { move_paddle(context); }
};

}  // namespace
}  // namespace hockey

int main(int argc, char** argv) {
  using namespace hockey;
  const GameDefinition game{.name = "hockey",
                            .build = "hockey-1",
                            .schema = kSchema.schema,
                            .parameters = {{.name = "winning_goal_count",
                                            .default_value = 50.0,
                                            .min = 1,
                                            .is_integer = true}},
                            .create_match = [](const MatchInfo& info) {
                              return MatchSetup{.game = std::make_unique<HockeyGame>(info)};
                            }};
  const auto create_bot = [](const MatchParameters& /*parameters*/, std::uint64_t /*seed*/) {
    return std::make_unique<HockeyBot>();
  };
  return run_command_line({.game = game, .create_bot = create_bot}, argc, argv);
}
