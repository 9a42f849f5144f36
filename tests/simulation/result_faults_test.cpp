// Scenarios that the sweep's checks of results have found.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/report/report.h"
#include "scenario/simulation/simulation.h"
#include "support/seed_limit.h"

namespace tickwire {
namespace {

using testing::IsEmpty;

Scenario read_scenario(const std::string& path, const std::vector<std::string>& overrides = {}) {
  return *read_scenario_file(TICKWIRE_SOURCE_DIRECTORY "/" + path + ".toml",
                             arena::make_game_definition().parameters, overrides);
}

// Returns the failures with `symptom` of the first of `seed_count` seeds that has any.
std::vector<std::string> find_failures(Scenario scenario, std::string_view symptom,
                                       int seed_count) {
  const Application application{arena::make_game_definition(), arena::create_bot};
  std::vector<std::string> failures;
  for (int index = 0; index < test::limit_seed_count(seed_count) && failures.empty();
       ++index, ++scenario.seed) {
    const SimulationResult result = simulate_scenario(scenario, application);
    build_report(scenario, RunMode::kSimulated, result.record, result.check_result)
        .at("failures")
        .get_to(failures);
    std::erase_if(failures, [&](const std::string& failure) {
      return failure.find(symptom) == std::string::npos;
    });
  }
  return failures;
}

TEST(ResultFaultsTest, StandbyThatIsLostDoesNotJustifyADeletion) {
  EXPECT_THAT(find_failures(read_scenario("journal/open-faults/dead_standby_confirms_deletion"),
                            "was deleted", 10),
              IsEmpty());
}

TEST(ResultFaultsTest, MatchThatEndsAfterARestoreHasAReadableResult) {
  Scenario scenario = read_scenario("journal/open-faults/end_after_restore");
  scenario.seed = 14397;  // About 3% of the seeds reuse the record's revision.
  EXPECT_THAT(find_failures(scenario, "the result of", 50), IsEmpty());
}

TEST(ResultFaultsTest, MatchThatEndsDuringARestoreIsNotReportedAsAborted) {
  EXPECT_THAT(find_failures(read_scenario("journal/open-faults/end_after_restore"),
                            "was told match_ended", 60),
              IsEmpty());
}

TEST(ResultFaultsTest, DeposedPrimaryDoesNotResumeAfterARestore) {
  EXPECT_THAT(
      find_failures(read_scenario("journal/open-faults/fork_after_restore"), "history_forked", 200),
      IsEmpty());
}

TEST(ResultFaultsTest, ResultIsServedAfterThreeTakeoversAtTheLastTick) {
  EXPECT_THAT(find_failures(read_scenario("journal/open-faults/sweep_330831"), "the result of", 1),
              IsEmpty());
}

TEST(ResultFaultsTest, EndOutlivesTheLossOfItsRecord) {
  EXPECT_THAT(find_failures(read_scenario("journal/open-faults/end_lost_with_record"),
                            "was told match_ended", 200),
              IsEmpty());
}

// Results are delivered at least once. Each repeated offer is checked like the first.
TEST(ResultFaultsTest, ResultIsUnchangedAfterTheLossOfItsAcknowledgement) {
  using enum FaultAction;
  const Scenario scenario{.warmup_s = 1,
                          .duration_s = 4,
                          .match = {.player_count = 1},
                          .faults = {{.at_s = 0, .action = kEndMatch},
                                     {.at_s = 0.5, .action = kKill, .duration_s = 3},
                                     {.at_s = 1, .action = kAcknowledgeResult},
                                     {.at_s = 3, .action = kDeleteAllKeys}}};
  EXPECT_THAT(find_failures(scenario, "the result of", 200), IsEmpty());
}

TEST(ResultFaultsTest, ClientsAndTheResultHaveTheSavedEventsOfAnAbortedMatch) {
  using enum FaultAction;
  const Scenario scenario{
      .warmup_s = 3,
      .duration_s = 4,
      .match = {.player_count = 32},
      .faults = {{.at_s = 0,
                  .action = kSlowDisk,
                  .targets = {FaultTarget::kAllNodes},
                  .duration_s = 4,
                  .delay_ms = 50},
                 {.at_s = 0.9, .action = kIsolateFromStore, .duration_s = 3},
                 {.at_s = 0.95, .action = kIsolateFromClients, .duration_s = 3},
                 {.at_s = 0.5, .action = kEventStorm, .duration_s = 0, .repeat_every_s = 0.02},
                 {.at_s = 1, .action = kAbortMatch},
                 {.at_s = 1, .action = kReadResult}}};
  EXPECT_THAT(find_failures(scenario, "event", 5), IsEmpty());
}

TEST(ResultFaultsTest, ResultThatIsUnresolvedAndThenAbortedChangesItsRevision) {
  using enum FaultAction;
  using enum FaultTarget;
  const Scenario scenario{
      .warmup_s = 1,
      .duration_s = 22,
      .cluster = {.node_count = 3},
      .match = {.player_count = 1},
      .faults = {
          {.at_s = 0.7, .action = kPowerLoss, .duration_s = 0.3},
          {.at_s = 0.7, .action = kPowerLoss, .targets = {kStandby, kStandby}, .duration_s = 20},
          {.at_s = 1, .action = kReadResult}}};
  EXPECT_THAT(find_failures(scenario, "match-0", 3), IsEmpty());
}

}  // namespace
}  // namespace tickwire
