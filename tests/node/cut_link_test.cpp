// Backend requests at a node that reaches the store, but not every member of a healthy match.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class CutLinkTest : public ClusterTest {
 protected:
  CutLinkTest() {
    start_cluster({.cluster = {.node_count = 5}});
    match = create_match("m");
    node_index = find_uninvolved_node(match);
    join_match({"m", "player"});
  }

  SimulatedNode& get_node(const ReplicaEndpoint& member) {
    return cluster->find_node(member.worker.node);
  }

  void cut_link(const ReplicaEndpoint& member) {
    cluster->get_node(node_index).block_output_to(get_node(member));
    get_node(member).block_output_to(cluster->get_node(node_index));
  }

  void expect_all_requests_succeed() {
    EXPECT_TRUE(call<MatchStatus>(GetMatchRequest{"m"}, node_index).progress.has_value());
    call<IssuedToken>(IssueTokenRequest{"m", "other"}, node_index);
    call<EventPage>(ReadEventsRequest{"m"}, node_index);
    call<AppliedTick>(SendCommandRequest{"m", "hello"}, node_index);
    // A second execution of the kick would give kNotFound.
    call<AppliedTick>(KickPlayerRequest{"m", "player"}, node_index);
    call<AppliedTick>(EndMatchRequest{"m"}, node_index);
    call<MatchResult>(GetResultRequest{"m"}, node_index);
    EXPECT_TRUE(get_error(AcknowledgeResultRequest{"m"}, node_index).is_ok());
    EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 0);
  }

  MatchSummary match;
  int node_index = 0;
};

TEST_F(CutLinkTest, NodeWithoutALinkToThePrimaryAnswersEveryRequest) {
  cut_link(match.primary);
  expect_all_requests_succeed();
}

TEST_F(CutLinkTest, NodeThatReceivesNothingFromThePrimaryAnswersEveryRequest) {
  get_node(match.primary).block_output_to(cluster->get_node(node_index));
  expect_all_requests_succeed();
}

TEST_F(CutLinkTest, NodeThatReachesOnlyTheFirstStandbyAnswersEveryRequest) {
  cut_link(match.primary);
  cut_link(match.standbys.at(1));
  expect_all_requests_succeed();
}

TEST_F(CutLinkTest, NodeThatReachesOnlyTheSecondStandbyAnswersEveryRequest) {
  cut_link(match.primary);
  cut_link(match.standbys.at(0));
  expect_all_requests_succeed();
}

TEST_F(CutLinkTest, NodeWithACachedRouteAndBlockedOutputIssuesAToken) {
  call<IssuedToken>(IssueTokenRequest{"m", "first"}, node_index);
  cluster->get_node(node_index).block_output_to(get_node(match.primary));
  EXPECT_TRUE(get_error(IssueTokenRequest{"m", "second"}, node_index).is_ok());
}

class DistantReplicasTest : public CutLinkTest {
 protected:
  DistantReplicasTest() {
    delay_all_nodes(/*blocks_store=*/false);
    cluster->run_for(10s);
    match = call<MatchStatus>(GetMatchRequest{"m"}).summary;
    node_index = find_uninvolved_node(match);
  }

  void delay_all_nodes(bool blocks_store) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.blocks_store = blocks_store, .peer_delay = 55ms});
    }
  }
};

TEST_F(DistantReplicasTest, TokenIsIssuedThroughARelay) {
  cut_link(match.primary);
  EXPECT_TRUE(get_error(IssueTokenRequest{"m", "other"}, node_index).is_ok());
}

TEST_F(DistantReplicasTest, TokensAreIssuedDuringAStoreOutage) {
  call<IssuedToken>(IssueTokenRequest{"m", "other"}, node_index);
  delay_all_nodes(/*blocks_store=*/true);
  for (int index = 0; index < 10; ++index) {
    cluster->run_for(500ms);
    EXPECT_TRUE(get_error(IssueTokenRequest{"m", "other"}, node_index).is_ok());
  }
}

TEST_F(ClusterTest, RequestsSucceedIfTheRoundTripExceedsTheDefaultFailureTimeout) {
  start_cluster({.cluster = {.node_count = 5}, .simulation = {.failure_timeout_ms = 500}});
  const int node_index = find_uninvolved_node(create_match("m"));
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.peer_delay = 125ms});
  }
  cluster->run_for(10s);
  call<IssuedToken>(IssueTokenRequest{"m", "player"}, node_index);
  call<AppliedTick>(SendCommandRequest{"m", "hello"}, node_index);
}

TEST_F(CutLinkTest, NodeWithoutTheStoreAndThePrimaryReadsEvents) {
  SimulatedNode& node = cluster->get_node(node_index);
  node.kill();
  node.restart();  // Empties its cache of records.
  cluster->run_for(5s);
  cut_link(match.primary);
  node.set_conditions({.blocks_store = true});
  EXPECT_TRUE(get_error(ReadEventsRequest{"m"}, node_index).is_ok());
}

TEST_F(CutLinkTest, NodeThatReachesNoMemberIssuesAToken) {
  for (const ReplicaEndpoint& member :
       {match.primary, match.standbys.at(0), match.standbys.at(1)}) {
    cut_link(member);
  }
  const Status status = get_error(IssueTokenRequest{"m", "other"}, node_index);
  EXPECT_TRUE(status.is_ok());
}

TEST_F(CutLinkTest, NodeThatReachesNoCopyServesTheResult) {
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1s);
  for (const ReplicaEndpoint& member :
       {match.primary, match.standbys.at(0), match.standbys.at(1)}) {
    cut_link(member);
  }
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (index != node_index) {
      call<MatchResult>(GetResultRequest{"m"}, index);
    }
  }
  const StatusCode code = get_error(GetResultRequest{"m"}, node_index).get_code();
  ASSERT_THAT(code, testing::AnyOf(StatusCode::kOk, StatusCode::kUnavailable));
  EXPECT_EQ(code, StatusCode::kOk);
}

}  // namespace
}  // namespace tickwire::test
