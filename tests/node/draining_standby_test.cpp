// A draining node takes a standby only for a match that cannot play without it.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class DrainingStandbyTest : public ClusterTest {
 protected:
  void start_playing(int node_count, int standby_count) {
    start_cluster({.cluster = {.node_count = node_count}});
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    join_match({"m", "alice"});
    cluster->run_for(2s);
    draining_node = &cluster->get_node(find_uninvolved_node(match));
    // Their replicas keep the node from exiting at once.
    for (int index = 0; index < 6; ++index) {
      create_match("other-" + std::to_string(index));
    }
    draining_node->start_drain();
  }

  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  // Call right after the failure.
  bool wait_for_resume() {
    const Client& client = players.back().get_client();
    cluster->run_for(100ms);
    const Tick tick = client.get_view().get_tick();
    return cluster->run_until([&] { return client.get_view().get_tick() > tick; }, 1900ms);
  }

  MatchSummary match;
  SimulatedNode* draining_node = nullptr;
};

TEST_F(DrainingStandbyTest, PlayResumesIfOnlyADrainingNodeCanTakeAStandby) {
  start_playing(/*node_count=*/3, /*standby_count=*/1);
  get_node(match.standbys[0]).kill();
  EXPECT_TRUE(wait_for_resume());
  EXPECT_TRUE(draining_node->is_running());
}

TEST_F(DrainingStandbyTest, StandbyTakesOverIfOnlyADrainingNodeCanTakeItsSpare) {
  start_playing(/*node_count=*/3, /*standby_count=*/1);
  get_node(match.primary).kill();
  EXPECT_TRUE(wait_for_resume());
}

TEST_F(DrainingStandbyTest, DrainFinishesWhenAnotherNodeReturns) {
  start_playing(/*node_count=*/3, /*standby_count=*/1);
  get_node(match.standbys[0]).kill();
  ASSERT_TRUE(wait_for_resume());
  get_node(match.standbys[0]).restart();
  EXPECT_TRUE(cluster->run_until([&] { return !draining_node->is_running(); }, 10s));
  EXPECT_TRUE(wait_for_resume());
}

TEST_F(DrainingStandbyTest, DrainingNodeGetsNoStandbyThatAnotherNodeCanTake) {
  for (const int standby_count : {1, 2}) {
    players.clear();
    start_playing(/*node_count=*/4, standby_count);
    events.clear();
    get_node(match.standbys[0]).kill();
    EXPECT_TRUE(wait_for_resume());
    EXPECT_TRUE(cluster->run_until([&] { return !draining_node->is_running(); }, 5s));
    const std::string node_name = SimulatedNode::make_name(find_uninvolved_node(match));
    EXPECT_EQ(
        std::ranges::count(events, "seeding a standby on node " + node_name, &NodeEvent::detail),
        0);
  }
}

// On two machines, the standby's node restarts. Its workers are empty, so they stop at once, but
// the match requires the vote on its disk.
class EmptyDrainingNodeTest : public DrainingStandbyTest {
 protected:
  void restart_and_stop_standby_node(void (SimulatedNode::*start_stopping)()) {
    start_cluster({.cluster = {.node_count = 2}});
    match = create_match("m");
    join_match({"m", "alice"});
    cluster->run_for(2s);
    draining_node = &get_node(match.standbys.at(0));
    draining_node->kill();
    cluster->run_for(500ms);
    draining_node->restart();
    (draining_node->*start_stopping)();
  }

  void expect_resume_and_exit_after_match_end() {
    ASSERT_TRUE(wait_for_resume());
    cluster->run_for(5s);
    EXPECT_TRUE(wait_for_resume());
    ASSERT_TRUE(draining_node->is_running());
    EXPECT_TRUE(get_error(EndMatchRequest{"m"}).is_ok());
    EXPECT_TRUE(cluster->run_until([&] { return !draining_node->is_running(); }, 10s));
  }
};

TEST_F(EmptyDrainingNodeTest, DrainingNodeAcceptsStandbyOfMatchThatRequiresItsVote) {
  restart_and_stop_standby_node(&SimulatedNode::start_drain);
  expect_resume_and_exit_after_match_end();
}

TEST_F(EmptyDrainingNodeTest, CordonedNodeAcceptsStandbyOfMatchThatRequiresItsVote) {
  restart_and_stop_standby_node(&SimulatedNode::start_cordon);
  expect_resume_and_exit_after_match_end();
}

}  // namespace
}  // namespace tickwire::test
