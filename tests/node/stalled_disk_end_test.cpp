// A match with one standby ends although the disk of one of its replicas hangs.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

// The parameter is true if the primary's disk hangs, and false if the standby's does.
class StalledDiskEndTest : public ClusterTest, public testing::WithParamInterface<bool> {};

TEST_P(StalledDiskEndTest, SpareThatIsSeededAtTheLastTickReplacesTheReplica) {
  start_cluster({.cluster = {.node_count = 4, .standby_count = 1}});
  MatchSpec spec = make_test_spec("m");
  spec.standby_count = 1;
  const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  const Client& client = join_match({"m", "player"}).get_client();
  cluster->run_for(5s);

  const std::string& stalled_node = (GetParam() ? match.primary : match.standbys.at(0)).worker.node;
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (SimulatedNode::make_name(index) == stalled_node) {
      cluster->get_node(index).set_conditions({.fsync_delay = 1h});
    }
  }
  cluster->run_for(200ms);
  submit_end_request(find_uninvolved_node(match));

  EXPECT_TRUE(cluster->run_until(
      [&] { return client.get_disconnect_reason() == DisconnectReason::kMatchEnded; }, 2s));
}

INSTANTIATE_TEST_SUITE_P(Replicas, StalledDiskEndTest, testing::Bool());

}  // namespace
}  // namespace tickwire::test
