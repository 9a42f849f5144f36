// A primary that works off a backlog sends its ticks faster than their schedule.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

using PrimaryCatchUpTest = ClusterTest;

// The client must not take the catch-up for a drift of its clock.
TEST_F(PrimaryCatchUpTest, ClientGetsTheFullRateAfterThePrimaryHasCaughtUp) {
  start_cluster({.cluster = {.node_count = 1}, .is_standalone = true});
  create_match("m");
  SimulatedClient& player = join_match({"m", "alice"});
  player.set_input_source([] { return Input(); });
  const auto run_with_conditions = [&](const NodeConditions& conditions, Duration duration) {
    cluster->get_node(0).set_conditions(conditions);
    cluster->run_for(duration);
  };
  const auto get_view_count = [&] {
    return player.get_client().get_stats(cluster->get_time()).view_count;
  };
  run_with_conditions({.extra_tick_cost = 14ms}, 4s);
  run_with_conditions({.is_paused = true}, 1800ms);
  run_with_conditions({.extra_tick_cost = 14ms}, 7s);
  run_with_conditions({}, 2s);
  ASSERT_EQ(player.get_client().get_state(), ConnectionState::kConnected);
  const std::uint64_t initial_count = get_view_count();
  cluster->run_for(3s);
  EXPECT_GT(get_view_count() - initial_count, 3 * 55U);
}

}  // namespace
}  // namespace tickwire::test
