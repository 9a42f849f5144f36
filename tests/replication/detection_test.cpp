#include "replication/detection.h"

#include <gtest/gtest.h>

namespace tickwire::replication {
namespace {

constexpr Duration kTickPeriod = Duration(1s) / 60;

class PrimaryMonitorTest : public testing::Test {
 protected:
  void receive_messages(Duration interval, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      monitor.record_message(/*is_idle=*/true, now += interval);
    }
  }

  // Returns the silence after which a standby that runs `check_delay` late suspects the primary.
  double measure_timeout_ms(Duration check_delay = 0s) {
    PrimaryMonitor copy = monitor;
    copy.check_silence(copy.get_check_time() + check_delay);
    return to_milliseconds(copy.get_suspicion_time() - now);
  }

  TimePoint now{1h};
  PrimaryMonitor monitor{100ms, now};
};

TEST_F(PrimaryMonitorTest, TimeoutOfANewPrimaryFallsFromTheFailureTimeoutToItsMinimum) {
  EXPECT_EQ(measure_timeout_ms(), 100);
  receive_messages(kTickPeriod, 400ms);
  EXPECT_EQ(measure_timeout_ms(), 100);
  receive_messages(kTickPeriod, 6s);
  EXPECT_NEAR(measure_timeout_ms(), 40, 0.5);
}

TEST_F(PrimaryMonitorTest, LateMessagesRaiseTheTimeoutAndABurstDoesNotLowerIt) {
  receive_messages(kTickPeriod, 6s);
  receive_messages(30ms, 6s);
  EXPECT_NEAR(measure_timeout_ms(), 80, 1.5);
  receive_messages(10us, 5ms);
  EXPECT_NEAR(measure_timeout_ms(), 80, 1.5);
  receive_messages(60ms, 6s);
  EXPECT_EQ(measure_timeout_ms(), 100);
}

TEST_F(PrimaryMonitorTest, StallOfTheStandbyPostponesItsSuspicionUpToTheFailureTimeout) {
  receive_messages(kTickPeriod, 7s);
  EXPECT_NEAR(measure_timeout_ms(25ms), 65, 0.5);
  EXPECT_EQ(measure_timeout_ms(500ms), 100);
}

TEST_F(PrimaryMonitorTest, FailureTimeoutAppliesAgainAfterAMessage) {
  receive_messages(kTickPeriod, 7s);
  monitor.check_silence(now += 35ms);
  monitor.record_message(/*is_idle=*/true, now);
  EXPECT_EQ(monitor.get_suspicion_time() - now, 100ms);
}

}  // namespace
}  // namespace tickwire::replication
