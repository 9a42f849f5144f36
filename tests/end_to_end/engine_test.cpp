// Servers of the C API, as children of real nodes.
#include "support/engine_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

constexpr const char* kCoinsFile = TICKWIRE_BINARY_DIRECTORY "/coins.toml";
constexpr const char* kProbeFile = TICKWIRE_BINARY_DIRECTORY "/probe.toml";

class ServerApiTest : public EngineTest {
 protected:
  void join_match(const std::string& player_id) {
    const IssueTokenRequest request{
        .match_id = "m", .player_id = player_id, .player_data = "data-of-" + player_id};
    udp_client_.emplace(
        *UdpClient::connect({.schema = schema}, call_api<IssuedToken>(api_node, request).token));
    ASSERT_TRUE(play_until([&] { return get_client().get_acknowledged_sequence() > 30; }));
  }

  Client& get_client() { return udp_client_->get_client(); }

  bool play_until(const std::function<bool()>& condition) {
    const TimePoint deadline = read_monotonic_clock() + kTestTimeout;
    while (!condition() && read_monotonic_clock() < deadline) {
      udp_client_->wait(10ms);
      now = udp_client_->receive();
      if (get_client().is_input_due(now)) {
        std::ignore = get_client().submit_input(choose_input(), now);
      }
      udp_client_->send();
      while (std::optional<Event> event = get_client().poll_event()) {
        events.push_back(*std::move(event));
      }
    }
    return condition();
  }

  std::vector<float> list_secrets() {
    const FieldInfo& x = schema->get_type({1}).fields[0];
    const World& view = get_client().get_view();
    std::vector<float> values;
    view.for_each(x.column.type, [&](ObjectId id) {
      values.push_back(view.get(id, FloatField{x.column, x.precision}));
    });
    return values;
  }

  void start_probe() {
    start_game_cluster(kProbeFile);
    start_match({{"is_ranked", true}});
    join_match("alice");
  }

  std::function<Input()> choose_input = [] { return Input{{42}}; };
  std::vector<Event> events;
  TimePoint now;

 private:
  std::optional<UdpClient> udp_client_;
};

TEST_F(ServerApiTest, ExampleKeepsItsWorldAndSavedStateThroughAFailover) {
  start_game_cluster(kCoinsFile);
  start_match({{"coin_count", 100.0}});
  Random random(1);
  choose_input = [&] { return Input{{random.draw_int(-1, 1), random.draw_int(-1, 1)}}; };
  join_match("alice");
  ASSERT_TRUE(play_until([&] { return events.size() >= 5; }));
  EXPECT_EQ(get_client().get_view().count_objects({1}), 100U);

  kill_primary();
  ASSERT_TRUE(play_until([&] { return get_client().get_stats(now).primary_change_count > 0; }));
  const std::size_t expected_count = events.size() + 5;
  ASSERT_TRUE(play_until([&] { return events.size() >= expected_count; }));
  const std::string result = end_match();
  ASSERT_TRUE(
      play_until([&] { return get_client().get_state() == ConnectionState::kDisconnected; }));
  EXPECT_EQ(get_client().get_disconnect_reason(), DisconnectReason::kMatchEnded);
  EXPECT_EQ(result, std::to_string(events.size()));
}

TEST_F(ServerApiTest, CallsCarryTheArgumentsOfTheGameInterface) {
  start_probe();
  EXPECT_EQ(send_command("match"), "m 4 60 dust 1 9.5");
  EXPECT_EQ(send_command("player"),
            "name=ali group=7 owner=1 bullet_owner=1 age=6 stale=nan has_rtt=true");
  ASSERT_TRUE(get_client().submit_command(to_byte_span(std::string_view("hello")), now).is_ok());
  ASSERT_TRUE(play_until([&] { return !events.empty(); }));
  EXPECT_EQ(to_string_view(events[0].payload), "hello");
  send_command("log");
  EXPECT_TRUE(wait_for_log_text(api_node, "logged by the probe"));
  send_command("kick");
  EXPECT_EQ(send_command("history"), "start\njoin 0 alice data-of-alice\ninput 0 42\nleave 0 2\n");
}

TEST_F(ServerApiTest, VisibleObjectsSurviveAFailoverButNotTheirViewer) {
  start_probe();
  EXPECT_THAT(list_secrets(), testing::IsEmpty());
  send_command("show-0");
  EXPECT_TRUE(play_until([&] { return list_secrets() == std::vector{1.5F}; }));
  send_command("show-1");
  EXPECT_TRUE(play_until([&] { return list_secrets() == std::vector{2.5F}; }));

  kill_primary();
  ASSERT_TRUE(play_until([&] { return get_client().get_stats(now).primary_change_count > 0; }));
  const InputSequence target = get_client().get_acknowledged_sequence() + 100;
  ASSERT_TRUE(play_until([&] { return get_client().get_acknowledged_sequence() > target; }));
  EXPECT_EQ(list_secrets(), std::vector{2.5F});
  EXPECT_EQ(get_client().get_stats(now).undecodable_snapshot_count, 0U);
  EXPECT_THAT(send_command("history"),
              HasSubstr("input 0 42\nrestore 2.5\n6: this function can only be called in a tick"));

  send_command("kick");
  join_match("bob");
  ASSERT_EQ(get_client().get_session().player, 0);
  EXPECT_THAT(list_secrets(), testing::IsEmpty());
}

TEST_F(ServerApiTest, FollowerGetsTheVisibleObjectsOfASeatWithoutAClient) {
  start_probe();
  send_command("show-1");
  send_command("follow");
  EXPECT_TRUE(play_until([&] { return list_secrets() == std::vector{1.5F}; }));
  EXPECT_EQ(get_client().get_view().get_viewer(0).get_followed_player(), 3);
  EXPECT_TRUE(get_client().get_avatar().is_null());
}

TEST_F(ServerApiTest, MisuseNamesTheArgumentAndLeavesTheMatchRunning) {
  start_probe();
  EXPECT_THAT(split_text(send_command("misuse"), '\n'),
              testing::ElementsAreArray({
                  "2: type_index (10) must be below 10",
                  "5: type \"secret\" is at its capacity",
                  "1: out_id is NULL",
                  "6: this function can only be called in TW_CALL_INPUT",
                  "2: object (index=0, generation=0) is not in this world",
                  "1: value (0.5) must be a 32-bit integer for field \"tick\"",
                  "1: object (index=64, generation=1) has type \"secret\", not \"player\"",
                  "1: field \"$owner\" is read-only",
                  "1: size (9) exceeds the max_size (8) of field \"name\"",
                  "1: type \"secret\" lacks has_owner",
                  "1: player (1000) must be from 0 to 67",
                  "1: group (65536) must be from 0 to 65535",
                  "1: type \"player\" lacks has_viewer_mask",
                  "1: type \"secret\" lacks rewindable",
                  "2: event_type (1) must be below 1",
                  "1: audience (-1) must be from 0 to 2",
                  "1: size (513) must be from 0 to 512",
                  "2: name (\"level\") is not a number or boolean parameter of the game file",
                  "1: level (3) must be from 0 to 2",
                  "6: this function can only be called in TW_CALL_SAVE",
                  "6: this function cannot be called from the handler",
                  "6: this function cannot be called from the handler",
                  "1: player (0) is not an AI player",
                  "1: name has 0 bytes; it must have 1 to 256",
                  "6: this function can only be called in TW_CALL_PRELOAD_LEVEL",
                  "this process has attached before",
              }));
  EXPECT_THAT(send_command("history"), testing::Not(HasSubstr("restore")));
}

TEST_F(ServerApiTest, CrashEvictsThePlayerWhoseCommandCausedIt) {
  start_probe();
  ASSERT_TRUE(get_client().submit_command(to_byte_span(std::string_view("crash")), now).is_ok());
  ASSERT_TRUE(
      play_until([&] { return get_client().get_state() == ConnectionState::kDisconnected; }));
  EXPECT_EQ(get_client().get_disconnect_reason(), DisconnectReason::kCrashedGame);
  EXPECT_THAT(send_command("history"), HasSubstr("leave 0 3"));
}

TEST_F(ServerApiTest, FailedAllocationInTheHandlerCausesAFailover) {
  start_probe();
  EXPECT_FALSE(
      api->call(get_url(api_node), SendCommandRequest{"m", "out-of-memory"}).status.is_ok());
  EXPECT_TRUE(wait_for_log_text(api_node, "ran out of memory"));
  EXPECT_THAT(send_command("history"), HasSubstr("restore"));
}

TEST_F(ServerApiTest, FailureOfTheLoadOrOfATickReachesTheBackend) {
  start_game_cluster(kProbeFile);
  MatchSpec spec = make_spec({{"level", "missing"}});
  spec.match_id = "other";
  EXPECT_THAT(api->call(get_url(0), CreateMatchRequest{spec}).status.get_message(),
              HasSubstr("the level is missing"));
  start_match();
  std::ignore = api->call(get_url(api_node), SendCommandRequest{"m", "fail"});
  EXPECT_THAT(wait_for_result().end_reason, HasSubstr("failed on request"));
}

TEST_F(ServerApiTest, MissingCommandFailsTheCreationWithItsName) {
  const std::filesystem::path file = get_path("coins.toml");
  std::filesystem::copy_file(kCoinsFile, file);
  start_game_cluster(file);
  EXPECT_THAT(api->call(get_url(0), CreateMatchRequest{make_spec()}).status.get_message(),
              HasSubstr("cannot run the command \"./coins_server\" of " + file.string()));
}

TEST_F(ServerApiTest, ProgramWithoutANodeSaysHowToStartIt) {
  EXPECT_THAT(run_command({TICKWIRE_BINARY_DIRECTORY "/coins_server"}),
              exits_with(1, "tickwire --game FILE node"));
}

TEST_F(ServerApiTest, OptionSelectsTheGameBeforeOrAfterTheSubcommand) {
  EXPECT_THAT(run_command({kStockProgram, "--game", kCoinsFile, "schema"}),
              exits_with(0, "type coin"));
  EXPECT_THAT(run_command({kStockProgram, "schema", "--game", kCoinsFile}),
              exits_with(0, "type coin"));
  EXPECT_THAT(run_command({kStockProgram, "--game", "absent.toml", "schema"}),
              exits_with(2, "absent.toml"));
}

}  // namespace
}  // namespace tickwire::test
