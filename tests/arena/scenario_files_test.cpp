#include <gtest/gtest.h>

#include <filesystem>

#include "arena/game.h"
#include "scenario/scenario.h"

namespace tickwire {
namespace {

TEST(ScenarioFilesTest, EveryFileLoadsWithTheArenaAndIsNamedAfterItsScenario) {
  const GameDefinition game = arena::make_game_definition();
  std::size_t file_count = 0;
  for (const auto& entry :
       std::filesystem::directory_iterator(TICKWIRE_SOURCE_DIRECTORY "/scenarios")) {
    if (entry.path().extension() == ".toml") {
      const Result<Scenario> scenario = read_scenario_file(entry.path(), game.parameters, {});
      ASSERT_TRUE(scenario.is_ok()) << scenario.get_status().get_message();
      EXPECT_EQ(scenario->name, entry.path().stem());
      ++file_count;
    }
  }
  EXPECT_GT(file_count, 0);
}

}  // namespace
}  // namespace tickwire
