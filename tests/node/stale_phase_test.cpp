// Answers of a replica that has been cut off while its match has ended elsewhere.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class StalePhaseTest : public ClusterTest {
 protected:
  VoterEndpoint get_witness() { return cluster->get_record("m").config.witnesses.at(0); }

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

// The old primary still reaches most machines, and they have cached it as the route.
TEST_F(StalePhaseTest, DeposedPrimaryGivesNoAnswerOfARunningMatchAfterTheAcknowledgement) {
  start_cluster({.cluster = {.node_count = 7}});
  cluster->run_for(10s);
  const MatchSummary match = create_match("m");
  const int node_index = find_uninvolved_node(match);
  call<MatchStatus>(GetMatchRequest{"m"}, node_index);
  cluster->run_for(1s);
  const TimePoint partition_time = cluster->get_time();
  cluster->find_node(match.primary.worker.node).set_conditions({.blocks_store = true});
  for (const VoterEndpoint& voter : {match.standbys[0], match.standbys[1], get_witness()}) {
    cluster->find_node(voter.worker.node).set_conditions({.is_partitioned_from_peers = true});
  }
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kPrimaryChanged) > 0; }, 1s));
  ASSERT_TRUE(call_replica_node(match.standbys[0], EndMatchRequest{"m"}).status.is_ok());
  ASSERT_TRUE(call_replica_node(match.standbys[0], AcknowledgeResultRequest{"m"}).status.is_ok());
  ASSERT_LT(cluster->get_time() - partition_time, 400ms);

  const std::vector<std::pair<ControlRequest, StatusCode>> expected_codes{
      {GetMatchRequest{"m"}, StatusCode::kOk},
      {IssueTokenRequest{"m", "p"}, StatusCode::kFailedPrecondition},
      {ReadEventsRequest{"m"}, StatusCode::kNotFound},
      {GetResultRequest{"m"}, StatusCode::kNotFound},
      {AcknowledgeResultRequest{"m"}, StatusCode::kOk}};
  std::size_t response_count = 0;
  for (const auto& [request, code] : expected_codes) {
    cluster->submit_request(
        node_index, request, [&, expected_code = code](const ControlResponse& response) {
          ++response_count;
          EXPECT_EQ(response.status.get_code(), expected_code) << response.status.get_message();
          if (const auto* const status = std::get_if<MatchStatus>(&response.body)) {
            EXPECT_EQ(status->summary.phase, MatchPhase::kEnded);
          }
        });
  }
  EXPECT_TRUE(cluster->run_until([&] { return response_count == expected_codes.size(); }, 6s));
}

TEST_F(StalePhaseTest, PrimaryWithDistantStandbysAnswersDuringAStoreOutage) {
  start_cluster({.cluster = {.node_count = 3}});
  const MatchSummary match = create_match("m");
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  cluster->run_for(1s);
  // The round trip rises above the failure timeout in steps, none of which starts a takeover.
  for (const Duration delay : {40ms, 80ms, 110ms}) {
    for (const ReplicaEndpoint& standby : match.standbys) {
      cluster->find_node(standby.worker.node).set_conditions({.peer_delay = delay});
    }
    cluster->run_for(1s);
  }
  EXPECT_TRUE(call_replica_node(match.primary, ReadEventsRequest{"m"}).status.is_ok());
  EXPECT_TRUE(call_replica_node(match.primary, IssueTokenRequest{"m", "p"}).status.is_ok());
  EXPECT_THAT(call_replica_node(match.primary, GetResultRequest{"m"}).status,
              is_error(StatusCode::kFailedPrecondition, "still running"));
}

// After a partition, datagrams pass before the connection to the store has recovered.
TEST_F(StalePhaseTest, StandbyIssuesNoTokenWhenItsPartitionHealsAfterTheEnd) {
  start_cluster({.cluster = {.node_count = 7}});
  for (Duration heal_delay = 0ms; heal_delay < 150ms; heal_delay += 7ms) {
    cluster->run_for(10s);
    const std::string match_id = fmt::format("heal-{}", heal_delay / 1ms);
    const MatchSummary match = create_match(match_id);
    cluster->run_for(1s);
    const ReplicaEndpoint& standby = match.standbys.at(1);
    SimulatedNode& node = cluster->find_node(standby.worker.node);
    node.set_conditions({.is_partitioned = true});
    cluster->run_for(200ms);
    ASSERT_TRUE(call_replica_node(match.primary, EndMatchRequest{match_id}).status.is_ok());
    cluster->run_for(1s);
    std::optional<Status> status;
    node.submit_control_request(IssueTokenRequest{match_id, "p"},
                                [&](const ControlResponse& response) { status = response.status; });
    cluster->run_for(heal_delay);
    node.set_conditions({.blocks_store = true});
    ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 6s));
    EXPECT_FALSE(status->is_ok()) << match_id;
    node.set_conditions({});
  }
}

TEST_F(StalePhaseTest, StandbyWithoutTheStoreAndItsPeersIssuesNoTokenAfterTheEnd) {
  start_cluster({.cluster = {.node_count = 7}});
  cluster->run_for(10s);
  const MatchSummary match = create_match("m");
  cluster->run_for(1s);
  for (const ReplicaEndpoint& member : {match.primary, match.standbys[0], get_witness()}) {
    cluster->find_node(member.worker.node).set_conditions({.is_partitioned_from_peers = true});
  }
  cluster->find_node(match.standbys[1].worker.node).set_conditions({.blocks_store = true});
  cluster->run_for(200ms);
  ASSERT_TRUE(call_replica_node(match.primary, EndMatchRequest{"m"}).status.is_ok());
  const Status status = call_replica_node(match.standbys[1], IssueTokenRequest{"m", "p"}).status;
  EXPECT_FALSE(status.is_ok());
}

TEST_F(StalePhaseTest, MajorityWithoutTheStoreIssuesNoTokenAfterTheEnd) {
  start_cluster({.cluster = {.node_count = 7}});
  cluster->run_for(10s);
  const MatchSummary match = create_match("m");
  cluster->run_for(1s);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    const std::string name = SimulatedNode::make_name(index);
    cluster->get_node(index).set_conditions(
        {.is_partitioned = name != match.primary.worker.node &&
                           name != match.standbys[0].worker.node &&
                           name != get_witness().worker.node});
  }
  cluster->run_for(200ms);
  ASSERT_TRUE(call_replica_node(match.primary, EndMatchRequest{"m"}).status.is_ok());
  const Status status = call_replica_node(match.standbys[1], IssueTokenRequest{"m", "p"}).status;
  EXPECT_FALSE(status.is_ok());
}

}  // namespace
}  // namespace tickwire::test
