#include "scenario/bots/client_meter.h"

#include <gtest/gtest.h>

#include "scenario/bots/minimum_rate_detector.h"

namespace tickwire {
namespace {

constexpr TimePoint kStartTime{1h};
constexpr Duration kBaseDelay = 40ms;
constexpr Duration kTickTime = 20ms;

class ClientMeterTest : public testing::Test {
 protected:
  // Each tick is sent on time, arrives 5 ms after the base delay, and is followed by one frame.
  void play_ticks(Tick first_tick, Tick end_tick) {
    for (Tick tick = first_tick; tick < end_tick; ++tick) {
      meter.record_downlink(1000, true, get_time(tick));
      meter.record_view(tick, get_arrival_time(tick));
      record_frame(tick);
    }
  }
  void stall_ticks(Tick first_tick, Tick end_tick) {
    for (Tick tick = first_tick; tick < end_tick; ++tick) {
      record_frame(tick);
    }
  }
  void record_frame(Tick tick) {
    meter.record_frame(static_cast<double>(tick) - 1.5, 2ms, get_arrival_time(tick));
  }
  static TimePoint get_time(Tick tick) { return kStartTime + kTickTime * tick; }
  static TimePoint get_arrival_time(Tick tick) { return get_time(tick) + kBaseDelay + 5ms; }

  ClientStatistics statistics;
  std::vector<TimelineBin> timeline;
  ClientMeter meter{{.clock = {kStartTime, 50},
                     .base_delay = kBaseDelay,
                     .run_start_time = kStartTime,
                     .measured_interval = {kStartTime + 1s, kStartTime + 5s}},
                    statistics,
                    timeline,
                    kStartTime};
};

TEST_F(ClientMeterTest, MeasuresAgesAndRatesAfterTheWarmUpOnly) {
  play_ticks(10, 300);
  meter.finish(get_time(303));

  EXPECT_NEAR(statistics.join_time_ms.get_mean(), 245, 0.001);
  EXPECT_EQ(statistics.view_lag_ms.get_count(), 200);
  EXPECT_NEAR(statistics.view_age_ms.get_max(), 45, 0.001);
  EXPECT_NEAR(statistics.view_lag_ms.get_max(), 5, 0.001);
  EXPECT_NEAR(statistics.view_lag_floor_ms.get_max(), 2, 0.001);
  EXPECT_NEAR(statistics.render_age_ms.get_max(), 75, 0.001);
  EXPECT_EQ(statistics.snapshot_rate_hz.get_count(), 4);
  EXPECT_EQ(statistics.snapshot_rate_hz.get_min(), 50);
  EXPECT_EQ(statistics.downlink_kbit_s.get_mean(), 400);
  EXPECT_EQ(statistics.downlink_datagram_rate_hz.get_mean(), 50);
  EXPECT_EQ(statistics.client_time, 4s);
  EXPECT_EQ(timeline.size(), 5);
}

TEST_F(ClientMeterTest, SilentServerCountsAsOneStallAndAsSecondsWithoutSnapshots) {
  play_ticks(0, 100);
  stall_ticks(100, 300);
  meter.finish(get_time(303));

  EXPECT_EQ(statistics.stall_count, 1);
  EXPECT_GT(statistics.view_lag_ms.get_max(), 2900);
  EXPECT_EQ(statistics.snapshot_rate_hz.get_count(), 4);
  EXPECT_EQ(statistics.snapshot_rate_hz.get_min(), 0);
  EXPECT_EQ(statistics.degraded_second_count, 3);
}

TEST_F(ClientMeterTest, ExclusionAppliesToEarlierSamplesAndCountsOverlapsOnce) {
  play_ticks(0, 100);
  stall_ticks(100, 140);
  meter.exclude({get_time(100), get_time(150)});
  meter.exclude({get_time(120), get_time(160)});
  meter.record_event(99, get_time(141));
  play_ticks(140, 300);
  meter.finish(get_time(303));

  EXPECT_NEAR(statistics.view_lag_ms.get_max(), 5, 0.001);
  EXPECT_NEAR(statistics.view_lag_without_exclusions_ms.get_max(), 805, 0.001);
  EXPECT_EQ(statistics.stall_count, 0);
  EXPECT_EQ(statistics.event_lag_ms.get_count(), 0);
  EXPECT_EQ(statistics.snapshot_rate_hz.get_count(), 2);
  EXPECT_EQ(statistics.excluded_time, 1200ms);
  EXPECT_GT(timeline[2].view_lag_ms.get_max(), 700);
}

TEST_F(ClientMeterTest, FailoverGapsSpanFromTheOldPrimaryToTheNew) {
  play_ticks(0, 100);
  meter.record_acknowledgement(get_time(100));
  meter.record_primary_change(2);
  play_ticks(110, 120);
  meter.record_acknowledgement(get_time(115));
  meter.record_acknowledgement(get_time(116));

  EXPECT_EQ(statistics.failover_gap_ms.get_count(), 1);
  EXPECT_NEAR(statistics.failover_gap_ms.get_max(), 220, 0.001);
  EXPECT_EQ(statistics.input_resume_ms.get_count(), 1);
  EXPECT_NEAR(statistics.input_resume_ms.get_max(), 300, 0.001);
}

TEST_F(ClientMeterTest, EventLagIsMeasuredFromTheScheduledTimeLessTheBaseDelay) {
  meter.record_event(10, get_time(20));
  meter.record_event(100, get_time(100) + 52ms);
  meter.finish(get_time(300));

  EXPECT_EQ(statistics.event_lag_ms.get_count(), 1);
  EXPECT_NEAR(statistics.event_lag_ms.get_max(), 12, 0.001);
}

TEST(MinimumRateDetectorTest, ReportsTheStartAndEndOfTwentySnapshotsPerSecondButNotOfThirty) {
  MinimumRateDetector detector;
  std::vector<TimeInterval> intervals;
  TimePoint now = kStartTime;
  for (const int rate : {60, 30, 20, 60}) {
    for (int count = 0; count < rate; ++count, now += Duration(1s) / rate) {
      if (const std::optional<TimeInterval> interval = detector.record_snapshot(now)) {
        intervals.push_back(*interval);
      }
    }
  }

  ASSERT_EQ(intervals.size(), 2);
  EXPECT_EQ(intervals[0].end, kNever);
  EXPECT_NEAR(to_seconds(intervals[1].start - kStartTime), 2, 0.05);
  EXPECT_NEAR(to_seconds(intervals[1].end - kStartTime), 3, 0.05);
}

TEST(LinkMonitorTest, ReportsOutagesAndCapacityOfTheLink) {
  LinkModel link({.jitter_ms = 0, .reorder_percent = 0, .loss_percent = 0, .downlink_kbit_s = 800},
                 1, kStartTime);
  link.add_blackout(kStartTime + 3s, kStartTime + 4s);
  LinkMonitor monitor(link, 50ms, {kStartTime, 50}, kStartTime);
  for (TimePoint now = kStartTime; now < kStartTime + 7s; now += 5ms) {
    const Duration lag = monitor.advance_to(now);
    EXPECT_EQ(lag > 100ms, now > kStartTime + 3130ms && now <= kStartTime + 4050ms);
  }

  EXPECT_NEAR(to_seconds(monitor.get_longest_outage()), 1, 0.03);
  EXPECT_TRUE(monitor.was_working({kStartTime, kStartTime + 3s}));
  EXPECT_FALSE(monitor.was_working({kStartTime + 3500ms, kStartTime + 6s}));
  EXPECT_TRUE(monitor.could_carry({kStartTime + 1s, kStartTime + 2s}, 70'000));
  EXPECT_FALSE(monitor.could_carry({kStartTime + 1s, kStartTime + 2s}, 90'000));
  EXPECT_FALSE(monitor.could_carry({kStartTime + 5s, kStartTime + 6s}, 1));
}

}  // namespace
}  // namespace tickwire
