// The threads of a node's process: those of the game's program, and the system's limit.
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using NodeThreadsTest = ClusterTest;

TEST_F(NodeThreadsTest, ProgramWithItsOwnThreadReloadsAndDrains) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread reads the environment yet.
  setenv("TEST_SERVER_STARTS_THREAD", "1", 1);
  start_cluster({.node_count = 1});

  cluster->signal_node(0, SIGHUP);
  ASSERT_TRUE(wait_for_log_text(0, "secrets_reloaded"));
  cluster->signal_node(0, SIGTERM);
  EXPECT_TRUE(wait_for_log_text(0, "drain_started"));
  EXPECT_TRUE(wait_for_log_text(0, "node_stopped"));
}

TEST_F(NodeThreadsTest, GameThatCanStartNoThreadRefusesNoLoad) {
  start_cluster({.node_count = 3});
  const std::size_t primary_index = get_node_index(create_match(0, "running").primary);
  const TestPlayer player(issue_token(0, "running", "player"));
  call_api<AppliedTick>(0, SendCommandRequest{"running", "exhaust-threads"});

  EXPECT_EQ(create_match(0, "new").standbys.size(), 2U);
  EXPECT_TRUE(cluster->is_node_running(primary_index));
  EXPECT_TRUE(player.wait_for_progress());
}

}  // namespace
}  // namespace tickwire::test
