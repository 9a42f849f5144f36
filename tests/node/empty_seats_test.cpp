#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

using EmptySeatsTest = ClusterTest;

// A snapshot takes 1 ms, so each player takes 6% of a worker at the full rate.
TEST_F(EmptySeatsTest, WorkerWithRoomKeepsTheFullRate) {
  start_cluster({.cluster = {.node_count = 3}, .costs = {.snapshot_encode = 1ms}});
  MatchSpec spec = make_test_spec("m");
  spec.player_capacity = 64;
  const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  ASSERT_TRUE(join_match({"m", "first"}).get_client().has_view());
  ASSERT_TRUE(join_match({"m", "second"}).get_client().has_view());
  cluster->run_for(10s);
  const WorkerStats stats = cluster->find_node(match.primary.worker.node).get_worker_stats();
  ASSERT_EQ(stats.session_count, 2U);
  EXPECT_EQ(stats.snapshot_rate_limit, kMaxTickRate);
}

}  // namespace
}  // namespace tickwire::test
