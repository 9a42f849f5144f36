// The Box2D example on real nodes, PostgreSQL, sockets and disks. Asserts safety and no timing.
#include "box2d_shooter/bot.h"
#include "box2d_shooter/game.h"
#include "runtime/http/json_mapping.h"
#include "runtime/system/text_encoding.h"
#include "scenario/runner/process_runner.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

using testing::IsEmpty;

// From the third change on, the primary is a replica that never ran Game::start.
constexpr std::string_view kScenario = R"(
warmup_s = 1
duration_s = 30
match = { player_count = 8, tick_rate = 30 }
world = { crate_count = 300 }
players = { frame_rate = 60 }
fault = [{ at_s = 1, action = "kill", target = "primary", duration_s = 1, repeat_every_s = 10 },
         { at_s = 6, action = "drain", target = "primary", duration_s = 2, repeat_every_s = 10 }]
)";

using Box2dShooterTest = DirectoryTest;

TEST_F(Box2dShooterTest, MatchSurvivesRepeatedKillsAndDrains) {
  const Application application{shooter::make_game_definition(), shooter::create_bot};
  const CheckedRun run = *run_scenario_on_processes(
      *parse_scenario(kScenario, "shooter.toml", application.game.parameters, {}), application,
      {.cluster_directory = get_path("cluster"),
       .node_executable = TICKWIRE_BINARY_DIRECTORY "/box2d_shooter",
       // A sanitized node can be descheduled for longer than the default of 100 ms.
       .node_arguments = {"--failure-timeout-ms=500"}});

  EXPECT_THAT(run.check_result.failures, IsEmpty());
  EXPECT_THAT(run.check_result.violation_counts, testing::Each(0));
  EXPECT_GT(run.check_result.checked.inputs, 1000);
  EXPECT_GT(run.check_result.checked.events, 8);
  EXPECT_GT(run.check_result.checked.snapshots, 1000);
  EXPECT_EQ(run.check_result.get_view_completeness(), 1);
  EXPECT_THAT(run.record.director.matches_aborted, IsEmpty());
  EXPECT_THAT(run.record.director.clients_disconnected, IsEmpty());
  EXPECT_GE(run.record.director.primary_change_count, 6);

  std::vector<std::string> game_messages;
  for (const auto& entry : std::filesystem::directory_iterator(get_path("cluster"))) {
    const std::string name = entry.path().filename();
    if (name.starts_with("node-") && name.ends_with(".log")) {
      for (const std::string& line : split_text(*read_file(entry.path()), '\n')) {
        ASSERT_TRUE(line.empty() || Json::accept(line)) << name << ": " << line;
        if (!line.empty() && Json::parse(line).at("event") == "game_info") {
          game_messages.push_back(Json::parse(line).at("detail"));
        }
      }
    }
  }
  EXPECT_THAT(game_messages, testing::Contains("started on map depot with 300 crates"));
  EXPECT_THAT(game_messages, testing::Contains(testing::StartsWith("chat of player-")));
}

}  // namespace
}  // namespace tickwire::test
