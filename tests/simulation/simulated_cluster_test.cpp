#include "scenario/simulation/simulated_cluster.h"

#include <gtest/gtest.h>

#include "support/simulated_client.h"
#include "support/test_game.h"

namespace tickwire {
namespace {

class SimulatedClusterTest : public testing::Test {
 protected:
  MatchStatus create_match() {
    const ControlResponse response =
        cluster.call_node(0, CreateMatchRequest{test::make_test_spec()});
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
    return std::get<MatchStatus>(response.body);
  }

  GameDefinition game = test::make_test_game();
  SimulatedCluster cluster{game, {}};
};

TEST_F(SimulatedClusterTest, ClientPlaysThroughTheDeathOfThePrimary) {
  const MatchStatus status = create_match();
  const ControlResponse token = cluster.call_node(1, IssueTokenRequest{"match-1", "player-1"});
  test::SimulatedClient player(cluster, {.schema = game.schema},
                               std::get<IssuedToken>(token.body).token);
  player.set_input_source([] { return Input{}; });
  const Client& client = player.get_client();
  ASSERT_TRUE(cluster.run_until([&] { return client.get_acknowledged_sequence() > 10; }, 1s));

  cluster.find_node(status.summary.primary.worker.node).kill();
  cluster.run_for(1s);
  EXPECT_EQ(client.get_stats(cluster.get_time()).primary_change_count, 1U);
  EXPECT_GT(client.get_acknowledged_sequence(), 60U);
}

TEST_F(SimulatedClusterTest, MatchTimesAreConvertedFromThePrimarysClock) {
  create_match();
  cluster.run_for(1s);
  const ControlResponse response = cluster.call_node(2, GetMatchRequest{"match-1"});
  const MatchProgress progress = std::get<MatchStatus>(response.body).progress.value();
  EXPECT_NEAR(to_seconds(cluster.get_time() - progress.report_time), 0, 0.02);
  EXPECT_NEAR(to_seconds(progress.report_time - progress.start_time), 1, 0.1);
}

TEST_F(SimulatedClusterTest, DeadNodeRefusesRequestsUntilItRestarts) {
  cluster.get_node(0).kill();
  EXPECT_EQ(cluster.call_node(0, ListMatchesRequest{}).status.get_code(), StatusCode::kUnavailable);
  cluster.get_node(0).restart();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(0).is_ready(); }, 1s));
  EXPECT_TRUE(cluster.call_node(0, ListMatchesRequest{}).status.is_ok());
}

TEST_F(SimulatedClusterTest, StaleAndWipedDisksHoldLessThanTheLostOnes) {
  const MatchSummary summary = create_match().summary;
  cluster.run_for(1s);
  const auto count_bytes = [](const FileSystem& disk) {
    std::uint64_t count = 0;
    const std::vector<FileInfo> files = *disk.list_files();
    for (const FileInfo& file : files) {
      count += file.size;
    }
    return count;
  };
  SimulatedNode& stale = cluster.find_node(summary.standbys.at(0).worker.node);
  const std::uint64_t size_before = count_bytes(stale.get_disk());
  stale.restore_stale_disk();
  EXPECT_GT(count_bytes(stale.get_disk()), 0U);
  EXPECT_LT(count_bytes(stale.get_disk()), size_before);
  SimulatedNode& wiped = cluster.find_node(summary.standbys.at(1).worker.node);
  wiped.wipe_disk();
  EXPECT_EQ(count_bytes(wiped.get_disk()), 0U);
  EXPECT_EQ(std::ranges::count(cluster.shut_down(), true, &JournalSource::is_lost), 2);
}

}  // namespace
}  // namespace tickwire
