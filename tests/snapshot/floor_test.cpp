// Updates that a chunk expects because an object has reached the floor.
#include <gtest/gtest.h>

#include "snapshot/measurement/bandwidth_breakdown.h"
#include "snapshot/measurement/codec_loopback.h"
#include "tickwire/random.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr std::size_t kBallCount = 400;

// Balls that bounce at a random speed. Gravity has the sign of `direction`.
struct BouncingBalls {
  explicit BouncingBalls(std::int32_t gravity_direction) : direction(gravity_direction) {
    schema->add_motion(position, velocity, {.acceleration = direction});
    world.emplace(*WorldLayout::create(schema, std::array{kBallCount}, 2));
    loopback.emplace(world->share_layout(), rule);
    loopback->add_client(0, 1);
    loopback->add_client(1, 5);
    for (std::size_t count = 0; count < kBallCount; ++count) {
      world->set(world->spawn(ball), position, -direction * random.draw_int(1000, 2000));
    }
  }

  // Balls bounce at `floor_height`, unless `does_bounce` is false.
  // Returns the mean bytes that the first client gets for object indices.
  double run_ticks(int tick_count, std::int32_t floor_height, bool does_bounce = true) {
    BitUsage usage(*schema);
    World expected_view(world->share_layout());
    for (int count = 0; count < tick_count; ++count) {
      step_world(floor_height, does_bounce);
      loopback->record(*world);
      loopback->encode_snapshots();
      for (const CodecLoopback::Client& client : loopback->get_clients()) {
        EXPECT_EQ(
            loopback->decode_snapshot(client, client.viewer == 0 ? &usage : nullptr).get_message(),
            "");
        project_view(*world, *rule, client.viewer, expected_view);
        EXPECT_TRUE(*client.decoder->get_newest_view() == expected_view);
      }
    }
    return summarize_bit_usage(*schema, usage).index_bytes;
  }

  void step_world(std::int32_t floor_height, bool does_bounce) {
    WorldAccess::set_tick(*world, world->get_tick() + 1);
    world->for_each(ball, [&](ObjectId id) {
      world->set(id, velocity, world->get(id, velocity) + direction);
      world->set(id, position, world->get(id, position) + world->get(id, velocity));
      if (does_bounce && -direction * world->get(id, position) <= floor_height) {
        world->set(id, position, -direction * floor_height);
        world->set(id, velocity, -direction * random.draw_int(15, 35));
      }
    });
  }

  std::int32_t direction;
  std::shared_ptr<Schema> schema = std::make_shared<Schema>();
  TypeId ball = schema->add_type("ball");
  IntField position = schema->add_int(ball, "position");
  IntField velocity = schema->add_int(ball, "velocity");
  std::shared_ptr<const RelevanceRule> rule = make_whole_world_rule();
  Random random{1};
  std::optional<World> world;
  std::optional<CodecLoopback> loopback;
};

// About eight balls bounce in a tick, and an index takes seven bits.
TEST(FloorTest, BouncesCostNoIndicesOnceTheFloorIsLearned) {
  for (const std::int32_t direction : {-1, 1}) {
    BouncingBalls balls(direction);
    balls.run_ticks(460, 700);
    EXPECT_LT(balls.run_ticks(40, 700), 0.5);
  }
}

TEST(FloorTest, ViewsStayExactWhenTheFloorMovesOrVanishes) {
  BouncingBalls balls(-1);
  balls.run_ticks(340, 700);
  EXPECT_GT(balls.run_ticks(60, -300), 3) << "the learned floor is wrong";
  balls.run_ticks(240, -300);
  EXPECT_LT(balls.run_ticks(20, -300), 0.5);
  balls.run_ticks(300, 0, /*does_bounce=*/false);
  EXPECT_LT(balls.run_ticks(20, 0, /*does_bounce=*/false), 0.5);
}

}  // namespace
}  // namespace tickwire
