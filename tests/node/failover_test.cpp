// Whole workers and clients through divergence, late promotions, returning primaries and drains.
#include "node/cluster_fixture.h"
#include "node/replica/standby_batch.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

using enum NodeEventKind;

constexpr const char* kMatchId = "match-1";

// The instance that `faulty_instance` names flips one bit of the world in every step.
class BitFlipGame : public TestGame {
 public:
  static inline int instance_count = 0;
  static inline int faulty_instance = 0;

  using TestGame::TestGame;

  void step(TickContext& context) override {
    TestGame::step(context);
    if (instance_ == faulty_instance) {
      World& world = context.get_world();
      const IntField field = get_test_schema().total_hit_count;
      world.for_each(get_test_schema().scoreboard,
                     [&](ObjectId id) { world.set(id, field, world.get(id, field) ^ 1); });
    }
  }

 private:
  int instance_ = ++instance_count;
};

class FailoverTest : public ClusterTest {
 protected:
  SimulatedClient& start_playing() {
    start_cluster({.cluster = {.node_count = 5}});
    match = create_match(kMatchId);
    SimulatedClient& player = join_match({kMatchId, "player"});
    player.set_input_source([] { return Input{}; });
    cluster->run_for(1s);
    return player;
  }

  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  MatchSummary get_summary() {
    return call<MatchStatus>(GetMatchRequest{kMatchId}, find_uninvolved_node(match)).summary;
  }

  // Without its witnesses, a match that loses its primary has no quorum for a promotion.
  void pause_witnesses_for(Duration duration) {
    ASSERT_EQ(match.witnesses.size(), 2U);
    for (const bool is_paused : {true, false}) {
      for (const ReplicaEndpoint& witness : match.witnesses) {
        get_node(witness).set_conditions({.is_paused = is_paused});
      }
      cluster->run_for(is_paused ? duration : 0s);
    }
  }

  // The first player is in the audience of every periodic event, one of which is emitted per five
  // ticks.
  void expect_uninterrupted_play(SimulatedClient& player) {
    const InputSequence acknowledged = player.get_client().get_acknowledged_sequence();
    const std::size_t event_count = player.get_events().size();
    cluster->run_for(1s);
    EXPECT_GE(player.get_client().get_acknowledged_sequence(), acknowledged + 55);
    ASSERT_GE(player.get_events().size(), event_count + 11);
    const Event& first = player.get_events().front();
    for (std::size_t index = 0; index < player.get_events().size(); ++index) {
      ASSERT_EQ(player.get_events()[index].sequence, first.sequence + index);
      ASSERT_EQ(player.get_events()[index].read_payload<Tick>(), first.tick + 5 * index);
    }
  }

  MatchSummary match;
};

TEST_F(FailoverTest, StandbyWithOneFlippedBitIsPromotedOnlyAfterTheFullState) {
  game = make_test_game<BitFlipGame>();
  BitFlipGame::faulty_instance = 0;
  SimulatedClient& player = start_playing();
  // The first 60 ticks are state frames, which a standby does not simulate.
  ASSERT_TRUE(
      cluster->run_until([&] { return player.get_client().get_view().get_tick() > 60; }, 1s));
  // The standby that was seeded last is the newest instance.
  BitFlipGame::faulty_instance = BitFlipGame::instance_count;
  ASSERT_TRUE(cluster->run_until([&] { return count_events(kStandbyDiverged) == 1; },
                                 StandbyBatch::kMaxDelay));
  get_node(match.primary).kill();
  cluster->run_for(1s);

  const MatchSummary summary = get_summary();
  EXPECT_EQ(summary.primary, match.standbys.at(0));
  EXPECT_THAT(summary.standbys, testing::SizeIs(2));
  expect_uninterrupted_play(player);

  // Only the standby that had diverged is left for the handover.
  ASSERT_EQ(summary.standbys.at(0), match.standbys.at(1));
  get_node(summary.standbys.at(1)).kill();
  get_node(summary.primary).start_drain();
  ASSERT_TRUE(cluster->run_until([&] { return count_events(kPrimaryChanged) == 2; }, 2s));
  EXPECT_EQ(get_node(match.standbys.at(1)).get_worker_stats().primary_count, 1U);
  expect_uninterrupted_play(player);
  EXPECT_EQ(count_events(kStandbyDiverged), 1);
}

TEST_F(FailoverTest, PromotionThatIsEightSecondsLateLosesNoEventAndNoSession) {
  SimulatedClient& player = start_playing();
  // The second standby lacks the last frames, whose events the player already has.
  get_node(match.standbys.at(1)).set_conditions({.blocks_cluster_input = true});
  cluster->run_for(90ms);
  get_node(match.primary).kill();
  get_node(match.standbys.at(1)).set_conditions({});
  pause_witnesses_for(8s);
  cluster->run_for(4s);

  EXPECT_EQ(get_summary().primary, match.standbys.at(1));
  EXPECT_EQ(count_events(kScheduleReset), 1);
  expect_uninterrupted_play(player);
}

TEST_F(FailoverTest, InputBacklogOfALongStallDrainsWithinSeconds) {
  for (const int tick_rate : {20, 60}) {
    SCOPED_TRACE(tick_rate);
    players.clear();
    start_cluster({.cluster = {.node_count = 2, .standby_count = 1}});
    MatchSpec spec = make_test_spec(kMatchId);
    spec.tick_rate = tick_rate;
    spec.standby_count = 1;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    SimulatedClient& player = join_match({kMatchId, "player"});
    InputSequence input_count = 0;
    player.set_input_source([&] {
      ++input_count;
      return Input{};
    });
    cluster->run_for(1s);
    for (const bool is_paused : {true, false}) {
      get_node(match.primary).set_conditions({.is_paused = is_paused});
      get_node(match.standbys.at(0)).set_conditions({.is_paused = is_paused});
      cluster->run_for(is_paused ? 7s : 1s);
    }
    const auto count_snapshots = [&] {
      return get_node(match.primary).get_worker_stats().snapshot_count;
    };
    const std::uint64_t start_count = count_snapshots();
    cluster->run_for(3s);
    EXPECT_NEAR(count_snapshots() - start_count, 3 * tick_rate, 1);
    EXPECT_LE(input_count - player.get_client().get_acknowledged_sequence(), tick_rate / 4);
  }
}

class OneStandbyTest : public FailoverTest {
 protected:
  // Returns when the primary has proposed a new standby, or has only seeded it.
  void start_replacing_standby(int node_count, bool waits_for_proposal) {
    start_cluster({.cluster = {.node_count = node_count, .standby_count = 1, .link_rtt_ms = 20}});
    MatchSpec spec = make_test_spec(kMatchId);
    spec.standby_count = 1;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    cluster->run_for(1s);
    events.clear();
    get_node(match.standbys.at(0)).kill();
    get_node(match.standbys.at(0)).restart();
    ASSERT_TRUE(cluster->run_until(
        [&] {
          return waits_for_proposal ? count_events(kReconfigurationStarted) == 2
                                    : count_events(kStandbySeeded) == 1;
        },
        3s));
  }
};

TEST_F(OneStandbyTest, StandbyThatWasListedWithoutNotificationTakesOver) {
  for (const int node_count : {4, 5, 7}) {
    start_replacing_standby(node_count, /*waits_for_proposal=*/true);
    get_node(match.primary).set_conditions({.blocks_cluster_input = true});
    EXPECT_TRUE(cluster->run_until([&] { return count_events(kPrimaryChanged) == 1; }, 1500ms))
        << node_count;
  }
}

TEST_F(OneStandbyTest, StandbyThatIsGoneIsReplacedOnItsOwnWorker) {
  start_replacing_standby(2, /*waits_for_proposal=*/false);
  // The spare acknowledges frames, and discards itself after 60 s without a quorum.
  cluster->run_for(25ms);
  SimulatedNode& primary = get_node(match.primary);
  primary.set_conditions({.is_paused = true});
  cluster->run_for(62s);
  primary.set_conditions({});
  cluster->run_for(2s);
  EXPECT_EQ(count_events(kStandbySeeded), 2);
  EXPECT_EQ(primary.get_worker_stats().unprotected_match_count, 0U);
}

TEST_F(OneStandbyTest, StandbyThatMissedTheNoticeOfItsListingTakesOver) {
  start_replacing_standby(4, /*waits_for_proposal=*/true);
  ASSERT_TRUE(cluster->run_until(
      [&] { return !cluster->get_record(kMatchId).config.has_member(match.standbys.at(0).id); },
      1s));
  get_node(match.primary)
      .set_conditions({.blocks_cluster_input = true, .blocks_cluster_output = true});
  SimulatedNode& standby = get_node(cluster->get_record(kMatchId).config.standbys.at(0));
  standby.set_conditions({.blocks_cluster_input = true});
  cluster->run_for(20ms);
  standby.set_conditions({});
  EXPECT_TRUE(cluster->run_until([&] { return count_events(kPrimaryChanged) == 1; }, 1500ms));
}

TEST_F(OneStandbyTest, MatchIsProtectedAfterALongPauseDuringASeeding) {
  start_replacing_standby(2, /*waits_for_proposal=*/false);
  // The spare acknowledges frames before the pause, and is listed after it.
  cluster->run_for(25ms);
  SimulatedNode& primary = get_node(match.primary);
  primary.set_conditions({.is_paused = true});
  cluster->run_for(12s);
  primary.set_conditions({});
  cluster->run_for(2s);
  EXPECT_EQ(count_events(kStandbySetComplete), 1);
  EXPECT_EQ(primary.get_worker_stats().unprotected_match_count, 0U);
}

TEST_F(FailoverTest, PausedPrimaryThatResumesStepsDownAndDisturbsNoClient) {
  SimulatedClient& player = start_playing();
  SimulatedNode& old_primary = get_node(match.primary);
  old_primary.set_conditions({.is_paused = true});
  cluster->run_for(1s);
  old_primary.set_conditions({});
  expect_uninterrupted_play(player);
  EXPECT_EQ(old_primary.get_worker_stats().primary_count, 0);
  EXPECT_EQ(player.get_client().get_stats(cluster->get_time()).primary_change_count, 1);
}

TEST_F(FailoverTest, StandbyThatIsStoppedForThirtySecondsCostsThePlayerNothing) {
  SimulatedClient& player = start_playing();
  SimulatedNode& standby = get_node(match.standbys.at(0));
  standby.set_conditions({.is_paused = true});
  for (int second = 0; second < 30; ++second) {
    expect_uninterrupted_play(player);
  }
  standby.set_conditions({});
  expect_uninterrupted_play(player);
  EXPECT_EQ(standby.get_worker_stats().standby_count, 0);
  EXPECT_EQ(count_events(kPrimaryChanged), 0);
  EXPECT_EQ(count_events(kStandbySetComplete), 1);
}

TEST_F(FailoverTest, TenJoinsThatRaceForTheLastSeatAdmitOnePlayer) {
  start_cluster();
  MatchSpec spec = make_test_spec(kMatchId);
  spec.player_capacity = 1;
  call<MatchStatus>(CreateMatchRequest{spec});
  std::vector<std::string> tokens(10);
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    tokens[index] = call<IssuedToken>(IssueTokenRequest{kMatchId, std::to_string(index)}).token;
  }
  for (const std::string& token : tokens) {
    players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token);
  }
  cluster->run_for(1s);
  const auto count_players = [&](DisconnectReason reason) {
    return std::ranges::count(players, reason, [](SimulatedClient& player) {
      return player.get_client().get_disconnect_reason();
    });
  };
  EXPECT_EQ(count_players(DisconnectReason::kNone), 1);
  EXPECT_EQ(count_players(DisconnectReason::kMatchFull), 9);
}

TEST_F(FailoverTest, DrainThatRacesWithCreatesMovesEveryMatchAndExits) {
  SimulatedClient& player = start_playing();
  SimulatedNode& node = get_node(match.primary);
  std::vector<ControlRequest> requests;
  requests.reserve(10);
  for (int index = 0; index < 10; ++index) {
    requests.emplace_back(CreateMatchRequest{make_test_spec("racing-" + std::to_string(index))});
  }
  cluster->get_queue().post(cluster->get_time() + 2ms, [&] { node.start_drain(); });
  for (const ControlResponse& response : call_concurrently(requests)) {
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
  }
  EXPECT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 3s));
  expect_uninterrupted_play(player);
  EXPECT_EQ(count_events(kTakeoverStarted), 0);
  const auto page = call<MatchPage>(ListMatchesRequest{}, find_uninvolved_node(match));
  EXPECT_THAT(page.matches, testing::SizeIs(11));
  for (const MatchSummary& summary : page.matches) {
    EXPECT_EQ(summary.phase, MatchPhase::kRunning);
    EXPECT_NE(summary.primary.worker.node, match.primary.worker.node);
    EXPECT_THAT(summary.standbys, testing::SizeIs(2));
  }
}

TEST_F(FailoverTest, DrainedNodeExitsWhileRequestsKeepArriving) {
  start_cluster();
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  cluster->submit_request(0, GetMatchRequest{kMatchId}, [](const ControlResponse&) {});
  cluster->run_for(10ms);
  cluster->get_node(0).start_drain();
  cluster->run_for(10ms);
  EXPECT_THAT(get_error(GetMatchRequest{kMatchId}), is_error(StatusCode::kUnavailable, "stopping"));
  cluster->get_store().set_member_state(0, StoreMemberState::kRunning);
  EXPECT_TRUE(cluster->run_until([&] { return !cluster->get_node(0).is_running(); }, 2s));
}

class CrashDuringPartitionTest : public FailoverTest {
 protected:
  static constexpr int kMatchCount = 12;

  // Cuts the primary of the first match off, and sends it a crashing command `delay` later.
  void crash_isolated_primary(Duration delay) {
    start_cluster({.cluster = {.node_count = 4, .witness_node_count = 1, .threads_per_node = 2}});
    MatchSpec spec = make_test_spec(kMatchId);
    spec.allows_fault_injection = true;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    Client& crashing_client = join_match({kMatchId, "crashing"}).get_client();
    for (int number = 2; number <= kMatchCount; ++number) {
      join_match({create_match("match-" + std::to_string(number)).match_id, "player"});
    }
    cluster->run_for(1s);
    get_node(match.primary)
        .set_conditions({.blocks_cluster_input = true, .blocks_cluster_output = true});
    cluster->run_for(delay);
    ASSERT_TRUE(
        crashing_client.submit_command(to_byte_span(kCrashCommand), cluster->get_time()).is_ok());
    cluster->run_for(1s);
    EXPECT_EQ(crashing_client.get_disconnect_reason(), DisconnectReason::kCrashedGame);
    players.pop_front();
  }
};

TEST_F(CrashDuringPartitionTest, PrimaryThatHasNoticedThePartitionDoesNotRunTheInput) {
  crash_isolated_primary(85ms);
  EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 1);
}

TEST_F(CrashDuringPartitionTest, OtherMatchesSurviveTheCrashesOfBothPrimaries) {
  crash_isolated_primary(0ms);
  ASSERT_EQ(count_events(NodeEventKind::kGameCrashed), 2);
  for (SimulatedClient& player : players) {
    EXPECT_EQ(player.get_client().get_state(), ConnectionState::kConnected);
  }
}

TEST_F(FailoverTest, KickIsNotRefusedBecauseOfALeaveThatAFailoverUndoes) {
  SimulatedClient& player = start_playing();
  const int backend_node = find_uninvolved_node(match);
  // The primary applies the leave, but its standbys never receive that frame.
  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).set_conditions({.blocks_cluster_input = true});
  }
  player.get_client().disconnect();
  cluster->run_for(30ms);
  std::optional<Status> kick_status;
  cluster->submit_request(backend_node, KickPlayerRequest{kMatchId, "player"},
                          [&](const ControlResponse& response) { kick_status = response.status; });
  cluster->run_for(50ms);
  EXPECT_FALSE(kick_status.has_value());
  get_node(match.primary).kill();
  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).set_conditions({});
  }
  ASSERT_TRUE(cluster->run_until([&] { return kick_status.has_value(); }, 5s));
  EXPECT_THAT(kick_status.value_or(Status()), is_error(StatusCode::kUnavailable, "may or may not"));
}

TEST_F(FailoverTest, StalledMatchSeedsASpareWithoutWaitingForAListOfWorkers) {
  start_cluster({.cluster = {.node_count = 4}});
  MatchSpec spec = make_test_spec(kMatchId);
  spec.standby_count = 1;
  match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  cluster->run_for(1s);
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  get_node(match.standbys.at(0)).kill();
  EXPECT_TRUE(cluster->run_until([&] { return count_events(kReconfigurationStarted) > 0; }, 200ms));
}

TEST_F(FailoverTest, ClientsFindAMatchAfterEveryMachineThatTheyKnewHasFailed) {
  SimulatedClient& player = start_playing();
  const std::string token = call<IssuedToken>(IssueTokenRequest{kMatchId, "late"}).token;
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.blocks_client_output = true});
  }
  for (const ReplicaEndpoint& member :
       {match.standbys.at(0), match.standbys.at(1), match.primary}) {
    get_node(member).start_drain();
    ASSERT_TRUE(cluster->run_until([&] { return !get_node(member).is_running(); }, 4s));
  }
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({});
  }
  const Client& late =
      players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token).get_client();
  EXPECT_TRUE(cluster->run_until([&] { return late.has_view(); }, 900ms));
  cluster->run_for(2s);
  expect_uninterrupted_play(player);
}

TEST_F(FailoverTest, LoneStandbyLeadsWithinASecondWhileStoreRequestsAreLost) {
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    events.clear();
    start_cluster(
        {.seed = seed, .cluster = {.node_count = 3}, .simulation = {.store_timeout_percent = 15}});
    MatchSpec spec = make_test_spec(kMatchId);
    spec.standby_count = 1;
    ASSERT_TRUE(get_error(CreateMatchRequest{spec}).is_ok()) << seed;
    get_node(cluster->get_record(kMatchId).config.primary).kill();
    EXPECT_TRUE(cluster->run_until([&] { return count_events(kPrimaryChanged) > 0; }, 1s)) << seed;
  }
}

TEST_F(FailoverTest, MatchThatCatchesUpDoesNotStallTheOthersOfItsWorkers) {
  start_cluster({.cluster = {.node_count = 3, .witness_node_count = 2}, .extra_tick_cost = 2ms});
  match = create_match(kMatchId);
  cluster->run_for(500ms);
  ASSERT_NE(create_match("other").primary.worker.node, match.primary.worker.node);
  const Client& client = join_match({"other", "player"}).get_client();
  get_node(match.primary).kill();
  pause_witnesses_for(1500ms);
  for (int count = 0; count < 100; ++count) {
    const Tick tick = client.get_view().get_tick();
    ASSERT_TRUE(cluster->run_until([&] { return client.get_view().get_tick() > tick; }, 40ms));
  }
  EXPECT_EQ(count_events(kPrimaryChanged), 1);
}

TEST_F(FailoverTest, ScheduleOfAHeavyGameDoesNotDriftWithFailovers) {
  const Client& client = start_playing().get_client();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.extra_tick_cost = 6ms});
  }
  // Returns the earliest time of tick 0 that the arrivals of 60 views imply.
  const auto measure_start_time = [&] {
    cluster->run_for(3s);
    TimePoint start_time = kNever;
    for (int count = 0; count < 60; ++count) {
      const Tick tick = client.get_view().get_tick() + 1;
      EXPECT_TRUE(cluster->run_until([&] { return client.get_view().get_tick() >= tick; }, 1s));
      start_time = std::min(start_time, cluster->get_time() - get_tick_offset(tick, 60));
    }
    return start_time;
  };
  const TimePoint first_start_time = measure_start_time();
  for (int count = 0; count < 6; ++count) {
    match = get_summary();
    get_node(match.primary).kill();
    cluster->run_for(1s);
    get_node(match.primary).restart();
    cluster->run_for(3s);
  }
  EXPECT_EQ(count_events(kPrimaryChanged), 6);
  EXPECT_NEAR(to_milliseconds(measure_start_time() - first_start_time), 0, 2);
}

TEST_F(FailoverTest, CatchUpLeadIncludesTheDurationOfALongTick) {
  start_cluster({.cluster = {.node_count = 3, .witness_node_count = 2}});
  const auto create_slow_match = [&](const char* match_id) {
    MatchSpec spec = make_test_spec(match_id);
    spec.tick_rate = 20;
    return call<MatchStatus>(CreateMatchRequest{spec}).summary;
  };
  match = create_slow_match(kMatchId);
  cluster->run_for(500ms);
  const MatchSummary other = create_slow_match("other");
  ASSERT_NE(other.primary.worker.node, match.primary.worker.node);
  const Client& client = join_match({"other", "player"}).get_client();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.extra_tick_cost = 15ms});
  }
  const TimePoint start_time =
      call<MatchStatus>(GetMatchRequest{"other"}).progress.value_or(MatchProgress()).start_time;
  get_node(match.primary).kill();
  pause_witnesses_for(1500ms);
  Duration total_lag{};
  for (int count = 0; count < 40; ++count) {
    const Tick tick = client.get_view().get_tick() + 1;
    ASSERT_TRUE(cluster->run_until([&] { return client.get_view().get_tick() >= tick; }, 1s));
    total_lag += cluster->get_time() - start_time - get_tick_offset(tick, 20);
  }
  // Its own tick, one that is catching up, and one that delays the acknowledgement.
  EXPECT_LT(total_lag / 40, 3 * 15ms);
}

TEST_F(FailoverTest, StandbyThatReturnsDuringAStoreOutageStillProtectsTheMatch) {
  SimulatedClient& player = start_playing();
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  get_node(match.standbys.at(0)).set_conditions({.is_paused = true});
  cluster->run_for(300ms);
  get_node(match.standbys.at(0)).set_conditions({});
  cluster->run_for(300ms);
  get_node(match.standbys.at(1)).kill();
  expect_uninterrupted_play(player);
}

TEST_F(FailoverTest, FirstPlayerJoinsAlthoughNoClientReachesThePrimary) {
  start_cluster({.cluster = {.node_count = 3}});
  match = create_match(kMatchId);
  get_node(match.primary)
      .set_conditions({.blocks_client_input = true, .blocks_client_output = true});
  EXPECT_TRUE(join_match({kMatchId, "player"}).get_client().has_view());
  EXPECT_EQ(count_events(kPrimaryChanged), 1);
}

TEST_F(FailoverTest, LosingCreatorDoesNotKeepItsWorkerFromTakingAStandby) {
  start_cluster({.cluster = {.node_count = 3}});
  MatchSpec spec = make_test_spec(kMatchId);
  spec.standby_count = 1;
  cluster->get_node(2).set_conditions({.blocks_cluster_input = true});
  cluster->submit_request(0, CreateMatchRequest{spec}, [](const ControlResponse&) {});
  ASSERT_TRUE(cluster->run_until([&] { return count_events(kStandbySeeded) == 1; }, 1s));
  cluster->get_node(2).set_conditions({});
  const int loser_index = cluster->get_node(0).get_worker_stats().standby_count == 0 ? 0 : 1;
  // The creator's write never reaches the store, so the backend's repeat creates the match
  // elsewhere.
  SimulatedNode& loser = cluster->get_node(loser_index);
  loser.set_conditions({.blocks_cluster_output = true});
  match = call<MatchStatus>(CreateMatchRequest{spec}, 2).summary;
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  loser.set_conditions({});
  ASSERT_NE(&get_node(match.primary), &loser);

  get_node(match.standbys.at(0)).kill();
  EXPECT_TRUE(cluster->run_until([&] { return count_events(kReconfigurationStarted) > 0; }, 1s));
}

TEST_F(FailoverTest, HandoverOfAHeavyGameWaitsForAStandbyThatHasAllClients) {
  start_cluster({.cluster = {.node_count = 3}, .extra_tick_cost = 10ms});
  match = create_match(kMatchId);
  cluster->run_for(2s);
  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).set_conditions({.blocks_client_input = true});
  }
  join_match({kMatchId, "player"});
  cluster->run_for(200ms);
  get_node(match.primary).start_drain();
  EXPECT_FALSE(cluster->run_until([&] { return count_events(kHandoverStarted) > 0; }, 700ms));
}

TEST_F(FailoverTest, SpareOfADeadPrimaryDoesNotFillTheWorkerThatItsSuccessorNeeds) {
  start_cluster({.cluster = {.node_count = 3, .witness_node_count = 2}, .extra_tick_cost = 10ms});
  MatchSpec spec = make_test_spec(kMatchId);
  spec.standby_count = 1;
  match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  cluster->run_for(1s);
  get_node(match.standbys.at(0)).set_conditions({.is_paused = true});
  // The primary has no quorum with which to list its spare.
  for (const bool is_paused : {true, false}) {
    cluster->get_node(3).set_conditions({.is_paused = is_paused});
    cluster->get_node(4).set_conditions({.is_paused = is_paused});
    if (is_paused) {
      cluster->run_for(500ms);
      get_node(match.primary).kill();
    }
  }
  get_node(match.standbys.at(0)).set_conditions({});
  EXPECT_TRUE(cluster->run_until([&] { return count_events(kPrimaryChanged) > 0; }, 3s));
  EXPECT_EQ(count_events(kMatchRefused), 0);
}

}  // namespace
}  // namespace tickwire::test
