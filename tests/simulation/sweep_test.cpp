#include "scenario/simulation/sweep.h"

#include <gmock/gmock.h>

#include <set>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/file/scenario_keys.h"
#include "scenario/report/report.h"
#include "scenario/simulation/random_scenario.h"
#include "scenario/simulation/simulation.h"
#include "transport/admission.h"

namespace tickwire {
namespace {

Application make_arena() { return {arena::make_game_definition(), arena::create_bot}; }

Bytes simulate_to_bytes(const Scenario& scenario) {
  return serialize(simulate_scenario(scenario, make_arena()).record);
}

Scenario reparse_scenario(const Scenario& scenario) {
  return *parse_scenario(format_scenario(scenario), "sweep.toml", make_arena().game.parameters);
}

TEST(SimulationTest, PrintedScenarioReproducesTheWholeRecord) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const Scenario scenario = generate_scenario(seed, make_arena().game.parameters);
    EXPECT_TRUE(simulate_to_bytes(scenario) == simulate_to_bytes(reparse_scenario(scenario)))
        << seed;
  }
}

TEST(SimulationTest, AnotherSeedGivesAnotherRecord) {
  Scenario scenario = generate_scenario(1, make_arena().game.parameters);
  const Bytes first = simulate_to_bytes(scenario);
  ++scenario.seed;
  EXPECT_FALSE(simulate_to_bytes(scenario) == first);
}

TEST(SimulationTest, TicksThatAreReleasedTogetherKeepTheLowestSnapshotRate) {
  const Scenario scenario{
      .duration_s = 30,
      .cluster = {.standby_count = 1, .link_loss_percent = 8},
      .simulation = {.link_jitter_ms = 17, .failure_timeout_ms = 500},
      .match = {.player_count = 1, .tick_rate = kMinTickRate},
      .parameters = generate_scenario(1, make_arena().game.parameters).parameters,
      .links = {{.options = {.loss_percent = 0}}}};
  const SimulationResult result = simulate_scenario(scenario, make_arena());
  EXPECT_GT(result.record.players.by_link.at("default").snapshot_rate_hz.get_mean(), 19.92);
}

TEST(SimulationTest, LossBetweenNodesLeavesEachSecondTwentySnapshotsAtTheLowestTickRate) {
  const Scenario scenario{
      .duration_s = 60,
      .cluster = {.standby_count = 1, .link_loss_percent = 14},
      .simulation = {.link_jitter_ms = 17, .failure_timeout_ms = 500},
      .match = {.player_count = 1, .tick_rate = kMinTickRate},
      .parameters = generate_scenario(1, make_arena().game.parameters).parameters,
      .links = {{.options = {.loss_percent = 0}}}};
  EXPECT_EQ(simulate_scenario(scenario, make_arena()).record.director.failures,
            std::vector<std::string>());
}

TEST(SimulationTest, HandoversThroughASlowStoreSkipNoSnapshotAtTheLowestRate) {
  Scenario scenario{
      .duration_s = 30,
      .simulation = {.store_delay_ms = 150},
      .match = {.player_count = 1, .tick_rate = kMinTickRate},
      .parameters = generate_scenario(1, make_arena().game.parameters).parameters,
      .links = {{.options = {.loss_percent = 0}}},
      .faults = {
          {.at_s = 0, .action = FaultAction::kDiskFull, .duration_s = 1.5, .repeat_every_s = 2}}};
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    const RunRecord record = simulate_scenario(scenario, make_arena()).record;
    EXPECT_GE(record.director.primary_change_count, 10U);
    EXPECT_THAT(record.director.failures, testing::IsEmpty());
    // Only a stall at either end of the run changes the total.
    const Histogram& rate = record.players.by_link.begin()->second.snapshot_rate_hz;
    EXPECT_GE(rate.get_min(), kMinTickRate - kMaxLateSnapshotCount);
    EXPECT_NEAR(rate.get_mean() * scenario.duration_s, kMinTickRate * scenario.duration_s, 3.5);
  }
}

TEST(SimulationTest, HeavyGameSendsTwentySnapshotsASecondWhileItCatchesUp) {
  for (const int tick_rate : {60, kMinTickRate}) {
    const Scenario scenario{
        .duration_s = 6,
        .simulation = {.failure_timeout_ms = 1500},
        .match = {.player_count = 1,
                  .tick_rate = tick_rate,
                  .extra_tick_cost_us = 720'000.0 / tick_rate},
        .parameters = generate_scenario(1, make_arena().game.parameters).parameters,
        .links = {{.options = {.loss_percent = 0}}},
        .faults = {{.at_s = 0}}};
    EXPECT_THAT(simulate_scenario(scenario, make_arena()).record.director.failures,
                testing::IsEmpty())
        << tick_rate;
  }
}

TEST(SweepTest, GeneratedScenariosAreValidAndCoverEveryFault) {
  std::set<FaultAction> actions;
  std::set<FaultTarget> targets;
  std::set<FaultTrigger> triggers;
  std::set<int> standby_counts;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    const Scenario scenario =
        reparse_scenario(generate_scenario(seed, make_arena().game.parameters));
    standby_counts.insert(scenario.cluster.standby_count);
    for (const Fault& fault : scenario.faults) {
      actions.insert(fault.action);
      targets.insert(fault.targets.begin(), fault.targets.end());
      triggers.insert(fault.on);
    }
  }
  EXPECT_EQ(actions.size(), kFaultActionNames.size());
  EXPECT_EQ(targets.size(), kFaultTargetNames.size());
  EXPECT_EQ(triggers.size(), kFaultTriggerNames.size());
  EXPECT_THAT(standby_counts, testing::ElementsAre(1, 2));
}

TEST(SweepTest, GeneratesSevereFaultsAmidTheOthers) {
  std::set<FaultAction> actions;
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    const Scenario scenario = generate_scenario(seed, make_arena().game.parameters);
    for (const Fault& fault : scenario.faults) {
      const bool is_long_outage =
          fault.targets == std::vector{FaultTarget::kStoreAll} && fault.duration_s > 2;
      const bool exceeds_tick = fault.action == FaultAction::kCpuOverload &&
                                fault.delay_ms * scenario.match.tick_rate > 1000;
      if (fault.at_s <= 1 && (fault.egress_kbit_s > 0 || exceeds_tick || is_long_outage)) {
        actions.insert(fault.action);
      }
    }
  }
  EXPECT_THAT(actions, testing::ElementsAre(FaultAction::kPause, FaultAction::kCpuOverload,
                                            FaultAction::kSlowNetwork));
}

// Each replica starts from other parameters, so the standbys diverge.
TEST(SweepTest, NondeterministicGameFailsWithAScenarioThatReproducesIt) {
  Application application = make_arena();
  int replica_count = 0;
  application.game.create_match = [&, game = application.game](MatchInfo info) {
    info.tick_rate += replica_count++;
    return game.create_match(info);
  };
  std::vector<SweepFailure> failures;
  const SweepSummary summary = run_sweep(
      application,
      {.seed_count = 50,
       .max_failure_count = 1,
       .handle_failure = [&](const SweepFailure& failure) { failures.push_back(failure); }});
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_THAT(summary.failed_seeds, testing::ElementsAre(failures[0].scenario.seed));
  EXPECT_LT(summary.seed_count, 50U);
  EXPECT_TRUE(failures[0].scenario.faults.empty());
  EXPECT_FALSE(simulate_scenario(reparse_scenario(failures[0].scenario), application)
                   .check_result.failures.empty());
}

}  // namespace
}  // namespace tickwire
