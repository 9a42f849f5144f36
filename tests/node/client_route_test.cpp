// Whether a match moves while its clients get no snapshots.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using ClientRouteKnownIssueTest = ClusterTest;

TEST_F(ClientRouteKnownIssueTest, LossOnTheLinksOfTheClientsMovesAMatchAtMostOnce) {
  start_cluster();
  create_match("m");
  for (const char* const name : {"alice", "bob"}) {
    join_match({"m", name});
  }
  cluster->run_for(2s);
  for (SimulatedClient& player : players) {
    player.set_link({.loss_percent = 40, .outage_mean_ms = 800, .outage_max_ms = 1500});
  }
  cluster->run_for(25s);
  const MatchConfig config = cluster->get_record("m").config;
  ASSERT_EQ(config.phase, MatchPhase::kRunning);
  expect_known_failure([&] { EXPECT_LE(config.term, 2); });
}

TEST_F(ClientRouteKnownIssueTest, WorkerWithoutIdleTimeHandsOverAMatchWhoseClientsItCannotReach) {
  const auto moves_match = [&](Duration extra_tick_cost) {
    players.clear();
    start_cluster({.cluster = {.node_count = 3}});
    create_match("m");
    join_match({"m", "alice"});
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.extra_tick_cost = extra_tick_cost});
    }
    cluster->run_for(10s);
    const MatchConfig config = cluster->get_record("m").config;
    cluster->find_node(config.primary.worker.node)
        .set_conditions({.blocks_client_output = true, .extra_tick_cost = extra_tick_cost});
    return cluster->run_until(
        [&] { return cluster->get_record("m").config.primary.id != config.primary.id; }, 2s);
  };
  ASSERT_TRUE(moves_match(15ms));
  const bool has_moved = moves_match(18ms);
  expect_known_failure([&] { EXPECT_TRUE(has_moved); });
}

}  // namespace
}  // namespace tickwire::test
