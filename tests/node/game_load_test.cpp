// Games whose create_match takes seconds, or fails on some nodes.
#include <fmt/core.h>

#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

constexpr Duration kLoadTime = 10s;

class GameLoadTest : public ClusterTest {
 protected:
  GameLoadTest() {
    game.create_match = [this, create_setup =
                                   game.create_match](const MatchInfo& info) -> Result<MatchSetup> {
      ++load_count;
      if (info.match_id == "no-such-map") {
        return Status(StatusCode::kInvalidArgument, "no map is named dust");
      }
      Result<MatchSetup> setup = create_setup(info);
      setup->is_deterministic = is_deterministic.value_or(setup->is_deterministic);
      if (adds_capacity) {
        setup->capacities[TypeId{0}] = 77;
      }
      return setup;
    };
  }

  void set_all_conditions(const NodeConditions& conditions) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions(conditions);
    }
  }

  void load_level_on_every_node() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      create_match(fmt::format("first-load-{}", index));
    }
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      call<AppliedTick>(EndMatchRequest{fmt::format("first-load-{}", index)});
    }
    load_count = 0;
  }

  void submit_creation(const std::string& match_id, int node_index = 0) {
    ++request_count;
    cluster->submit_request(
        node_index, CreateMatchRequest{make_test_spec(match_id)},
        [this](ControlResponse response) { responses.push_back(std::move(response)); });
  }

  bool wait_for_responses(Duration timeout) {
    return cluster->run_until([&] { return responses.size() == request_count; }, timeout);
  }

  MatchSummary get_summary(const std::string& match_id, int node_index = 0) {
    return call<MatchStatus>(GetMatchRequest{match_id}, node_index).summary;
  }

  // Later loads take `load_time`.
  MatchSummary start_match_with_one_standby(Duration load_time = kLoadTime) {
    players.clear();
    events.clear();
    start_cluster({.cluster = {.node_count = 5}});
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = 1;
    const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    join_match({"m", "alice"});
    cluster->run_for(2s);
    set_all_conditions({.extra_load_cost = load_time});
    return match;
  }

  // Runs the cluster for `duration`.
  Duration measure_longest_view_gap(Duration duration) {
    const Client& client = players.back().get_client();
    Duration longest_gap{};
    for (const TimePoint end_time = cluster->get_time() + duration;
         cluster->get_time() < end_time;) {
      const TimePoint start_time = cluster->get_time();
      const Tick tick = client.get_view().get_tick();
      cluster->run_until([&] { return client.get_view().get_tick() > tick; }, duration);
      longest_gap = std::max(longest_gap, cluster->get_time() - start_time);
    }
    return longest_gap;
  }

  // Runs for one second, and returns by how many ticks the last player's view has advanced.
  Tick measure_view_tick_rate() {
    const Client& client = players.back().get_client();
    const Tick start_tick = client.get_view().get_tick();
    cluster->run_for(1s);
    return client.get_view().get_tick() - start_tick;
  }

  std::optional<bool> is_deterministic;
  bool adds_capacity = false;
  int load_count = 0;
  std::size_t request_count = 0;
  std::vector<ControlResponse> responses;
};

TEST_F(GameLoadTest, AllReplicasLoadConcurrentlyWhileAnotherMatchPlays) {
  start_cluster({.cluster = {.node_count = 3}});
  create_match("running");
  const Client& client = join_match({"running", "alice"}).get_client();
  const Tick first_tick = client.get_view().get_tick();
  const TimePoint start_time = cluster->get_time();
  const auto count_missing_ticks = [&] {
    return 60 * to_seconds(cluster->get_time() - start_time) -
           static_cast<double>(client.get_view().get_tick() - first_tick);
  };
  set_all_conditions({.extra_load_cost = kLoadTime});

  submit_creation("slow");
  EXPECT_FALSE(wait_for_responses(kLoadTime));
  EXPECT_LE(count_missing_ticks(), 5);
  ASSERT_TRUE(wait_for_responses(500ms));
  cluster->run_for(kLoadTime);
  EXPECT_TRUE(responses[0].status.is_ok()) << responses[0].status.get_message();
  EXPECT_EQ(get_summary("slow").standbys.size(), 2U);
  EXPECT_LE(count_missing_ticks(), 5);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 0);
  EXPECT_TRUE(join_match({"slow", "bob"}).get_client().has_view());
}

TEST_F(GameLoadTest, SlowLoadThatFailsEverywhereGivesThePrimarysError) {
  start_cluster({.cluster = {.node_count = 3}});
  set_all_conditions({.extra_load_cost = kLoadTime});
  submit_creation("no-such-map");
  ASSERT_TRUE(wait_for_responses(3 * kLoadTime + 1s));
  EXPECT_THAT(responses[0].status, is_error(StatusCode::kInvalidArgument, "no map is named dust"));
  EXPECT_LE(load_count, 9);
}

TEST_F(GameLoadTest, StandbysThatLoadFasterThanThePrimaryWaitForIt) {
  start_cluster({.cluster = {.node_count = 3}});
  set_all_conditions({.extra_load_cost = 5 * kLoadTime});
  submit_creation("slow");
  cluster->run_for(100ms);
  set_all_conditions({});
  ASSERT_TRUE(wait_for_responses(5 * kLoadTime + 200ms));
  EXPECT_EQ(get_summary("slow").standbys.size(), 2U);
  EXPECT_EQ(load_count, 3);
}

TEST_F(GameLoadTest, ChangeToInputFramesLoadsNoFurtherGame) {
  is_deterministic = true;
  start_cluster({.cluster = {.node_count = 3}});
  create_match("m");
  cluster->run_for(5s);
  EXPECT_EQ(load_count, 3);
}

TEST_F(GameLoadTest, RepeatedRequestsWaitForOneLoad) {
  start_cluster({.cluster = {.node_count = 5}});
  load_level_on_every_node();
  set_all_conditions({.extra_load_cost = kLoadTime});
  for (int node_index = 0; node_index < 5; ++node_index) {
    submit_creation("slow", node_index);
    cluster->run_for(1s);
  }
  ASSERT_TRUE(wait_for_responses(kLoadTime + 6s));
  for (const ControlResponse& response : responses) {
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
  }
  EXPECT_EQ(load_count, 3);
}

TEST_F(GameLoadTest, BurstOnAFreshClusterWaitsForTheFirstLoads) {
  start_cluster({.cluster = {.node_count = 3}});
  set_all_conditions({.extra_load_cost = kLoadTime});
  for (int index = 0; index < 12; ++index) {
    submit_creation(fmt::format("m{}", index), index % 3);
  }
  ASSERT_TRUE(wait_for_responses(4 * kLoadTime + 2s));
  for (const ControlResponse& response : responses) {
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
  }
}

TEST_F(GameLoadTest, BurstOfTheLongestLoadsSucceeds) {
  start_cluster({.cluster = {.node_count = 3}});
  set_all_conditions({.extra_load_cost = kMaxGameLoadTime - 1s});
  for (int index = 0; index < 12; ++index) {
    submit_creation(fmt::format("m{}", index), index % 3);
  }
  ASSERT_TRUE(wait_for_responses(4 * kMaxGameLoadTime));
  for (const ControlResponse& response : responses) {
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
  }
}

TEST_F(GameLoadTest, BurstOfAKnownLevelTakesFourLoadTimes) {
  start_cluster({.cluster = {.node_count = 3}});
  load_level_on_every_node();
  set_all_conditions({.extra_load_cost = kLoadTime});
  for (int index = 0; index < 12; ++index) {
    submit_creation(fmt::format("m{}", index), index % 3);
  }
  ASSERT_TRUE(wait_for_responses(4 * kLoadTime + 2s));
  for (const ControlResponse& response : responses) {
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
  }
}

class CreationTimeTest : public GameLoadTest {
 protected:
  void expect_burst_within(int load_time_count) {
    set_all_conditions({.extra_load_cost = kLoadTime});
    for (int index = 0; index < 12; ++index) {
      submit_creation(fmt::format("m{}", index), index % 3);
    }
    const bool is_answered = wait_for_responses(load_time_count * kLoadTime + 2s);
    for (const ControlResponse& response : responses) {
      EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
    }
    EXPECT_TRUE(is_answered);
  }
};

TEST_F(CreationTimeTest, BurstOnAFreshClusterTakesThreeLoadTimes) {
  start_cluster({.cluster = {.node_count = 3}});
  expect_burst_within(3);
}

TEST_F(CreationTimeTest, BurstOfAKnownLevelTakesTwoLoadTimes) {
  start_cluster({.cluster = {.node_count = 3}});
  load_level_on_every_node();
  expect_burst_within(2);
}

TEST_F(GameLoadTest, CreationSurvivesTheLossOfEachLoadingNode) {
  for (int victim = 1; victim < 5; ++victim) {
    start_cluster({.cluster = {.node_count = 5}});
    load_level_on_every_node();
    set_all_conditions({.extra_load_cost = kLoadTime});
    submit_creation("slow");
    cluster->run_for(kLoadTime / 2);
    cluster->get_node(victim).kill();
    ASSERT_TRUE(wait_for_responses(2 * kLoadTime + 4s)) << victim;
    EXPECT_TRUE(responses.back().status.is_ok()) << responses.back().status.get_message();
    EXPECT_EQ(get_summary("slow").standbys.size(), 2U);
  }
}

TEST_F(GameLoadTest, CreationOfANewLevelSurvivesTheLossOfEachLoadingNode) {
  // The first kill is during the primary's load, and the second during the standbys'.
  for (const Duration kill_delay : {kLoadTime / 2, kLoadTime + 100ms}) {
    for (int victim = 1; victim < 5; ++victim) {
      SCOPED_TRACE(fmt::format("node {} after {} ms", victim, to_milliseconds(kill_delay)));
      start_cluster({.cluster = {.node_count = 5}});
      set_all_conditions({.extra_load_cost = kLoadTime});
      submit_creation("slow");
      cluster->run_for(kill_delay);
      cluster->get_node(victim).kill();
      ASSERT_TRUE(wait_for_responses(2 * kLoadTime + 4s));
      EXPECT_TRUE(responses.back().status.is_ok()) << responses.back().status.get_message();
      EXPECT_EQ(get_summary("slow").standbys.size(), 2U);
    }
  }
}

TEST_F(GameLoadTest, MatchPlaysWhileItsReplacementStandbyLoads) {
  start_cluster({.cluster = {.node_count = 5}});
  const MatchSummary match = create_match("m");
  const int api_node = find_uninvolved_node(match);
  const Client& client = join_match({"m", "alice"}).get_client();
  set_all_conditions({.extra_load_cost = kLoadTime});
  const Tick first_tick = client.get_view().get_tick();

  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(kLoadTime - 1s);
  EXPECT_GE(client.get_view().get_tick() - first_tick, 535U);
  EXPECT_EQ(get_summary("m", api_node).standbys.size(), 1U);
  cluster->run_for(2s);
  EXPECT_EQ(get_summary("m", api_node).standbys.size(), 2U);
  EXPECT_EQ(count_events(NodeEventKind::kStandbySeeded), 3);
}

TEST_F(GameLoadTest, MatchPlaysAndSavesWhileItsOnlyStandbyLoads) {
  for (const int variant : {0, 1, 2, 3}) {
    SCOPED_TRACE(variant);
    const bool kills_primary = variant % 2 == 0;
    is_deterministic = variant < 2;  // Its standby keeps input frames until it has loaded.
    const MatchSummary match = start_match_with_one_standby();
    const int api_node = find_uninvolved_node(match);
    cluster->find_node((kills_primary ? match.primary : match.standbys[0]).worker.node).kill();
    EXPECT_LT(measure_longest_view_gap(kLoadTime - 1s), 250ms);
    const MatchStatus status = call<MatchStatus>(GetMatchRequest{"m"}, api_node);
    EXPECT_GT(status.progress->saved_tick + 60, status.progress->replicated_tick);

    EXPECT_LT(measure_longest_view_gap(2s), 100ms);
    EXPECT_GT(measure_view_tick_rate(), 50U);
    EXPECT_EQ(count_events(NodeEventKind::kStandbySeeded), 2);
    cluster->find_node(status.summary.primary.worker.node).kill();
    EXPECT_LT(measure_longest_view_gap(2s), 250ms);
    EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
  }
}

TEST_F(GameLoadTest, StandbyThatLosesItsPrimaryDuringItsLoadTakesOverAfterwards) {
  const MatchSummary match = start_match_with_one_standby(kLoadTime + 3s);
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(1s);
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(kLoadTime + 3s);
  EXPECT_LT(measure_longest_view_gap(1s), 100ms)
      << to_string(players.back().get_client().get_disconnect_reason());
  EXPECT_GT(measure_view_tick_rate(), 50U);
}

TEST_F(GameLoadTest, MatchEndsWhileItsOnlyStandbyLoads) {
  const MatchSummary match = start_match_with_one_standby();
  const int api_node = find_uninvolved_node(match);
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(2s);
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}, api_node).tick;
  cluster->run_for(1s);
  cluster->find_node(match.primary.worker.node).kill();
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}, api_node).last_tick, last_tick);
}

// The standby never has an instance of the game, and the other copy of the events is destroyed.
TEST_F(GameLoadTest, EventsSurviveOnAStandbyWhoseLoadFailsAfterThePrimaryIsLost) {
  for (const bool uses_input_frames : {false, true}) {
    SCOPED_TRACE(uses_input_frames);
    is_deterministic = uses_input_frames;
    const MatchSummary match = start_match_with_one_standby();
    const int api_node = find_uninvolved_node(match);
    set_all_conditions({.fails_game_load = true, .extra_load_cost = 3s});
    cluster->find_node(match.standbys[0].worker.node).kill();
    cluster->run_for(1s);
    const Tick event_tick = call<AppliedTick>(SendCommandRequest{"m", "emit"}, api_node).tick;
    cluster->run_for(200ms);
    const auto saved_events = call<EventPage>(ReadEventsRequest{"m", 1}, api_node).events;
    ASSERT_GE(saved_events.back().event.tick, event_tick);
    cluster->find_node(match.primary.worker.node).wipe_disk();
    cluster->run_for(40s);

    EXPECT_EQ(get_summary("m", api_node).phase, MatchPhase::kAborted);
    EXPECT_GE(call<EventPage>(ReadEventsRequest{"m", 1}, api_node).events.size(),
              saved_events.size());
  }
}

TEST_F(GameLoadTest, OnlyStandbyWhoseLoadFailsLateIsReplacedOnAnotherNode) {
  const MatchSummary match = start_match_with_one_standby(/*load_time=*/1s);
  const int api_node = find_uninvolved_node(match);
  set_all_conditions({.fails_game_load = true, .extra_load_cost = 1s});
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(500ms);
  const std::string failing_node = get_summary("m", api_node).standbys.at(0).worker.node;
  set_all_conditions({.extra_load_cost = 1s});
  EXPECT_LT(measure_longest_view_gap(3s), 250ms);
  EXPECT_EQ(count_events(NodeEventKind::kGameLoadFailed), 1);
  EXPECT_NE(get_summary("m", api_node).standbys.at(0).worker.node, failing_node);
}

TEST_F(GameLoadTest, MatchSavesEventsWhileNoNodeCanLoadAndIsProtectedSoonAfterTheRepair) {
  for (const bool uses_input_frames : {false, true}) {
    is_deterministic = uses_input_frames;
    const MatchSummary match = start_match_with_one_standby();
    const int api_node = find_uninvolved_node(match);
    set_all_conditions({.fails_game_load = true, .extra_load_cost = 50ms});
    cluster->find_node(match.standbys[0].worker.node).kill();
    cluster->run_for(1s);
    for (int second = 0; second < 5; ++second) {
      EXPECT_LT(measure_longest_view_gap(1s), 250ms);
      const MatchProgress progress = *call<MatchStatus>(GetMatchRequest{"m"}, api_node).progress;
      EXPECT_GT(progress.saved_tick + 20, progress.replicated_tick);
    }
    set_all_conditions({});
    cluster->run_for(2s);
    cluster->find_node(match.primary.worker.node).kill();
    EXPECT_LT(measure_longest_view_gap(2s), 1500ms);
    EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 1);
  }
}

TEST_F(GameLoadTest, StandbyWhoseGameHasOtherCapacitiesIsNotListed) {
  start_cluster({.cluster = {.node_count = 4}});
  const MatchSummary match = create_match("m");
  adds_capacity = true;
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(1s);
  EXPECT_GT(count_events(NodeEventKind::kStandbyDiverged), 0);
  EXPECT_EQ(get_summary("m", find_uninvolved_node(match)).standbys.size(), 1U);
}

TEST_F(GameLoadTest, SlowRestoreDelaysOnlyItsOwnMatchAndCausesNoFurtherFailover) {
  constexpr Duration kRestoreTime = 1500ms;
  is_deterministic = false;
  start_cluster({.cluster = {.node_count = 3}, .costs = {.game_restore = kRestoreTime}});
  const MatchSummary match = create_match("m0");
  const Client& client = join_match({"m0", "alice"}).get_client();
  for (const std::string match_id : {"m1", "m2"}) {
    ASSERT_NE(create_match(match_id).primary.worker.node, match.primary.worker.node);
  }
  const Client& other_client = join_match({"m1", "bob"}).get_client();
  join_match({"m2", "carol"});
  cluster->run_for(1s);
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(50ms);
  const Tick tick = client.get_view().get_tick();
  const Tick other_tick = other_client.get_view().get_tick();
  EXPECT_LT(measure_longest_view_gap(kRestoreTime), 50ms);
  EXPECT_GE(other_client.get_view().get_tick(), other_tick + 88);
  EXPECT_EQ(client.get_view().get_tick(), tick);
  cluster->run_for(200ms);
  EXPECT_GT(client.get_view().get_tick(), tick + 90);
  cluster->run_for(5s);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 1);
}

TEST_F(GameLoadTest, MatchSurvivesTheLossOfAPrimaryDuringItsRestore) {
  is_deterministic = false;
  start_cluster({.cluster = {.node_count = 4}, .costs = {.game_restore = 500ms}});
  const MatchSummary match = create_match("m");
  const int api_node = find_uninvolved_node(match);
  join_match({"m", "alice"});
  cluster->run_for(1s);
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(300ms);
  ASSERT_EQ(count_events(NodeEventKind::kPrimaryChanged), 1);
  SimulatedNode& node = cluster->find_node(get_summary("m", api_node).primary.worker.node);
  node.set_conditions({.is_paused = true});
  cluster->run_for(1s);
  node.set_conditions({});
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 2);
  EXPECT_LT(measure_longest_view_gap(1s), 50ms);
}

TEST_F(GameLoadTest, NodeThatCannotLoadIsReportedAndAvoided) {
  start_cluster({.cluster = {.node_count = 4, .threads_per_node = 2}});
  std::vector<int> failed_nodes;
  cluster->set_observer({.handle_event = [&](int node_index, const NodeEvent& event) {
    if (event.kind == NodeEventKind::kGameLoadFailed) {
      EXPECT_EQ(event.detail, kInjectedLoadError);
      failed_nodes.push_back(node_index);
    }
  }});
  cluster->get_node(2).set_conditions({.fails_game_load = true});
  for (int index = 0; index < 10; ++index) {
    const MatchSummary match = create_match(fmt::format("m{}", index));
    EXPECT_EQ(match.standbys.size(), 2U);
    EXPECT_EQ(find_uninvolved_node(match), 2);
  }
  EXPECT_THAT(failed_nodes, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(2)));
}

TEST_F(GameLoadTest, MatchGetsItsSecondStandbyOnceTheNodeIsRepaired) {
  start_cluster({.cluster = {.node_count = 3}});
  cluster->get_node(2).set_conditions({.fails_game_load = true});
  EXPECT_EQ(create_match("m").standbys.size(), 1U);
  cluster->run_for(10s);
  EXPECT_LE(count_events(NodeEventKind::kGameLoadFailed), 2);
  cluster->get_node(2).set_conditions({});
  cluster->run_for(21s);
  EXPECT_EQ(get_summary("m").standbys.size(), 2U);
}

TEST_F(GameLoadTest, MatchIsProtectedSoonAfterItsLastNodeIsRepaired) {
  start_cluster({.cluster = {.node_count = 3}});
  cluster->get_node(2).set_conditions({.fails_game_load = true});
  const MatchSummary match = create_match("m");
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(3s);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 1);
  const auto list_ready_standby_nodes = [&] {
    return call<MatchStatus>(GetMatchRequest{"m"}, 2).progress.value().ready_standby_nodes.value();
  };
  EXPECT_THAT(list_ready_standby_nodes(), testing::IsEmpty());
  cluster->get_node(2).set_conditions({});
  cluster->run_for(1500ms);
  EXPECT_THAT(list_ready_standby_nodes(), testing::ElementsAre("node-2"));
}

TEST_F(GameLoadTest, FailedReloadOfAFormerPrimaryIsNotADivergence) {
  start_cluster({.cluster = {.node_count = 4}});
  SimulatedNode& primary = cluster->find_node(create_match("m").primary.worker.node);
  primary.set_conditions({.fails_game_load = true});
  primary.start_drain();
  ASSERT_TRUE(cluster->run_until([&] { return !primary.is_running(); }, 10s));
  EXPECT_EQ(count_events(NodeEventKind::kGameLoadFailed), 1);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
}

TEST_F(GameLoadTest, ErrorOnEveryNodeReachesTheBackend) {
  start_cluster({.cluster = {.node_count = 8}});
  EXPECT_THAT(get_error(CreateMatchRequest{make_test_spec("no-such-map")}),
              is_error(StatusCode::kInvalidArgument, "no map is named dust"));
  EXPECT_LE(load_count, 15);
}

TEST_F(GameLoadTest, ErrorOnEveryStandbyReachesTheBackend) {
  start_cluster({.cluster = {.node_count = 3}});
  set_all_conditions({.fails_game_load = true});
  cluster->get_node(1).set_conditions({});
  EXPECT_THAT(get_error(CreateMatchRequest{make_test_spec("m")}),
              is_error(StatusCode::kUnavailable, kInjectedLoadError));
}

TEST_F(GameLoadTest, LoadThatNeverReturnsMovesToAnotherNode) {
  start_cluster({.cluster = {.node_count = 4}});
  cluster->get_node(2).set_conditions({.extra_load_cost = 1h});
  for (int index = 0; index < 4; ++index) {
    submit_creation(fmt::format("m{}", index));
  }
  ASSERT_TRUE(wait_for_responses(kMaxCreationTime + 1s));
  for (const ControlResponse& response : responses) {
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
  }
  EXPECT_GT(count_events(NodeEventKind::kGameLoadFailed), 0);
}

}  // namespace
}  // namespace tickwire::test
