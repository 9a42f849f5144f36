// Real nodes whose game misbehaves in Game::restore.
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using RestoreTest = ClusterTest;

TEST_F(RestoreTest, CrashAbortsOnlyItsMatchAndTakesNoNode) {
  start_cluster({.node_count = 4});
  const std::size_t primary = get_node_index(create_match(0, "crashes-in-restore").primary);
  create_match(0, "other");
  const TestPlayer player(issue_token(0, "crashes-in-restore", "player"));
  const TestPlayer other_player(issue_token(0, "other", "bystander"));
  ASSERT_TRUE(player.wait_for_progress());

  cluster->signal_node(primary, SIGTERM);
  EXPECT_EQ(player.wait_for_disconnect(), DisconnectReason::kMatchAborted);
  EXPECT_TRUE(other_player.wait_for_progress());
  std::size_t running_count = 0;
  for (std::size_t index = 0; index < cluster->get_nodes().size(); ++index) {
    if (index != primary && cluster->is_node_running(index)) {
      ++running_count;
    }
  }
  EXPECT_EQ(running_count, 3U);
}

}  // namespace
}  // namespace tickwire::test
