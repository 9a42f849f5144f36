// A player's command that raises SIGKILL, so that its process sends no crash notice.
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

class KilledProcessTest : public ClusterTest {};

// KilledPrimaryTest counts the stopped nodes, in simulated time.
TEST_F(KilledProcessTest, InputThatGetsItsProcessKilledEvictsOnlyItsPlayer) {
  start_cluster({.node_count = 8});
  create_match(0, "m");
  const TestPlayer other_player(issue_token(0, "m", "bystander"));
  TestPlayer faulty_player(issue_token(0, "m", "culprit"));
  ASSERT_TRUE(other_player.wait_for_progress());
  ASSERT_TRUE(faulty_player.wait_for_progress());

  faulty_player.send_command("kill");
  EXPECT_EQ(faulty_player.wait_for_disconnect(), DisconnectReason::kCrashedGame);
  EXPECT_TRUE(other_player.wait_for_progress());
}

}  // namespace
}  // namespace tickwire::test
