// The requests and the exit status of a node that is drained or cordoned.
#include "local_cluster/local_postgres.h"
#include "support/cluster_fixture.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

class NodeStopTest : public ClusterTest {
 protected:
  void expect_incomplete_stop(std::size_t node_index) {
    ASSERT_TRUE(wait_until([&] { return !cluster->is_node_running(node_index); }));
    EXPECT_EQ(cluster->get_node_exit_status(node_index), 3);
    EXPECT_THAT(*read_file(cluster->get_nodes()[node_index].log_file),
                testing::ContainsRegex("archive_error[^\n]* 1 outbox files"));
    EXPECT_THAT(*read_file(cluster->get_nodes()[node_index].log_file),
                testing::AllOf(testing::HasSubstr(R"("event":"node_failed")"),
                               testing::Not(testing::ContainsRegex("\n[^{]"))));
    cluster.reset();
  }

  // Returns once node 0 has a result that the store lacks.
  void end_match_without_store() {
    create_match(0, "ended");
    cluster->signal_store_member(0, SIGKILL);
    call_api<AppliedTick>(0, EndMatchRequest{"ended"});
  }
};

TEST_F(NodeStopTest, CordonedNodeWithIdleWorkersAnswersEveryRequest) {
  start_cluster({.node_count = 3, .threads_per_node = 3});
  create_match(0, "m");
  ASSERT_THAT(run_api_command(0, {"cordon"}), exits_with(0));
  std::this_thread::sleep_for(2s);  // The idle workers stop within this time.
  for (int count = 0; count < 6; ++count) {
    EXPECT_EQ(api->call(get_url(0), IssueTokenRequest{"m", "p"}).status.get_message(), "");
  }
}

TEST_F(NodeStopTest, UncordonedNodeTakesMatchesOnItsIdleWorkersAndCanStopAgain) {
  start_cluster({.node_count = 3,
                 .threads_per_node = 2,
                 .node_arguments = {"--drain-timeout-s=1", "--api-drain-delay-s=0",
                                    "--network-match-kbit-s=500000"}});
  create_match(0, "m");
  ASSERT_THAT(run_api_command(0, {"cordon"}), exits_with(0, "cordoned; free match slots: 0"));
  std::this_thread::sleep_for(2s);  // The idle worker stops within this time.
  ASSERT_THAT(run_api_command(0, {"uncordon"}), exits_with(0));
  ASSERT_THAT(run_api_command(0, {"uncordon"}), exits_with(0));
  ASSERT_TRUE(cluster->wait_until_node_ready(0).is_ok());
  call_api<AppliedTick>(0, EndMatchRequest{"m"});
  std::this_thread::sleep_for(2s);  // A cordoned node would now exit.
  CommandResult status;
  EXPECT_TRUE(wait_until([&] {
    status = run_api_command(0, {"status", "--node"});
    return testing::Value(status, exits_with(0, "is ready; free match slots: 1\n"));
  })) << status.output;
  const WorkerPage page = call_api<WorkerPage>(1, ListWorkersRequest());
  EXPECT_EQ(std::ranges::count_if(page.workers,
                                  [](const WorkerStatus& worker) {
                                    return worker.health && worker.health->stats.spare_capacity > 0;
                                  }),
            6);
  EXPECT_EQ(create_match(1, "later").standbys.size(), 2U);

  ASSERT_THAT(run_api_command(0, {"cordon"}), exits_with(0));
  std::this_thread::sleep_for(2s);
  ASSERT_TRUE(cluster->is_node_running(0));
  call_api<AppliedTick>(1, EndMatchRequest{"later"});
  call_api<MatchResult>(1, GetResultRequest{"later"});
  ASSERT_TRUE(wait_until([&] { return !cluster->is_node_running(0); }));
}

TEST_F(NodeStopTest, DrainCannotBeUncordoned) {
  start_cluster({.node_count = 2});
  create_match(0, "m");
  ASSERT_THAT(run_api_command(0, {"drain"}), exits_with(0));
  EXPECT_THAT(run_api_command(0, {"uncordon"}), exits_with(1, "the node is draining"));
}

TEST_F(NodeStopTest, RollingRestartOntoAnotherBuildLetsTheOldMatchesFinish) {
  start_cluster(
      {.node_count = 3, .node_arguments = {"--drain-timeout-s=3", "--api-drain-delay-s=0"}});
  create_match(0, "old");
  const TestPlayer player(issue_token(0, "old", "p"));
  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(cluster->add_node(kNextTestServer).is_ok());
    cluster->signal_node(index, SIGTERM);
  }
  // The match needs a primary and one standby, so any one of the three may exit.
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::count_if(cluster->get_nodes(), [](const LocalNode& node) {
             return read_file(node.log_file)->find("drain_extended") != std::string::npos;
           }) >= 2;
  }));
  EXPECT_EQ(create_match(3, "new").standbys.size(), 2U);
  ASSERT_TRUE(player.wait_for_progress());
  call_api<AppliedTick>(3, EndMatchRequest{"old"});
  EXPECT_EQ(player.wait_for_disconnect(), DisconnectReason::kMatchEnded);
  EXPECT_THAT(run_api_command(3, {"match", "result", "old"}), exits_with(0, "joins=1"));
  call_api<std::monostate>(3, AcknowledgeResultRequest{"old"});
  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(wait_until([&] { return !cluster->is_node_running(index); }));
    EXPECT_EQ(cluster->get_node_exit_status(index), 0);
  }
}

TEST_F(NodeStopTest, DrainedNodeAnswersUntilALoadBalancerCanHaveRemovedIt) {
  start_cluster(
      {.node_count = 1, .node_arguments = {"--api-drain-delay-s=5", "--drain-timeout-s=2"}});
  const TimePoint probe_time = read_monotonic_clock();
  ASSERT_EQ(http.call({.url = get_url(0) + "/readyz"}).status_code, 200);
  cluster->signal_node(0, SIGTERM);

  ASSERT_TRUE(
      wait_until([&] { return !api->call(get_url(0), ListMatchesRequest{}).status.is_ok(); }));
  EXPECT_GE(read_monotonic_clock() - probe_time, 5s);
  ASSERT_TRUE(wait_until([&] { return !cluster->is_node_running(0); }));
  EXPECT_EQ(cluster->get_node_exit_status(0), 0);
}

TEST_F(NodeStopTest, CordonThatLeavesAResultBehindFails) {
  start_cluster({.node_count = 2, .node_arguments = {"--drain-timeout-s=2"}});
  end_match_without_store();
  ASSERT_THAT(run_api_command(0, {"cordon"}), exits_with(0));
  expect_incomplete_stop(0);
}

TEST_F(NodeStopTest, DrainThatTimesOutReportsItsResults) {
  start_cluster({.node_count = 2, .node_arguments = {"--drain-timeout-s=2"}});
  create_match(0, "running");
  end_match_without_store();
  cluster->signal_node(0, SIGTERM);
  expect_incomplete_stop(0);
}

TEST_F(NodeStopTest, DrainOutlastsItsTimeoutWhileAnUploadProgresses) {
  start_cluster(
      {.node_count = 3, .enable_fault_injection = true, .node_arguments = {"--drain-timeout-s=5"}});
  MatchSpec spec = make_test_spec("m");
  spec.standby_count = 1;
  spec.allows_fault_injection = true;
  const MatchSummary match = call_api<MatchStatus>(0, CreateMatchRequest{spec}).summary;
  for (int storm = 0; storm < 16; ++storm) {
    call_api<AppliedTick>(0, SendCommandRequest{"m", make_event_storm_command(2500)});
  }
  // Each page of events takes the store 250 ms.
  for (const char* sql :
       {"CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN "
        "PERFORM pg_sleep(0.25); RETURN NEW; END'",
        "CREATE TRIGGER delay_page BEFORE INSERT ON tickwire_event_pages FOR EACH ROW "
        "EXECUTE FUNCTION delay_row()"}) {
    ASSERT_EQ(cluster->get_postgres().query_member(0, sql).get_status().get_message(), "");
  }
  call_api<AppliedTick>(0, EndMatchRequest{"m"});
  const std::size_t holder_index = get_node_index(match.primary);

  const TimePoint start_time = read_monotonic_clock();
  cluster->signal_node(holder_index, SIGTERM);
  ASSERT_TRUE(wait_until([&] { return !cluster->is_node_running(holder_index); }));

  EXPECT_EQ(cluster->get_node_exit_status(holder_index), 0);
  EXPECT_GT(read_monotonic_clock() - start_time, 5s);
}

}  // namespace
}  // namespace tickwire::test
