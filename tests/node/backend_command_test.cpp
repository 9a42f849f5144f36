// What the backend may rely on after a command, a kick or an abort, and for a match it never uses.
#include "match/match_id.h"
#include "node/cluster_fixture.h"
#include "transport/connect_token.h"

namespace tickwire::test {
namespace {

// Replies to the command "buy" with the number of purchases so far.
class PurchaseGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_backend_command(TickContext& context, std::string_view command) override {
    TestGame::handle_backend_command(context, command);
    if (command == "buy") {
      World& world = context.get_world();
      const IntField field = get_test_schema().total_hit_count;
      world.for_each(get_test_schema().scoreboard, [&](ObjectId id) {
        world.set(id, field, world.get(id, field) + 1);
        context.set_command_reply(std::to_string(world.get(id, field)));
      });
    }
  }
};

class BackendCommandTest : public ClusterTest {
 protected:
  void start_match(int node_count = 6, bool is_deterministic = true, double link_rtt_ms = 0) {
    game.create_match = [=](const MatchInfo& info) {
      Result<MatchSetup> setup = make_test_game<PurchaseGame>().create_match(info);
      setup->is_deterministic = is_deterministic;
      return setup;
    };
    start_cluster({.cluster = {.node_count = node_count, .link_rtt_ms = link_rtt_ms}});
    match = create_match("m");
    backend_node = find_uninvolved_node(match);
  }

  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  // Requests a token for "alice", and ends the pause a second later. Waits for the response.
  std::string issue_token_during_pause(const std::function<void(bool)>& set_paused) {
    std::optional<ControlResponse> response;
    cluster->submit_request(backend_node, IssueTokenRequest{"m", "alice"},
                            [&](const ControlResponse& received) { response = received; });
    cluster->run_until([&] { return response.has_value(); }, 1s);
    set_paused(false);
    cluster->run_until([&] { return response.has_value(); }, 10s);
    return std::get<IssuedToken>(response.value().body).token;
  }

  // Afterwards the primary has its state from a checkpoint that is newer than this call.
  void replace_all_replicas() {
    for (const ReplicaEndpoint& member : get_members(cluster->get_record("m").config)) {
      get_node(member).kill();
      cluster->run_for(1s);
      get_node(member).restart();
      cluster->run_for(2s);
    }
  }

  AppliedTick send_purchase(const std::string& command_id) {
    return call<AppliedTick>(SendCommandRequest{"m", "buy", command_id}, backend_node);
  }

  std::string issue_token() {
    return call<IssuedToken>(IssueTokenRequest{"m", "alice"}, backend_node).token;
  }

  DisconnectReason connect_with_token(const std::string& token) {
    const Client& client =
        players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token).get_client();
    cluster->run_for(3s);
    EXPECT_EQ(client.has_view(), client.get_disconnect_reason() == DisconnectReason::kNone);
    return client.get_disconnect_reason();
  }

  MatchSummary match;
  int backend_node = 0;
};

// The parameter is MatchSetup::is_deterministic.
class ReplicatedCommandTest : public BackendCommandTest,
                              public testing::WithParamInterface<bool> {};

TEST_P(ReplicatedCommandTest, RepeatReturnsTheFirstReplyAcrossFailovers) {
  start_match(6, GetParam());
  cluster->run_for(3s);
  const AppliedTick first = send_purchase("a");
  EXPECT_EQ(first.reply, "1");
  EXPECT_EQ(send_purchase("a").reply, "1");
  replace_all_replicas();
  const AppliedTick repeat = send_purchase("a");
  EXPECT_EQ(repeat.tick, first.tick);
  EXPECT_EQ(repeat.reply, "1");
  EXPECT_EQ(send_purchase("b").reply, "2");
}

TEST_P(ReplicatedCommandTest, KickInvalidatesOnlyEarlierTokensAcrossFailovers) {
  start_match(6, GetParam());
  cluster->run_for(3s);
  join_match({"m", "alice"});
  // By the wall clock, the earlier tokens are the newer ones.
  get_node(match.primary).set_conditions({.wall_clock_offset = 20s});
  const std::array earlier_tokens{issue_token(), issue_token()};
  get_node(match.primary).set_conditions({});
  call<AppliedTick>(KickPlayerRequest{"m", "alice"});
  const std::string later_token = issue_token();
  EXPECT_EQ(connect_with_token(earlier_tokens[0]), DisconnectReason::kKicked);
  replace_all_replicas();
  EXPECT_EQ(connect_with_token(earlier_tokens[1]), DisconnectReason::kKicked);
  EXPECT_EQ(connect_with_token(later_token), DisconnectReason::kNone);
}

TEST_P(ReplicatedCommandTest, KickOfAPlayerWithoutASeatInvalidatesEarlierTokens) {
  start_match(6, GetParam());
  const std::string earlier_token = issue_token();
  EXPECT_THAT(get_error(KickPlayerRequest{"m", "alice"}),
              is_error(StatusCode::kNotFound, "no seat"));
  const std::string later_token = issue_token();
  EXPECT_EQ(connect_with_token(earlier_token), DisconnectReason::kKicked);
  EXPECT_EQ(connect_with_token(later_token), DisconnectReason::kNone);
}

TEST_F(BackendCommandTest, ConcurrentRostersFillAMatchAndNoMore) {
  start_cluster({.cluster = {.node_count = 3}});
  MatchSpec spec = make_test_spec("m");
  spec.tick_rate = 20;
  spec.player_capacity = 100;
  call<MatchStatus>(CreateMatchRequest{spec});
  std::vector<ControlRequest> requests;
  requests.reserve(120);
  for (int index = 0; index < 120; ++index) {
    requests.emplace_back(ReserveSeatsRequest{"m", {{"player-" + std::to_string(index)}}});
  }
  std::map<StatusCode, int> counts;
  for (const ControlResponse& response : call_concurrently(requests)) {
    ++counts[response.status.get_code()];
  }
  EXPECT_THAT(counts, testing::ElementsAre(testing::Pair(StatusCode::kOk, 100),
                                           testing::Pair(StatusCode::kFailedPrecondition, 20)));
}

TEST_F(BackendCommandTest, RosterWaitsForSlowDisks) {
  start_match();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.fsync_delay = 1200ms});
  }
  EXPECT_EQ(call<RosterTokens>(ReserveSeatsRequest{"m", {{"alice"}}}, backend_node).tokens.size(),
            1U);
}

// The other standby saves the kick, and is then paused with the primary.
TEST_F(BackendCommandTest, StandbyThatMissedAKickIssuesNoRevokedToken) {
  start_match();
  join_match({"m", "alice"});
  const auto set_paused = [&](bool is_paused) {
    get_node(match.primary).set_conditions({.is_paused = is_paused});
    get_node(match.standbys.at(1)).set_conditions({.is_paused = is_paused});
  };
  get_node(match.standbys.at(0)).set_conditions({.blocks_cluster_input = true});
  std::optional<Status> kick_status;
  cluster->submit_request(backend_node, KickPlayerRequest{"m", "alice"},
                          [&](const ControlResponse& response) { kick_status = response.status; });
  cluster->run_for(60ms);
  if (!kick_status) {
    get_node(match.standbys.at(0)).set_conditions({});
    ASSERT_TRUE(cluster->run_until([&] { return kick_status.has_value(); }, 100ms));
  }
  ASSERT_TRUE(kick_status->is_ok());
  set_paused(true);
  cluster->run_for(5ms);
  get_node(match.standbys.at(0)).set_conditions({});
  EXPECT_EQ(connect_with_token(issue_token_during_pause(set_paused)), DisconnectReason::kNone);
}

class GameKickTest : public BackendCommandTest {
 protected:
  // The client learns of the kick while the standby with `standby_index` lacks that tick.
  void kick_without_standby(std::size_t standby_index, double link_rtt_ms) {
    players.clear();
    start_match(/*node_count=*/6, /*is_deterministic=*/true, link_rtt_ms);
    const Client& client = join_match({"m", "alice"}).get_client();
    cluster->run_for(1s);
    issue_token();  // The node then knows the standbys.
    get_node(match.standbys.at(standby_index)).set_conditions({.blocks_cluster_input = true});
    cluster->submit_request(backend_node, SendCommandRequest{"m", "kick 0"},
                            [](const ControlResponse&) {});
    ASSERT_TRUE(cluster->run_until(
        [&] { return client.get_disconnect_reason() == DisconnectReason::kKicked; }, 500ms));
  }
};

TEST_F(GameKickTest, TokenAfterTheKickAndTheLossOfThePrimaryIsValid) {
  for (const std::size_t standby_index : {0, 1}) {
    for (int link_rtt_ms = 4; link_rtt_ms <= 32; link_rtt_ms += 4) {
      SCOPED_TRACE(fmt::format("standby {}, {} ms", standby_index, link_rtt_ms));
      kick_without_standby(standby_index, link_rtt_ms);
      get_node(match.primary).lose_power();
      cluster->run_for(link_rtt_ms * 1ms);
      get_node(match.standbys.at(standby_index)).set_conditions({});
      EXPECT_EQ(connect_with_token(issue_token()), DisconnectReason::kNone);
    }
  }
}

TEST_F(GameKickTest, StandbyThatReachesNoOtherReplicaIssuesNoRevokedToken) {
  kick_without_standby(0, /*link_rtt_ms=*/10);
  const auto set_paused = [&](bool is_paused) {
    get_node(match.primary).set_conditions({.is_paused = is_paused});
    get_node(match.standbys.at(1)).set_conditions({.is_paused = is_paused});
  };
  set_paused(true);
  cluster->run_for(5ms);
  get_node(match.standbys.at(0)).set_conditions({});
  EXPECT_EQ(connect_with_token(issue_token_during_pause(set_paused)), DisconnectReason::kNone);
}

TEST_F(BackendCommandTest, KickThatWaitsForAStandbyDelaysNoLaterRequest) {
  start_match();
  join_match({"m", "alice"});
  get_node(match.standbys.at(0)).set_conditions({.blocks_cluster_input = true});
  std::vector<std::string> answers;
  const auto submit_request = [&](ControlRequest request, const std::string& name) {
    cluster->submit_request(backend_node, std::move(request),
                            [&, name](const ControlResponse& response) {
                              EXPECT_TRUE(response.status.is_ok()) << name;
                              answers.push_back(name);
                            });
    cluster->run_for(25ms);
  };
  submit_request(KickPlayerRequest{"m", "alice"}, "kick");
  submit_request(SendCommandRequest{"m", "buy"}, "command");
  cluster->run_for(3s);
  EXPECT_THAT(answers, testing::ElementsAre("command", "kick"));
}

TEST_P(ReplicatedCommandTest, KickByTheGameInvalidatesEarlierTokens) {
  start_match(6, GetParam());
  cluster->run_for(3s);
  join_match({"m", "alice"});
  const std::string token = issue_token();
  call<AppliedTick>(SendCommandRequest{"m", "kick 0"});
  get_node(match.primary).kill();
  EXPECT_EQ(connect_with_token(token), DisconnectReason::kKicked);
}

INSTANTIATE_TEST_SUITE_P(FrameKinds, ReplicatedCommandTest, testing::Bool());

TEST_F(BackendCommandTest, RetryAppliesTheCommandOnceWheneverThePrimaryFails) {
  for (Duration delay = 0ms; delay <= 30ms; delay += 2ms) {
    SCOPED_TRACE(to_milliseconds(delay));
    start_match();
    cluster->run_for(1s);
    cluster->submit_request(backend_node, SendCommandRequest{"m", "buy", "a"},
                            [](const ControlResponse&) {});
    cluster->run_for(delay);
    get_node(match.primary).kill();
    cluster->run_for(1s);
    EXPECT_EQ(send_purchase("a").reply, "1");
    cluster->run_for(5s);
    EXPECT_EQ(send_purchase("b").reply, "2");
  }
}

TEST_F(BackendCommandTest, SimultaneousRepeatsApplyTheCommandOnce) {
  start_match();
  for (const ControlResponse& response :
       call_concurrently(std::vector<ControlRequest>(6, SendCommandRequest{"m", "buy", "a"}))) {
    ASSERT_TRUE(response.status.is_ok()) << response.status.get_message();
    EXPECT_EQ(std::get<AppliedTick>(response.body).reply, "1");
  }
}

TEST_F(BackendCommandTest, CommandWithoutAnIdIsAppliedEachTime) {
  start_match();
  EXPECT_EQ(send_purchase("").reply, "1");
  EXPECT_EQ(send_purchase("").reply, "2");
}

TEST_F(BackendCommandTest, IdOfAnotherCommandIsRefused) {
  start_match();
  send_purchase("a");
  EXPECT_THAT(get_error(SendCommandRequest{"m", "emit", "a"}),
              is_error(StatusCode::kAlreadyExists, "another command"));
}

TEST_F(BackendCommandTest, CommandAndKickAreConfirmedOnlyOnceSaved) {
  start_match();
  join_match({"m", "alice"});
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.fsync_delay = 200ms});
  }
  for (const ControlRequest& request : std::array<ControlRequest, 2>{
           SendCommandRequest{"m", "buy"}, KickPlayerRequest{"m", "alice"}}) {
    const Tick tick = call<AppliedTick>(request).tick;
    EXPECT_GE(call<MatchStatus>(GetMatchRequest{"m"}).progress.value_or(MatchProgress()).saved_tick,
              tick);
  }
}

TEST_F(BackendCommandTest, CommandWithoutEventsDoesNotWaitForTheBackgroundCommit) {
  start_cluster();
  MatchSpec spec = make_test_spec("m");
  spec.parameters["event_interval_ticks"] = 0.0;
  call<MatchStatus>(CreateMatchRequest{spec});
  for (int count = 0; count < 5; ++count) {
    const TimePoint start_time = cluster->get_time();
    send_purchase("");
    EXPECT_LT(cluster->get_time() - start_time, 50ms);
  }
}

TEST_F(BackendCommandTest, CommandThatAbortsItsMatchReportsTheGamesError) {
  start_match();
  EXPECT_THAT(get_error(SendCommandRequest{"m", "throw"}),
              is_error(StatusCode::kFailedPrecondition, "asked the test game to throw"));
  EXPECT_EQ(cluster->get_record("m").config.abort_cause, AbortCause::kGameError);
}

TEST_F(BackendCommandTest, StatusNamesNewStandbysThatCanTakeOver) {
  start_match();
  cluster->run_for(100ms);
  EXPECT_THAT(call<MatchStatus>(GetMatchRequest{"m"})
                  .progress.value_or(MatchProgress())
                  .ready_standby_nodes,
              testing::Optional(testing::UnorderedElementsAre(match.standbys.at(0).worker.node,
                                                              match.standbys.at(1).worker.node)));
  get_node(match.primary).kill();
  EXPECT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kPrimaryChanged) > 0; }, 300ms));
}

TEST_F(BackendCommandTest, FallbackAddressesOfATokenStartWithTheWitnesses) {
  start_match(12);
  const std::vector<Address> addresses = parse_connect_token(issue_token())->addresses;
  ASSERT_EQ(match.witnesses.size(), 2U);
  ASSERT_EQ(addresses.size(), kFirstFallbackAddressIndex + 3);
  EXPECT_EQ(addresses[kFirstFallbackAddressIndex], match.witnesses[0].worker.client_address);
  EXPECT_EQ(addresses[kFirstFallbackAddressIndex + 1], match.witnesses[1].worker.client_address);
}

TEST_F(BackendCommandTest, OnlyAnUnusedMatchWithAGeneratedIdEndsByItself) {
  start_match();
  const std::string unused_id = create_match("").match_id;
  const std::string joined_id = create_match("").match_id;
  const std::string commanded_id = create_match("").match_id;
  join_match({joined_id, "alice"}).get_client().disconnect();
  call<AppliedTick>(SendCommandRequest{commanded_id, "emit"});
  replace_all_replicas();
  cluster->run_for(kUnusedMatchTimeout - 20s);
  EXPECT_EQ(cluster->get_record(unused_id).config.phase, MatchPhase::kRunning);
  cluster->run_for(20s);

  const MatchSummary unused = call<MatchStatus>(GetMatchRequest{unused_id}).summary;
  EXPECT_EQ(unused.phase, MatchPhase::kEnded);
  EXPECT_FALSE(unused.is_result_acknowledged);
  for (const std::string& match_id : {match.match_id, joined_id, commanded_id}) {
    EXPECT_EQ(cluster->get_record(match_id).config.phase, MatchPhase::kRunning);
  }
}

}  // namespace
}  // namespace tickwire::test
