#include "node/capacity/capacity_policy.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

using enum HandoverReason;

constexpr int kFullRate = kMaxSnapshotRateLimit;
// A match of 50 players at 60 ticks/s takes 8% of a worker at the full rate, and 5% at the minimum.
constexpr UnitCosts kLightGame{.primary_tick = 1e-3 / 3,
                               .standby_tick = 0,
                               .snapshot = 15e-6,
                               .session_tick = 5e-6,
                               .replica_tick = 0};
// It takes 21% and 19%.
constexpr UnitCosts kHeavyGame{.primary_tick = 3e-3,
                               .standby_tick = 0,
                               .snapshot = 10e-6,
                               .session_tick = 0,
                               .replica_tick = 0};

Demand make_matches(double match_count) {
  Demand match;
  match.add_primary(60, 50);
  Demand demand;
  demand.add_demand(match, match_count);
  return demand;
}

CapacityInput make_input(const UnitCosts& costs, double match_count, double takeover_count = 0) {
  const Workload workload{make_matches(match_count), make_matches(takeover_count)};
  return {.recent_costs = costs, .steady_costs = costs, .current = workload, .admitted = workload};
}

struct PlanCase {
  std::string_view name;
  UnitCosts costs = kLightGame;
  double match_count = 0;
  double empty_match_count = 0;
  double takeover_count = 0;
  bool is_slow = false;
  bool has_creation_burst = false;
  int expected_rate = kFullRate;
  bool admits_new_work = true;
  bool admits_seats = true;
  std::optional<HandoverReason> expected_reason{};
};

TEST(CapacityPolicyTest, BacklogOverridesCostsThatPredictSpareCapacity) {
  CapacityInput input = make_input(kLightGame, 11);
  input.tick_backlog = 40ms;
  EXPECT_EQ(plan_capacity(input).snapshot_rate_limit, kFullRate);
  input.tick_backlog = 60ms;
  const CapacityPlan plan = plan_capacity(input);
  EXPECT_EQ(plan.snapshot_rate_limit, kMinSnapshotRate);
  EXPECT_EQ(plan.handover_reason, kOverload);
  EXPECT_EQ(plan.headroom.new_work, 0);
  EXPECT_EQ(plan.headroom.seat, plan_capacity(make_input(kLightGame, 11)).headroom.seat);
  EXPECT_GT(plan.headroom.seat, 0);
  EXPECT_EQ(plan.headroom.replacement_standby, 0);
  EXPECT_GT(plan.headroom.only_standby, 0);
}

TEST(CapacityPolicyTest, PlansRateAdmissionAndHandover) {
  const auto cases = std::to_array<PlanCase>({
      {.name = "idle"},
      {.name = "below the high load", .match_count = 11},
      {.name = "the last match that fits", .match_count = 12, .expected_reason = kHighLoad},
      {.name = "one too many",
       .match_count = 13,
       .expected_rate = 52,
       .expected_reason = kHighLoad},
      {.name = "near the end",
       .match_count = 15.5,
       .expected_rate = 24,
       .expected_reason = kHighLoad},
      {.name = "the minimum rate precedes the first refusal",
       .match_count = 16.5,
       .expected_rate = 20,
       .expected_reason = kHighLoad},
      {.name = "full",
       .match_count = 17.1,
       .expected_rate = 20,
       .admits_new_work = false,
       .expected_reason = kHighLoad},
      {.name = "no room at the minimum rate",
       .match_count = 19.5,
       .expected_rate = 20,
       .admits_new_work = false,
       .admits_seats = false,
       .expected_reason = kOverload},
      {.name = "empty seats need room only at the minimum rate",
       .match_count = 2,
       .empty_match_count = 12},
      {.name = "empty seats that fill the worker lower no rate",
       .match_count = 2,
       .empty_match_count = 18,
       .admits_new_work = false},
      {.name = "no reserve while the full rate fits", .match_count = 11, .takeover_count = 11},
      {.name = "a reserve stops new work sooner",
       .match_count = 14.5,
       .takeover_count = 4,
       .expected_rate = 20,
       .admits_new_work = false,
       .expected_reason = kHighLoad},
      {.name = "a reserve that takeovers occupy",
       .match_count = 13,
       .takeover_count = -2,
       .expected_rate = 52,
       .expected_reason = kHighLoad},
      {.name = "admitted seats outrank the reserve",
       .match_count = 16,
       .takeover_count = 8,
       .expected_rate = 20,
       .admits_new_work = false,
       .expected_reason = kHighLoad},
      {.name = "overbooked seats do not",
       .match_count = 16,
       .empty_match_count = 4,
       .takeover_count = 8,
       .expected_rate = 20,
       .admits_new_work = false,
       .admits_seats = false,
       .expected_reason = kHighLoad},
      {.name = "unless the joins of a burst have raised the costs",
       .match_count = 16,
       .empty_match_count = 4,
       .takeover_count = 8,
       .has_creation_burst = true,
       .expected_rate = 20,
       .admits_new_work = false,
       .expected_reason = kHighLoad},
      {.name = "heavy game", .costs = kHeavyGame, .match_count = 3, .takeover_count = 2},
      {.name = "heavy game that fits but fills the worker",
       .costs = kHeavyGame,
       .match_count = 4.5,
       .expected_rate = 20,
       .admits_new_work = false,
       .expected_reason = kHighLoad},
      {.name = "slow machine", .match_count = 1, .is_slow = true, .expected_reason = kSlowMachine},
  });
  for (const PlanCase& test : cases) {
    SCOPED_TRACE(test.name);
    CapacityInput input = make_input(test.costs, test.match_count, test.takeover_count);
    input.admitted.hosted.add_demand(make_matches(test.empty_match_count));
    input.is_slow = test.is_slow;
    input.has_creation_burst = test.has_creation_burst;
    const CapacityPlan plan = plan_capacity(input);
    EXPECT_EQ(plan.snapshot_rate_limit, test.expected_rate);
    EXPECT_EQ(plan.headroom.new_work > 0, test.admits_new_work);
    EXPECT_EQ(plan.headroom.seat > 0, test.admits_seats);
    EXPECT_EQ(plan.handover_reason, test.expected_reason);
  }
}

TEST(CapacityPolicyTest, RateFallsWithoutJumpsAndReachesTheMinimumBeforeAnyRefusal) {
  for (const UnitCosts& costs : {kLightGame, kHeavyGame}) {
    for (const double takeover_share : {0.0, 0.25, 0.5}) {
      int previous_rate = 60;
      for (int step = 0; step < 2500; ++step) {
        const double match_count = step / 100.0;
        const CapacityPlan plan =
            plan_capacity(make_input(costs, match_count, takeover_share * match_count));
        const int rate = std::min(plan.snapshot_rate_limit, 60);
        ASSERT_LE(rate, previous_rate) << match_count;
        ASSERT_GE(rate, std::exchange(previous_rate, rate) - 2) << match_count;
        const Headroom& headroom = plan.headroom;
        const bool refuses = std::min({headroom.new_work, headroom.new_standby, headroom.seat,
                                       headroom.replacement_standby, headroom.only_standby}) <= 0;
        ASSERT_TRUE(!refuses || rate == kMinSnapshotRate) << match_count;
      }
      EXPECT_EQ(previous_rate, kMinSnapshotRate);
    }
  }
}

TEST(CapacityPolicyTest, ReserveLowersNoRateUnlessRefusalsAreExpected) {
  CapacityInput input = make_input(kLightGame, 14.5, 4);
  EXPECT_EQ(plan_capacity(input).snapshot_rate_limit, kMinSnapshotRate);
  input.expects_refusals = false;
  const CapacityPlan plan = plan_capacity(input);
  EXPECT_EQ(plan.snapshot_rate_limit, 42);  // The highest that fits.
  EXPECT_EQ(plan.headroom.new_work, 0);
}

TEST(CapacityPolicyTest, OneTimeWorkLowersTheRateButRefusesAndMovesNothing) {
  CapacityInput input = make_input(kLightGame, 10);
  input.recent_costs.primary_tick *= 4;
  const CapacityPlan plan = plan_capacity(input);
  EXPECT_EQ(plan.snapshot_rate_limit, kMinSnapshotRate);
  EXPECT_GT(plan.headroom.new_work, 0.3);
  EXPECT_EQ(plan.handover_reason, std::nullopt);
}

TEST(CapacityPolicyTest, LocalQueueLowersTheRateToHalfAtMost) {
  for (const auto& [queue_delay, expected_rate] :
       {std::pair(12ms, kFullRate), {18ms, 43}, {26ms, 30}, {200ms, 30}}) {
    CapacityInput input = make_input(kLightGame, 1);
    input.queue_delay = queue_delay;
    input.is_congested = true;
    const CapacityPlan plan = plan_capacity(input);
    EXPECT_EQ(plan.snapshot_rate_limit, expected_rate);
    EXPECT_EQ(plan.load_rate_limit, kFullRate);
    EXPECT_TRUE(plan.coalesces_events);
  }
}

TEST(CapacityPolicyTest, HighLoadStateHasHysteresis) {
  for (const auto& [match_count, was_highly_loaded, is_highly_loaded] :
       {std::tuple(8, false, false), {9, false, true}, {6, true, true}, {5, true, false}}) {
    CapacityInput input = make_input(kLightGame, match_count);
    input.was_highly_loaded = was_highly_loaded;
    EXPECT_EQ(plan_capacity(input).is_highly_loaded, is_highly_loaded) << match_count;
    EXPECT_EQ(plan_capacity(input).coalesces_events, is_highly_loaded) << match_count;
  }
}

}  // namespace
}  // namespace tickwire
