#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class EchoGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_backend_command(TickContext& context, std::string_view command) override {
    context.emit_event(get_test_schema().echo_event, to_byte_span(command), {});
  }
};

using RequestAnswersTest = ClusterTest;

// The first attempt of `end` times out in the match's queue, and later attempts find it full.
TEST_F(RequestAnswersTest, RefusedEndHasNoEffect) {
  start_cluster();
  MatchSpec spec = make_test_spec("m");
  spec.tick_rate = 20;
  call<MatchStatus>(CreateMatchRequest{spec});
  const auto submit_commands = [&](int count) {
    for (int index = 0; index < count; ++index) {
      cluster->submit_request(0, SendCommandRequest{"m", "c"}, [](const ControlResponse&) {});
    }
  };
  submit_commands(110);
  cluster->run_for(50ms);
  std::optional<StatusCode> code;
  cluster->submit_request(1, EndMatchRequest{"m"}, [&](const ControlResponse& response) {
    code = response.status.get_code();
  });
  for (int step = 0; step < 100; ++step) {
    cluster->run_for(5ms);
    submit_commands(16);
  }
  cluster->run_for(5s);
  ASSERT_TRUE(code.has_value());
  ASSERT_EQ(call<MatchStatus>(GetMatchRequest{"m"}).summary.phase, MatchPhase::kEnded);

  EXPECT_NE(code, StatusCode::kResourceExhausted);
}

TEST_F(RequestAnswersTest, RepeatedExpiredTokenDoesNotReadTheStoreEachTime) {
  start_cluster({.cluster = {.node_count = 3}});
  create_match("m");
  const std::string token =
      call<IssuedToken>(IssueTokenRequest{.match_id = "m", .player_id = "alice", .lifetime = 5s})
          .token;
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(2min);
  int read_count = 0;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    read_count += std::holds_alternative<StoreGetMatch>(request) ? 1 : 0;
  });
  cluster->run_for(1s);
  EXPECT_EQ(read_count, 0);
  for (int attempt = 0; attempt < 10; ++attempt) {
    const Client& client =
        players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token).get_client();
    cluster->run_for(500ms);
    EXPECT_EQ(client.get_state(), ConnectionState::kDisconnected);
  }
  cluster->get_store().set_observer(nullptr);
  EXPECT_LE(read_count, cluster->get_node_count());
}

TEST_F(RequestAnswersTest, RepeatedCreationMayStateOrOmitADefault) {
  start_cluster();
  const ParameterSpec& parameter = game.parameters.front();
  for (const bool is_stated_first : {false, true}) {
    MatchSpec omitting = make_test_spec(is_stated_first ? "stated" : "omitted");
    omitting.parameters.erase(parameter.name);
    MatchSpec stating = omitting;
    stating.parameters[parameter.name] = parameter.default_value;
    MatchSpec conflicting = omitting;
    conflicting.parameters[parameter.name] = std::get<double>(parameter.default_value) + 1;
    const MatchSummary match =
        call<MatchStatus>(CreateMatchRequest{is_stated_first ? stating : omitting}).summary;
    const int node_index = find_uninvolved_node(match);
    const auto repeat_creations = [&] {
      call<MatchStatus>(CreateMatchRequest{stating}, node_index);
      call<MatchStatus>(CreateMatchRequest{omitting}, node_index);
      EXPECT_EQ(get_error(CreateMatchRequest{conflicting}, node_index).get_code(),
                StatusCode::kAlreadyExists);
    };
    repeat_creations();
    cluster->find_node(match.primary.worker.node).kill();
    cluster->find_node(match.primary.worker.node).restart();
    call<AppliedTick>(EndMatchRequest{match.match_id}, node_index);
    repeat_creations();
  }
}

TEST_F(RequestAnswersTest, EventPagesArriveDespiteLossBetweenNodes) {
  game = make_test_game<EchoGame>();
  start_cluster({.cluster = {.link_loss_percent = 10}});
  MatchSpec spec = make_test_spec("m");
  spec.parameters["event_interval_ticks"] = 0.0;
  const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  call_concurrently(
      std::vector<ControlRequest>(120, SendCommandRequest{"m", std::string(500, 'c')}));
  cluster->run_for(1s);
  ASSERT_EQ(call<EventPage>(ReadEventsRequest{"m", 100, 1}).events.size(), 1);
  const auto read_pages = [&] {
    for (int index = 0; index < 10; ++index) {
      EXPECT_FALSE(call<EventPage>(ReadEventsRequest{"m", 1, 1000}, find_uninvolved_node(match))
                       .events.empty());
    }
  };
  read_pages();
  call<AppliedTick>(EndMatchRequest{"m"});
  read_pages();
}

TEST_F(RequestAnswersTest, NodeWithManyWorkersIssuesTokensWithoutTheStore) {
  start_cluster({.cluster = {.node_count = 5, .threads_per_node = 8}});
  cluster->run_for(15s);
  create_match("m");
  call<IssuedToken>(IssueTokenRequest{"m", "p"});
  cluster->get_node(0).set_conditions({.blocks_store = true});
  int failure_count = 0;
  for (int index = 0; index < 8; ++index) {
    failure_count += get_error(IssueTokenRequest{"m", "p"}).is_ok() ? 0 : 1;
  }

  EXPECT_EQ(failure_count, 0);
}

TEST_F(RequestAnswersTest, NoTokenIsIssuedAfterTheEnd) {
  start_cluster();
  const MatchSummary match = create_match("m");
  cluster->run_for(1s);
  SimulatedNode& standby = cluster->find_node(match.standbys.at(0).worker.node);
  standby.set_conditions({.is_partitioned = true});
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
  std::optional<Status> status;
  standby.submit_control_request(IssueTokenRequest{"m", "p"}, [&](const ControlResponse& response) {
    status = response.status;
  });
  ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 6s));

  EXPECT_FALSE(status->is_ok());
}

TEST_F(RequestAnswersTest, DeposedPrimaryIssuesNoTokenAfterTheEnd) {
  for (const bool has_store : {false, true}) {
    start_cluster();
    const MatchSummary match = create_match("m");
    cluster->run_for(1s);
    SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
    NodeConditions conditions;
    (has_store ? conditions.is_partitioned_from_peers : conditions.is_partitioned) = true;
    primary.set_conditions(conditions);
    call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
    std::optional<Status> status;
    primary.submit_control_request(
        IssueTokenRequest{"m", "p"},
        [&](const ControlResponse& response) { status = response.status; });
    ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 6s));
    EXPECT_FALSE(status->is_ok());
  }
}

TEST_F(RequestAnswersTest, LargeFleetLooksForLostMatchesSoonAfterItsStart) {
  start_cluster({.cluster = {.node_count = 50, .threads_per_node = 4}});
  bool has_swept = false;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    has_swept |= std::holds_alternative<StoreListStaleMatches>(request);
  });
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).lose_power();
    cluster->get_node(index).restart();
  }
  has_swept = false;
  const TimePoint start_time = cluster->get_time();
  ASSERT_TRUE(cluster->run_until([&] { return has_swept; }, 60s));

  EXPECT_LT(cluster->get_time() - start_time, 3s);
}

}  // namespace
}  // namespace tickwire::test
