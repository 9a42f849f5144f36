#include "node/capacity/load_controller.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tickwire {
namespace {

Demand make_matches(int match_count) {
  Demand demand;
  for (int index = 0; index < match_count; ++index) {
    demand.add_replica(60, 64);
  }
  return demand;
}

// A worker on which a match costs 3.0% of the time at 20 snapshots/s and 5.6% at 60.
class LoadControllerTest : public testing::Test {
 protected:
  static constexpr double kTickSeconds = 200e-6;
  static constexpr double kSessionTickSeconds = 1.4e-6;

  // Returns how often the rate limit changed.
  int run_matches(int match_count, Duration duration) {
    const Demand demand = make_matches(match_count);
    const double interval = to_seconds(LoadController::kUpdateInterval);
    int change_count = 0;
    for (const TimePoint end = now + duration; now < end;) {
      const int rate = controller.get_snapshot_rate_limit();
      const int tick_count = match_count * 6;
      const int snapshot_count = 64 * std::min(rate, 60) / 60;
      for (int tick = 0; tick < tick_count; ++tick) {
        record(LoadController::Activity::kSimulation, kTickSeconds, 1);
        record(LoadController::Activity::kSnapshots, snapshot_seconds, snapshot_count);
        record_fixed_cost(fixed_encode_cost);
      }
      controller.record_busy_time(
          from_seconds(demand.session_ticks * interval * kSessionTickSeconds));
      now += LoadController::kUpdateInterval;
      controller.update(demand, demand, now);
      change_count += controller.get_snapshot_rate_limit() != rate ? 1 : 0;
    }
    return change_count;
  }

  void record(LoadController::Activity activity, double unit_seconds, int unit_count) {
    const Duration duration = from_seconds(unit_seconds * unit_count);
    controller.record_activity(activity, duration, unit_count);
    controller.record_busy_time(duration);
  }

  void record_fixed_cost(Duration duration) {
    controller.record_activity(LoadController::Activity::kSnapshots, duration, 0);
    controller.record_busy_time(duration);
  }

  double snapshot_seconds = 10e-6;
  Duration fixed_encode_cost{};  // Per tick, whatever the number of snapshots.
  TimePoint now;
  LoadController controller{now};
};

TEST_F(LoadControllerTest, IsBusyFromHighLoadUntilWellBelowIt) {
  run_matches(12, 3s);
  EXPECT_FALSE(controller.is_busy());
  run_matches(13, 3s);
  EXPECT_TRUE(controller.is_busy());
  run_matches(9, 3s);
  EXPECT_TRUE(controller.is_busy());
  run_matches(8, 3s);
  EXPECT_FALSE(controller.is_busy());
}

TEST_F(LoadControllerTest, RefusesPlayersWhenFewCostlySnapshotsFillTheWorker) {
  Demand demand;
  demand.add_replica(60, 48);
  for (int update = 0; update < 30; ++update) {
    for (int tick = 0; tick < 6; ++tick) {
      record(LoadController::Activity::kSnapshots, 1e-3, 16);
    }
    now += LoadController::kUpdateInterval;
    controller.update(demand, demand, now);
  }
  EXPECT_EQ(controller.get_snapshot_rate_limit(), 20);
  EXPECT_FALSE(controller.admit_player(60, now));
}

TEST_F(LoadControllerTest, KeepsTheFullRateWhileTheWorkFits) {
  EXPECT_EQ(run_matches(17, 10s), 0);
  EXPECT_NEAR(controller.get_measured_load(), 17 * 0.0558, 0.01);
  EXPECT_NEAR(controller.get_promised_load(), 17 * 0.0558, 0.01);
}

TEST_F(LoadControllerTest, LowersTheRateOnlyAsFarAsNeededAndDoesNotOscillate) {
  for (const auto& [match_count, expected_rate] : {std::pair(18, 57), {19, 52}, {27, 28}}) {
    run_matches(match_count, 5s);
    EXPECT_NEAR(controller.get_snapshot_rate_limit(), expected_rate, 1);
    EXPECT_EQ(run_matches(match_count, 30s), 0);
    EXPECT_NEAR(controller.get_measured_load(), 0.955, 0.02);
  }
  run_matches(33, 3s);
  EXPECT_EQ(controller.get_snapshot_rate_limit(), 20);
}

TEST_F(LoadControllerTest, RestoresTheFullRateWithinASecondAfterTheLoadHasFallen) {
  run_matches(33, 3s);
  run_matches(16, 400ms);
  EXPECT_EQ(controller.get_snapshot_rate_limit(), 20);
  run_matches(16, 600ms);
  EXPECT_EQ(controller.get_snapshot_rate_limit(), kMaxTickRate);
}

TEST_F(LoadControllerTest, RestoresTheFullRateThoughASnapshotCostsMoreAtALowerOne) {
  snapshot_seconds = 6e-6;
  fixed_encode_cost = 256us;
  run_matches(25, 5s);
  EXPECT_EQ(controller.get_snapshot_rate_limit(), 20);
  run_matches(16, 6s);
  EXPECT_EQ(controller.get_snapshot_rate_limit(), kMaxTickRate);
}

TEST_F(LoadControllerTest, WorkThatHasEndedDoesNotLowerTheRate) {
  run_matches(16, 5s);
  record_fixed_cost(45ms);
  record_fixed_cost(45ms);
  EXPECT_EQ(run_matches(16, 5s), 0);
}

TEST_F(LoadControllerTest, KeepsTheLowestRateBetweenRefusals) {
  run_matches(27, 5s);
  ASSERT_FALSE(controller.admit(make_matches(1), WorkPriority::kNewWork, now));
  EXPECT_EQ(run_matches(27, 25s), 0);
  run_matches(27, 10s);
  EXPECT_GT(controller.get_snapshot_rate_limit(), 20);

  ASSERT_FALSE(controller.admit(make_matches(1), WorkPriority::kNewWork, now));
  run_matches(16, 1s);
  EXPECT_EQ(controller.get_snapshot_rate_limit(), kMaxTickRate);
}

TEST_F(LoadControllerTest, BurstIsAdmittedUpToWhatFitsAtTheLowestRate) {
  run_matches(4, 3s);
  int match_count = 4;
  while (controller.admit(make_matches(1), WorkPriority::kNewWork, now)) {
    ++match_count;
  }
  EXPECT_EQ(controller.get_snapshot_rate_limit(), 20);
  run_matches(match_count, 5s);
  EXPECT_NEAR(controller.get_measured_load(), 0.78, 0.03);
}

TEST_F(LoadControllerTest, RunningMatchesMayUseTheSlackThatNewMatchesMayNot) {
  run_matches(27, 5s);
  EXPECT_FALSE(controller.admit(make_matches(1), WorkPriority::kNewWork, now));
  EXPECT_TRUE(controller.admit(make_matches(1), WorkPriority::kPromisedWork, now));
  EXPECT_TRUE(controller.admit_player(60, now));
  run_matches(31, 5s);
  EXPECT_FALSE(controller.admit_player(60, now));
}

TEST_F(LoadControllerTest, CostsOfAWaveOfJoinsAreForgottenOnceItHasSettled) {
  snapshot_seconds = 50e-6;
  for (int update = 0; update < 10; ++update) {
    for (int join = 0; join < (update == 0 ? 5 * 64 : 20); ++join) {
      ASSERT_TRUE(controller.admit_player(60, now, /*takeover_load=*/update == 0 ? 0 : 0.9));
    }
    run_matches(5, 100ms);
    EXPECT_FALSE(controller.is_settled());
  }
  snapshot_seconds = 10e-6;
  run_matches(5, 500ms);
  EXPECT_TRUE(controller.is_settled());
  EXPECT_NEAR(controller.get_promised_load(), 5 * 0.0558, 0.12);
}

TEST_F(LoadControllerTest, SlackForTakeoversCountsOnlyBeyondTheFullRate) {
  const LoadReserve reserve{.takeover_load = 0.5};
  run_matches(16, 3s);
  EXPECT_TRUE(controller.admit_player(60, now, reserve.takeover_load));
  EXPECT_TRUE(controller.admit(make_matches(1), WorkPriority::kNewWork, now, reserve));
  EXPECT_FALSE(controller.admit(make_matches(1), WorkPriority::kNewWork, now, reserve));
  run_matches(18, 3s);
  EXPECT_FALSE(controller.admit_player(60, now, reserve.takeover_load));
}

TEST_F(LoadControllerTest, PauseOfTheProcessIsNotLoad) {
  run_matches(12, 3s);
  controller.record_activity(LoadController::Activity::kSimulation, 2s, 1);
  controller.record_busy_time(2s);
  now += 2s;
  EXPECT_EQ(run_matches(12, 3s), 0);
}

}  // namespace
}  // namespace tickwire
