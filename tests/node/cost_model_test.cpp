#include "node/capacity/cost_model.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

constexpr UnitCosts kCosts{.primary_tick = 300e-6,
                           .standby_tick = 40e-6,
                           .snapshot = 12e-6,
                           .session_tick = 3e-6,
                           .replica_tick = 70e-6};

class CostModelTest : public testing::Test {
 protected:
  // Runs `match_count` primaries and twice as many standbys, at `factor` times kCosts.
  void run_matches(Duration duration, double factor = 1) {
    demand = {.standby_ticks = 2.0 * 60 * match_count};
    for (int index = 0; index < match_count; ++index) {
      demand.add_primary(60, session_count);
    }
    for (const TimePoint end_time = now + duration; now < end_time;) {
      record(Activity::kPrimaryTick, factor * kCosts.primary_tick, demand.primary_ticks);
      record(Activity::kStandbyTick, factor * kCosts.standby_tick, demand.standby_ticks);
      record(Activity::kSnapshots, factor * kCosts.snapshot, demand.count_snapshots(60));
      record(Activity::kClientInput, factor * kCosts.session_tick, demand.count_session_ticks());
      model.record_busy_time(from_seconds(factor * kCosts.project_load(demand, 60) / 10));
      model.update(demand, now += CostModel::kUpdateInterval);
    }
  }

  void record(Activity activity, double unit_seconds, double units_per_second) {
    model.record_activity(activity, from_seconds(unit_seconds * units_per_second / 10),
                          static_cast<std::size_t>(units_per_second / 10));
  }

  // Returns the projected load over that at kCosts.
  [[nodiscard]] double get_factor(const UnitCosts& costs) const {
    return costs.project_load(demand, 60) / kCosts.project_load(demand, 60);
  }

  int match_count = 10;
  std::size_t session_count = 64;
  Demand demand;
  TimePoint now;
  CostModel model{now};
};

TEST_F(CostModelTest, MeasuresEachUnitApart) {
  EXPECT_FALSE(model.is_calibrated());
  run_matches(5s);
  EXPECT_TRUE(model.is_calibrated());
  for (const auto cost : {&UnitCosts::primary_tick, &UnitCosts::standby_tick, &UnitCosts::snapshot,
                          &UnitCosts::session_tick, &UnitCosts::replica_tick}) {
    EXPECT_NEAR(model.get_steady_costs().*cost / kCosts.*cost, 1, 0.01);
  }
  EXPECT_NEAR(model.get_measured_load(), kCosts.project_load(demand, 60), 0.01);
}

TEST_F(CostModelTest, ColdStartAndFirstJoinsDoNotSetTheSteadyCosts) {
  match_count = 1;
  run_matches(200ms, 100);
  EXPECT_LT(get_factor(model.get_recent_costs()), 1);
  run_matches(100ms);
  for (int update = 0; update < 6; ++update) {
    run_matches(100ms, 100);
    EXPECT_LE(model.get_steady_costs().snapshot, kCosts.snapshot);
  }
}

TEST_F(CostModelTest, StallChangesNoCost) {
  run_matches(3s);
  run_matches(300ms, 20);
  EXPECT_NEAR(get_factor(model.get_recent_costs()), 1, 0.01);
}

TEST_F(CostModelTest, PauseOfTheProcessChangesNoCost) {
  run_matches(3s);
  model.record_activity(Activity::kPrimaryTick, 2s, 1);
  model.record_busy_time(2s);
  now += 2s;
  for (int update = 0; update < 30; ++update) {
    run_matches(100ms);
    EXPECT_NEAR(get_factor(model.get_recent_costs()), 1, 0.01);
    EXPECT_NEAR(get_factor(model.get_steady_costs()), 1, 0.01);
  }
}

TEST_F(CostModelTest, WaveOfOneTimeWorkChangesOnlyTheRecentCosts) {
  run_matches(3s);
  run_matches(1400ms, 2);
  EXPECT_NEAR(get_factor(model.get_recent_costs()), 2, 0.01);
  EXPECT_NEAR(get_factor(model.get_steady_costs()), 1, 0.01);
}

TEST_F(CostModelTest, LastingChangeReachesTheSteadyCosts) {
  run_matches(3s);
  run_matches(2s, 2);
  EXPECT_NEAR(get_factor(model.get_steady_costs()), 2, 0.01);
  run_matches(400ms);
  EXPECT_NEAR(get_factor(model.get_steady_costs()), 1, 0.01);
}

TEST_F(CostModelTest, FixedCostsOfOneSessionAreNotMultiplied) {
  match_count = 1;
  session_count = 1;
  run_matches(3s, 10);
  EXPECT_LT(model.get_steady_costs().snapshot, 2 * kCosts.snapshot);
  EXPECT_NEAR(model.get_steady_costs().primary_tick, 10 * kCosts.primary_tick, 1e-6);
}

TEST_F(CostModelTest, PeerSnapshotCostAppliesUpToTheOwnMeasurement) {
  run_matches(100ms, 10);
  model.assume_snapshot_cost(8 * kCosts.snapshot);
  run_matches(100ms, 10);
  EXPECT_NEAR(model.get_steady_costs().snapshot / kCosts.snapshot, 8, 0.01);
  run_matches(2s);
  EXPECT_NEAR(model.get_steady_costs().snapshot / kCosts.snapshot, 1, 0.01);
}

TEST_F(CostModelTest, FloodRaisesNoUnitCost) {
  run_matches(3s);
  for (int update = 0; update < 30; ++update) {
    model.record_datagrams(10'000, 5'000);
    model.record_activity(Activity::kClientInput, 10ms, 0);
    model.record_busy_time(15ms);
    run_matches(100ms);
  }
  EXPECT_NEAR(get_factor(model.get_recent_costs()), 1, 0.01);
  EXPECT_NEAR(model.get_flood_load(), 0.15, 0.01);
  run_matches(500ms);
  EXPECT_EQ(model.get_flood_load(), 0);
}

TEST(DemandTest, RateLimitAppliesOnlyToFasterMatches) {
  Demand demand;
  demand.add_primary(30, 10);
  demand.add_primary(128, 1);
  EXPECT_EQ(demand.count_snapshots(20), 11 * 20);
  EXPECT_EQ(demand.count_snapshots(60), 10 * 30 + 60);
  EXPECT_EQ(demand.count_session_ticks(), 10 * 30 + 128);
  EXPECT_EQ(demand.get_max_tick_rate(), 128);
}

}  // namespace
}  // namespace tickwire
