// What clients and the backend learn about an aborted match.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

using AbortFrameTest = ResultTest;

TEST_F(AbortFrameTest, ClientGetsTheLastSavedEventsIfThePrimaryFailsAfterAnException) {
  play_match();
  // The first player is in the audience of every event.
  SimulatedClient& player = join_match({"m", "player"});
  cluster->run_for(1s);
  SimulatedNode& primary = get_node(match.primary);
  const int node_index = get_node_index(match.primary);
  call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(2500)}, node_index);
  primary.submit_control_request(SendCommandRequest{"m", "throw"}, [](const ControlResponse&) {});
  ASSERT_TRUE(cluster->run_until([&] { return read_record().phase == MatchPhase::kAborted; }, 1s));
  primary.set_conditions({.is_paused = true});
  cluster->run_for(5s);
  ASSERT_EQ(player.get_client().get_disconnect_reason(), DisconnectReason::kMatchAborted);
  primary.set_conditions({});
  cluster->run_for(5s);

  const Tick saved_tick = call<MatchResult>(GetResultRequest{"m"}).saved_tick;
  ASSERT_FALSE(player.get_events().empty());
  const EventPage page = read_page(player.get_events().back().sequence + 1, node_index);
  EXPECT_TRUE(page.events.empty() || page.events.front().event.tick > saved_tick);
}

TEST_F(AbortFrameTest, SuccessorCompletesTheAbortOfAFailedPrimary) {
  for (const int standby_count : {1, 2}) {
    SCOPED_TRACE(standby_count);
    players.clear();
    start_cluster({.cluster = {.node_count = 6}});
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    SimulatedClient& player = join_match({"m", "player"});
    for (const ReplicaEndpoint& member : get_members(read_record())) {
      get_node(member).set_conditions({.fsync_delay = 100ms});
    }
    cluster->run_for(1s);
    cluster->submit_request(get_node_index(match.primary), SendCommandRequest{"m", "throw"},
                            [](const ControlResponse&) {});
    cluster->run_for(40ms);
    ASSERT_EQ(read_record().phase, MatchPhase::kRunning);
    get_node(match.primary).kill();
    cluster->run_for(10s);

    EXPECT_EQ(read_record().abort_cause, AbortCause::kGameError);
    EXPECT_EQ(player.get_client().get_disconnect_reason(), DisconnectReason::kMatchAborted);
    const int node_index = find_uninvolved_node(match);
    const auto result = call<MatchResult>(GetResultRequest{"m"}, node_index);
    EXPECT_THAT(result.end_reason, testing::HasSubstr("asked the test game to throw"));
    EXPECT_FALSE(result.may_lack_events);
    ASSERT_FALSE(player.get_events().empty());
    EXPECT_THAT(read_page(player.get_events().back().sequence + 1, node_index).events,
                testing::IsEmpty());
  }
}

TEST_F(AbortFrameTest, RequestAbortsAMatchThatHasNoMachineForAStandby) {
  for (const bool kills_primary : {false, true}) {
    SCOPED_TRACE(kills_primary);
    players.clear();
    start_cluster({.cluster = {.node_count = 2, .witness_node_count = 1}});
    match = create_match("m");
    SimulatedClient& player = join_match({"m", "player"});
    cluster->run_for(1s);
    get_node(kills_primary ? match.primary : match.standbys.at(0)).kill();
    cluster->run_for(2s);
    ASSERT_EQ(read_record().phase, MatchPhase::kRunning);

    call<AppliedTick>(AbortMatchRequest{"m", "no standby"}, 2);
    EXPECT_EQ(read_record().abort_cause, AbortCause::kRequested);
    EXPECT_THAT(read_record().end_reason, testing::EndsWith("no standby"));
    cluster->run_for(1s);
    const Tick saved_tick = call<MatchResult>(GetResultRequest{"m"}, 2).saved_tick;
    const auto page =
        call<EventPage>(ReadEventsRequest{"m", player.get_events().back().sequence + 1}, 2);
    const bool lacks_saved_event =
        !page.events.empty() && page.events.front().event.tick <= saved_tick;
    EXPECT_EQ(player.get_client().get_disconnect_reason(), kills_primary && lacks_saved_event
                                                               ? DisconnectReason::kMatchFailed
                                                               : DisconnectReason::kMatchAborted);
  }
}

// The spare loses power before the first fsync of its voter's entry.
TEST_F(AbortFrameTest, MissingNodesNamesNoRunningNodeThatHasLostItsSeed) {
  play_match({.cluster = {.node_count = 4}});
  SimulatedNode& spare = cluster->get_node(find_uninvolved_node(match));
  spare.set_conditions({.fsync_delay = 5s});
  get_node(match.standbys.at(0)).kill();
  ASSERT_TRUE(cluster->run_until(
      [&] {
        const MatchConfig config = read_record();
        return config.standbys.size() == 2 && !config.has_member(match.standbys.at(0).id);
      },
      3s));
  stop_cluster();
  spare.set_conditions({});
  restart_cluster_after_power_loss();
  cluster->run_for(1min);

  EXPECT_EQ(read_page(live_events.size(), 0).events.at(0).event, live_events.back());
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  EXPECT_EQ(result.missing_event_count, 0U);
  EXPECT_EQ(result.phase, MatchPhase::kAborted);
  EXPECT_THAT(result.missing_nodes, testing::IsEmpty());
}

}  // namespace
}  // namespace tickwire::test
