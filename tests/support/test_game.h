// A small deterministic game that uses every part of the plug-in interface.
//
// Each player has an avatar, is in group 1 + index % 2, and moves by its input. Firing spawns a
// short-lived bullet and emits a hit event if the rewound avatar of the next seat is in range.
// Balls bounce in a square. Periodic events go to everyone, to group 1 and to player 0 in turn.
//
// tests/journal/fixture-v1 was recorded with it, so its schema and behaviour must not change.
//
// Backend commands: "emit", "kick N", "finish", "throw".
// Player commands: "throw"; any other is echoed to everyone as an event.
#pragma once

#include <cstdlib>
#include <memory>
#include <stdexcept>
#include <string>

#include "common/serialization.h"
#include "match/match_spec.h"
#include "tickwire/bot.h"
#include "tickwire/game.h"

namespace tickwire::test {

inline constexpr std::int32_t kTestWorldSize = 1000;

struct TestSchema {
  std::shared_ptr<Schema> schema = std::make_shared<Schema>();

  TypeId avatar = schema->add_type("avatar", {.capacity = kMaxPlayerCount,
                                              .has_owner = true,
                                              .has_group = true,
                                              .can_teleport = true,
                                              .rewindable = true});
  IntField avatar_x = schema->add_int(avatar, "x", {.predicted = true});
  IntField avatar_y = schema->add_int(avatar, "y", {.predicted = true});
  IntField input_count = schema->add_int(avatar, "input_count", {.visibility = Visibility::kOwner});
  IntField hit_count = schema->add_int(avatar, "hit_count", {.visibility = Visibility::kGroup});
  IntField missing_count =
      schema->add_int(avatar, "missing_count", {.visibility = Visibility::kServer});

  TypeId ball = schema->add_type("ball");
  IntField ball_x = schema->add_int(ball, "x");
  IntField ball_y = schema->add_int(ball, "y");
  IntField ball_velocity_x = schema->add_int(ball, "velocity_x");
  IntField ball_velocity_y = schema->add_int(ball, "velocity_y");

  TypeId bullet = schema->add_type("bullet", {.capacity = 128, .predicted_spawn = true});
  IntField bullet_x = schema->add_int(bullet, "x");
  IntField bullet_y = schema->add_int(bullet, "y");
  IntField bullet_age = schema->add_int(bullet, "age");

  TypeId scoreboard = schema->add_type("scoreboard", {.capacity = 1, .always_relevant = true});
  IntField total_hit_count = schema->add_int(scoreboard, "total_hit_count");

  InputField move_x = schema->add_input("move_x", -3, 3);
  InputField move_y = schema->add_input("move_y", -3, 3);
  InputField fire = schema->add_input("fire", 0, 1);

  EventType periodic_event = schema->add_event("periodic");  // The payload is the tick.
  EventType hit_event = schema->add_event("hit");            // The shooter's PlayerIndex.
  EventType echo_event = schema->add_event(
      "echo",
      {{"first_byte", EventFieldKind::kUint8}, {"rest", EventFieldKind::kText}});  // The command.

  TestSchema() {
    schema->set_position({avatar_x, avatar_y});
    schema->set_position({ball_x, ball_y});
    schema->set_position({bullet_x, bullet_y});
    schema->add_motion(ball_x, ball_velocity_x);
    schema->add_motion(ball_y, ball_velocity_y);
  }
};

inline const TestSchema& get_test_schema() {
  static const TestSchema schema;
  return schema;
}

// The part of an input that the server and client prediction share.
inline void apply_test_input(InputContext& context) {
  const TestSchema& schema = get_test_schema();
  World& world = context.world;
  const ObjectId avatar = world.get_viewer(context.player).avatar;
  if (!world.contains(avatar)) {
    return;
  }
  const std::int32_t x = world.get(avatar, schema.avatar_x) + context.input.get(schema.move_x);
  const std::int32_t y = world.get(avatar, schema.avatar_y) + context.input.get(schema.move_y);
  world.set(avatar, schema.avatar_x, x);
  world.set(avatar, schema.avatar_y, y);
  world.set(avatar, schema.input_count, world.get(avatar, schema.input_count) + 1);
  if (context.input.get(schema.fire) == 0) {
    return;
  }
  if (const ObjectId bullet = context.spawn(schema.bullet); !bullet.is_null()) {
    world.set(bullet, schema.bullet_x, x);
    world.set(bullet, schema.bullet_y, y);
  }
}

class TestGame : public Game {
 public:
  explicit TestGame(const MatchInfo& info)
      : ball_count_(info.parameters.get_int("ball_count")),
        event_interval_(info.parameters.get_int("event_interval_ticks")),
        last_tick_(info.parameters.get_int("duration_ticks")) {}

  void start(TickContext& context) override {
    World& world = context.get_world();
    Random& random = context.get_random();
    world.spawn(schema_.scoreboard);
    for (int index = 0; index < ball_count_; ++index) {
      const ObjectId ball = world.spawn(schema_.ball);
      world.set(ball, schema_.ball_x, random.draw_int(0, kTestWorldSize));
      world.set(ball, schema_.ball_y, random.draw_int(0, kTestWorldSize));
      world.set(ball, schema_.ball_velocity_x, random.draw_int(1, 9));
      world.set(ball, schema_.ball_velocity_y, random.draw_int(1, 9));
    }
  }

  void handle_join(TickContext& context, const JoinInfo& join) override {
    ++join_count_;
    if (join.is_spectator) {
      return;
    }
    World& world = context.get_world();
    const ObjectId avatar = world.spawn(schema_.avatar);
    const auto group = static_cast<GroupId>(1 + join.player % 2);
    world.set_owner(avatar, join.player);
    world.set_group(avatar, group);
    world.set(avatar, schema_.avatar_x, context.get_random().draw_int(0, kTestWorldSize));
    world.set(avatar, schema_.avatar_y, context.get_random().draw_int(0, kTestWorldSize));
    world.set_viewer(join.player, {avatar, group});
  }

  void handle_leave(TickContext& context, PlayerIndex player, LeaveReason /*reason*/) override {
    context.get_world().despawn(context.get_world().get_viewer(player).avatar);
  }

  void apply_input(TickContext& context, InputContext& input) override {
    apply_test_input(input);
    ++total_input_count_;
    if (input.input.get(schema_.fire) != 0) {
      test_hit(context, input);
    }
  }

  void handle_missing_input(TickContext& context, PlayerIndex player) override {
    World& world = context.get_world();
    increment_field(world, world.get_viewer(player).avatar, schema_.missing_count);
  }

  void handle_player_command(TickContext& context, PlayerIndex /*player*/,
                             ByteSpan command) override {
    if (to_string_view(command) == "throw") {
      throw std::runtime_error("a player asked the test game to throw");
    }
    context.emit_event(schema_.echo_event, command, {});
  }

  void handle_backend_command(TickContext& context, std::string_view command) override {
    if (command == "throw") {
      throw std::runtime_error("the backend asked the test game to throw");
    }
    if (command == "finish") {
      finish_match(context);
    } else if (command.starts_with("kick ")) {
      context.kick(static_cast<PlayerIndex>(std::stoi(std::string(command.substr(5)))));
    } else if (command == "emit") {
      context.emit_event(schema_.echo_event, to_byte_span(command), {});
    }
  }

  void handle_end_request(TickContext& context) override { finish_match(context); }

  void step(TickContext& context) override {
    World& world = context.get_world();
    world.for_each(schema_.ball, [&](ObjectId ball) {
      move_ball(world, ball, schema_.ball_x, schema_.ball_velocity_x);
      move_ball(world, ball, schema_.ball_y, schema_.ball_velocity_y);
    });
    world.for_each(schema_.bullet, [&](ObjectId bullet) {
      increment_field(world, bullet, schema_.bullet_x);
      if (increment_field(world, bullet, schema_.bullet_age) > 30) {
        world.despawn(bullet);
      }
    });
    const Tick tick = world.get_tick();
    if (event_interval_ != 0 && tick % event_interval_ == 0) {
      const std::array audiences{Audience{}, Audience::of_group(1), Audience::of_player(0)};
      context.emit(schema_.periodic_event, tick, audiences[tick / event_interval_ % 3]);
    }
    if (tick == last_tick_) {
      finish_match(context);
    }
  }

  void save(Bytes& output) const override {
    ByteWriter writer(output);
    write_values(writer, join_count_, total_input_count_);
  }

  Status load(ByteSpan saved) override {
    ByteReader reader(saved);
    read_values(reader, join_count_, total_input_count_);
    return reader.is_complete() ? Status() : Status(StatusCode::kDataLoss, "malformed test state");
  }

 private:
  static std::int32_t increment_field(World& world, ObjectId id, IntField field) {
    const auto value =
        static_cast<std::int32_t>(static_cast<std::uint32_t>(world.get(id, field)) + 1);
    world.set(id, field, value);
    return value;
  }

  static void move_ball(World& world, ObjectId ball, IntField position, IntField velocity) {
    const std::int32_t next = world.get(ball, position) + world.get(ball, velocity);
    world.set(ball, position, next);
    if (next < 0 || next > kTestWorldSize) {
      world.set(ball, velocity, -world.get(ball, velocity));
    }
  }

  void test_hit(TickContext& context, const InputContext& input) const {
    World& world = context.get_world();
    const ObjectId shooter = world.get_viewer(input.player).avatar;
    const ObjectId target = world.get_viewer(input.player ^ 1).avatar;
    const auto target_x = context.rewind(input.view_time, target, schema_.avatar_x);
    if (target_x && std::abs(*target_x - world.get(shooter, schema_.avatar_x)) < 300) {
      increment_field(world, shooter, schema_.hit_count);
      world.for_each(schema_.scoreboard,
                     [&](ObjectId id) { increment_field(world, id, schema_.total_hit_count); });
      context.emit(schema_.hit_event, input.player);
    }
  }

  void finish_match(TickContext& context) const {
    context.finish("joins=" + std::to_string(join_count_) +
                   " inputs=" + std::to_string(total_input_count_));
  }

  const TestSchema& schema_ = get_test_schema();
  int ball_count_;
  Tick event_interval_;
  Tick last_tick_;
  // Private state: not in the World.
  std::uint64_t join_count_ = 0;
  std::uint64_t total_input_count_ = 0;
};

// `Implementation` may be a subclass that overrides a behaviour.
template <class Implementation = TestGame>
GameDefinition make_test_game() {
  return {
      .name = "test",
      .build = "test-1",
      .schema = get_test_schema().schema,
      .parameters =
          {
              {.name = "ball_count", .default_value = 20.0, .max = 20000, .is_integer = true},
              // 0: no periodic events.
              {.name = "event_interval_ticks", .default_value = 5.0, .is_integer = true},
              // 0: the match runs until it is ended.
              {.name = "duration_ticks", .default_value = 0.0, .is_integer = true},
              {.name = "relevance",
               .default_value = std::string("nearby"),
               .choices = {"nearby", "all"}},
              {.name = "relevance_radius_m", .default_value = 400.0},
          },
      .create_match = [](const MatchInfo& info) -> Result<MatchSetup> {
        const MatchParameters& parameters = info.parameters;
        return MatchSetup{
            .game = std::make_unique<Implementation>(info),
            .relevance = parameters.get_string("relevance") == "all"
                             ? make_whole_world_rule()
                             : make_radius_rule(parameters.get_number("relevance_radius_m")),
            .capacities = {{get_test_schema().ball,
                            static_cast<std::size_t>(parameters.get_int("ball_count")) + 1}},
            .is_deterministic = true};
      },
  };
}

inline MatchSpec make_test_spec(const std::string& match_id = "match-1") {
  return {.match_id = match_id,
          .build = "test-1",
          .seed = 1,
          .player_capacity = 8,
          .spectator_capacity = 2};
}

inline Input draw_test_input(Random& random) {
  const TestSchema& schema = get_test_schema();
  Input input;
  input.set(schema.move_x, random.draw_int(-3, 3));
  input.set(schema.move_y, random.draw_int(-3, 3));
  input.set(schema.fire, random.draw_bool(0.05) ? 1 : 0);
  return input;
}

class TestBot final : public Bot {
 public:
  explicit TestBot(std::uint64_t seed) : random_(seed) {}
  Input choose_input(const Client& /*client*/) override { return draw_test_input(random_); }
  void predict_input(InputContext& context) override { apply_test_input(context); }

 private:
  Random random_;
};

// A BotFactory.
inline std::unique_ptr<Bot> create_test_bot(const MatchParameters& /*parameters*/,
                                            std::uint64_t seed) {
  return std::make_unique<TestBot>(seed);
}

}  // namespace tickwire::test
