// Nodes that reach the store, but only some of the other nodes.
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

class PeerPartitionTest : public VotingTest {
 protected:
  void start_playing(int node_count) {
    start_match(node_count);
    join_match({"m", "player"});
  }

  // Two machines without a replica reach only each other and the store.
  void partition_minority() {
    for (int index = 0, count = 0; count < 2; ++index) {
      if (std::ranges::count(get_replicas(), index, get_node_index) == 0) {
        cluster->get_node(index).set_conditions({.is_partitioned_from_peers = true});
        ++count;
      }
    }
  }

  void expect_minority_to_be_unavailable() {
    for (const VoterEndpoint& replica : get_replicas().first(2)) {
      for (const ControlRequest& request :
           std::vector<ControlRequest>{GetMatchRequest{"m"}, IssueTokenRequest{"m", "p"},
                                       SendCommandRequest{"m", make_event_storm_command(1)}}) {
        EXPECT_EQ(get_error(request, get_node_index(replica)).get_code(), StatusCode::kUnavailable);
      }
    }
  }

  // The standby that receives the request waits until the minority must have stopped (rule L8).
  void abort_in_majority() {
    const int node_index = get_node_index(match.standbys.at(1));
    EXPECT_EQ(get_error(AbortMatchRequest{"m"}, node_index).get_code(), StatusCode::kUnavailable);
    cluster->run_for(6s);
    call<AppliedTick>(AbortMatchRequest{"m"}, node_index);
  }

  void expect_match_to_play() {
    const std::size_t event_count = players.back().get_events().size();
    cluster->run_for(2s);
    EXPECT_GT(players.back().get_events().size(), event_count);
    EXPECT_EQ(read_phase(), MatchPhase::kRunning);
  }
};

TEST_F(PeerPartitionTest, PartitionedMinorityAbortsNoHealthyMatch) {
  start_playing(7);
  partition_minority();
  cluster->run_for(1min);
  expect_match_to_play();
  EXPECT_EQ(read_record().term, 1U);
  EXPECT_EQ(count_events(NodeEventKind::kMatchUnresolved), 0);
}

TEST_F(PeerPartitionTest, IsolatedNodeDoesNotReportAHealthyMatchAsUnresolved) {
  start_playing(7);
  set_conditions(get_replicas(), {.blocks_store = true});
  get_node(voters.back()).set_conditions({.is_partitioned_from_peers = true});
  EXPECT_FALSE(wait_for_phase(MatchPhase::kUnresolved, 3min));
  EXPECT_EQ(get_error(GetMatchRequest{"m"}, get_node_index(voters.back())).get_code(),
            StatusCode::kUnavailable);
}

TEST_F(PeerPartitionTest, MatchWithoutALiveReplicaIsUnresolvedDuringAPartition) {
  start_playing(7);
  partition_minority();
  apply_to_nodes(get_replicas(), &SimulatedNode::kill);
  EXPECT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 20s));
}

TEST_F(PeerPartitionTest, IsolatedStandbyAbortsNoMatchThatPlays) {
  start_playing(3);
  get_node(match.primary).set_conditions({.blocks_store = true});
  get_node(match.standbys.at(1)).set_conditions({.is_partitioned_from_peers = true});
  cluster->run_for(3min);
  expect_match_to_play();
  EXPECT_EQ(count_events(NodeEventKind::kMatchUnresolved), 0);
}

TEST_F(PeerPartitionTest, MatchResumesAfterAllLinksBetweenItsReplicasHaveFailed) {
  start_playing(3);
  get_node(match.primary).set_conditions({.is_partitioned_from_peers = true});
  get_node(match.standbys.at(0)).set_conditions({.is_paused = true});
  cluster->run_for(30s);
  set_all_conditions({});
  cluster->run_for(2s);
  expect_match_to_play();
}

TEST_F(PeerPartitionTest, MatchWhoseReplicasCannotSendIsNotAborted) {
  start_playing(5);
  set_conditions(get_replicas(), {.egress_kbit_s = 0.001});
  cluster->run_for(30s);
  EXPECT_FALSE(read_record().is_final());
}

// The primary and one standby release ticks until shortly before the other three voters abort.
TEST_F(PeerPartitionTest, MinorityGivesNoAnswerOfARunningMatchAfterTheAbort) {
  start_playing(5);
  set_conditions(get_replicas().first(2), {.is_partitioned_from_peers = true});
  cluster->run_for(6s);
  expect_match_to_play();
  // Without the store, the minority cannot learn the outcome.
  set_conditions(get_replicas().first(2),
                 {.is_partitioned_from_peers = true, .blocks_store = true});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted, 10s));
  expect_minority_to_be_unavailable();
}

TEST_F(PeerPartitionTest, MinorityLearnsTheAbortFromTheStore) {
  start_playing(5);
  set_conditions(get_replicas().first(2), {.is_partitioned_from_peers = true});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted, 15s));
  EXPECT_EQ(request_phase(get_node_index(match.primary)), MatchPhase::kAborted);
  cluster->run_for(5s);
  EXPECT_EQ(players.back().get_client().get_disconnect_reason(), DisconnectReason::kMatchFailed);
}

TEST_F(PeerPartitionTest, MinorityIssuesNoTokenAfterARequestedAbort) {
  start_playing(5);
  set_conditions(get_replicas().first(2), {.is_partitioned_from_peers = true});
  cluster->run_for(500ms);
  abort_in_majority();
  const Status status = get_error(IssueTokenRequest{"m", "p"}, get_node_index(match.primary));
  EXPECT_FALSE(status.is_ok());
}

class RequestedAbortInPartitionTest : public PeerPartitionTest,
                                      public testing::WithParamInterface<ControlRequest> {};

// The minority still releases ticks during the first request. The second follows the abort.
TEST_P(RequestedAbortInPartitionTest, MinorityDoesNotConfirmTheRequest) {
  start_playing(5);
  set_conditions(get_replicas().first(2),
                 {.is_partitioned_from_peers = true, .blocks_store = true});
  const std::size_t event_count = players.back().get_events().size();
  EXPECT_EQ(get_error(GetParam(), get_node_index(match.primary)).get_code(),
            StatusCode::kUnavailable);
  EXPECT_GT(players.back().get_events().size(), event_count);
  std::ignore = get_error(AbortMatchRequest{"m"}, get_node_index(match.standbys.at(1)));
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted, 5s));
  const std::size_t final_event_count = players.back().get_events().size();
  EXPECT_EQ(get_error(GetParam(), get_node_index(match.primary)).get_code(),
            StatusCode::kUnavailable);
  EXPECT_EQ(players.back().get_events().size(), final_event_count);
}

INSTANTIATE_TEST_SUITE_P(Requests, RequestedAbortInPartitionTest,
                         testing::Values(GetMatchRequest{"m"}, IssueTokenRequest{"m", "p"},
                                         SendCommandRequest{"m", make_event_storm_command(1)},
                                         KickPlayerRequest{"m", "player"}, ReadEventsRequest{"m"}),
                         [](const auto& test) { return std::to_string(test.param.index()); });

// No disk has the abort, so the restarted voters cannot tell whether they had decided one.
TEST_F(PeerPartitionTest, MinorityGivesNoAnswerAfterTheMajorityHasAbortedAndRestarted) {
  start_playing(5);
  set_conditions(get_replicas().first(2),
                 {.is_partitioned_from_peers = true, .blocks_store = true});
  const auto majority = std::span(voters).subspan(2);
  set_conditions(majority, {.blocks_store = true, .fsync_delay = 1min});
  ASSERT_TRUE(cluster->run_until([&] { return cluster->get_record("m").config.is_final(); }, 12s));
  apply_to_nodes(majority, &SimulatedNode::lose_power);
  set_all_conditions({});
  apply_to_nodes(majority, &SimulatedNode::restart);
  cluster->run_for(2s);
  expect_minority_to_be_unavailable();
}

// The majority has heard of no release since before the partition, so rule L6 lets it abort early.
TEST_F(PeerPartitionTest, MinorityGivesNoAnswerAfterTheAbortOfAMatchThatHadStalled) {
  start_playing(5);
  get_node(match.primary).set_conditions({.is_partitioned_from_peers = true});
  get_node(match.standbys.at(0)).set_conditions({.is_paused = true});
  cluster->run_for(8s);
  set_conditions(get_replicas().first(2),
                 {.is_partitioned_from_peers = true, .blocks_store = true});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted, 4s));
  expect_minority_to_be_unavailable();
}

TEST_F(PeerPartitionTest, MatchThatWaitsForAnIsolatedReplicaIsAborted) {
  for (const std::size_t isolated_index : {0U, 1U}) {
    start_match(/*node_count=*/5);
    get_node(voters[isolated_index]).set_conditions({.is_partitioned_from_peers = true});
    get_node(voters[1 - isolated_index]).kill();
    EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 90s));
  }
}

TEST_F(PeerPartitionTest, MatchWhoseStandbysAreSeparatedIsUnresolvedWhileOthersPlay) {
  start_match(/*node_count=*/5);
  get_node(match.standbys[0]).set_conditions({.is_partitioned_from_peers = true});
  cluster->get_node(find_uninvolved_node(match))
      .set_conditions({.is_partitioned_from_peers = true});
  get_node(match.primary).kill();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (cluster->get_node(index).is_running()) {
      MatchSpec spec = make_test_spec(fmt::format("other-{}", index));
      spec.standby_count = 1;
      call<MatchStatus>(CreateMatchRequest{spec}, index);
    }
  }
  cluster->run_for(2min);
  // Each side has two of the five voters.
  EXPECT_EQ(read_phase(), MatchPhase::kUnresolved);
  set_all_conditions({});
  get_node(match.primary).restart();
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted));
}

}  // namespace
}  // namespace tickwire::test
