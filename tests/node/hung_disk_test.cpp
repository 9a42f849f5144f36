// A node whose fsyncs do not return.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using HungDiskTest = ClusterTest;

// Unsaved events would cause a handover, so the match has none.
TEST_F(HungDiskTest, NodeWhoseDiskHangsHandsOverItsPrimary) {
  start_cluster({.cluster = {.node_count = 4}});
  MatchSpec spec = make_test_spec("m");
  spec.parameters["event_interval_ticks"] = 0.0;
  const std::string node = call<MatchStatus>(CreateMatchRequest{spec}).summary.primary.worker.node;
  join_match({"m", "alice"});
  cluster->run_for(2s);
  cluster->find_node(node).set_conditions({.fsync_delay = 1h});
  cluster->run_for(30s);
  const MatchConfig config = cluster->get_record("m").config;
  ASSERT_EQ(config.phase, MatchPhase::kRunning);
  EXPECT_NE(config.primary.worker.node, node);
  for (const std::string match_id : {"m", "a", "b", "c"}) {
    if (match_id != "m") {
      call<MatchStatus>(CreateMatchRequest{make_test_spec(match_id)});
    }
    for (const ReplicaEndpoint& member : get_members(cluster->get_record(match_id).config)) {
      EXPECT_NE(member.worker.node, node) << match_id;
    }
  }
}

using HungDiskKnownIssueTest = ClusterTest;

// Each frame of a replica waits in the node's memory until the disk takes it.
TEST_F(HungDiskKnownIssueTest, NodeStopsQueueingFramesIfNoOtherMachineCanTakeItsReplica) {
  start_cluster({.cluster = {.node_count = 2}});
  const std::string node =
      call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}).summary.primary.worker.node;
  join_match({"m", "alice"});
  cluster->find_node(node).set_conditions({.fsync_delay = 1h});
  cluster->run_for(60s);
  const MatchConfig config = cluster->get_record("m").config;
  ASSERT_EQ(config.phase, MatchPhase::kRunning);
  expect_known_failure([&] {
    for (const ReplicaEndpoint& member : get_members(config)) {
      EXPECT_NE(member.worker.node, node);
    }
  });
}

TEST_F(HungDiskKnownIssueTest, StallOfAllDisksMovesNoMatch) {
  start_cluster({.cluster = {.node_count = 4}});
  create_match("m");
  join_match({"m", "alice"});
  cluster->run_for(2s);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.fsync_delay = 8s});
  }
  cluster->run_for(20s);
  const MatchConfig config = cluster->get_record("m").config;
  ASSERT_EQ(config.phase, MatchPhase::kRunning);
  expect_known_failure([&] { EXPECT_EQ(config.term, 1); });
}

TEST_F(HungDiskKnownIssueTest, InputsAreAcknowledgedWhileTheDiskOfTheOnlyStandbyHangs) {
  for (const int node_count : {2, 4}) {
    SCOPED_TRACE(node_count);
    players.clear();
    start_cluster({.cluster = {.node_count = node_count}});
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = 1;
    spec.parameters["event_interval_ticks"] = 0.0;
    const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    Random random(1);
    SimulatedClient& player = join_match({"m", "alice"});
    player.set_input_source([&] { return draw_test_input(random); });
    const auto count_unacknowledged_inputs = [&] {
      return player.get_client()
          .get_stats(cluster->get_time())
          .connection.unacknowledged_input_count;
    };
    constexpr std::size_t kInputsInTwoSeconds = 120;
    cluster->run_for(3s);
    ASSERT_LT(count_unacknowledged_inputs(), kInputsInTwoSeconds);
    cluster->find_node(match.standbys.at(0).worker.node).set_conditions({.fsync_delay = 1h});
    cluster->run_for(3s);
    expect_known_failure([&] { EXPECT_LT(count_unacknowledged_inputs(), kInputsInTwoSeconds); });
  }
}

}  // namespace
}  // namespace tickwire::test
