// What a seed holds for clients whose event acknowledgements have stopped advancing.
#include "journal/journal_replay.h"
#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

// The command "private" emits 200 kB of events for a seat that stays empty, and "public" for all.
class BulkEventGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_backend_command(TickContext& context, std::string_view command) override {
    if (command != "private" && command != "public") {
      TestGame::handle_backend_command(context, command);
      return;
    }
    for (int index = 0; index < 400; ++index) {
      std::array<std::uint64_t, 62> payload{};  // Random, so that it does not compress.
      std::ranges::generate(payload, [&] { return context.get_random().draw_bits(); });
      context.emit_event(get_test_schema().echo_event, std::as_bytes(std::span(payload)),
                         command == "private" ? Audience::of_player(7) : Audience());
    }
  }
};

class ClientBacklogSeedTest : public ArchiveTest {
 protected:
  // Node 0 holds no replica, and serves the requests.
  void SetUp() override {
    game = make_test_game<BulkEventGame>();
    start_cluster({.cluster = {.node_count = 5}});
    cluster->get_node(0).set_conditions({.fails_game_load = true});
    MatchSpec spec = make_test_spec("m");
    spec.parameters = {{"event_interval_ticks", 0.0}};
    spec.standby_count = 1;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  }

  void send_commands(const std::string& command, int count) {
    for (int index = 0; index < count; ++index) {
      call<AppliedTick>(SendCommandRequest{"m", command});
    }
  }

  // Kills `lost`, and returns the node of the standby that is listed next.
  SimulatedNode& replace_replica(const ReplicaEndpoint& lost) {
    cluster->find_node(lost.worker.node).kill();
    EXPECT_TRUE(cluster->run_until([&] { return !read_record().has_member(lost.id); }, 10s));
    return cluster->find_node(read_record().standbys.at(0).worker.node);
  }

  std::size_t measure_checkpoint_size() {
    SimulatedNode& node = replace_replica(match.standbys[0]);
    cluster->run_for(500ms);
    return scan_journal(node.get_disk()).logs.at(0).checkpoint_location.size;
  }

  void throttle_nodes(double kbit_s) {
    for (int index = 1; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.egress_kbit_s = kbit_s});
    }
  }
};

TEST_F(ClientBacklogSeedTest, FailoverNeitherRestartsNorShortensTheBacklogTimeout) {
  // It never interpolates, so it polls no event.
  SimulatedClient stuck(*cluster,
                        {.schema = game.schema, .event_timing = EventTiming::kAfterRender},
                        call<IssuedToken>(IssueTokenRequest{"m", "stuck"}).token);
  const Client& healthy = join_match({"m", "alice"}).get_client();
  cluster->run_for(1s);
  send_commands("public", 4);
  cluster->run_for(20s);
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(8s);
  EXPECT_EQ(stuck.get_client().get_state(), ConnectionState::kConnected);
  cluster->run_for(4s);
  EXPECT_EQ(stuck.get_client().get_disconnect_reason(), DisconnectReason::kTooFarBehind);
  EXPECT_EQ(healthy.get_state(), ConnectionState::kConnected);
}

TEST_F(ClientBacklogSeedTest, ClientOutsideTheAudienceDoesNotEnlargeASeed) {
  join_match({"m", "alice"});
  send_commands("private", 10);
  cluster->run_for(200ms);
  EXPECT_LT(measure_checkpoint_size(), 400'000U);
}

TEST_F(ClientBacklogSeedTest, CrashedClientDoesNotEnlargeASeed) {
  join_match({"m", "alice"});
  players.clear();
  send_commands("public", 10);
  cluster->run_for(4s);
  EXPECT_LT(measure_checkpoint_size(), 400'000U);
}

TEST_F(ClientBacklogSeedTest, BacklogOfALiveClientInASeedIsBounded) {
  join_match({"m", "alice"});
  cluster->find_node(match.primary.worker.node).set_conditions({.blocks_client_output = true});
  cluster->find_node(match.standbys[0].worker.node).set_conditions({.blocks_client_input = true});
  send_commands("public", 30);
  EXPECT_LT(measure_checkpoint_size(), 4'500'000U);
}

TEST_F(ClientBacklogSeedTest, QuietClientGetsEventsFromAPrimaryWithoutTheHistory) {
  SimulatedClient& player = join_match({"m", "alice"});
  send_commands("private", 10);
  cluster->run_for(40s);
  throttle_nodes(5000);
  replace_replica(match.standbys[0]);
  cluster->run_for(100ms);
  replace_replica(match.primary);
  throttle_nodes(0);
  cluster->run_for(1s);
  ASSERT_EQ(get_error(ReadEventsRequest{"m", 1}).get_code(), StatusCode::kUnavailable);
  send_commands("emit", 1);
  cluster->run_for(1s);
  EXPECT_EQ(player.get_client().get_state(), ConnectionState::kConnected);
  EXPECT_EQ(player.get_events().size(), 1U);
}

}  // namespace
}  // namespace tickwire::test
