// Crashes, level changes and failovers of a game, and what they cost its match.
#include "match/simulation.h"
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

enum class GameCall : std::uint8_t { kStep, kSave };

// Shared by all instances of the game.
struct GameControl {
  std::optional<InputSequence> first_crashing_input;  // It and all later ones crash another thread.
  std::size_t save_padding_bytes = 0;
  GameCall crashing_call = GameCall::kStep;
  int remaining_crash_count = 0;
  Tick first_crash_tick = 0;
  int save_count = 0;
  int level_change_count = 0;  // Calls of Game::set_level.
  std::function<void()> handle_set_level;
};

// Each backend command requests the level of that name.
class ControlledGame : public TestGame {
 public:
  ControlledGame(const MatchInfo& info, GameControl& control) : TestGame(info), control_(control) {}

  void apply_input(TickContext& context, InputContext& input) override {
    if (control_.first_crashing_input && input.sequence >= control_.first_crashing_input) {
      dynamic_cast<Simulation&>(context).get_fault_hook()(GameFault::kCrashOnOtherThread);
    }
    TestGame::apply_input(context, input);
  }

  void handle_backend_command(TickContext& context, std::string_view command) override {
    EXPECT_TRUE(context.request_level(command));
  }

  void set_level(std::unique_ptr<Level> /*level*/) override {
    ++control_.level_change_count;
    if (const auto handler = std::exchange(control_.handle_set_level, nullptr)) {
      handler();
    }
  }

  void step(TickContext& context) override {
    fault_hook_ = dynamic_cast<Simulation&>(context).get_fault_hook();
    tick_ = context.get_world().get_tick();
    inject_crash(GameCall::kStep);
    TestGame::step(context);
  }

  void save(Bytes& output) const override {
    ++control_.save_count;
    inject_crash(GameCall::kSave);
    TestGame::save(output);
    output.resize(output.size() + control_.save_padding_bytes);
  }

  Status load(ByteSpan saved) override {
    return TestGame::load(saved.first(saved.size() - control_.save_padding_bytes));
  }

 private:
  void inject_crash(GameCall call) const {
    if (fault_hook_ && call == control_.crashing_call && tick_ >= control_.first_crash_tick &&
        control_.remaining_crash_count > 0) {
      --control_.remaining_crash_count;
      fault_hook_(GameFault::kCrash);
    }
  }

  GameControl& control_;
  std::function<void(GameFault)> fault_hook_;
  Tick tick_ = 0;  // Of the last step.
};

class GameRecoveryTest : public ClusterTest {
 protected:
  static constexpr Duration kLoadTime = 3s;

  ~GameRecoveryTest() override {  // The games refer to `control`.
    players.clear();
    cluster.reset();
  }

  void start_playing(const SimulatedClusterOptions& options = {.cluster = {.node_count = 4}}) {
    game.create_match = [this](const MatchInfo& info) {
      return MatchSetup{.game = std::make_unique<ControlledGame>(info, control),
                        .is_deterministic = is_deterministic,
                        .load_level = [](const std::string&) -> Result<std::unique_ptr<Level>> {
                          return std::make_unique<Level>();
                        }};
    };
    start_cluster(options);
    call<MatchStatus>(CreateMatchRequest{spec});
    join_match({"m", "alice"}).set_input_source([] { return Input(); });
    cluster->run_for(3s);  // A deterministic game has changed to input frames by then.
  }

  void change_level(const std::string& name) {
    set_all_conditions({.extra_load_cost = kLoadTime});
    call<AppliedTick>(SendCommandRequest{"m", name});
    cluster->run_for(kLoadTime + 500ms);
    ASSERT_GT(control.level_change_count, 0);
  }

  void set_all_conditions(const NodeConditions& conditions) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions(conditions);
    }
  }

  MatchConfig get_config() { return cluster->get_record("m").config; }
  Client& get_client() { return players.front().get_client(); }
  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  // Returns true if the client gets a new view within 2 s.
  bool kill_primary_and_wait_for_view() {
    get_node(get_config().primary).kill();
    cluster->run_for(50ms);
    const Tick tick = get_client().get_view().get_tick();
    return cluster->run_until([&] { return get_client().get_view().get_tick() > tick; }, 1950ms);
  }

  int count_saves(Duration duration) {
    control.save_count = 0;
    cluster->run_for(duration);
    return control.save_count;
  }

  GameControl control;
  MatchSpec spec = make_test_spec("m");
  bool is_deterministic = true;
};

TEST_F(GameRecoveryTest, MatchWhoseReplicasHaveLostTheirGamesIsAbortedAfterItsPrimaryFails) {
  spec.standby_count = 1;
  control.save_padding_bytes = 300'000;
  start_playing();
  control.first_crash_tick = get_client().get_view().get_tick() + 30;
  control.remaining_crash_count = 2;
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kGameCrashed) == 2; }, 2s));
  cluster->run_for(200ms);
  ASSERT_EQ(get_config().phase, MatchPhase::kRunning);
  get_node(get_config().primary).kill();
  const Tick tick = get_client().get_view().get_tick();
  cluster->run_for(kMaxGameLoadTime + 10s);
  ASSERT_EQ(get_client().get_view().get_tick(), tick);
  EXPECT_EQ(get_config().phase, MatchPhase::kAborted);
}

TEST_F(GameRecoveryTest, PrimaryAbortsAMatchWhoseReplicasHaveLostTheirGamesWithinSeconds) {
  spec.standby_count = 1;
  control.save_padding_bytes = 300'000;
  start_playing();
  control.first_crash_tick = get_client().get_view().get_tick() + 30;
  control.remaining_crash_count = 2;
  cluster->run_for(3s);
  ASSERT_EQ(count_events(NodeEventKind::kGameCrashed), 2);
  EXPECT_EQ(get_config().phase, MatchPhase::kAborted);
}

TEST_F(GameRecoveryTest, StandaloneMatchSurvivesOneCrashInSave) {
  control.save_padding_bytes = 64 << 10;
  start_playing({.cluster = {.node_count = 1}, .is_standalone = true});
  control.crashing_call = GameCall::kSave;
  control.remaining_crash_count = 1;
  cluster->run_for(2s);
  ASSERT_EQ(count_events(NodeEventKind::kGameCrashed), 1);
  EXPECT_EQ(count_events(NodeEventKind::kMatchAborted), 0);
}

TEST_F(GameRecoveryTest, SuccessorThatHangsInSetLevelPassesTheMatchOn) {
  is_deterministic = false;
  start_playing();
  change_level("harbour");
  control.handle_set_level = [this] { get_node(get_config().primary).stop_games(); };
  const bool has_resumed = kill_primary_and_wait_for_view();
  ASSERT_FALSE(control.handle_set_level);
  EXPECT_TRUE(has_resumed);
}

TEST_F(GameRecoveryTest, RestoreThatIsSlowOnEveryNodeCausesNoHandover) {
  is_deterministic = false;
  start_playing({.cluster = {.node_count = 4}, .costs = {.game_restore = 3s}});
  ASSERT_FALSE(kill_primary_and_wait_for_view());
  const Tick tick = get_client().get_view().get_tick();
  EXPECT_TRUE(
      cluster->run_until([&] { return get_client().get_view().get_tick() > tick; }, 1500ms));
  cluster->run_for(5s);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 1);
}

// The former primary's game is still current while its next instance loads.
TEST_F(GameRecoveryTest, SlowRestoreDoesNotReturnTheMatchToADrainingNode) {
  is_deterministic = false;
  start_playing({.cluster = {.node_count = 4}, .costs = {.game_restore = 1500ms}});
  set_all_conditions({.extra_load_cost = kLoadTime});
  SimulatedNode& node = get_node(get_config().primary);
  node.start_drain();
  cluster->run_for(15s);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 1);
  EXPECT_FALSE(node.is_running());
}

TEST_F(GameRecoveryTest, SuspectIsEvictedAtOnceIfASecondCrashWouldLoseTheLastGame) {
  spec.standby_count = 1;
  control.save_padding_bytes = kMaxSavedStateBytes;
  start_playing();
  control.first_crashing_input = get_client().get_acknowledged_sequence() + 60;
  cluster->run_for(5s);
  EXPECT_EQ(get_config().phase, MatchPhase::kRunning);
  EXPECT_EQ(get_client().get_disconnect_reason(), DisconnectReason::kCrashedGame);
}

using LastGameKnownIssueTest = GameRecoveryTest;

TEST_F(LastGameKnownIssueTest, SingleCrashOnAnotherThreadRemovesNoPlayer) {
  spec.standby_count = 1;
  control.save_padding_bytes = kMaxSavedStateBytes;
  start_playing();
  control.first_crashing_input = get_client().get_acknowledged_sequence() + 60;
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kGameCrashed) == 1; }, 5s));
  control.first_crashing_input.reset();
  cluster->run_for(2s);
  ASSERT_EQ(count_events(NodeEventKind::kGameCrashed), 1);
  expect_known_failure(
      [&] { EXPECT_EQ(get_client().get_disconnect_reason(), DisconnectReason::kNone); });
}

TEST_F(GameRecoveryTest, StandbyThatLosesItsProcessHasNotDivergedAndReturnsToInputFrames) {
  control.save_padding_bytes = 300'000;
  start_playing();
  ASSERT_LT(count_saves(1s), 20);
  const MatchConfig config = get_config();
  get_node(config.standbys.at(0)).kill_games();
  cluster->run_for(4s);
  ASSERT_EQ(count_events(NodeEventKind::kGameCrashed), 1);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
  EXPECT_EQ(get_config().standbys, config.standbys);
  EXPECT_LT(count_saves(1s), 20);
}

TEST_F(GameRecoveryTest, CrashOfAStandbyDoesNotMakeALargeGameSaveInEveryTick) {
  control.save_padding_bytes = kMaxSavedStateBytes;
  start_playing();
  ASSERT_LT(count_saves(1s), 10);
  get_node(get_config().standbys.at(0)).kill_games();
  cluster->run_for(2s);
  ASSERT_EQ(count_events(NodeEventKind::kGameCrashed), 1);
  const int save_count = count_saves(1s);
  EXPECT_LT(save_count, 10);
}

TEST_F(GameRecoveryTest, StandbyThatLosesALargeGameIsReplacedOnTheOnlyOtherWorker) {
  control.save_padding_bytes = 2 * kMaxSavedStateBytes;
  start_playing({.cluster = {.node_count = 2}});
  const ReplicaEndpoint lost_standby = get_config().standbys.at(0);
  get_node(lost_standby).kill_games();
  cluster->run_for(12s);
  EXPECT_FALSE(get_config().has_member(lost_standby.id));
  get_node(get_config().primary).kill_games();
  cluster->run_for(3s);
  EXPECT_EQ(get_config().phase, MatchPhase::kRunning);
  EXPECT_EQ(get_config().primary.worker.id, lost_standby.worker.id);
}

TEST_F(GameRecoveryTest, NewStandbysOfAGameWithALargeSaveCanTakeOver) {
  control.save_padding_bytes = 2 * kMaxSavedStateBytes;
  start_playing({.cluster = {.node_count = 6}});
  for (const ReplicaEndpoint& standby : get_config().standbys) {
    get_node(standby).kill();
    cluster->run_for(2s);
  }
  EXPECT_TRUE(kill_primary_and_wait_for_view());
  cluster->run_for(2s);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
}

TEST_F(GameRecoveryTest, FailoverAfterAChangeToStateFramesWaitsForNoLevel) {
  start_playing();
  change_level("harbour");
  // After 1 s of costly ticks, each standby loads an unused instance, which lacks the level.
  set_all_conditions({.extra_tick_cost = 2ms, .extra_load_cost = kLoadTime});
  cluster->run_for(kLoadTime + 1500ms);
  const bool has_resumed = kill_primary_and_wait_for_view();
  EXPECT_TRUE(has_resumed);
}

TEST_F(GameRecoveryTest, StandbyThatJoinsDuringALevelLoadNeitherTimesOutNorDiverges) {
  control.save_padding_bytes = 64 << 10;
  start_playing();
  change_level("harbour");
  // The match switches after the new standby's seed, while that still loads the current level.
  set_all_conditions({.extra_load_cost = kLoadTime + 2s});
  call<AppliedTick>(SendCommandRequest{"m", "desert"});
  cluster->run_for(500ms);
  set_all_conditions({.extra_load_cost = kLoadTime});
  get_node(get_config().standbys.at(0)).start_drain();
  cluster->run_for(4 * kLoadTime);
  ASSERT_EQ(get_config().phase, MatchPhase::kRunning);
  EXPECT_EQ(count_events(NodeEventKind::kGameCrashed), 0);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
}

TEST_F(GameRecoveryTest, NewMatchWithOneStandbyHasItsReserveInstanceFromTheStart) {
  is_deterministic = false;
  start_playing({.cluster = {.node_count = 3}});
  set_all_conditions({.extra_load_cost = kLoadTime + 2s});
  spec = make_test_spec("new");
  spec.standby_count = 1;
  const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  const Client& client = join_match({"new", "bob"}).get_client();
  cluster->run_for(500ms);
  get_node(match.primary)
      .set_conditions({.blocks_client_output = true, .extra_load_cost = kLoadTime + 2s});
  ASSERT_TRUE(cluster->run_until(
      [&] { return cluster->get_record("new").config.primary == match.standbys.at(0); }, 1s));
  set_all_conditions({.extra_load_cost = kLoadTime + 2s});
  cluster->run_for(200ms);
  get_node(match.standbys.at(0)).kill();
  cluster->run_for(50ms);
  const Tick tick = client.get_view().get_tick();
  EXPECT_TRUE(cluster->run_until([&] { return client.get_view().get_tick() > tick; }, 1950ms));
}

// With its round trip, a tick takes the 80 us that it does in a real process.
TEST_F(GameRecoveryTest, FailoverOfASmallDeterministicGameWaitsForNoRestore) {
  start_playing(
      {.cluster = {.node_count = 4}, .costs = {.game_round_trip = 25us, .game_restore = 3s}});
  cluster->run_for(5s);
  EXPECT_TRUE(kill_primary_and_wait_for_view());
}

}  // namespace
}  // namespace tickwire::test
