#include "client/view/interpolator.h"

#include <gtest/gtest.h>

#include <functional>

#include "client/runner_schema.h"
#include "tickwire/render_frame.h"

namespace tickwire {
namespace {

constexpr double kMaxDelayTicks = 6;
constexpr int kFramesPerTick = 4;
constexpr std::size_t kRetainedViewCount = 16;

class InterpolatorTest : public testing::Test {
 protected:
  // Delivers the views for which `arrives` holds, and draws frames between them.
  void run(Tick tick_count, const std::function<bool(Tick)>& arrives, bool draws = true) {
    for (const Tick end = tick + tick_count; tick < end; ++tick) {
      if (arrives(tick)) {
        ticks.erase(ticks.begin(), ticks.begin() + (ticks.size() == kRetainedViewCount ? 1 : 0));
        ticks.push_back(tick);
        interpolator.record_view(tick, static_cast<double>(tick));
      }
      for (int frame = 0; draws && frame < kFramesPerTick; ++frame) {
        draw(static_cast<double>(tick) + static_cast<double>(frame) / kFramesPerTick);
      }
    }
  }

  void draw(double arriving_tick) {
    const double previous = interpolator.get_render_tick();
    const RenderTime frame =
        interpolator.select_frame(ticks, arriving_tick, arriving_tick / estimate_speed);
    ASSERT_GE(interpolator.get_render_tick(), previous);
    ASSERT_NEAR(frame.get_render_tick(), interpolator.get_render_tick(), 1e-4);
    ASSERT_TRUE(frame.fraction >= 0 && frame.fraction <= 1);
    max_step = std::max(max_step, interpolator.get_render_tick() - previous);
  }

  static bool is_always_delivered(Tick /*tick*/) { return true; }

  Interpolator interpolator{0.99, kMaxDelayTicks};
  std::vector<Tick> ticks;
  Tick tick = 0;
  double max_step = 0;
  double estimate_speed = 1;  // Of the estimated server clock, relative to the local clock.
};

TEST_F(InterpolatorTest, ACleanLinkNeedsOneTickOfDelay) {
  run(200, is_always_delivered);
  EXPECT_DOUBLE_EQ(interpolator.get_delay_ticks(), 1);
  EXPECT_EQ(interpolator.get_starved_frame_count(), 0);
  EXPECT_LE(max_step, 1.051 / kFramesPerTick);
}

TEST_F(InterpolatorTest, TheDelayFollowsTheSnapshotRateUpAndDown) {
  run(300, [](Tick value) { return value % 3 == 0; });
  EXPECT_DOUBLE_EQ(interpolator.get_delay_ticks(), 3);
  const std::uint64_t starved_count = interpolator.get_starved_frame_count();
  run(600, is_always_delivered);
  EXPECT_DOUBLE_EQ(interpolator.get_delay_ticks(), 1);
  EXPECT_EQ(interpolator.get_starved_frame_count(), starved_count);
}

TEST_F(InterpolatorTest, AFastClockEstimateCountsTowardsTheSpeedLimit) {
  estimate_speed = 1.04;
  run(400, is_always_delivered);
  EXPECT_DOUBLE_EQ(interpolator.get_delay_ticks(), 1);
  EXPECT_LE(max_step * kFramesPerTick * estimate_speed, 1.051);
}

TEST_F(InterpolatorTest, ASlowClockEstimateCountsTowardsTheSpeedLimit) {
  estimate_speed = 0.95;
  double max_delay_change = 0;
  for (int index = 0; index < 300; ++index) {
    const double previous_delay = interpolator.get_delay_ticks();
    run(1, [](Tick value) { return value % 5 == 0; });
    max_delay_change = std::max(max_delay_change, interpolator.get_delay_ticks() - previous_delay);
  }
  EXPECT_DOUBLE_EQ(interpolator.get_delay_ticks(), 5);
  EXPECT_GE((1 - max_delay_change) * estimate_speed, 0.899);
}

TEST_F(InterpolatorTest, TheDelayIsCapped) {
  run(1000, [](Tick value) { return value % 20 == 0; });
  EXPECT_DOUBLE_EQ(interpolator.get_delay_ticks(), kMaxDelayTicks);
}

TEST_F(InterpolatorTest, AnOutageHoldsTheNewestViewAndLeavesNoLastingDelay) {
  run(600, is_always_delivered);
  run(15, [](Tick /*tick*/) { return false; });
  EXPECT_EQ(interpolator.get_render_tick(), 599);
  EXPECT_GT(interpolator.get_starved_frame_count(), 0);
  run(32, is_always_delivered);
  EXPECT_DOUBLE_EQ(interpolator.get_delay_ticks(), 1);
}

TEST_F(InterpolatorTest, AfterAFreezeTheFirstFrameIsCurrent) {
  run(100, is_always_delivered);
  run(300, is_always_delivered, false);
  draw(399.5);
  EXPECT_DOUBLE_EQ(interpolator.get_render_tick(), 398.5);
}

TEST_F(InterpolatorTest, AClockThatStepsBackHoldsTheDrawnTime) {
  run(100, is_always_delivered);
  const double before = interpolator.get_render_tick();
  draw(50);
  EXPECT_EQ(interpolator.get_render_tick(), before);
}

class RenderFrameTest : public testing::Test, protected test::RunnerSchema {
 protected:
  World from = make_world(10);
  World to = make_world(12);
  ObjectId avatar = from.get_viewer(0).avatar;
  RenderFrame frame{from, to, 0.75F};
};

TEST_F(RenderFrameTest, BlendsFloatsIntegersAndAngles) {
  to.set(avatar, x, 8);
  to.set(avatar, health, 10);
  from.set(avatar, angle, 250);
  to.set(avatar, angle, 10);
  EXPECT_FLOAT_EQ(frame.blend(avatar, x), 6);
  EXPECT_DOUBLE_EQ(frame.blend(avatar, health), 7.5);
  EXPECT_DOUBLE_EQ(frame.blend(avatar, angle), 6);
  EXPECT_DOUBLE_EQ(frame.get_render_tick(), 11.5);
  EXPECT_EQ(frame.get_view_time(), (ViewTime{10, 12, 192}));
}

TEST_F(RenderFrameTest, DoesNotBlendAcrossATeleportOrAReusedIndex) {
  to.set(avatar, x, 8);
  to.mark_teleported(avatar);
  EXPECT_EQ(frame.blend(avatar, x), 8);
  to.despawn(avatar);
  const ObjectId successor = to.spawn(runner);
  ASSERT_EQ(successor.index, avatar.index);
  to.set(successor, health, 20);
  EXPECT_EQ(frame.blend(successor, health), 20);
}

}  // namespace
}  // namespace tickwire
