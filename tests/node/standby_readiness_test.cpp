// Standbys that are listed but cannot take over yet, or not any more.
#include "node/cluster_fixture.h"
#include "node/diverging_game.h"

namespace tickwire::test {
namespace {

class StandbyReadinessTest : public ClusterTest {
 protected:
  void disable_determinism() {
    game.create_match = [create_setup = game.create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create_setup(info);
      setup->is_deterministic = false;
      return setup;
    };
  }

  MatchSummary create_match_with_one_standby() {
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = 1;
    return call<MatchStatus>(CreateMatchRequest{spec}).summary;
  }

  void set_load_time(Duration load_time) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.extra_load_cost = load_time});
    }
  }

  // Returns whether the last player's view advances within 500 ms after the death of `node`.
  bool kill_and_wait_for_view(const std::string& node) {
    const Client& client = players.back().get_client();
    cluster->find_node(node).kill();
    cluster->run_for(60ms);
    const Tick tick = client.get_view().get_tick();
    return cluster->run_until([&] { return client.get_view().get_tick() > tick; }, 440ms);
  }

  std::size_t count_unprotected_matches(const std::string& node) {
    return cluster->find_node(node).get_worker_stats().unprotected_match_count;
  }
};

TEST_F(StandbyReadinessTest, SlowRestoreForInputFramesIsNotLag) {
  start_cluster({.cluster = {.node_count = 5}, .costs = {.game_restore = 4s}});
  const MatchSummary match = create_match("m");
  join_match({"m", "alice"});
  cluster->run_for(10s);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyRemoved), 0);
  EXPECT_TRUE(kill_and_wait_for_view(match.primary.worker.node));
}

TEST_F(StandbyReadinessTest, SpareDisplacesADrainingStandbyOnlyAfterItsRestore) {
  start_cluster({.cluster = {.node_count = 5}, .costs = {.game_restore = 3s}});
  const MatchSummary match = create_match_with_one_standby();
  cluster->run_for(6s);
  cluster->find_node(match.standbys[0].worker.node).start_drain();
  cluster->run_for(2900ms);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyRemoved), 0);
  cluster->run_for(2s);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyRemoved), 1);
}

TEST_F(StandbyReadinessTest, DivergedStandbysAreReplacedIfTheFullStateIsTooLarge) {
  game = make_test_game<LargeSaveGame>();
  start_cluster({.cluster = {.node_count = 3}});
  const MatchSummary match = create_match("m");
  join_match({"m", "alice"});
  cluster->run_for(200ms);
  call<AppliedTick>(SendCommandRequest{"m", "diverge"});
  cluster->run_for(3s);
  ASSERT_EQ(count_events(NodeEventKind::kStandbyDiverged), 2);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyRemoved), 2);
  EXPECT_TRUE(kill_and_wait_for_view(match.primary.worker.node));
}

TEST_F(StandbyReadinessTest, MatchIsUnprotectedWhileItsOnlyStandbyLoads) {
  start_cluster({.cluster = {.node_count = 4}});
  const MatchSummary match = create_match_with_one_standby();
  set_load_time(3s);
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(2s);
  ASSERT_EQ(count_events(NodeEventKind::kStandbyRemoved), 1);
  EXPECT_EQ(count_unprotected_matches(match.primary.worker.node), 1U);
  cluster->run_for(2s);
  EXPECT_EQ(count_unprotected_matches(match.primary.worker.node), 0U);
}

TEST_F(StandbyReadinessTest, FormerPrimaryCanTakeOverRightAfterItsHandover) {
  disable_determinism();
  start_cluster({.cluster = {.node_count = 4}});
  const MatchSummary match = create_match_with_one_standby();
  join_match({"m", "alice"});
  cluster->run_for(1s);
  set_load_time(6s);
  SimulatedNode& first_primary = cluster->find_node(match.primary.worker.node);
  first_primary.set_conditions({.blocks_client_output = true, .extra_load_cost = 6s});
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kPrimaryChanged) == 1; }, 3s));
  first_primary.set_conditions({.extra_load_cost = 6s});
  cluster->run_for(500ms);
  EXPECT_TRUE(kill_and_wait_for_view(match.standbys[0].worker.node));
}

TEST_F(StandbyReadinessTest, StatusTellsALoadingStandbyFromAReadyOne) {
  start_cluster({.cluster = {.node_count = 4}});
  const MatchSummary match = create_match_with_one_standby();
  const int api_node = find_uninvolved_node(match);
  const auto read_status = [&] { return call<MatchStatus>(GetMatchRequest{"m"}, api_node); };
  set_load_time(3s);
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(2s);
  ASSERT_EQ(count_unprotected_matches(match.primary.worker.node), 1U);
  const MatchStatus loading_status = read_status();
  ASSERT_EQ(loading_status.summary.standbys.size(), 1U);
  EXPECT_EQ(loading_status.progress.value().ready_standby_nodes, std::vector<std::string>());
  cluster->run_for(2s);
  ASSERT_EQ(count_unprotected_matches(match.primary.worker.node), 0U);
  EXPECT_EQ(read_status().progress.value().ready_standby_nodes,
            std::vector{loading_status.summary.standbys[0].worker.node});
}

}  // namespace
}  // namespace tickwire::test
