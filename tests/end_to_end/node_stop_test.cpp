// The requests and the exit status of a node that is drained or cordoned.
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
                testing::ContainsRegex("archive_error[^\n]* 1 unacknowledged results"));
    EXPECT_THAT(*read_file(cluster->get_nodes()[node_index].log_file),
                testing::AllOf(testing::HasSubstr(R"("event":"node_failed")"),
                               testing::Not(testing::ContainsRegex("\n[^{]"))));
    cluster.reset();
  }

  void create_result() {
    create_match(0, "ended");
    call_api<AppliedTick>(0, EndMatchRequest{"ended"});
    call_api<MatchResult>(0, GetResultRequest{"ended"});
  }
};

TEST_F(NodeStopTest, CordonedNodeWithIdleWorkersAnswersEveryRequest) {
  start_cluster({.node_count = 3, .threads_per_node = 3});
  create_match(0, "m");
  ASSERT_THAT(run_api_command(0, {"cordon"}), exits_with(0));
  // The idle workers deregister when they have stopped.
  ASSERT_TRUE(wait_until(
      [&] { return call_api<WorkerPage>(1, ListWorkersRequest{}).workers.size() == 7; }));
  for (int count = 0; count < 6; ++count) {
    EXPECT_EQ(api->call(get_url(0), IssueTokenRequest{"m", "p"}).status.get_message(), "");
  }
}

TEST_F(NodeStopTest, CordonThatLeavesAResultBehindFails) {
  start_cluster({.node_count = 2});
  create_result();
  ASSERT_THAT(run_api_command(0, {"cordon"}), exits_with(0));
  expect_incomplete_stop(0);
}

TEST_F(NodeStopTest, DrainThatTimesOutReportsItsResults) {
  start_cluster({.node_count = 2, .node_arguments = {"--drain-timeout-s=2"}});
  create_result();
  create_match(0, "running");
  cluster->signal_node(0, SIGTERM);
  expect_incomplete_stop(0);
}

TEST_F(NodeStopTest, DrainOutlastsItsTimeoutWhileATransferProgresses) {
  start_cluster(
      {.node_count = 3, .enable_fault_injection = true, .node_arguments = {"--drain-timeout-s=5"}});
  MatchSpec spec = make_test_spec("m");
  spec.standby_count = 1;
  spec.allows_fault_injection = true;
  const MatchSummary match = call_api<MatchStatus>(0, CreateMatchRequest{spec}).summary;
  for (int storm = 0; storm < 16; ++storm) {
    call_api<AppliedTick>(0, SendCommandRequest{"m", make_event_storm_command(2500)});
  }
  call_api<AppliedTick>(0, EndMatchRequest{"m"});
  call_api<MatchResult>(0, GetResultRequest{"m"});
  const std::size_t holder_index = get_node_index(match.primary);
  const std::size_t target_index = 3 - holder_index - get_node_index(match.standbys.at(0));
  cluster->set_node_conditions(target_index, {.peer_delay = 250ms});

  const TimePoint start_time = read_monotonic_clock();
  cluster->signal_node(holder_index, SIGTERM);
  ASSERT_TRUE(wait_until([&] { return !cluster->is_node_running(holder_index); }));

  EXPECT_EQ(cluster->get_node_exit_status(holder_index), 0);
  EXPECT_GT(read_monotonic_clock() - start_time, 5s);
}

}  // namespace
}  // namespace tickwire::test
