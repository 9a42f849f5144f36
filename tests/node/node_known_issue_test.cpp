// A hanging disk, whose effects on a node lack a bound.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using NodeKnownIssueTest = ClusterTest;

// Unsaved events would cause a handover, so the match has none.
TEST_F(NodeKnownIssueTest, NodeWhoseDiskHangsHandsOverItsPrimary) {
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
  expect_known_failure([&] { EXPECT_NE(config.primary.worker.node, node); });
}

}  // namespace
}  // namespace tickwire::test
