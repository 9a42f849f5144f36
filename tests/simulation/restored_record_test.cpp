// The phase of a match whose record a restore of the store has rolled back.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/simulation/simulation.h"

namespace tickwire {
namespace {

TEST(RestoredRecordScenarioTest, AbortIsReportedIfTheBackupListsADeadStandby) {
  const Application application{arena::make_game_definition(), arena::create_bot};
  const Scenario scenario = *read_scenario_file(TICKWIRE_SOURCE_DIRECTORY
                                                "/journal/open-faults/running_after_restore.toml",
                                                application.game.parameters, {});
  const SimulationResult result = simulate_scenario(scenario, application);
  ASSERT_THAT(result.check_result.failures, testing::IsEmpty());
  EXPECT_THAT(result.record.director.failures,
              testing::Each(testing::Not(testing::HasSubstr("did not end on request"))));
}

}  // namespace
}  // namespace tickwire
