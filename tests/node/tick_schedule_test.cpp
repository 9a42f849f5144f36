#include "node/worker/tick_schedule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace tickwire {
namespace {

TEST(TickScheduleTest, StartsInTheMiddleOfTheWidestGap) {
  const TimePoint now{100s};
  // At 50 ticks/s these tick 2 ms and 6 ms after `now`.
  const std::vector tick_times{now - 38ms, now + 26ms};
  EXPECT_EQ(choose_start_time(tick_times, 50, now), now + 14ms);
}

TEST(TickScheduleTest, SixteenMatchesCreatedAtOnceAreEvenlySpaced) {
  const TimePoint now{100s};
  std::vector tick_times{now};
  while (tick_times.size() < 16) {
    tick_times.push_back(choose_start_time(tick_times, 50, now));
  }
  std::ranges::sort(tick_times);
  for (int index = 0; index < 16; ++index) {
    EXPECT_EQ(tick_times[index], now + index * 1250us);
  }
}

}  // namespace
}  // namespace tickwire
