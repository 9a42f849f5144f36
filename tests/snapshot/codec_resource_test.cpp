#include <gtest/gtest.h>

#include "snapshot/measurement/codec_loopback.h"
#include "support/allocation_counter.h"
#include "support/unit_schema.h"
#include "tickwire/random.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// 2,000 moving objects. In each tick a tenth of them steer and ten are replaced.
class CodecResourceTest : public testing::Test, public UnitSchema {
 public:
  CodecResourceTest() {
    decoder_bytes = measure_allocation([&] { loopback.add_client(0, 8); });
  }

  void step_world() {
    WorldAccess::set_tick(world, world.get_tick() + 1);
    for (std::size_t count = 0; count < 10; ++count) {
      world.despawn(world.get_id(static_cast<std::size_t>(random.draw_int(1, 1999))));
    }
    while (world.count_objects(unit) < 2000) {
      world.set(spawn_unit(world, random.draw_int(-2000, 2000)), velocity_x,
                random.draw_int(-20, 20));
    }
    world.set_viewer(0, {world.get_id(0)});
    const std::span positions = world.get_column(x);
    const std::span velocities = world.get_column(velocity_x);
    for (std::size_t slot = 1; slot < 2000; ++slot) {
      velocities[slot] += slot < 200 ? random.draw_int(-1, 1) : 0;
      positions[slot] += velocities[slot];
    }
  }

  void run_ticks(int tick_count) {
    for (int tick = 0; tick < tick_count; ++tick) {
      step_world();
      history_bytes += measure_allocation([&] { loopback.record(world); });
      encoder_bytes += measure_allocation([&] { loopback.encode_snapshots(); });
      decoder_bytes += measure_allocation([&] {
        const CodecLoopback::Client& client = loopback.get_clients().front();
        ASSERT_TRUE(loopback.decode_snapshot(client, nullptr).is_ok());
        ASSERT_FALSE(client.decoder->get_changes().empty());
      });
    }
  }

  Random random{1};
  World world{*make_layout(2000)};
  CodecLoopback loopback{world.share_layout(), make_radius_rule(1500)};
  std::size_t history_bytes = 0;
  std::size_t encoder_bytes = 0;
  std::size_t decoder_bytes = 0;
};

TEST_F(CodecResourceTest, MemoryIsBoundedAndTheSteadyStateDoesNotAllocate) {
  run_ticks(300);
  EXPECT_GT(decoder_bytes, 1 << 18);
  EXPECT_LT(decoder_bytes, 5 << 18);
  EXPECT_LT(loopback.get_history().get_log().get_capacity_bytes(), 1 << 20);
  history_bytes = encoder_bytes = decoder_bytes = 0;
  run_ticks(600);  // Long enough for every table to be fitted again.
  EXPECT_EQ(history_bytes, 0);
  EXPECT_EQ(encoder_bytes, 0);
  EXPECT_EQ(decoder_bytes, 0);
}

}  // namespace
}  // namespace tickwire
