// The minimized faults of bugs that the sweep has found.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/report/report.h"
#include "scenario/simulation/random_scenario.h"
#include "scenario/simulation/simulation.h"
#include "support/seed_limit.h"

namespace tickwire {
namespace {

using enum FaultAction;
using enum FaultTarget;

class SweepFindingTest : public testing::Test {
 protected:
  void expect_no_failure(int seed_count) {
    const std::uint64_t last_seed = test::limit_seed_count(seed_count);
    for (scenario.seed = 1; scenario.seed <= last_seed; ++scenario.seed) {
      const SimulationResult result = simulate_scenario(scenario, application);
      const Report report =
          build_report(scenario, RunMode::kSimulated, result.record, result.check_result);
      EXPECT_THAT(report.at("failures").get<std::vector<std::string>>(), testing::IsEmpty())
          << "seed " << scenario.seed;
    }
  }

  Application application{arena::make_game_definition(), arena::create_bot};
  Scenario scenario{
      .warmup_s = 1,
      .duration_s = 4,
      .cluster = {.node_count = 2, .standby_count = 1},
      .match = {.player_count = 2},
      .parameters = generate_scenario(1, application.game.parameters).parameters,
      .players = {.frame_rate = 30},
      .links = {{.rtt_low_ms = 40, .rtt_high_ms = 40, .options = {.loss_percent = 0}}}};
};

// The second takeover removes the last voter of the first record.
TEST_F(SweepFindingTest, MatchEndsAfterEveryVoterOfItsFirstRecordIsReplaced) {
  scenario.cluster.node_count = 3;
  scenario.cluster.link_rtt_ms = 12;
  scenario.faults = {{.at_s = 0.4, .action = kIsolateFromCluster, .duration_s = 0.18},
                     {.at_s = 0.86, .action = kKill, .duration_s = 0.6}};
  expect_no_failure(3);
}

// The primary decides alone to replace its standby, and can write that record only when it is cut
// off.
TEST_F(SweepFindingTest, MatchEndsIfOnlyTheDiskOfAKilledPrimaryLinksTwoRecords) {
  scenario.cluster.link_rtt_ms = 2;
  scenario.faults = {{.at_s = 0.4, .action = kKill, .targets = {kStandby}, .duration_s = 0.2},
                     {.at_s = 0.4, .action = kDiskFull, .duration_s = 0.6},
                     {.at_s = 0.9, .action = kPartitionPeers, .duration_s = 1.7},
                     {.at_s = 2.5, .action = kKill, .duration_s = 0.1}};
  expect_no_failure(3);
}

// The second primary has two voters, and dies while it adds a witness. Its standby may have
// accepted that value, and must decide it once the primary's node has restarted.
TEST_F(SweepFindingTest, ProposedWitnessOutlivesALongOutageOfItsProposer) {
  scenario.cluster = {.node_count = 4, .link_rtt_ms = 7};
  scenario.duration_s = 15;
  for (const double kill_time_s : {0.532, 0.535, 0.538, 0.541}) {
    scenario.faults = {{.at_s = 0.4, .action = kKill},
                       {.at_s = kill_time_s, .action = kKill, .duration_s = 12}};
    expect_no_failure(1);
  }
}

// The disk of the second primary may go back to a record whose other voters have stopped.
TEST_F(SweepFindingTest, StaleDiskDoesNotAbortAMatchThatHasContinued) {
  scenario.cluster = {.node_count = 3};
  scenario.duration_s = 3;
  scenario.faults = {{.at_s = 0.1, .action = kPause, .targets = {kStandby}, .duration_s = 0.3},
                     {.at_s = 0.3, .action = kKill, .duration_s = 0.3},
                     {.at_s = 1.2, .action = kKillStale, .duration_s = 0.1}};
  expect_no_failure(12);
}

// The disk of the second primary may go back to the first record, whose other voter has stopped.
TEST_F(SweepFindingTest, StaleDiskOfTheSecondPrimaryChangesNoOutcome) {
  scenario.faults = {{.at_s = 1, .action = kKill, .duration_s = 0.1},
                     {.at_s = 1.5, .action = kKillStale, .duration_s = 0.1}};
  expect_no_failure(10);
}

TEST_F(SweepFindingTest, NodeWithAnEmptyDiskTakesAStandbyDuringAStoreOutage) {
  scenario.faults = {{.at_s = 0, .action = kPause, .targets = {kStoreAll}},
                     {.at_s = 0.1, .action = kKillWipe, .targets = {kStandby}, .duration_s = 0.2}};
  scenario.duration_s = 6;
  expect_no_failure(3);
}

}  // namespace
}  // namespace tickwire
