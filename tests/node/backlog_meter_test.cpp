#include "node/capacity/backlog_meter.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

TEST(BacklogMeterTest, BacklogIsTheLowestDelayOfTwoIntervals) {
  BacklogMeter meter;
  meter.record_tick(90ms);
  meter.record_tick(70ms);
  EXPECT_EQ(meter.finish_interval(), 0ms);
  meter.record_tick(80ms);
  EXPECT_EQ(meter.finish_interval(), 70ms);
  meter.record_tick(200ms);
  EXPECT_EQ(meter.finish_interval(), 80ms);
  EXPECT_EQ(meter.finish_interval(), 0ms);
}

TEST(BacklogMeterTest, LateTicksOfAWorkerWithIdleTimeAreNoBacklog) {
  BacklogMeter meter;
  for (int interval = 0; interval < 3; ++interval) {
    meter.record_idle_time();
    meter.record_tick(500ms);
    EXPECT_EQ(meter.finish_interval(), 0ms);
  }
}

TEST(BacklogMeterTest, SpareTimeCountsAsIdleOnlyWhileTicksStartOnTime) {
  BacklogMeter meter;
  meter.finish_interval();
  for (const auto& [delay, is_saturated] : {std::pair(40ms, true), {5ms, false}}) {
    meter.record_spare_time();
    meter.record_tick(delay);
    meter.finish_interval();
    EXPECT_EQ(meter.is_saturated(), is_saturated);
  }
}

TEST(BacklogMeterTest, WorkerWithoutIdleTimeIsSaturatedEvenIfNoTickRuns) {
  BacklogMeter meter;
  meter.record_idle_time();
  meter.finish_interval();
  EXPECT_FALSE(meter.is_saturated());
  meter.finish_interval();
  EXPECT_TRUE(meter.is_saturated());
}

}  // namespace
}  // namespace tickwire
