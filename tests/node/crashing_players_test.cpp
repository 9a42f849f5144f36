// Players and backend requests that crash the game of one match.
#include "match/simulation.h"
#include "node/cluster_fixture.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

// Says whether the process fails in an input, or in Game::step if `input` is nullptr.
using FailurePredicate = std::function<bool(const InputContext* input)>;

// A backend command after which Game::step crashes.
constexpr std::string_view kCorruptingCommand = "corrupt";
// The same for Game::apply_input.
constexpr std::string_view kInputCorruptingCommand = "corrupt inputs";
// A player whose join crashes another thread.
constexpr std::string_view kFaultyPlayerId = "faulty";

class FailingGame : public TestGame {
 public:
  FailingGame(const MatchInfo& info, const FailurePredicate& should_fail, const GameFault& fault)
      : TestGame(info), should_fail_(should_fail), fault_(fault) {}

  void apply_input(TickContext& context, InputContext& input) override {
    if (has_corrupt_inputs_) {
      inject_fault(context, GameFault::kCrash);
    }
    inject_failure(context, &input);
    TestGame::apply_input(context, input);
  }

  void handle_backend_command(TickContext& context, std::string_view command) override {
    if (command == kCrashCommand || command == kHangCommand) {
      inject_fault(context, command == kCrashCommand ? GameFault::kCrash : GameFault::kHang);
    }
    has_corrupt_state_ = has_corrupt_state_ || command == kCorruptingCommand;
    has_corrupt_inputs_ = has_corrupt_inputs_ || command == kInputCorruptingCommand;
    TestGame::handle_backend_command(context, command);
  }

  void handle_join(TickContext& context, const JoinInfo& join) override {
    if (join.player_id == kFaultyPlayerId) {
      inject_fault(context, GameFault::kCrashOnOtherThread);
    }
    TestGame::handle_join(context, join);
  }

  void handle_leave(TickContext& context, PlayerIndex player, LeaveReason reason) override {
    if (reason == LeaveReason::kKicked) {
      inject_fault(context, GameFault::kCrash);
    }
    TestGame::handle_leave(context, player, reason);
  }

  void handle_end_request(TickContext& context) override {
    inject_fault(context, GameFault::kCrash);
  }

  void step(TickContext& context) override {
    if (has_corrupt_state_) {
      inject_fault(context, GameFault::kCrash);
    }
    inject_failure(context, nullptr);
    TestGame::step(context);
  }

 private:
  static void inject_fault(TickContext& context, GameFault fault) {
    dynamic_cast<Simulation&>(context).get_fault_hook()(fault);
  }

  void inject_failure(TickContext& context, const InputContext* input) const {
    if (should_fail_ && should_fail_(input)) {
      inject_fault(context, fault_);
    }
  }

  const FailurePredicate& should_fail_;
  const GameFault& fault_;
  bool has_corrupt_state_ = false;
  bool has_corrupt_inputs_ = false;
};

// The parameter is the duration of Game::restore in ms. The inputs that arrive during it run in a
// new primary's first tick.
class CrashingPlayersTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr int kNodeCount = 10;
  static constexpr int kPlayerCount = 8;

  CrashingPlayersTest() {
    game.create_match = [this, create_setup = game.create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create_setup(info);
      setup->game = std::make_unique<FailingGame>(info, should_fail, fault);
      setup->is_deterministic = false;
      return setup;
    };
    start_cluster(
        {.cluster = {.node_count = kNodeCount}, .costs = {.game_restore = GetParam() * 1ms}});
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    spec.player_capacity = kPlayerCount;
    call<MatchStatus>(CreateMatchRequest{spec});
    for (int index = 0; index < kPlayerCount; ++index) {
      clients.push_back(&join_match({"m", "player-" + std::to_string(index)}).get_client());
    }
    cluster->run_for(2s);
  }

  void send_crash_commands(int player_count, Duration interval) {
    for (Client* const client : std::span(clients).first(player_count)) {
      ASSERT_TRUE(client->submit_command(to_byte_span(command), cluster->get_time()).is_ok());
      cluster->run_for(interval);
    }
    cluster->run_for(8s);
  }

  void TearDown() override {
    for (int index = 0; index < kNodeCount; ++index) {
      EXPECT_TRUE(cluster->get_node(index).is_running());
    }
    ClusterTest::TearDown();
  }

  [[nodiscard]] std::ptrdiff_t count_crashes() const {
    return count_events(NodeEventKind::kGameCrashed);
  }

  [[nodiscard]] std::ptrdiff_t count_clients(DisconnectReason reason) const {
    return std::ranges::count(clients, reason, &Client::get_disconnect_reason);
  }

  DisconnectReason connect_with_token(const std::string& token) {
    const Client& client =
        players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token).get_client();
    cluster->run_for(1s);
    EXPECT_EQ(client.has_view(), client.get_disconnect_reason() == DisconnectReason::kNone);
    return client.get_disconnect_reason();
  }

  std::string issue_token() { return call<IssuedToken>(IssueTokenRequest{"m", "player-0"}).token; }

  std::string_view command = kCrashCommand;
  FailurePredicate should_fail;
  GameFault fault = GameFault::kKill;  // For `should_fail`.
  std::vector<Client*> clients;
};

TEST_P(CrashingPlayersTest, TwoPlayersAreEvicted) {
  send_crash_commands(2, 0s);
  EXPECT_EQ(count_crashes(), 2);
  EXPECT_EQ(count_clients(DisconnectReason::kCrashedGame), 2);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount - 2);
}

TEST_P(CrashingPlayersTest, ThirdCrashInARowAbortsTheMatch) {
  send_crash_commands(kPlayerCount, 0s);
  EXPECT_EQ(count_crashes(), 3);
  EXPECT_GE(count_clients(DisconnectReason::kMatchAborted), kPlayerCount - 2);
}

TEST_P(CrashingPlayersTest, CrashesThatAreFarApartOnlyRemoveTheirPlayers) {
  send_crash_commands(4, 12s);
  EXPECT_EQ(count_crashes(), 4);
  EXPECT_EQ(count_clients(DisconnectReason::kCrashedGame), 4);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount - 4);
}

TEST_P(CrashingPlayersTest, KickDuringTheCrashOfItsPlayerInvalidatesEarlierTokens) {
  const std::string earlier_token = issue_token();
  ASSERT_TRUE(clients[0]->submit_command(to_byte_span(kHangCommand), cluster->get_time()).is_ok());
  cluster->run_for(500ms);
  EXPECT_THAT(get_error(KickPlayerRequest{"m", "player-0"}),
              is_error(StatusCode::kNotFound, "its earlier tokens are now invalid"));
  cluster->run_for(12s);
  EXPECT_EQ(connect_with_token(earlier_token), DisconnectReason::kKicked);
}

TEST_P(CrashingPlayersTest, EvictedPlayerCannotReturnWhileItsCrashCounts) {
  const std::array earlier_tokens{issue_token(), issue_token()};
  ASSERT_TRUE(clients[0]->submit_command(to_byte_span(command), cluster->get_time()).is_ok());
  cluster->run_for(1s);
  EXPECT_EQ(connect_with_token(earlier_tokens[0]), DisconnectReason::kKicked);
  EXPECT_EQ(connect_with_token(issue_token()), DisconnectReason::kCrashedGame);
  cluster->run_for(8s);
  EXPECT_EQ(connect_with_token(earlier_tokens[1]), DisconnectReason::kKicked);
  EXPECT_EQ(connect_with_token(issue_token()), DisconnectReason::kNone);
  EXPECT_EQ(count_crashes(), 1);
}

TEST_P(CrashingPlayersTest, BackendCommandCrashesTheGameOnceHoweverOftenItIsRepeated) {
  std::ptrdiff_t expected_count = 0;
  for (const std::string_view text : {kCrashCommand, kHangCommand, kCorruptingCommand}) {
    const SendCommandRequest request{"m", std::string(text), std::to_string(++expected_count)};
    const std::vector<ControlResponse> responses =
        call_concurrently({SendCommandRequest{"m", "before", "a" + request.command_id}, request,
                           SendCommandRequest{"m", "x", "b" + request.command_id}});
    EXPECT_EQ(std::ranges::count_if(responses,
                                    [](const auto& response) { return response.status.is_ok(); }),
              2)
        << text;
    EXPECT_THAT(get_error(request), is_error(StatusCode::kUnavailable, "it was not applied"));
    EXPECT_EQ(count_crashes(), expected_count) << text;
    cluster->run_for(11s);
  }
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount);
}

TEST_P(CrashingPlayersTest, EndRequestThatCrashesTheGameAbortsNoMatch) {
  EXPECT_THAT(get_error(EndMatchRequest{"m"}),
              is_error(StatusCode::kUnavailable, "crashed in a tick with this end request"));
  EXPECT_EQ(count_crashes(), 1);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount);
}

TEST_P(CrashingPlayersTest, KickThatCrashesTheGameAbortsNoMatchIfItIsRepeated) {
  for (int count = 0; count < 4; ++count) {
    EXPECT_THAT(get_error(KickPlayerRequest{"m", "player-0"}),
                is_error(StatusCode::kUnavailable, "it was not applied"));
    cluster->run_for(1s);
  }
  EXPECT_EQ(count_crashes(), 1);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount);
}

TEST_P(CrashingPlayersTest, CommandThatCrashesALaterInputCostsOnePlayerIfItIsRepeated) {
  for (SimulatedClient& player : players) {
    player.set_input_source([] { return Input(); });
  }
  cluster->run_for(1s);
  for (int count = 1; count <= 4; ++count) {
    EXPECT_THAT(get_error(SendCommandRequest{"m", std::string(kInputCorruptingCommand)}),
                is_error(StatusCode::kUnavailable, "it was not applied"));
    cluster->run_for(1s);
    EXPECT_EQ(count_crashes(), std::min(count, 2));
  }
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount - 1);
}

TEST_P(CrashingPlayersTest, CommandThatCrashesTheStepIsFoundAmongOthers) {
  std::vector<ControlRequest> requests{
      SendCommandRequest{"m", std::string(kCorruptingCommand), "first"}};
  for (int index = 0; index < 7; ++index) {
    requests.emplace_back(SendCommandRequest{"m", std::to_string(index), std::to_string(index)});
  }
  call_concurrently(requests);
  EXPECT_LE(count_crashes(), 2);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount);
}

class KilledPrimaryTest : public CrashingPlayersTest {
 protected:
  KilledPrimaryTest() { command = kKillCommand; }

  void start_inputs() {
    for (SimulatedClient& player : players) {
      player.set_input_source([] { return Input(); });
    }
  }
};

TEST_P(KilledPrimaryTest, InputThatGetsItsProcessKilledEvictsItsPlayer) {
  send_crash_commands(1, 0s);
  EXPECT_EQ(count_crashes(), 1);
  EXPECT_EQ(clients.front()->get_disconnect_reason(), DisconnectReason::kCrashedGame);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount - 1);
}

TEST_P(KilledPrimaryTest, FatalInputIsFoundAmongTheInputsOfAllPlayers) {
  start_inputs();
  should_fail = [](const InputContext* input) {
    return input != nullptr && input->player == 3 && input->sequence >= 60;
  };
  cluster->run_for(10s);
  EXPECT_EQ(count_crashes(), 1);
  EXPECT_EQ(clients[3]->get_disconnect_reason(), DisconnectReason::kCrashedGame);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount - 1);
}

TEST_P(KilledPrimaryTest, SecondPlayerIsEvictedToo) {
  send_crash_commands(2, 0s);
  EXPECT_EQ(count_crashes(), 2);
  EXPECT_EQ(count_clients(DisconnectReason::kCrashedGame), 2);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount - 2);
}

TEST_P(KilledPrimaryTest, ThirdPlayerInARowAbortsTheMatch) {
  send_crash_commands(3, 0s);
  EXPECT_EQ(count_crashes(), 3);
  EXPECT_GE(count_clients(DisconnectReason::kMatchAborted), kPlayerCount - 2);
}

TEST_P(KilledPrimaryTest, FatalInputsOfAllPlayersAbortOnlyTheMatch) {
  send_crash_commands(kPlayerCount, 0s);
  EXPECT_EQ(count_crashes(), 3);
  EXPECT_GE(count_clients(DisconnectReason::kMatchAborted), kPlayerCount - 2);
}

TEST_P(KilledPrimaryTest, KillInTheStepAfterInputsRemovesNoPlayer) {
  start_inputs();
  cluster->run_for(1s);
  bool has_input = false;
  int kill_count = 0;
  should_fail = [&](const InputContext* input) {
    return std::exchange(has_input, input != nullptr) && input == nullptr && kill_count++ < 2;
  };
  cluster->run_for(15s);
  EXPECT_EQ(count_crashes(), 2);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount);
}

TEST_P(KilledPrimaryTest, StepThatAlwaysGetsItsProcessKilledAbortsOnlyTheMatch) {
  should_fail = [](const InputContext* input) { return input == nullptr; };
  cluster->run_for(8s);
  EXPECT_EQ(count_crashes(), 3);
  EXPECT_EQ(count_clients(DisconnectReason::kMatchAborted), kPlayerCount);
  EXPECT_EQ(cluster->get_record("m").config.abort_cause, AbortCause::kGameCrash);
}

class OtherThreadCrashTest : public KilledPrimaryTest {
 protected:
  OtherThreadCrashTest() {
    fault = GameFault::kCrashOnOtherThread;
    start_inputs();
  }
};

TEST_P(OtherThreadCrashTest, CrashesDuringTheInputsOfTwoPlayersRemoveNobody) {
  PlayerIndex player = kNoPlayer;
  should_fail = [&](const InputContext* input) {
    const bool crashes = input != nullptr && input->player == player;
    player = crashes ? kNoPlayer : player;
    return crashes;
  };
  for (const PlayerIndex next_player : std::array<PlayerIndex, 2>{0, 1}) {
    player = next_player;
    cluster->run_for(2s);
  }
  EXPECT_EQ(count_crashes(), 2);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount);
}

// A game may run a player's input on a job thread.
TEST_P(OtherThreadCrashTest, InputThatCrashesAgainEvictsItsPlayerAndCountsOnce) {
  should_fail = [](const InputContext* input) {
    return input != nullptr && (input->player == 3 || input->player == 5) && input->sequence >= 60;
  };
  cluster->run_for(10s);
  EXPECT_EQ(count_crashes(), 4);
  EXPECT_EQ(clients[3]->get_disconnect_reason(), DisconnectReason::kCrashedGame);
  EXPECT_EQ(clients[5]->get_disconnect_reason(), DisconnectReason::kCrashedGame);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount - 2);
}

TEST_P(OtherThreadCrashTest, InputThatCrashesAgainIsNotBlamedOnACommandOfItsTick) {
  bool should_crash = true;
  should_fail = [&](const InputContext* input) {
    return input != nullptr && input->player == 3 && should_crash;
  };
  ASSERT_TRUE(cluster->run_until([&] { return count_crashes() == 1; }, 2s));
  should_crash = false;
  cluster->run_for(2s);
  // Each command has a tick of its own, so one of these is in the tick of the second crash.
  std::vector<ControlRequest> requests(30);
  for (std::size_t index = 0; index < requests.size(); ++index) {
    requests[index] = SendCommandRequest{"m", std::to_string(index), std::to_string(index)};
  }
  should_fail = [count = 0](const InputContext* input) mutable {
    return input != nullptr && input->player == 3 && ++count >= 10;
  };
  for (const ControlResponse& response : call_concurrently(requests)) {
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
  }
  EXPECT_EQ(count_crashes(), 2);
  EXPECT_EQ(clients[3]->get_disconnect_reason(), DisconnectReason::kCrashedGame);
}

// The other joins give the faulty player another seat in each attempt.
TEST_P(OtherThreadCrashTest, JoinThatCrashesAgainInAnotherSeatIsRefused) {
  MatchSpec spec = make_test_spec("new");
  spec.player_capacity = 64;
  call<MatchStatus>(CreateMatchRequest{spec});
  std::vector<std::string> tokens;
  for (std::size_t index = 0; index < spec.player_capacity; ++index) {
    const std::string player_id(index == 4 ? kFaultyPlayerId : std::to_string(index));
    tokens.push_back(call<IssuedToken>(IssueTokenRequest{"new", player_id}).token);
  }
  clients.clear();
  for (const std::string& token : tokens) {
    clients.push_back(
        &players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token).get_client());
    cluster->run_for(10ms);
  }
  cluster->run_for(5s);
  EXPECT_EQ(count_crashes(), 2);
  EXPECT_EQ(clients[4]->get_disconnect_reason(), DisconnectReason::kCrashedGame);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), std::ssize(clients) - 1);
}

TEST_P(OtherThreadCrashTest, CrashesInEveryInputAbortTheMatch) {
  should_fail = [](const InputContext* input) { return input != nullptr; };
  cluster->run_for(10s);
  EXPECT_LE(count_crashes(), 6);
  EXPECT_EQ(cluster->get_record("m").config.abort_cause, AbortCause::kGameCrash);
}

INSTANTIATE_TEST_SUITE_P(RestoreTimes, OtherThreadCrashTest, testing::Values(0, 200));
INSTANTIATE_TEST_SUITE_P(RestoreTimes, CrashingPlayersTest, testing::Values(0, 200));
INSTANTIATE_TEST_SUITE_P(RestoreTimes, KilledPrimaryTest, testing::Values(0, 200));

}  // namespace
}  // namespace tickwire::test
