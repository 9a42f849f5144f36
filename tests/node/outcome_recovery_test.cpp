// Matches that have lost all of their replicas, or a majority of their voters.
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

using OutcomeRecoveryTest = VotingTest;

TEST_F(OutcomeRecoveryTest, AbortsAtOnceAfterAPowerLossOfTheCluster) {
  play_match({.cluster = {.node_count = 6, .threads_per_node = 2}});
  restart_cluster_after_power_loss();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted, 2s));
  EXPECT_EQ(read_record().abort_cause, AbortCause::kQuorumLost);
  cluster->run_for(2s);
  EXPECT_THAT(expect_complete_archive().missing_nodes, testing::IsEmpty());
}

TEST_F(OutcomeRecoveryTest, ConfirmedGeneratedIdHasAnOutcomeAfterAnImmediatePowerLoss) {
  start_cluster({.cluster = {.node_count = 3}});
  cluster->run_for(1s);
  set_all_conditions({.blocks_store = true, .fsync_delay = 300ms});
  const std::string match_id =
      call<MatchStatus>(CreateMatchRequest{make_test_spec("")}).summary.match_id;
  restart_cluster_after_power_loss();
  set_all_conditions({});
  cluster->run_for(5s);
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{match_id}).summary.phase, MatchPhase::kAborted);
}

TEST_F(OutcomeRecoveryTest, NeedsNoStore) {
  start_match(/*node_count=*/5);
  cluster->run_for(15s);
  set_all_conditions({.blocks_store = true});
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  EXPECT_EQ(request_phase(0), MatchPhase::kAborted);
}

TEST_F(OutcomeRecoveryTest, AbortThatTheStoreLacksOutlivesARestartWithoutTheOtherVoters) {
  start_match(/*node_count=*/3);
  set_all_conditions({.blocks_store = true});
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  ASSERT_EQ(request_phase(0), MatchPhase::kAborted);
  stop_cluster();
  set_all_conditions({});
  cluster->get_node(0).restart();
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 5s));
}

TEST_F(OutcomeRecoveryTest, NoNodeAnswersUnresolvedAfterAnOutcomeThatTheStoreLacks) {
  start_match(/*node_count=*/4);
  const int node_index = find_uninvolved_node(match);
  apply_to_nodes(voters, &SimulatedNode::kill);
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 25s));
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
    return StoreRequestFault{.drops_request =
                                 std::holds_alternative<StoreReportMatches>(request) ||
                                 std::holds_alternative<StoreUploadCopies>(request) ||
                                 std::holds_alternative<StoreListStaleMatches>(request)};
  });
  apply_to_nodes(voters, &SimulatedNode::restart);
  cluster->run_for(10s);
  ASSERT_EQ(read_phase(), MatchPhase::kUnresolved);
  for (const int index :
       {get_node_index(voters.front()), get_node_index(voters.front()), node_index, node_index}) {
    EXPECT_EQ(request_phase(index), MatchPhase::kAborted);
    EXPECT_EQ(get_error(GetResultRequest{"m"}, index).get_code(), StatusCode::kUnavailable);
  }
}

// With one standby, the three witnesses are a quorum, but none of them proposes.
TEST_F(OutcomeRecoveryTest, AbortsAtOnceWhenEveryReplicaHasRestarted) {
  for (const int standby_count : {1, 2}) {
    start_match(/*node_count=*/5, standby_count);
    apply_to_nodes(get_replicas(), &SimulatedNode::lose_power);
    apply_to_nodes(get_replicas(), &SimulatedNode::restart);
    EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 1s));
  }
}

// The lost disks may have had the record of an end that clients have seen.
TEST_F(OutcomeRecoveryTest, MatchStaysUnresolvedIfItsReplicasRestartWithEmptyDisks) {
  start_match(/*node_count=*/5);
  apply_to_nodes(get_replicas(), &SimulatedNode::wipe_disk);
  apply_to_nodes(get_replicas(), &SimulatedNode::restart);
  cluster->run_for(2min);
  EXPECT_EQ(request_phase(0), MatchPhase::kUnresolved);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
}

TEST_F(OutcomeRecoveryTest, SilentReplicasLeaveTheMatchUnresolvedUntilAllHaveReported) {
  start_match(/*node_count=*/5);
  apply_to_nodes(get_replicas(), &SimulatedNode::kill);
  cluster->run_for(9500ms);
  EXPECT_EQ(read_phase(), MatchPhase::kRunning);
  for (const VoterEndpoint& replica : get_replicas()) {
    cluster->run_for(15s);
    EXPECT_EQ(request_phase(get_node_index(voters.back())), MatchPhase::kUnresolved);
    get_node(replica).restart();
  }
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 3s));
}

TEST_F(OutcomeRecoveryTest, NodeWithoutAVoterMarksTheMatchAsUnresolved) {
  start_match(/*node_count=*/4);
  apply_to_nodes(voters, &SimulatedNode::kill);
  const int node_index = find_uninvolved_node(match);
  EXPECT_EQ(get_error(GetMatchRequest{"m"}, node_index).get_code(), StatusCode::kUnavailable);
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 25s));
  EXPECT_EQ(request_phase(node_index), MatchPhase::kUnresolved);
  EXPECT_GT(count_events(NodeEventKind::kMatchUnresolved), 0);
}

TEST_F(OutcomeRecoveryTest, UnresolvedMatchResumesAndEndsIfItsVotersWereOnlyPaused) {
  start_match(/*node_count=*/5);
  const int node_index = get_node_index(voters.back());
  set_conditions(get_replicas(), {.is_paused = true});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 30s));
  set_all_conditions({});
  cluster->run_for(1s);
  EXPECT_EQ(request_phase(node_index), MatchPhase::kRunning);
  EXPECT_TRUE(wait_for_phase(MatchPhase::kRunning, 6s));
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(OutcomeRecoveryTest, UnresolvedMatchHasTheEndThatItsPartitionedVotersHaveDecided) {
  start_match(/*node_count=*/5);
  set_conditions(get_replicas(), {.is_partitioned = true});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 30s));
  call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(match.primary));
  restart_cluster_after_power_loss();
  set_all_conditions({});
  EXPECT_TRUE(wait_for_phase(MatchPhase::kEnded, 10s));
  EXPECT_EQ(count_events(NodeEventKind::kMatchAborted), 0);
}

TEST_F(OutcomeRecoveryTest, MinorityThatReleasesTicksIsNotStopped) {
  start_match(/*node_count=*/5);
  const SimulatedClient& player = join_match({"m", "alice"});
  const auto majority = std::span(voters).subspan(2);
  apply_to_nodes(majority, &SimulatedNode::kill);
  apply_to_nodes(majority, &SimulatedNode::restart);
  EXPECT_FALSE(wait_for_phase(MatchPhase::kUnresolved, 90s));
  const std::size_t event_count = player.get_events().size();
  cluster->run_for(2s);
  EXPECT_GT(player.get_events().size(), event_count);
}

TEST_F(OutcomeRecoveryTest, LastOfTwoVotersContinuesAfterTheOtherHasRestarted) {
  for (const std::size_t index : {0U, 1U}) {
    start_match(/*node_count=*/2, /*standby_count=*/1);
    get_node(voters[index]).kill();
    cluster->run_for(5s);
    get_node(voters[index]).restart();
    cluster->run_for(20s);
    call<AppliedTick>(EndMatchRequest{"m"});
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  }
}

TEST_F(OutcomeRecoveryTest, PowerLossAtAnyMomentOfTheEndChangesNoPublishedOutcome) {
  std::set<MatchPhase> outcomes;
  for (Duration delay = 0ms; delay < 60ms; delay += 1ms) {
    SCOPED_TRACE(to_milliseconds(delay));
    start_match(/*node_count=*/5);
    const Client& client = join_match({"m", "alice"}).get_client();
    set_all_conditions({.blocks_store = true, .fsync_delay = 8ms});
    bool is_end_confirmed = false;
    cluster->submit_request(0, EndMatchRequest{"m"}, [&](const ControlResponse& response) {
      is_end_confirmed = response.status.is_ok();
    });
    cluster->run_for(delay);
    restart_cluster_after_power_loss();
    set_all_conditions({});
    cluster->run_for(12s);
    const MatchPhase phase = read_phase();
    outcomes.insert(phase);
    if (is_end_confirmed || client.get_disconnect_reason() == DisconnectReason::kMatchEnded) {
      EXPECT_EQ(phase, MatchPhase::kEnded);
    }
    EXPECT_EQ(count_events(NodeEventKind::kMatchAborted) > 0, phase == MatchPhase::kAborted);
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(MatchPhase::kEnded, MatchPhase::kAborted));
}

}  // namespace
}  // namespace tickwire::test
