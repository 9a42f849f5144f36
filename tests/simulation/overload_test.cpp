// A cluster that a burst of creations has filled keeps the minimum snapshot rate.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/simulation/random_scenario.h"
#include "scenario/simulation/simulation.h"
#include "support/seed_limit.h"

namespace tickwire {
namespace {

class CreationBurstTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void add_drain(double at_s) {
    scenario.faults.push_back({.at_s = at_s,
                               .action = FaultAction::kDrain,
                               .targets = {FaultTarget::kRandomNode},
                               .duration_s = 3});
  }

  void expect_no_failure() const {
    const SimulationResult result = simulate_scenario(scenario, application);
    EXPECT_THAT(result.check_result.failures, testing::IsEmpty());
    EXPECT_THAT(result.record.director.failures, testing::IsEmpty());
  }

  Application application{arena::make_game_definition(), arena::create_bot};
  Scenario scenario{
      .seed = GetParam(),
      .warmup_s = 5,
      .cluster = {.node_count = 5},
      .simulation = {.extra_snapshot_cost_us = 1800},
      .match = {.count = 15, .player_count = 2},
      .parameters = generate_scenario(1, application.game.parameters).parameters,
      .players = {.frame_rate = 30},
      .links = {{.rtt_low_ms = 40, .rtt_high_ms = 40, .options = {.loss_percent = 0}}}};

  void SetUp() override { scenario.match.start_spread_s = 3; }
};

TEST_P(CreationBurstTest, RestartedWorkerAdmitsNoMoreThanItCanServe) {
  scenario.duration_s = 14;
  add_drain(0.5);
  scenario.faults.push_back({.at_s = 9, .action = FaultAction::kJoinStorm, .count = 50});
  expect_no_failure();
}

TEST_P(CreationBurstTest, EarlierHandoversDoNotReduceTheReserve) {
  scenario.duration_s = 28;
  for (const double at_s : {0.5, 4.5, 8.5}) {
    add_drain(at_s);
  }
  scenario.faults.push_back({.at_s = 17, .action = FaultAction::kJoinStorm, .count = 50});
  scenario.faults.push_back({.at_s = 24, .action = FaultAction::kKill});
  expect_no_failure();
}

// The spectators of the storm fill two workers.
TEST_P(CreationBurstTest, LossOnTheLinkToTheOnlyStandbyKeepsTheMinimumRate) {
  scenario.warmup_s = 2;
  scenario.duration_s = 8;
  scenario.cluster.node_count = 3;
  scenario.cluster.standby_count = 1;
  scenario.cluster.link_rtt_ms = 9;
  scenario.cluster.link_loss_percent = 6;
  scenario.simulation.extra_snapshot_cost_us = 2800;
  scenario.match = {.count = 1, .player_count = 2};
  scenario.faults.push_back({.at_s = 0.2, .action = FaultAction::kJoinStorm, .count = 1});
  expect_no_failure();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CreationBurstTest,
                         testing::Range<std::uint64_t>(1, 1 + test::limit_seed_count(20)));

}  // namespace
}  // namespace tickwire
