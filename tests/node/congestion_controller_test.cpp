#include "node/capacity/congestion_controller.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

class CongestionControllerTest : public testing::Test {
 protected:
  void run_for(Duration duration, Duration round_trip) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 10ms;
      controller.record_round_trip(round_trip, now);
      controller.update(now);
    }
  }

  CongestionController controller;
  TimePoint now = TimePoint() + 1h;
};

TEST_F(CongestionControllerTest, LongPathIsNoQueue) {
  run_for(10s, 80ms);
  EXPECT_EQ(controller.get_queue_count(), 0U);
}

TEST_F(CongestionControllerTest, StallsAndLossesAreNoQueue) {
  run_for(1s, 2ms);
  for (int match = 0; match < 10; ++match) {
    controller.record_round_trip(90ms, now += 100us);
  }
  for (int loss = 0; loss < 100; ++loss) {
    run_for(10ms, 2ms);
    run_for(20ms, 40ms);
  }
  EXPECT_EQ(controller.get_queue_count(), 0U);
}

TEST_F(CongestionControllerTest, ShortQueueKeepsTheSnapshotRate) {
  run_for(1s, 2ms);
  run_for(500ms, 14ms);
  EXPECT_TRUE(controller.is_congested(now));
  EXPECT_EQ(controller.get_rate_share(), 1);
}

TEST_F(CongestionControllerTest, RepeatedQueuesAreRememberedLonger) {
  for (const Duration expected_hold : {1s, 4s, 16s, 60s, 60s}) {
    run_for(5s, 2ms);
    run_for(100ms, 14ms);
    EXPECT_TRUE(controller.is_congested(now + expected_hold - 10ms));
    EXPECT_FALSE(controller.is_congested(now + expected_hold));
  }
  run_for(61s, 2ms);
  run_for(100ms, 14ms);
  EXPECT_FALSE(controller.is_congested(now + 1s));
}

TEST_F(CongestionControllerTest, LongQueueLowersTheRateUntilItDrains) {
  run_for(1s, 2ms);
  run_for(50ms, 40ms);
  EXPECT_DOUBLE_EQ(controller.get_rate_share(), 0.7);
  run_for(100ms, 30ms);
  EXPECT_DOUBLE_EQ(controller.get_rate_share(), 0.7);
  run_for(500ms, 50ms);
  EXPECT_EQ(controller.get_rate_share(), 0.5);
  run_for(1s, 2ms);
  EXPECT_EQ(controller.get_rate_share(), 1);
}

TEST_F(CongestionControllerTest, DelayThatNoRateRemovesBecomesTheBase) {
  run_for(1s, 2ms);
  run_for(4s, 40ms);
  EXPECT_EQ(controller.get_rate_share(), 1);
  EXPECT_FALSE(controller.is_congested(now));
}

}  // namespace
}  // namespace tickwire
