// Several players of one match whose commands crash the game.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

// The parameter is the duration of Game::restore in ms. The inputs that arrive during it run in a
// new primary's first tick.
class CrashingPlayersTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr int kNodeCount = 10;
  static constexpr int kPlayerCount = 8;

  CrashingPlayersTest() {
    game.create_match = [create_setup = game.create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create_setup(info);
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
      ASSERT_TRUE(client->submit_command(to_byte_span(kCrashCommand), cluster->get_time()).is_ok());
      cluster->run_for(interval);
    }
    cluster->run_for(8s);
  }

  int count_stopped_nodes() {
    int count = 0;
    for (int index = 0; index < kNodeCount; ++index) {
      count += cluster->get_node(index).is_running() ? 0 : 1;
    }
    return count;
  }

  [[nodiscard]] std::ptrdiff_t count_clients(DisconnectReason reason) const {
    return std::ranges::count(clients, reason, &Client::get_disconnect_reason);
  }

  std::vector<Client*> clients;
};

TEST_P(CrashingPlayersTest, TwoPlayersCostTwoNodes) {
  send_crash_commands(2, 0s);
  EXPECT_EQ(count_stopped_nodes(), 2);
  EXPECT_EQ(count_clients(DisconnectReason::kCrashedGame), 2);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount - 2);
}

TEST_P(CrashingPlayersTest, ThirdCrashInARowAbortsTheMatch) {
  send_crash_commands(kPlayerCount, 0s);
  EXPECT_EQ(count_stopped_nodes(), 3);
  EXPECT_GE(count_clients(DisconnectReason::kMatchAborted), kPlayerCount - 2);
}

TEST_P(CrashingPlayersTest, CrashesThatAreFarApartOnlyRemoveTheirPlayers) {
  send_crash_commands(4, 12s);
  EXPECT_EQ(count_stopped_nodes(), 4);
  EXPECT_EQ(count_clients(DisconnectReason::kCrashedGame), 4);
  EXPECT_EQ(count_clients(DisconnectReason::kNone), kPlayerCount - 4);
}

class CrashingPlayersKnownIssueTest : public CrashingPlayersTest {};

TEST_P(CrashingPlayersKnownIssueTest, InputThatGetsItsProcessKilledCostsAtMostThreeNodes) {
  for (int index = 0; index < kNodeCount; ++index) {
    cluster->get_node(index).set_conditions({.omits_crash_notices = true});
  }
  send_crash_commands(1, 0s);
  ASSERT_GT(count_stopped_nodes(), 0);
  expect_known_failure([&] { EXPECT_LE(count_stopped_nodes(), 3); });
}

INSTANTIATE_TEST_SUITE_P(RestoreTimes, CrashingPlayersTest, testing::Values(0, 200));
INSTANTIATE_TEST_SUITE_P(RestoreTimes, CrashingPlayersKnownIssueTest, testing::Values(0));

}  // namespace
}  // namespace tickwire::test
