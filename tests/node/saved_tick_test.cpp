// Clients, event pages and results agree on which events of a match are saved.
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

class SavedTickTest : public VotingTest {
 protected:
  void SetUp() override { start_playing(3); }

  void start_playing(int node_count, int witness_count = 0) {
    start_cluster({.cluster = {.node_count = node_count, .witness_node_count = witness_count}});
    MatchSpec spec = make_test_spec("m");
    spec.parameters["event_interval_ticks"] = 1.0;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    player = &join_match({"m", "player"});  // The first player is in the audience of every event.
    cluster->run_for(1s);
  }

  // Returns the sequence of the last event through the result's saved_tick.
  EventSequence find_last_saved_event(int node_index) {
    const auto result = call<MatchResult>(GetResultRequest{"m"}, node_index);
    const auto page = call<EventPage>(
        ReadEventsRequest{.match_id = "m", .result_revision = result.result_revision}, node_index);
    return std::ranges::count_if(page.events, [&](const SavedEvent& saved) {
      return saved.event.tick <= result.saved_tick;
    });
  }

  SimulatedClient* player = nullptr;
};

TEST_F(SavedTickTest, ResultOfAStandbyCoversTheEventsThatThePrimaryHasDelivered) {
  set_member_conditions({.fsync_delay = 50ms});
  get_node(match.primary).set_conditions({.blocks_store = true, .fsync_delay = 50ms});
  cluster->run_for(300ms);
  const int node_index = get_node_index(match.standbys[0]);
  call<AppliedTick>(AbortMatchRequest{"m"}, node_index);
  cluster->run_for(2s);
  EXPECT_EQ(find_last_saved_event(node_index), player->get_events().back().sequence);
}

TEST_F(SavedTickTest, StandbyDeliversTheSavedEventsOfAnAbortedMatch) {
  set_member_conditions({.fsync_delay = 50ms});
  cluster->run_for(300ms);
  get_node(match.primary).set_conditions({.blocks_client_output = true, .fsync_delay = 50ms});
  call<AppliedTick>(AbortMatchRequest{"m"});
  cluster->run_for(3s);
  EXPECT_EQ(player->get_client().get_disconnect_reason(), DisconnectReason::kMatchAborted);
  EXPECT_EQ(player->get_events().back().sequence, read_page(1, 0).events.size());
}

// The standbys resume, and fsync the last ticks while the abort is being decided.
TEST_F(SavedTickTest, EventsThatAreUnsavedWhenThePrimaryProposesTheAbortStayUnsaved) {
  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).set_conditions({.is_paused = true});
  }
  cluster->run_for(2s);
  cluster->submit_request(get_node_index(match.primary), AbortMatchRequest{"m"},
                          [](const ControlResponse&) {});
  cluster->run_for(1500ms);
  set_member_conditions({});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted));
  cluster->run_for(3s);
  EXPECT_EQ(player->get_client().get_disconnect_reason(), DisconnectReason::kMatchAborted);
  EXPECT_EQ(find_last_saved_event(0), player->get_events().back().sequence);
  EXPECT_GT(read_page(1, 0).events.size(), player->get_events().back().sequence);
}

TEST_F(SavedTickTest, ResultCoversTheDeliveredEventsAfterAPowerLoss) {
  const Tick tick = call<AppliedTick>(SendCommandRequest{"m", "emit"}).tick;
  restart_cluster_after_power_loss();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted));
  cluster->run_for(5s);
  EXPECT_GE(call<MatchResult>(GetResultRequest{"m"}).saved_tick, tick);
  EXPECT_GE(find_last_saved_event(0), player->get_events().back().sequence);
}

TEST_F(SavedTickTest, UnresolvedMatchServesNoEventThatItReplacesAfterResuming) {
  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).set_conditions({.is_partitioned = true});
  }
  cluster->run_for(1500ms);
  get_node(match.primary).kill();
  get_node(match.primary).restart();
  cluster->run_for(40s);
  const int node_index = get_node_index(match.primary);
  const EventPage page = read_page(1, node_index);
  const auto result = call<MatchResult>(GetResultRequest{"m"}, node_index);
  ASSERT_EQ(result.phase, MatchPhase::kUnresolved);
  ASSERT_GT(result.last_tick, result.saved_tick);
  ASSERT_THAT(page.events, testing::Not(testing::IsEmpty()));
  EXPECT_LE(page.events.back().event.tick, result.saved_tick);
  EXPECT_FALSE(page.is_last_page);
}

TEST_F(SavedTickTest, AbortDuringAFailoverReturnsTheLastTickAndHasACompleteResult) {
  for (const Duration delay : {0ms, 50ms, 500ms}) {
    players.clear();
    // Without a machine for a new standby, the takeover cannot finish before the abort.
    start_playing(/*node_count=*/2, /*witness_count=*/1);
    const int node_index = get_node_index(match.standbys[0]);
    const Tick command_tick = call<AppliedTick>(SendCommandRequest{"m", "emit"}).tick;
    get_node(match.primary).kill();
    cluster->run_for(delay);
    EXPECT_GE(call<AppliedTick>(AbortMatchRequest{"m"}, node_index).tick, command_tick);
    cluster->run_for(3s);
    ASSERT_EQ(read_record().primary.id, match.primary.id);
    EXPECT_FALSE(call<MatchResult>(GetResultRequest{"m"}, node_index).may_lack_events);
    EXPECT_GE(find_last_saved_event(node_index), player->get_events().back().sequence);
  }
}

class SavedTickOnFiveNodesTest : public SavedTickTest {
 protected:
  void SetUp() override { start_playing(5); }
};

TEST_F(SavedTickOnFiveNodesTest, ClientIsToldOfThePossibleLossIfAStandbyAborts) {
  set_member_conditions({.fsync_delay = 50ms});
  cluster->run_for(300ms);
  get_node(match.primary).kill();
  get_node(match.standbys[0]).kill();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted));
  cluster->run_for(5s);
  EXPECT_GT(find_last_saved_event(get_node_index(match.standbys[1])),
            player->get_events().back().sequence);
  EXPECT_EQ(player->get_client().get_disconnect_reason(), DisconnectReason::kMatchFailed);
}

// Limit A10 of docs/failure-model.md.
TEST_F(SavedTickOnFiveNodesTest, ResultAfterAPowerLossHasEverySavedEventButCannotProveIt) {
  restart_cluster_after_power_loss();
  cluster->run_for(30s);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  ASSERT_THAT(result.missing_nodes, testing::IsEmpty());
  EXPECT_TRUE(result.may_lack_events);
  EXPECT_EQ(result.missing_event_count, 0U);
  EXPECT_GE(find_last_saved_event(0), player->get_events().back().sequence);
}

}  // namespace
}  // namespace tickwire::test
