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

TEST_F(ServerClockTest, GrowingDelayIsDriftOnlyIfTheRoundTripIsConstant) {
  for (const bool is_queue : {false, true}) {
    clock = ServerClock(kTickRate);
    for (tick = 1; tick <= 20 * kTickRate; ++tick) {
      const Duration time = get_tick_offset(tick, kTickRate);
      const Duration delay = time / 50;
      clock.record_arrival(tick, kStartTime + time + delay, 40ms + (is_queue ? delay : 0s));
    }
    EXPECT_NEAR(clock.get_rate_estimator().get_rate(), is_queue ? 1 : 1 / 1.02, 1e-3);
  }
}

// The least delay of each half second of a client that joins on a link of 400 kbit/s.
TEST_F(ServerClockTest, VaryingDelayOfAThinLinkIsNoDrift) {
  for (const int delay_ms :
       {450, 265, 310, 278, 243, 289, 253, 205, 206, 201, 195, 222, 200, 201}) {
    record_ticks(1, std::chrono::milliseconds(delay_ms));
    tick += kTickRate * 3 / 4;
    ASSERT_EQ(clock.get_rate_estimator().get_rate(), 1) << delay_ms;
  }
}

TEST_F(ServerClockTest, ShrinkingSendDelayIsNoDrift) {
  for (Duration delay = 1800ms; delay >= 0s; delay -= 8ms) {
    ++tick;
    clock.record_arrival(tick, kStartTime + get_tick_offset(tick, kTickRate) + delay, 40ms, delay);
    ASSERT_EQ(clock.get_rate_estimator().get_rate(), 1);
  }
}

}  // namespace
}  // namespace tickwire
