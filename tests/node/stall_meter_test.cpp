#include "node/capacity/stall_meter.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 1h;

TEST(StallMeterTest, SinglePauseExtendsNoTimeout) {
  StallMeter meter(100ms);
  meter.record_stall(5s, kStartTime);
  EXPECT_EQ(meter.get_timeout_extension(kStartTime), 0ms);
}

TEST(StallMeterTest, RepeatedStallsExtendTheTimeoutUntilTheyStop) {
  StallMeter meter(100ms);
  for (int index = 0; index < 10; ++index) {
    meter.record_stall(60ms, kStartTime + index * 120ms);
  }
  EXPECT_EQ(meter.get_timeout_extension(kStartTime + 1100ms), 500ms);
  EXPECT_EQ(meter.get_timeout_extension(kStartTime + 3s), 0ms);
}

}  // namespace
}  // namespace tickwire
