// Seats for AI players, in the simulator.
#include <ranges>

#include "match/match_id.h"
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;

// The backend command "ai N" sets the number of AI players. Each walks right, beyond the input's
// range.
class AiGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_join(TickContext& context, const JoinInfo& join) override {
    EXPECT_EQ(join.is_ai, join.player_id.empty());
    EXPECT_EQ(join.is_ai, context.is_ai_player(join.player));
    TestGame::handle_join(context, join);
  }
  void handle_backend_command(TickContext& context, std::string_view command) override {
    if (command.starts_with("ai ")) {
      ai_count_ = static_cast<std::uint8_t>(std::stoi(std::string(command.substr(3))));
    }
    TestGame::handle_backend_command(context, command);
  }
  void step(TickContext& context) override {
    context.set_ai_player_count(ai_count_);
    for (PlayerIndex player = 0; player < kMaxPlayerCount; ++player) {
      context.set_ai_input(player, Input{{-1}});
      context.set_ai_input(player, Input{{100}});
    }
    TestGame::step(context);
  }
  void save(Bytes& output) const override {
    TestGame::save(output);
    output.push_back(std::byte{ai_count_});
  }
  Status load(ByteSpan saved) override {
    ai_count_ = static_cast<std::uint8_t>(saved.back());
    return TestGame::load(saved.first(saved.size() - 1));
  }

 private:
  std::uint8_t ai_count_ = 2;
};

class AiPlayerTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  AiPlayerTest() {
    game.create_match = [](const MatchInfo& info) {
      return MatchSetup{.game = std::make_unique<AiGame>(info), .is_deterministic = GetParam()};
    };
    start_cluster({.cluster = {.node_count = 4}});
  }

  // Returns the view of a spectator.
  const Client& start_match() {
    MatchSpec spec = make_test_spec("m");
    spec.player_capacity = 3;
    api_node = find_uninvolved_node(call<MatchStatus>(CreateMatchRequest{spec}).summary);
    const Client& client =
        join_match({.match_id = "m", .player_id = "watcher", .is_spectator = true}).get_client();
    cluster->run_for(3s);  // A deterministic game has changed to input frames by then.
    return client;
  }

  void send_command(const std::string& command) {
    call<AppliedTick>(SendCommandRequest{"m", command}, api_node);
    cluster->run_for(200ms);
  }

  // Returns how far each avatar walks per tick, by seat.
  std::vector<int> measure_speeds(const Client& client) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the view changes.
    const World before = client.get_view();
    cluster->run_for(200ms);
    const World& after = client.get_view();
    const IntField x = get_test_schema().avatar_x;
    std::map<PlayerIndex, int> speeds_by_seat;
    after.for_each(x.type, [&](ObjectId id) {
      speeds_by_seat[after.get_owner(id)] = (after.get(id, x) - before.get(id, x)) /
                                            static_cast<int>(after.get_tick() - before.get_tick());
    });
    const auto speeds = std::views::values(speeds_by_seat);
    return {speeds.begin(), speeds.end()};
  }

  int api_node = 0;
};

TEST_P(AiPlayerTest, InputsAreClampedAndContinueAfterAFailover) {
  const Client& client = start_match();
  EXPECT_THAT(measure_speeds(client), ElementsAre(3, 3));
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the view changes.
  const World before = client.get_view();

  cluster->find_node(cluster->get_record("m").config.primary.worker.node).kill();
  cluster->run_for(2s);
  EXPECT_THAT(measure_speeds(client), ElementsAre(3, 3));
  before.for_each(get_test_schema().avatar,
                  [&](ObjectId id) { EXPECT_TRUE(client.get_view().contains(id)); });
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
}

TEST_P(AiPlayerTest, ClientsTakeFreeSeatsAndThenThoseOfAiPlayers) {
  const Client& client = start_match();
  EXPECT_EQ(join_match({"m", "alice"}).get_client().get_session().player, 2);
  Client& second = join_match({"m", "bob"}).get_client();
  EXPECT_EQ(second.get_session().player, 0);
  cluster->run_for(200ms);
  EXPECT_THAT(measure_speeds(client), ElementsAre(0, 3, 0));
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}).progress->player_count, 2U);

  EXPECT_TRUE(join_match({"m", "carol"}).get_client().has_view());
  EXPECT_EQ(join_match({"m", "dave"}).get_client().get_disconnect_reason(),
            DisconnectReason::kMatchFull);
  send_command("kick 0");
  EXPECT_EQ(second.get_disconnect_reason(), DisconnectReason::kKicked);
  EXPECT_THAT(measure_speeds(client), ElementsAre(3, 0, 0));
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
}

TEST_P(AiPlayerTest, CountIsLimitedByTheSeatsAndAKickedPlayerIsReplaced) {
  const Client& client = start_match();
  send_command("ai 200");
  EXPECT_THAT(measure_speeds(client), ElementsAre(3, 3, 3));
  send_command("ai 1");
  send_command("kick 0");
  EXPECT_THAT(measure_speeds(client), ElementsAre(3));
  send_command("ai 0");
  EXPECT_THAT(measure_speeds(client), testing::IsEmpty());
}

TEST_P(AiPlayerTest, MatchWithOnlyAiPlayersCountsAsUnused) {
  MatchSpec spec = make_test_spec("");
  spec.tick_rate = kMinTickRate;
  call<MatchStatus>(CreateMatchRequest{spec});
  cluster->run_for(kUnusedMatchTimeout + 2s);
  EXPECT_GT(count_events(NodeEventKind::kMatchEnded), 0);
}

INSTANTIATE_TEST_SUITE_P(Determinism, AiPlayerTest, testing::Bool());

}  // namespace
}  // namespace tickwire::test
