// Slow and failing level loads, and matches with many events, on real processes.
#include "support/cluster_fixture.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;
using testing::Not;

using SeedingTest = ClusterTest;

TEST_F(SeedingTest, CreationWaitsForASlowLoadWhileAnotherMatchPlays) {
  start_cluster({.node_count = 3});
  create_match(0, "other");
  const TestPlayer player(issue_token(0, "other", "alice"));
  EXPECT_THAT(run_api_command(0, {"match", "create", "slow-load"}), exits_with(0, "standby"));
  EXPECT_THAT(run_api_command(0, {"match", "create", "missing-map"}),
              exits_with(1, "cannot open dust.map"));
  EXPECT_TRUE(player.wait_for_progress());
  EXPECT_TRUE(TestPlayer(issue_token(0, "slow-load", "bob")).wait_for_progress());
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(wait_for_log_text(index, "game_load_failed"));
    EXPECT_THAT(*read_file(cluster->get_nodes()[index].log_file),
                Not(HasSubstr("primary_changed")));
  }
}

TEST_F(SeedingTest, CrashInALevelLoadEndsNoNodeAndReachesTheBackend) {
  start_cluster({.node_count = 3});
  create_match(0, "other");
  const TestPlayer player(issue_token(0, "other", "alice"));
  EXPECT_THAT(run_api_command(0, {"match", "create", "crashes-in-load", "--tick-rate", "30"}),
              exits_with(1, "the game's process was ended by SIGABRT"));
  const auto count_responding_nodes = [&] {
    return std::ranges::count_if(std::array<std::size_t, 3>{0, 1, 2}, [&](std::size_t index) {
      return run_api_command(index, {"status", "other"}).exit_status == 0;
    });
  };
  EXPECT_TRUE(player.wait_for_progress());
  EXPECT_EQ(count_responding_nodes(), 3);
}

TEST_F(SeedingTest, ReplacementServesEveryEventOfALongMatch) {
  constexpr std::size_t kStormCount = 8;
  constexpr std::size_t kStormEventCount = 3000;
  start_cluster({.node_count = 3, .enable_fault_injection = true});
  MatchSpec spec = make_test_spec("m");
  spec.build.clear();
  spec.standby_count = 1;
  spec.allows_fault_injection = true;
  const MatchSummary match = call_api<MatchStatus>(0, CreateMatchRequest{spec}).summary;
  for (std::size_t storm = 0; storm < kStormCount; ++storm) {
    call_api<AppliedTick>(0, SendCommandRequest{"m", make_event_storm_command(kStormEventCount)});
  }
  const std::size_t spare = 3 - get_node_index(match.primary) - get_node_index(match.standbys[0]);
  cluster->signal_node(get_node_index(match.standbys[0]), SIGKILL);
  ASSERT_TRUE(wait_for_log_text(get_node_index(match.primary), "standby_set_complete"));
  call_api<AppliedTick>(spare, EndMatchRequest{"m"});
  call_api<MatchResult>(spare, GetResultRequest{"m"});
  cluster->signal_node(get_node_index(match.primary), SIGKILL);

  CommandResult output;
  ASSERT_TRUE(wait_until([&] {
    output = run_api_command(spare, {"match", "events", "m", "--json"});
    return output.exit_status == 0;
  }));
  const Json page = output.parse_json();
  EXPECT_EQ(page["is_last_page"], true);
  ASSERT_GE(page["events"].size(), kStormCount * kStormEventCount);
  for (std::size_t index = 0; index < page["events"].size(); ++index) {
    ASSERT_EQ(page["events"][index]["sequence"], index + 1);
  }
}

}  // namespace
}  // namespace tickwire::test
