// The `match` commands for rosters, players, filters, decoded events and the completion feed.
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using BackendCommandsTest = ClusterTest;

TEST_F(BackendCommandsTest, FollowAMatchFromItsRosterToTheFeed) {
  start_cluster({.node_count = 3});
  const auto run_match_command = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), "match");
    return run_api_command(0, std::move(arguments));
  };
  create_match(0, "other");
  const Json created = run_match_command({"create", "--label", "mode=duel", "--player", "ada=red",
                                          "m", "--players=2", "--seat-events", "--json"})
                           .parse_json();
  const TestPlayer player(created.at("tokens").at(0).at("token"));
  ASSERT_TRUE(player.wait_for_progress());
  EXPECT_THAT(run_match_command({"roster", "m", "bob", "cy"}), exits_with(1, "has 1 free seats"));
  EXPECT_THAT(run_match_command({"roster", "m", "bob"}), exits_with(0, "bob  tw1."));
  EXPECT_THAT(run_match_command({"players", "m"}).output,
              testing::ContainsRegex("ada +0 +connected.*\nbob +- +reserved"));
  EXPECT_TRUE(wait_until([&] {
    const Json page = run_match_command({"list", "--label=mode=duel", "--phase=running",
                                         "--acknowledged=false", "--json"})
                          .parse_json();
    return page.at("matches").size() == 1 && page["matches"][0]["match_id"] == "m";
  }));
  EXPECT_THAT(run_match_command({"list", "--label=mode"}).output, testing::HasSubstr("NAME=VALUE"));

  call_api<AppliedTick>(1, EndMatchRequest{"m"});
  EXPECT_THAT(run_match_command({"events", "m", "--follow", "--decode", "--type=$join"}),
              exits_with(0, R"({"seat":0,"is_spectator":0,"player_id":"ada"})"));
  const Json page = run_match_command({"completions", "--wait-s=10", "--json"}).parse_json();
  EXPECT_EQ(page.at("completions").at(0)["match"]["labels"]["mode"], "duel");
  EXPECT_THAT(run_match_command({"completions", "--cursor", page["next_cursor"], "--json"}),
              exits_with(0, R"("completions": [])"));
}

}  // namespace
}  // namespace tickwire::test
