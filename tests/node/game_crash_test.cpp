// A game that crashes its process in create_match or restore.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class GameCrashTest : public ClusterTest {
 protected:
  GameCrashTest() { start_cluster({.cluster = {.node_count = 8}}); }

  void set_all_conditions(const NodeConditions& conditions) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions(conditions);
    }
  }

  int count_stopped_nodes() {
    int count = 0;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      count += cluster->get_node(index).is_running() ? 0 : 1;
    }
    return count;
  }

  void expect_steady_ticks(Duration duration) {
    Tick tick = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      cluster->run_for(250ms);
      const Tick previous_tick = std::exchange(tick, get_status().progress.value().replicated_tick);
      ASSERT_GT(tick, previous_tick) << "after " << to_seconds(elapsed) << " s";
    }
  }

  MatchSummary get_summary() { return get_status().summary; }

  MatchStatus get_status() {
    int index = 0;
    while (!cluster->get_node(index).is_running()) {
      ++index;
    }
    return call<MatchStatus>(GetMatchRequest{"m"}, index);
  }
};

TEST_F(GameCrashTest, LevelThatStartsToCrashCostsNoNodeAndTheMatchPlaysOn) {
  const MatchSummary match = create_match("m");
  set_all_conditions({.crashes_game_load = true});
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(40s);
  EXPECT_EQ(count_stopped_nodes(), 1);
  // Each of the five machines without a replica is tried every 20 s.
  EXPECT_THAT(count_events(NodeEventKind::kGameCrashed),
              testing::AllOf(testing::Gt(0), testing::Le(5 * 3)));
  EXPECT_EQ(get_summary().phase, MatchPhase::kRunning);
  EXPECT_EQ(get_summary().standbys.size(), 1U);
}

TEST_F(GameCrashTest, LastStandbyTakesOverOnceTheLevelLoadsAgain) {
  const MatchSummary match = create_match("m");
  set_all_conditions({.crashes_game_load = true});
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(2s);
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(12s);
  set_all_conditions({});
  cluster->run_for(2s);
  EXPECT_EQ(count_stopped_nodes(), 2);
  EXPECT_EQ(get_summary().phase, MatchPhase::kRunning);
  EXPECT_GT(get_summary().term, match.term);
}

TEST_F(GameCrashTest, CrashOfOneNodeDoesNotKeepTheMatchFromItsStandby) {
  const MatchSummary match = create_match("m");
  set_all_conditions({.crashes_game_load = true});
  cluster->find_node(match.standbys[0].worker.node).kill();
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kGameCrashed) > 0; }, 1s));
  set_all_conditions({});
  cluster->run_for(2s);
  EXPECT_EQ(count_stopped_nodes(), 1);
  EXPECT_EQ(get_summary().standbys.size(), 2U);
}

TEST_F(GameCrashTest, CrashesWithASuccessfulLoadBetweenThemDoNotAddUp) {
  create_match("m");
  for (int round = 0; round < 2; ++round) {
    events.clear();
    set_all_conditions({.crashes_game_load = true});
    cluster->find_node(get_summary().standbys.at(0).worker.node).kill();
    ASSERT_TRUE(
        cluster->run_until([&] { return count_events(NodeEventKind::kGameCrashed) > 0; }, 1s));
    set_all_conditions({});
    cluster->run_for(3s);
    EXPECT_EQ(get_summary().standbys.size(), 2U);
  }
}

TEST_F(GameCrashTest, CrashInTheLoadOfAReserveInstanceDoesNotAbortTheMatch) {
  cluster.reset();
  game.create_match = [create_setup = game.create_match](const MatchInfo& info) {
    Result<MatchSetup> setup = create_setup(info);
    setup->is_deterministic = false;
    return setup;
  };
  start_cluster({.cluster = {.node_count = 4}});
  MatchSpec spec = make_test_spec("m");
  spec.standby_count = 1;
  const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  cluster->run_for(1s);
  cluster->find_node(match.standbys[0].worker.node).set_conditions({.crashes_game_load = true});
  cluster->find_node(match.primary.worker.node).start_drain();
  cluster->run_for(12s);
  ASSERT_GT(count_events(NodeEventKind::kGameCrashed), 0);
  EXPECT_EQ(get_summary().phase, MatchPhase::kRunning);
}

TEST_F(GameCrashTest, RestoreThatCrashesEverywhereAbortsTheMatchOnlyAtAFailover) {
  set_all_conditions({.crashes_game_restore = true});
  create_match("m");  // Its standbys restore the game when it changes to input frames.
  cluster->run_for(4s);
  EXPECT_GT(count_events(NodeEventKind::kGameCrashed), 0);
  ASSERT_EQ(get_summary().phase, MatchPhase::kRunning);
  cluster->find_node(get_summary().primary.worker.node).kill();
  cluster->run_for(4s);
  EXPECT_EQ(count_stopped_nodes(), 1);
  EXPECT_EQ(get_summary().end_reason,
            "the game crashed 3 times in a row: the game's process was ended by SIGSEGV");
}

TEST_F(GameCrashTest, CreationWithSettingsThatLoadedBeforeCostsNoNode) {
  for (int index = 0; index < 2 * cluster->get_node_count(); ++index) {
    create_match("earlier-" + std::to_string(index));
  }
  for (int index = 0; index < 2 * cluster->get_node_count(); ++index) {
    call<AppliedTick>(EndMatchRequest{"earlier-" + std::to_string(index)});
  }
  set_all_conditions({.crashes_game_load = true});
  EXPECT_THAT(get_error(CreateMatchRequest{make_test_spec("m")}),
              is_error(StatusCode::kInternal, "the game's process was ended by SIGSEGV"));
  cluster->run_for(5s);
  EXPECT_EQ(count_stopped_nodes(), 0);
}

TEST_F(GameCrashTest, CreationWhoseSlowLoadsCrashCostsNoNode) {
  set_all_conditions({.crashes_game_load = true, .extra_load_cost = 2s});
  cluster->get_node(0).set_conditions({.fails_game_load = true});
  Status status;
  cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                          [&](const ControlResponse& response) { status = response.status; });
  cluster->run_for(60s);
  EXPECT_THAT(status.get_message(), testing::HasSubstr("the game failed to load on node"));
  EXPECT_GT(count_events(NodeEventKind::kGameCrashed), 0);
  EXPECT_EQ(count_stopped_nodes(), 0);
}

TEST_F(GameCrashTest, DrainCostsNoOtherNodeIfTheLevelCrashesEverywhere) {
  cluster.reset();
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
  set_all_conditions({.crashes_game_load = true});
  cluster->find_node(match.primary.worker.node).start_drain();
  cluster->run_for(20s);
  ASSERT_GT(count_events(NodeEventKind::kGameCrashed), 0);
  EXPECT_LE(count_stopped_nodes(), 1);  // The drained one.
}

TEST_F(GameCrashTest, CrashOfACreationIsReportedByANodeThatKeepsRunning) {
  std::vector<int> reporting_nodes;
  cluster->set_observer({.handle_event = [&](int node_index, const NodeEvent& event) {
    if (event.kind == NodeEventKind::kGameCrashed && event.match_id == "m") {
      reporting_nodes.push_back(node_index);
    }
  }});
  set_all_conditions({.crashes_game_load = true});
  ASSERT_FALSE(get_error(CreateMatchRequest{make_test_spec("m")}).is_ok());
  cluster->run_for(1s);
  EXPECT_TRUE(std::ranges::any_of(
      reporting_nodes, [&](int node_index) { return cluster->get_node(node_index).is_running(); }));
}

TEST_F(GameCrashTest, LastStandbyTakesOverAlthoughTheLevelCrashesInEveryNewLoad) {
  const MatchSummary match = create_match("m");
  set_all_conditions({.crashes_game_load = true});
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(2s);
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(1s);
  EXPECT_GT(get_summary().term, match.term);
  expect_steady_ticks(12s);
}

TEST_F(GameCrashTest, PrimaryReplacesItsLastStandbyAlthoughTheLevelCrashesInEveryNewLoad) {
  const MatchSummary match = create_match("m");
  set_all_conditions({.crashes_game_load = true});
  for (const ReplicaEndpoint& standby : match.standbys) {
    cluster->find_node(standby.worker.node).kill();
    cluster->run_for(2s);
  }
  expect_steady_ticks(12s);
  set_all_conditions({});
  cluster->run_for(3s);
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(1s);
  EXPECT_GT(get_summary().term, match.term);
}

// The injected error has the code kNotFound.
TEST_F(GameCrashTest, CreationErrorDoesNotNameTheStore) {
  set_all_conditions({.fails_game_load = true});
  const std::string message = get_error(CreateMatchRequest{make_test_spec("m")}).get_message();
  ASSERT_THAT(message, testing::HasSubstr("the game failed to load on node"));
  EXPECT_THAT(message, testing::Not(testing::HasSubstr("store")));
}

}  // namespace
}  // namespace tickwire::test
