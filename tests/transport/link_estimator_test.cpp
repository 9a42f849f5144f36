#include "transport/estimation/link_estimator.h"

#include <gtest/gtest.h>

#include <deque>

namespace tickwire {
namespace {

constexpr Duration kStep = 10ms;
constexpr Duration kOneWayDelay = 40ms;

// Sends one datagram and one report per step, over a link that the test controls.
class LinkEstimatorTest : public testing::Test {
 protected:
  [[nodiscard]] bool has_frequent_stalls() const {
    return estimator_.get_state(now_).kind != LinkKind::kSteady;
  }
  [[nodiscard]] bool has_stalled_recently() const {
    return estimator_.get_state(now_).kind == LinkKind::kStalling;
  }
  [[nodiscard]] bool is_backlogged() const {
    return estimator_.get_state(now_).flow != LinkFlow::kClear;
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      estimator_.record_send(++sent_number_, 500, now_);
      if (!loses_datagrams_) {
        downlink_.emplace_back(sent_number_, now_ + kOneWayDelay + extra_delay_);
      }
      for (int count = 0; count < max_step_datagram_count_ && !is_stalled_ && !downlink_.empty() &&
                          downlink_.front().second <= now_;
           ++count, downlink_.pop_front()) {
        report_.packet_number = static_cast<std::uint16_t>(downlink_.front().first);
        report_.receive_time = to_report_time(now_);
        ++report_.received_count;
        arrival_time_ = now_;
      }
      if (arrival_time_) {
        const auto count_units = [&](Duration unit) {
          return static_cast<std::uint8_t>(
              std::min<std::int64_t>((now_ - *arrival_time_) / unit, 255));
        };
        report_.hold_time = count_units(kReportTimeUnit);
        report_.idle_time = count_units(kIdleTimeUnit);
        uplink_.emplace_back(report_, now_ + kOneWayDelay);
      }
      for (; !uplink_.empty() && uplink_.front().second <= now_; uplink_.pop_front()) {
        estimator_.handle_report(uplink_.front().first, now_);
      }
    }
  }

  // Sets `condition` for `duration`, and then runs until the reports show its end.
  void run_with(bool& condition, Duration duration) {
    condition = true;
    run_for(duration);
    condition = false;
    run_for(200ms);
  }

  LinkEstimator estimator_;
  TimePoint now_{100s};
  bool is_stalled_ = false;
  bool loses_datagrams_ = false;
  Duration extra_delay_{};
  int max_step_datagram_count_ = 4;

 private:
  PacketNumber sent_number_ = 0;
  LinkReport report_;
  std::optional<TimePoint> arrival_time_;
  std::deque<std::pair<PacketNumber, TimePoint>> downlink_;
  std::deque<std::pair<LinkReport, TimePoint>> uplink_;
};

TEST_F(LinkEstimatorTest, DelayThatPollingExplainsAtALowTickRateIsNoQueue) {
  for (const int tick_rate : {60, 20}) {
    estimator_ = LinkEstimator(tick_rate);
    extra_delay_ = 0ms;
    run_for(10s);
    extra_delay_ = 40ms;
    run_for(50ms);
    extra_delay_ = 70ms;
    run_for(500ms);
    EXPECT_EQ(has_frequent_stalls(), tick_rate == 60);
  }
}

TEST(LateReadTest, WrappedCountAndTheWaitUntilTheNextSendAreNeitherLossNorQueue) {
  LinkEstimator estimator;
  const TimePoint start_time{100s};
  estimator.record_send(1, 100, start_time);
  estimator.handle_report({1, to_report_time(start_time), 1}, start_time);
  for (PacketNumber number = 2; number <= 301; ++number) {
    estimator.record_send(number, 1000, start_time + 100ms);
  }
  estimator.record_send(302, 100, start_time + 160ms);
  // The client reads the burst 50 ms after its arrival.
  LinkReport report{301, to_report_time(start_time + 150ms), 301 % 256};
  report.is_read_late = true;
  const auto sample = estimator.handle_report(report, start_time + 170ms);
  ASSERT_TRUE(sample);
  EXPECT_EQ(sample->queue_delay, 0s);
  EXPECT_EQ(estimator.get_state(start_time + 170ms).loss_rate, 0);
  // The next datagram is 120 ms old when it is read, of which only 20 ms can be the socket's.
  estimator.record_send(303, 100, start_time + 180ms);
  report.packet_number = 302;
  report.receive_time = to_report_time(start_time + 280ms);
  ++report.received_count;
  const auto queued_sample = estimator.handle_report(report, start_time + 280ms);
  ASSERT_TRUE(queued_sample);
  EXPECT_GT(queued_sample->queue_delay, 90ms);
}

TEST_F(LinkEstimatorTest, FirstDelayStepCountsAsAStallAtOnceButOnlyBriefly) {
  run_for(1s);
  extra_delay_ = 100ms;
  run_for(300ms);
  EXPECT_TRUE(has_stalled_recently());
  estimator_.rebase();
  EXPECT_FALSE(has_frequent_stalls());
}

TEST_F(LinkEstimatorTest, NewTermResetsTheStallsThatAStandbyMeasured) {
  run_for(1s);
  run_with(is_stalled_, 150ms);
  ASSERT_TRUE(has_frequent_stalls());
  estimator_.restart();
  run_for(100ms);
  EXPECT_FALSE(has_frequent_stalls());
}

TEST_F(LinkEstimatorTest, NextStallIsABacklogWithinARoundTrip) {
  run_for(1s);
  run_with(is_stalled_, 150ms);
  run_for(30s);
  EXPECT_FALSE(has_stalled_recently());
  EXPECT_FALSE(is_backlogged());
  is_stalled_ = true;
  run_for(2 * kOneWayDelay);
  EXPECT_TRUE(is_backlogged());
}

TEST_F(LinkEstimatorTest, StallThatDrainsAtOnceMakesTheLinkProneToStallsOnly) {
  max_step_datagram_count_ = 100;
  run_for(1s);
  run_with(is_stalled_, 150ms);
  EXPECT_TRUE(has_frequent_stalls());
  EXPECT_FALSE(has_stalled_recently());
}

TEST_F(LinkEstimatorTest, OutageIsNoStallAndEndsTheExpectationOfOne) {
  run_for(1s);
  run_with(loses_datagrams_, 150ms);
  EXPECT_FALSE(has_frequent_stalls());
  run_for(21s);
  run_with(is_stalled_, 150ms);
  run_for(11s);
  EXPECT_TRUE(has_frequent_stalls());
  run_with(loses_datagrams_, 30ms);
  EXPECT_FALSE(has_frequent_stalls());
}

TEST_F(LinkEstimatorTest, OneShortBurstOfLossDoesNotHideAStall) {
  run_for(1s);
  run_with(loses_datagrams_, 30ms);
  run_with(is_stalled_, 150ms);
  EXPECT_TRUE(has_stalled_recently());
}

TEST_F(LinkEstimatorTest, LinkWithOutagesMustStallThreeTimes) {
  run_for(1s);
  for (int stall_count = 1; stall_count <= 3; ++stall_count) {
    run_with(loses_datagrams_, 50ms);
    run_with(is_stalled_, 150ms);
    run_for(1s);
    EXPECT_EQ(has_frequent_stalls(), stall_count == 3) << stall_count;
  }
}

TEST_F(LinkEstimatorTest, QueueThatGrowsSlowlyBecomesABacklog) {
  run_for(1s);
  for (; extra_delay_ < 100ms; extra_delay_ += 10ms) {
    run_for(100ms);
  }
  EXPECT_FALSE(has_stalled_recently());
  EXPECT_TRUE(is_backlogged());
}

TEST_F(LinkEstimatorTest, OnlyAGapOfAQuarterSecondIsRememberedAsAnInterruption) {
  run_for(1s);
  run_with(is_stalled_, 230ms);
  EXPECT_FALSE(estimator_.get_state(now_).was_interrupted);
  run_with(is_stalled_, 300ms);
  EXPECT_TRUE(estimator_.get_state(now_).was_interrupted);
  run_for(1s);
  EXPECT_FALSE(estimator_.get_state(now_).was_interrupted);
}

}  // namespace
}  // namespace tickwire
