#include "client/server_clock.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

constexpr int kTickRate = 20;
constexpr TimePoint kStartTime{100s};

class ServerClockTest : public testing::Test {
 protected:
  // Records `count` ticks, each `delay` after its time in the original schedule.
  void record_ticks(int count, Duration delay) {
    for (int index = 0; index < count; ++index) {
      now = kStartTime + get_tick_offset(++tick, kTickRate) + delay;
      clock.record_arrival(tick, now);
    }
  }

  ServerClock clock{kTickRate};
  Tick tick = 0;
  TimePoint now;
};

TEST_F(ServerClockTest, FollowsAMovedScheduleWithinASecond) {
  record_ticks(200, 0s);
  record_ticks(15, 4s);
  EXPECT_NEAR(clock.estimate_tick(now).value_or(0), static_cast<double>(tick), 0.01);
}

TEST_F(ServerClockTest, IgnoresLateTicksThatCatchUp) {
  record_ticks(200, 0s);
  for (Duration delay = 3s; delay >= 0s; delay -= 40ms) {
    record_ticks(1, delay);
    EXPECT_NEAR(clock.estimate_tick(now).value_or(0),
                static_cast<double>(tick) + to_seconds(delay) * kTickRate, 0.01);
  }
}

}  // namespace
}  // namespace tickwire
