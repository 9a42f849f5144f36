// Placements that crash more nodes than the documented limit.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using GameCrashKnownIssueTest = ClusterTest;

// The new primary crashes in the load of its reserve instance, which the CrashBudget omits.
TEST_F(GameCrashKnownIssueTest, DrainCostsAtMostTwoNodesIfTheLevelCrashesEverywhere) {
  game.create_match = [create_setup = game.create_match](const MatchInfo& info) {
    Result<MatchSetup> setup = create_setup(info);
    setup->is_deterministic = false;
    return setup;
  };
  start_cluster({.cluster = {.node_count = 8}});
  MatchSpec spec = make_test_spec("m");
  spec.standby_count = 1;
  const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  cluster->run_for(1s);
  int crash_count = 0;
  cluster->set_observer({.handle_crash = [&](int /*node_index*/) { ++crash_count; }});
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.crashes_game_load = true});
  }
  cluster->find_node(match.primary.worker.node).start_drain();
  cluster->run_for(20s);
  ASSERT_GT(crash_count, 0);
  expect_known_failure([&] { EXPECT_LE(crash_count, 2); });
}

}  // namespace
}  // namespace tickwire::test
