// A match with one standby on three machines, of which one has failed and one is throttled.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class ThrottledPeerTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.cluster = {.node_count = 3}});
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = 1;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    join_match({"m", "alice"});
    cluster->run_for(2s);
  }

  bool wait_for_primary_change() {
    return cluster->run_until([&] { return count_events(NodeEventKind::kPrimaryChanged) > 0; }, 2s);
  }

  MatchSummary match;
};

using ThrottledPeerKnownIssueTest = ThrottledPeerTest;

TEST_F(ThrottledPeerKnownIssueTest, TakeoverCompletesIfTheOnlyOtherMachineIsThrottled) {
  SimulatedNode& throttled_node = cluster->get_node(find_uninvolved_node(match));
  throttled_node.set_conditions({.egress_kbit_s = 1});
  cluster->find_node(match.primary.worker.node).kill();
  const bool has_resumed = wait_for_primary_change();
  expect_known_failure([&] { EXPECT_TRUE(has_resumed); });
  throttled_node.set_conditions({});
  EXPECT_TRUE(wait_for_primary_change());
}

TEST_F(ThrottledPeerTest, HealthyPrimaryDoesNotHandOverToItsSlowStandby) {
  cluster->get_node(find_uninvolved_node(match)).kill();
  cluster->find_node(match.standbys.at(0).worker.node).set_conditions({.egress_kbit_s = 70});
  EXPECT_FALSE(wait_for_primary_change());
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

}  // namespace
}  // namespace tickwire::test
