#include "match/rewind_history.h"

#include <gtest/gtest.h>

#include "world/world_access.h"

namespace tickwire {
namespace {

class RewindHistoryTest : public testing::Test {
 protected:
  void record_tick() {
    history.record(world);
    WorldAccess::set_tick(world, world.get_tick() + 1);
  }

  std::shared_ptr<Schema> schema = std::make_shared<Schema>();
  TypeId scenery = schema->add_type("scenery");
  IntField height = schema->add_int(scenery, "height");
  TypeId target = schema->add_type("target", {.can_teleport = true, .rewindable = true});
  IntField x = schema->add_int(target, "x");
  IntField yaw = schema->add_int(target, "yaw", {.wrap_bits = 16});
  FloatField y = schema->add_float(target, "y", 0.25F);
  World world{*WorldLayout::create(schema, std::vector<std::size_t>{64, 64}, 1)};
  RewindHistory history{world.share_layout(), 60};
  ObjectId id = world.spawn(target);
};

TEST_F(RewindHistoryTest, InterpolatesBetweenTheTwoTicks) {
  world.set(id, x, 100);
  world.set(id, y, 1.0F);
  world.set(id, yaw, 65500);
  record_tick();
  record_tick();
  world.set(id, x, -100);
  world.set(id, y, 3.0F);
  world.set(id, yaw, 164);
  record_tick();
  EXPECT_EQ(history.rewind({0, 2, 64}, id, x), 50);
  EXPECT_EQ(history.rewind({0, 2, 64}, id, y), 1.5F);
  EXPECT_EQ(history.rewind({0, 2, 64}, id, yaw), 14);
}

TEST_F(RewindHistoryTest, ClampsToThePast300Milliseconds) {
  for (int tick = 0; tick <= 100; ++tick) {
    world.set(id, x, tick);
    record_tick();
  }
  EXPECT_EQ(history.rewind({3, 4, 200}, id, x), 82);
  EXPECT_EQ(history.rewind({500, 501, 0}, id, x), 100);
  EXPECT_EQ(history.clamp_time({95, 90, 7}), (ViewTime{90, 90, 0}));
}

TEST_F(RewindHistoryTest, DoesNotInterpolateAcrossATeleport) {
  record_tick();
  world.set(id, x, 1000);
  world.mark_teleported(id);
  record_tick();
  EXPECT_EQ(history.rewind({0, 1, 128}, id, x), 1000);
}

TEST_F(RewindHistoryTest, DistinguishesObjectsThatShareASlot) {
  world.set(id, x, 7);
  record_tick();
  world.despawn(id);
  const ObjectId successor = world.spawn(target);
  world.set(successor, x, 9);
  record_tick();
  EXPECT_EQ(history.rewind({0, 0, 0}, id, x), 7);
  EXPECT_EQ(history.rewind({0, 0, 0}, successor, x), std::nullopt);
  EXPECT_EQ(history.rewind({0, 1, 128}, successor, x), 9);
  EXPECT_EQ(history.rewind({1, 1, 0}, id, x), std::nullopt);
  EXPECT_EQ(history.rewind({1, 1, 0}, ObjectId{}, x), std::nullopt);
}

}  // namespace
}  // namespace tickwire
