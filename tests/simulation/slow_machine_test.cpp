// A machine that is slow but alive loses its matches, and healthy machines keep theirs.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/report/report.h"
#include "scenario/simulation/random_scenario.h"
#include "scenario/simulation/simulation.h"
#include "support/seed_limit.h"

namespace tickwire {
namespace {

class SlowMachineScenarioTest : public testing::Test {
 protected:
  std::vector<std::string> simulate_failures() {
    const SimulationResult result = simulate_scenario(scenario, application);
    return build_report(scenario, RunMode::kSimulated, result.record, result.check_result)
        .at("failures")
        .get<std::vector<std::string>>();
  }

  void expect_success(int seed_count = 3) {
    for (int index = 0; index < test::limit_seed_count(seed_count); ++index, ++scenario.seed) {
      EXPECT_THAT(simulate_failures(), testing::IsEmpty()) << "seed " << scenario.seed;
    }
  }

  void expect_primary_changes(double min_count, double max_count) {
    scenario.bounds.push_back({.key = "primary_change_count", .min = min_count, .max = max_count});
    expect_success();
  }

  void read_scenario(const std::string& name) {
    scenario = *read_scenario_file(
        TICKWIRE_SOURCE_DIRECTORY "/tests/simulation/slow_machines/" + name + ".toml",
        application.game.parameters, {});
  }

  const Application application{arena::make_game_definition(), arena::create_bot};
  Scenario scenario{
      .warmup_s = 2,
      .duration_s = 8,
      .match = {.player_count = 2},
      .parameters = generate_scenario(1, application.game.parameters).parameters,
      .players = {.frame_rate = 30},
      .links = {{.rtt_low_ms = 40, .rtt_high_ms = 40, .options = {.loss_percent = 0}}}};
};

TEST_F(SlowMachineScenarioTest, PrimaryWhoseCpuIsTooSlowForOneMatchHandsOver) {
  scenario.faults = {{.at_s = 1, .action = FaultAction::kCpuOverload, .delay_ms = 30}};
  scenario.bounds = {{.key = "schedule_reset_count", .max = 0}};
  expect_primary_changes(1, 1);
}

TEST_F(SlowMachineScenarioTest, OnlyStandbyTakesOverFromAThrottledPrimaryOnTwoMachines) {
  read_scenario("two_machines");
  expect_success();
}

// The standby needs the vote of the primary, whose link drops most answers.
TEST_F(SlowMachineScenarioTest, TakeoverFromAThrottledPrimaryOnTwoMachinesIsRarelyLate) {
  read_scenario("two_machines");
  std::vector<std::uint64_t> failed_seeds;
  for (int index = 0; index < test::limit_seed_count(80); ++index, ++scenario.seed) {
    if (!simulate_failures().empty()) {
      failed_seeds.push_back(scenario.seed);
    }
  }
  EXPECT_THAT(failed_seeds, testing::SizeIs(testing::Le(2)));
}

TEST_F(SlowMachineScenarioTest, PlayResumesIfAPrimaryWithLargeFramesIsThrottledOnTwoMachines) {
  read_scenario("two_machines_large_frames");
  expect_success();
}

TEST_F(SlowMachineScenarioTest, ThrottledStandbyGetsNoPrimaryAfterTheThirdMachineHasRestarted) {
  read_scenario("throttled_standby_after_restart");
  expect_success(8);
}

// The parameter selects a range of seeds, so that the ranges run in parallel.
class TakeoverAfterHandoverTest : public SlowMachineScenarioTest,
                                  public testing::WithParamInterface<std::uint64_t> {
 protected:
  void run_seed_range(const std::string& name, int seed_count) {
    read_scenario(name);
    scenario.seed += GetParam() * seed_count;
    expect_success(seed_count);
  }
};

TEST_P(TakeoverAfterHandoverTest, FormerPrimaryDoesNotTakeItsMatchBack) {
  run_seed_range("sweep_11802", 10);
}

TEST_P(TakeoverAfterHandoverTest, FormerPrimaryDoesNotTakeItsMatchBackUnderHeavyLoss) {
  run_seed_range("takeover_after_handover", 50);
}

INSTANTIATE_TEST_SUITE_P(SeedRanges, TakeoverAfterHandoverTest,
                         testing::Range<std::uint64_t>(0, test::limit_seed_count(10)));

}  // namespace
}  // namespace tickwire
