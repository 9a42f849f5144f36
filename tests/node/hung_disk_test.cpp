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

}  // namespace
}  // namespace tickwire::test
