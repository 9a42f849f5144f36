// Game processes that are slow, hang or are killed, in the simulator.
#include "match/simulation.h"
#include "node/cluster_fixture.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

enum class GameKind : std::uint8_t { kStateFrames, kInputFrames, kLargeSave };

constexpr std::string_view kCrashingPlayerId = "crashing";

class JoinCrashGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_join(TickContext& context, const JoinInfo& join) override {
    if (join.player_id == kCrashingPlayerId) {
      static_cast<Simulation&>(context).get_fault_hook()(GameFault::kCrash);
    }
    TestGame::handle_join(context, join);
  }
};

// Saves so much that most input ticks do not save, but fits a state frame.
class MediumSaveGame : public JoinCrashGame {
 public:
  using JoinCrashGame::JoinCrashGame;

  void save(Bytes& output) const override {
    TestGame::save(output);
    output.resize(output.size() + kPaddingBytes);
  }
  Status load(ByteSpan saved) override {
    return TestGame::load(saved.first(saved.size() - kPaddingBytes));
  }

 private:
  static constexpr std::size_t kPaddingBytes = 300'000;
};

// Shows each viewer another third of the objects in each tick.
class RotatingRule final : public RelevanceRule {
  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override {
    for (std::size_t index = (world.get_tick() + viewer % 2) % 3;
         index < world.get_layout().index_count; index += 3) {
      mask.set(index);
    }
  }
};

class GameProcessTest : public ClusterTest, public testing::WithParamInterface<GameKind> {
 protected:
  void start_playing(const SimulatedClusterOptions& options = {.cluster = {.node_count = 4}}) {
    game.create_match = [create_setup =
                             make_test_game<JoinCrashGame>().create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create_setup(info);
      setup->is_deterministic = GetParam() != GameKind::kStateFrames;
      setup->relevance = std::make_shared<RotatingRule>();
      if (GetParam() == GameKind::kLargeSave) {
        setup->game = std::make_unique<MediumSaveGame>(info);
      }
      return setup;
    };
    start_cluster(options);
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    call<MatchStatus>(CreateMatchRequest{spec});
    join_player("m", "alice");
    join_player("m", "bob");
    cluster->run_for(3100ms);  // A deterministic game has changed to input frames by then.
  }

  Client& join_player(const std::string& match_id, const std::string& player_id) {
    SimulatedClient& player = join_match({match_id, player_id});
    player.set_input_source([this] { return draw_test_input(random); });
    return player.get_client();
  }

  Client& get_client(int index) { return std::next(players.begin(), index)->get_client(); }
  MatchConfig get_config() { return cluster->get_record("m").config; }
  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  void set_all_conditions(const NodeConditions& conditions) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions(conditions);
    }
  }

  void send_command(int player, std::string_view command) {
    ASSERT_TRUE(
        get_client(player).submit_command(to_byte_span(command), cluster->get_time()).is_ok());
  }

  // Returns the longest time without a new view, and checks the objects of each view. Player 2
  // must have the first or the third seat of its match.
  Duration measure_view_gap(int player, Duration duration) {
    const Client& client = get_client(player);
    Duration max_gap{};
    TimePoint view_time = cluster->get_time();
    for (const TimePoint end_time = view_time + duration; cluster->get_time() < end_time;) {
      const Tick tick = client.get_view().get_tick();
      cluster->run_for(1ms);
      max_gap = std::max(max_gap, cluster->get_time() - view_time);
      if (const World& view = client.get_view(); view.get_tick() != tick) {
        view_time = cluster->get_time();
        EXPECT_THAT(view.count_objects(get_test_schema().ball), testing::AnyOf(6, 7));
        view.for_each(get_test_schema().ball, [&](ObjectId ball) {
          EXPECT_EQ(ball.index % 3, (view.get_tick() + player % 2) % 3);
        });
      }
    }
    return max_gap;
  }

  void expect_healthy_match() {
    EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
    EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
    EXPECT_EQ(get_config().phase, MatchPhase::kRunning);
  }

  Random random{1};
};

TEST_P(GameProcessTest, CrashHandsOverAndKeepsEveryReplica) {
  start_playing();
  const MatchConfig before = get_config();
  send_command(0, kCrashCommand);
  EXPECT_LT(measure_view_gap(1, 5s), 50ms);
  EXPECT_EQ(get_client(0).get_disconnect_reason(), DisconnectReason::kCrashedGame);
  EXPECT_EQ(get_config().term, 2U);
  EXPECT_THAT(get_members(get_config()), testing::UnorderedElementsAreArray(get_members(before)));
  expect_healthy_match();
}

// The standby has had time to replace its process, or else passes the match on after a timeout.
TEST_P(GameProcessTest, StandbyWithAStoppedProcessDoesNotFreezeTheMatch) {
  for (const auto& [stop_duration, max_gap] : {std::pair{3000ms, 300ms}, {1ms, 1500ms}}) {
    for (const std::size_t standby_index : {0, 1}) {
      SCOPED_TRACE(fmt::format("{} ms, standby_index {}", stop_duration.count(), standby_index));
      players.clear();
      start_playing();
      const MatchConfig config = get_config();
      get_node(config.standbys.at(standby_index)).stop_games();
      cluster->run_for(stop_duration);
      get_node(config.primary).kill();
      EXPECT_LT(measure_view_gap(1, 2s), max_gap);
    }
  }
}

TEST_P(GameProcessTest, CrashEvictsItsPlayerOnceIfEitherStandbyIsKilledOrUnreachable) {
  for (const bool kills_standby : {false, true}) {
    for (const std::size_t standby_index : {0, 1}) {
      SCOPED_TRACE(fmt::format("kills_standby {}, standby_index {}", kills_standby, standby_index));
      players.clear();
      events.clear();
      start_playing();
      const MatchConfig config = get_config();
      SimulatedNode& standby = get_node(config.standbys.at(standby_index));
      ASSERT_TRUE(
          get_client(0).submit_command(to_byte_span(kCrashCommand), cluster->get_time()).is_ok());
      kills_standby ? standby.kill() : get_node(config.primary).block_output_to(standby);
      cluster->run_for(100ms);
      const Tick tick = get_client(1).get_view().get_tick();
      EXPECT_TRUE(
          cluster->run_until([&] { return get_client(1).get_view().get_tick() > tick; }, 150ms));
      cluster->run_for(1s);
      EXPECT_EQ(get_client(0).get_disconnect_reason(), DisconnectReason::kCrashedGame);
      EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 1);
    }
  }
}

TEST_P(GameProcessTest, EndlessLoopDelaysNoOtherMatchByMoreThanATick) {
  start_playing();
  int number = 0;
  while (create_match(std::to_string(number)).primary.worker.id != get_config().primary.worker.id) {
    ++number;
  }
  join_player(std::to_string(number), "neighbour");
  cluster->run_for(1s);
  send_command(0, kHangCommand);
  EXPECT_LT(measure_view_gap(2, 1200ms), 2 * get_tick_offset(1, 60));
  EXPECT_LT(measure_view_gap(1, 1s), 50ms);
  EXPECT_EQ(get_client(0).get_disconnect_reason(), DisconnectReason::kCrashedGame);
  EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 1);
  expect_healthy_match();
}

TEST_P(GameProcessTest, TickBelowTheTimeoutCausesNoFailover) {
  start_playing();
  SimulatedNode& primary = get_node(get_config().primary);
  primary.set_conditions({.game_response_delay = 700ms});
  cluster->run_for(20ms);
  primary.set_conditions({});
  EXPECT_GT(measure_view_gap(1, 2s), 600ms);
  EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 0);
  expect_healthy_match();
}

TEST_P(GameProcessTest, PauseOfTheNodeDoesNotCountTowardsTheTimeout) {
  start_playing({.cluster = {.node_count = 1}, .is_standalone = true});
  set_all_conditions({.game_response_delay = 3500ms});
  cluster->run_for(100ms);
  set_all_conditions({.is_paused = true});
  cluster->run_for(3s);
  set_all_conditions({});
  cluster->run_for(1s);
  EXPECT_LT(measure_view_gap(1, 1s), 50ms);
  EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 0);
}

TEST_P(GameProcessTest, GameThatOutlastsTheWaitOfItsWorkerIsJoinedDrainedAndEnded) {
  start_playing();
  set_all_conditions({.game_response_delay = 7ms});
  EXPECT_TRUE(join_player("m", "carol").has_view());
  call<AppliedTick>(SendCommandRequest{"m", "emit"});
  SimulatedNode& primary = get_node(get_config().primary);
  primary.start_drain();
  EXPECT_LT(measure_view_gap(2, 5s), 500ms);
  EXPECT_FALSE(primary.is_running());
  EXPECT_EQ(get_config().standbys.size(), 2U);
  expect_healthy_match();
  call<AppliedTick>(EndMatchRequest{"m"}, cluster->get_node(0).is_running() ? 0 : 1);
  cluster->run_for(1s);
  EXPECT_EQ(get_client(2).get_disconnect_reason(), DisconnectReason::kMatchEnded);
}

TEST_P(GameProcessTest, PrimaryThatIsReplacedDuringATickDiscardsIt) {
  start_playing();
  SimulatedNode& primary = get_node(get_config().primary);
  primary.set_conditions({.blocks_cluster_output = true, .game_response_delay = 600ms});
  cluster->run_for(400ms);
  primary.set_conditions({});
  cluster->run_for(1s);
  EXPECT_LT(measure_view_gap(1, 2s), 50ms);
  EXPECT_EQ(get_config().term, 2U);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
}

TEST_P(GameProcessTest, KillOfAnIdleGameRemovesNoPlayer) {
  start_playing();
  get_node(get_config().primary).kill_games();
  EXPECT_LT(measure_view_gap(0, 2s), 50ms);
  EXPECT_LT(measure_view_gap(1, 1s), 50ms);
  EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 1);
  expect_healthy_match();
}

TEST_P(GameProcessTest, StandbysWhoseGamesWereKilledTakeOver) {
  start_playing();
  for (const ReplicaEndpoint& standby : get_config().standbys) {
    get_node(standby).kill_games();
  }
  EXPECT_LT(measure_view_gap(0, 2s), 50ms);
  EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 2);
  get_node(get_config().primary).kill();
  EXPECT_LT(measure_view_gap(0, 2s), 300ms);
}

TEST_P(GameProcessTest, CustomRuleNeedsNoSnapshotWithoutABaselineAfterAFailover) {
  start_playing();
  get_node(get_config().primary).kill();
  EXPECT_LT(measure_view_gap(0, 2s), 300ms);
  const WorkerStats stats = get_node(get_config().primary).get_worker_stats(0);
  EXPECT_GT(stats.snapshot_count, 100U);
  EXPECT_EQ(stats.empty_baseline_count, 0U);
}

TEST_P(GameProcessTest, StandaloneNodeRestartsTheGame) {
  start_playing({.cluster = {.node_count = 1}, .is_standalone = true});
  send_command(0, kCrashCommand);
  EXPECT_LT(measure_view_gap(1, 2s), 50ms);
  EXPECT_EQ(get_client(0).get_disconnect_reason(), DisconnectReason::kCrashedGame);
  const InputSequence sequence = get_client(1).get_acknowledged_sequence();
  cluster->run_for(1s);
  EXPECT_GT(get_client(1).get_acknowledged_sequence(), sequence + 50);
}

TEST_P(GameProcessTest, JoinThatCrashesTheGameIsRefusedAndAbortsNoMatch) {
  start_playing();
  for (int attempt = 0; attempt < 4; ++attempt) {
    EXPECT_EQ(join_player("m", std::string(kCrashingPlayerId)).get_disconnect_reason(),
              DisconnectReason::kCrashedGame);
  }
  EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 1);
  EXPECT_TRUE(join_player("m", "carol").has_view());
  EXPECT_LT(measure_view_gap(0, 1s), 50ms);
  expect_healthy_match();
}

TEST_P(GameProcessTest, BreakpointKeepsTheClientsAndThePrimary) {
  start_playing({.cluster = {.node_count = 4}, .game_tick_timeout = 0s});
  SimulatedNode& primary = get_node(get_config().primary);
  primary.set_conditions({.game_response_delay = 120s});
  cluster->run_for(20ms);
  primary.set_conditions({});
  const Tick tick = get_client(0).get_view().get_tick();
  cluster->run_for(119s);
  EXPECT_LE(get_client(0).get_view().get_tick(), tick + 3);

  cluster->run_for(3s);
  EXPECT_LT(get_client(0).get_view().get_tick(), tick + 150) << "the match has caught up";
  const InputSequence sequence = get_client(0).get_acknowledged_sequence();
  EXPECT_LT(measure_view_gap(0, 1s), 50ms);
  EXPECT_GT(get_client(0).get_acknowledged_sequence(), sequence + 50);
  EXPECT_EQ(get_config().term, 1U);
  expect_healthy_match();
}

TEST_P(GameProcessTest, BreakpointInALoadFailsNoCreation) {
  start_cluster({.cluster = {.node_count = 1}, .is_standalone = true, .game_tick_timeout = 0s});
  set_all_conditions({.extra_load_cost = 2 * kMaxGameLoadTime});
  std::optional<Status> status;
  cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                          [&](const ControlResponse& response) { status = response.status; });
  ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 2 * kMaxGameLoadTime + 1s));
  EXPECT_TRUE(status->is_ok()) << status->get_message();
}

TEST_P(GameProcessTest, BackendAbortsAMatchWhoseGameHangs) {
  start_playing();
  send_command(0, kHangCommand);
  cluster->run_for(100ms);
  EXPECT_TRUE(get_error(AbortMatchRequest{"m"}).is_ok());
  cluster->run_for(2s);
  EXPECT_EQ(get_config().abort_cause, AbortCause::kRequested);
  EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 0);
}

INSTANTIATE_TEST_SUITE_P(GameKinds, GameProcessTest,
                         testing::Values(GameKind::kStateFrames, GameKind::kInputFrames,
                                         GameKind::kLargeSave));

// Shows another quarter of the objects in each tick at the start of every second.
class RoomRule final : public RelevanceRule {
  void select_objects(const World& world, PlayerIndex /*viewer*/, ObjectMask& mask) const override {
    const Tick room = std::min<Tick>(world.get_tick() % 60, 40) % 4;
    for (std::size_t index = room; index < world.get_layout().index_count; index += 4) {
      mask.set(index);
    }
  }
};

TEST_F(ClusterTest, SnapshotsOfACustomRuleDecodeAfterAMassChange) {
  game.create_match = [create_setup = game.create_match](const MatchInfo& info) {
    Result<MatchSetup> setup = create_setup(info);
    setup->relevance = std::make_shared<RoomRule>();
    return setup;
  };
  start_cluster({.cluster = {.node_count = 3}});
  MatchSpec spec = make_test_spec("m");
  spec.parameters["ball_count"] = 1200.0;
  call<MatchStatus>(CreateMatchRequest{spec});
  SimulatedClient& player = join_match({"m", "alice"});
  player.set_link({.rtt_ms = 200, .reorder_percent = 0, .loss_percent = 0});
  cluster->run_for(10s);
  const ClientStats stats = player.get_client().get_stats(cluster->get_time());
  EXPECT_EQ(stats.undecodable_snapshot_count, 0U);
  EXPECT_GT(stats.view_count, 300U);
}

}  // namespace
}  // namespace tickwire::test
