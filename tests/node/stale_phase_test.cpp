// Answers of a replica that has been cut off while its match has ended elsewhere.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class StalePhaseTest : public ClusterTest {
 protected:
  ControlResponse call_replica_node(const ReplicaEndpoint& replica, ControlRequest request) {
    std::optional<ControlResponse> response;
    cluster->find_node(replica.worker.node)
        .submit_control_request(std::move(request),
                                [&](const ControlResponse& answer) { response = answer; });
    EXPECT_TRUE(cluster->run_until([&] { return response.has_value(); }, 6s));
    return response.value_or(ControlResponse());
  }
};

TEST_F(StalePhaseTest, CutOffPrimaryDoesNotReportRunningAfterTheEnd) {
  start_cluster();
  const MatchSummary match = create_match("m");
  cluster->run_for(1s);
  const TimePoint partition_time = cluster->get_time();
  cluster->find_node(match.primary.worker.node).set_conditions({.is_partitioned = true});
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kPrimaryChanged) > 0; }, 1s));
  ASSERT_TRUE(call_replica_node(match.standbys[0], EndMatchRequest{"m"}).status.is_ok());
  ASSERT_LT(cluster->get_time() - partition_time, 450ms);
  EXPECT_EQ(call_replica_node(match.primary, GetMatchRequest{"m"}).status.get_code(),
            StatusCode::kUnavailable);
}

// After a pause of more than 2 s, the primary shifts its schedule, and so seems to be on time.
TEST_F(StalePhaseTest, DeposedPrimaryIssuesNoTokenAfterAResetOfItsSchedule) {
  start_cluster();
  const MatchSummary match = create_match("m");
  cluster->run_for(1s);
  SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
  primary.set_conditions({.is_paused = true, .is_partitioned = true});
  cluster->run_for(2200ms);
  ASSERT_TRUE(call_replica_node(match.standbys[0], EndMatchRequest{"m"}).status.is_ok());
  primary.set_conditions({.is_partitioned = true});
  cluster->run_for(10ms);
  EXPECT_FALSE(call_replica_node(match.primary, IssueTokenRequest{"m", "p"}).status.is_ok());
}

using StalePhaseKnownIssueTest = StalePhaseTest;

TEST_F(StalePhaseKnownIssueTest, MajorityWithoutTheStoreIssuesNoTokenAfterTheEnd) {
  start_cluster({.cluster = {.node_count = 7}});
  cluster->run_for(10s);
  const MatchSummary match = create_match("m");
  cluster->run_for(1s);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    const std::string name = SimulatedNode::make_name(index);
    cluster->get_node(index).set_conditions(
        {.is_partitioned =
             name != match.primary.worker.node && name != match.standbys[0].worker.node});
  }
  cluster->run_for(200ms);
  ASSERT_TRUE(call_replica_node(match.primary, EndMatchRequest{"m"}).status.is_ok());
  const Status status = call_replica_node(match.standbys[1], IssueTokenRequest{"m", "p"}).status;
  expect_known_failure([&] { EXPECT_FALSE(status.is_ok()); });
}

}  // namespace
}  // namespace tickwire::test
