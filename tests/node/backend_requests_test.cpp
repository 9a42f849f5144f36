#include "match/match_id.h"
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class BackendRequestsTest : public ClusterTest {
 protected:
  BackendRequestsTest() { start_cluster({.cluster = {.node_count = 5}}); }

  // The match emits an event only for an "emit" command.
  MatchSummary create_quiet_match() {
    MatchSpec spec = make_test_spec("quiet");
    spec.parameters["event_interval_ticks"] = 0.0;
    return call<MatchStatus>(CreateMatchRequest{spec}).summary;
  }
};

TEST_F(BackendRequestsTest, RepeatedCreateReturnsTheSameMatch) {
  MatchSpec spec = make_test_spec("m");
  spec.seed = 0;
  const auto first = call<MatchStatus>(CreateMatchRequest{spec}, 1);
  const auto second = call<MatchStatus>(CreateMatchRequest{spec}, 2);
  EXPECT_EQ(second.summary.primary, first.summary.primary);
  EXPECT_TRUE(second.progress.has_value());
  spec.player_capacity = 4;
  EXPECT_THAT(get_error(CreateMatchRequest{spec}),
              is_error(StatusCode::kAlreadyExists, "other settings"));
}

TEST_F(BackendRequestsTest, SimultaneousCreatesOfOneIdMakeOneMatch) {
  const auto responses = call_concurrently(
      std::vector<ControlRequest>(5, CreateMatchRequest{make_test_spec("contested")}));
  cluster->run_for(5s);
  const MatchSummary match = call<MatchStatus>(GetMatchRequest{"contested"}).summary;
  for (const ControlResponse& response : responses) {
    ASSERT_TRUE(response.status.is_ok()) << response.status.get_message();
    EXPECT_EQ(std::get<MatchStatus>(response.body).summary.primary, match.primary);
  }
  EXPECT_EQ(count_events(NodeEventKind::kMatchStarted), 1);
  std::size_t replica_count = 0;
  for (const WorkerStatus& worker : call<WorkerPage>(ListWorkersRequest{}).workers) {
    replica_count += worker.health->stats.primary_count + worker.health->stats.standby_count;
  }
  EXPECT_EQ(replica_count, 3U);
}

TEST_F(BackendRequestsTest, InvalidRequestsNameTheirCause) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  create_match("m");
  MatchSpec spec = make_test_spec("other");
  spec.parameters["bal_count"] = 1.0;
  EXPECT_THAT(get_error(CreateMatchRequest{spec}), is_error(kInvalid, "bal_count"));
  spec = make_test_spec("other");
  spec.standby_count = 0;
  EXPECT_THAT(get_error(CreateMatchRequest{spec}), is_error(kInvalid, "standby_count (0)"));
  spec.standby_count = 1;
  spec.failure_tolerance = 2;
  EXPECT_THAT(get_error(CreateMatchRequest{spec}),
              is_error(kInvalid, "needs a standby_count of 2"));
  spec.failure_tolerance = 3;
  EXPECT_THAT(get_error(CreateMatchRequest{spec}), is_error(kInvalid, "failure_tolerance (3)"));
  EXPECT_THAT(get_error(GetMatchRequest{"a/b"}), is_error(kInvalid, "match_id"));
  EXPECT_THAT(get_error(GetMatchRequest{"absent"}), is_error(StatusCode::kNotFound, "absent"));
  EXPECT_THAT(get_error(IssueTokenRequest{"m", "p", std::string(257, 'x')}),
              is_error(kInvalid, "player_data"));
  EXPECT_THAT(get_error(SendCommandRequest{"m", std::string(4097, 'x')}),
              is_error(kInvalid, "4097"));
  EXPECT_THAT(get_error(KickPlayerRequest{"m", "nobody"}),
              is_error(StatusCode::kNotFound, "nobody"));
  EXPECT_THAT(get_error(ReadEventsRequest{"m", 0}), is_error(kInvalid, "first_sequence"));
  EXPECT_THAT(get_error(GetResultRequest{"m"}),
              is_error(StatusCode::kFailedPrecondition, "running"));
}

TEST_F(BackendRequestsTest, CommandsApplyOnceOnALossyClusterNetwork) {
  start_cluster({.cluster = {.node_count = 5, .link_loss_percent = 10}});
  create_quiet_match();
  for (const ControlResponse& response :
       call_concurrently(std::vector<ControlRequest>(60, SendCommandRequest{"quiet", "emit"}))) {
    EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
  }
  cluster->run_for(1s);
  EXPECT_EQ(call<EventPage>(ReadEventsRequest{"quiet"}).events.size(), 60U);
}

TEST_F(BackendRequestsTest, EventCursorContinuesAcrossAFailover) {
  const MatchSummary match = create_match("m");
  const int node_index = find_uninvolved_node(match);
  SimulatedClient& spectator =
      join_match({.match_id = "m", .player_id = "s", .is_spectator = true});
  cluster->run_for(1s);
  std::vector<SavedEvent> saved = call<EventPage>(ReadEventsRequest{"m", 1, 5}, node_index).events;
  ASSERT_EQ(saved.size(), 5U);
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(1s);
  std::ranges::copy(call<EventPage>(ReadEventsRequest{"m", 6}, node_index).events,
                    std::back_inserter(saved));

  ASSERT_GT(spectator.get_events().size(), 5U);
  for (const Event& event : std::span(spectator.get_events()).first(6)) {
    EXPECT_EQ(saved.at(event.sequence - 1).event, event);
  }
}

TEST_F(BackendRequestsTest, TokenRequestWaitsForTheNextPrimary) {
  const MatchSummary match = create_match("m");
  const int node_index = find_uninvolved_node(match);
  cluster->find_node(match.primary.worker.node).kill();
  EXPECT_TRUE(join_match({"m", "late"}, node_index).get_client().has_view());
}

TEST_F(BackendRequestsTest, RequestFindsANewPrimaryWhileTheStoreIsSilent) {
  const MatchSummary match = create_match("m");
  const int node_index = find_uninvolved_node(match);
  call<MatchStatus>(GetMatchRequest{"m"}, node_index);
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(500ms);
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  const TimePoint start_time = cluster->get_time();
  call<IssuedToken>(IssueTokenRequest{"m", "player"}, node_index);
  EXPECT_LT(cluster->get_time() - start_time, 600ms);
}

TEST_F(BackendRequestsTest, TokenRequestDoesNotWaitForEachFailedMemberInTurn) {
  // With a lower tolerance, the last standby may lack a kick, and issues no token.
  MatchSpec spec = make_test_spec("m");
  spec.failure_tolerance = 2;
  const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  const int node_index = find_uninvolved_node(match);
  call<MatchStatus>(GetMatchRequest{"m"}, node_index);
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  for (const ReplicaEndpoint& member : {match.primary, match.standbys.at(0)}) {
    cluster->find_node(member.worker.node).set_conditions({.is_paused = true});
  }
  cluster->run_for(200ms);
  const TimePoint start_time = cluster->get_time();
  call<IssuedToken>(IssueTokenRequest{"m", "player"}, node_index);
  EXPECT_LT(cluster->get_time() - start_time, 150ms);
}

TEST_F(BackendRequestsTest, EveryNodeIssuesTokensDuringAFailoverWithoutTheStore) {
  cluster->run_for(5s);
  const MatchSummary match = create_match("m");
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  cluster->find_node(match.primary.worker.node).kill();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (cluster->get_node(index).is_running()) {
      const auto issued = call<IssuedToken>(IssueTokenRequest{"m", std::to_string(index)}, index);
      ASSERT_FALSE(issued.token.empty());
      players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, issued.token);
    }
  }
  EXPECT_TRUE(cluster->run_until([&] { return players.back().get_client().has_view(); }, 2s));
  const int node_index = find_uninvolved_node(match);
  EXPECT_EQ(get_error(IssueTokenRequest{"unknown", "late"}, node_index).get_code(),
            StatusCode::kUnavailable);
  cluster->get_store().set_member_state(0, StoreMemberState::kRunning);
  EXPECT_EQ(get_error(IssueTokenRequest{"unknown", "late"}, node_index).get_code(),
            StatusCode::kNotFound);
}

TEST_F(BackendRequestsTest, StandbyIssuesNoTokenAfterTheLastTick) {
  const MatchSummary match = create_match("m");
  const int node_index = find_uninvolved_node(match);
  call<MatchStatus>(GetMatchRequest{"m"}, node_index);
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  submit_end_request(node_index);
  cluster->find_node(match.primary.worker.node).kill();
  EXPECT_FALSE(get_error(IssueTokenRequest{"m", "late"}, node_index).is_ok());
}

TEST_F(BackendRequestsTest, PlayersJoinThroughAStoreOutage) {
  create_match("m");
  cluster->get_store().set_member_state(0, StoreMemberState::kKilled);
  EXPECT_TRUE(join_match({"m", "player"}).get_client().has_view());
  EXPECT_GT(call<AppliedTick>(SendCommandRequest{"m", "emit"}).tick, 0U);
  EXPECT_THAT(get_error(CreateMatchRequest{make_test_spec("new")}),
              is_error(StatusCode::kUnavailable, "store"));
}

TEST_F(BackendRequestsTest, NodeThatDoesNotKnowTheMatchAppliesACommandOnceDuringAStoreOutage) {
  for (const StoreMemberState state : {StoreMemberState::kKilled, StoreMemberState::kPaused}) {
    start_cluster({.cluster = {.node_count = 6}});
    const int node_index = find_uninvolved_node(create_match("m"));
    cluster->run_for(3s);
    cluster->get_store().set_member_state(0, state);
    call<AppliedTick>(SendCommandRequest{"m", "emit"}, node_index);
    cluster->run_for(5s);
    const auto is_echo = [](const SavedEvent& saved) {
      return to_string_view(saved.event.payload) == "emit";
    };
    const auto page = call<EventPage>(ReadEventsRequest{"m", 1}, node_index);
    EXPECT_EQ(std::ranges::count_if(page.events, is_echo), 1);
  }
}

TEST_F(BackendRequestsTest, MatchWithAGeneratedIdNeedsTheStoreOnlyForItsResult) {
  for (const StoreMemberState state : {StoreMemberState::kKilled, StoreMemberState::kPaused}) {
    start_cluster({.cluster = {.node_count = 12}});
    cluster->run_for(3s);
    cluster->get_store().set_all_member_states(state);
    const std::string id = create_match("").match_id;
    EXPECT_NE(create_match("").match_id, id);
    call<IssuedToken>(IssueTokenRequest{id, "player"}, 1);
    call<AppliedTick>(SendCommandRequest{id, "emit"}, 2);
    EXPECT_FALSE(call<EventPage>(ReadEventsRequest{id}, 3).events.empty());
    const Tick last_tick = call<AppliedTick>(EndMatchRequest{id}, 4).tick;
    const MatchSummary match = call<MatchStatus>(GetMatchRequest{id}, 5).summary;
    EXPECT_EQ(match.phase, MatchPhase::kEnded);
    EXPECT_FALSE(match.is_acknowledgement_known);
    EXPECT_THAT(get_error(GetResultRequest{id}, 6), is_error(StatusCode::kUnavailable, "store"));
    cluster->get_store().set_all_member_states(StoreMemberState::kRunning);
    cluster->run_for(10s);
    EXPECT_EQ(call<MatchResult>(GetResultRequest{id}, 7).last_tick, last_tick);
  }
}

TEST_F(BackendRequestsTest, GeneratedIdIsDeniedOnlyIfItIsForeignOrPruned) {
  const std::string id = create_match("").match_id;
  EXPECT_THAT(get_error(CreateMatchRequest{make_test_spec(id)}),
              is_error(StatusCode::kInvalidArgument, "generated id"));
  SeededEntropy entropy(1);
  const std::string foreign_id = generate_match_id("other", get_generated_id_time(id), entropy);
  EXPECT_EQ(get_error(GetMatchRequest{foreign_id}).get_code(), StatusCode::kNotFound);
  call<AppliedTick>(EndMatchRequest{id});
  call<std::monostate>(AcknowledgeResultRequest{id});
  cluster->run_for(60s);
  ASSERT_EQ(cluster->get_store().get_data().execute(StorePrune{10s})->match_count, 1U);
  EXPECT_EQ(get_error(GetMatchRequest{id}).get_code(), StatusCode::kNotFound);
}

TEST_F(BackendRequestsTest, MisspelledBuildGetsAFinalErrorThatNamesTheRunningBuilds) {
  MatchSpec spec = make_test_spec("");
  spec.build = "misspelled";
  EXPECT_THAT(get_error(CreateMatchRequest{spec}),
              is_error(StatusCode::kInvalidArgument, game.build));
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  EXPECT_EQ(get_error(CreateMatchRequest{spec}).get_code(), StatusCode::kUnavailable);
}

TEST_F(BackendRequestsTest, AbortIsRepeatableAndExcludesAnEnd) {
  create_match("m");
  const Tick last_tick = call<AppliedTick>(AbortMatchRequest{"m", "cheating"}, 1).tick;
  EXPECT_EQ(call<AppliedTick>(AbortMatchRequest{"m"}, 2).tick, last_tick);
  const auto result = call<MatchResult>(GetResultRequest{"m"}, 3);
  EXPECT_EQ(result.last_tick, last_tick);
  EXPECT_THAT(result.end_reason, testing::HasSubstr("cheating"));
  EXPECT_THAT(get_error(EndMatchRequest{"m"}),
              is_error(StatusCode::kFailedPrecondition, "aborted"));
  call<AppliedTick>(EndMatchRequest{create_match("n").match_id});
  EXPECT_THAT(get_error(AbortMatchRequest{"n"}),
              is_error(StatusCode::kFailedPrecondition, "ended"));
}

TEST_F(BackendRequestsTest, CommandWithAnIdIsAppliedOnceWheneverThePrimaryFails) {
  for (Duration delay = 0ms; delay < 40ms; delay += 3ms) {
    start_cluster({.cluster = {.node_count = 5}});
    const MatchSummary match = create_quiet_match();
    const int node_index = find_uninvolved_node(match);
    cluster->run_for(1s);
    cluster->get_queue().post(cluster->get_time() + delay,
                              [&] { cluster->find_node(match.primary.worker.node).kill(); });
    const SendCommandRequest command{"quiet", "emit", "purchase-1"};
    const Tick tick = call<AppliedTick>(command, node_index).tick;
    cluster->run_for(1s);
    EXPECT_EQ(call<AppliedTick>(command, node_index).tick, tick);
    EXPECT_EQ(call<EventPage>(ReadEventsRequest{"quiet"}, node_index).events.size(), 1U);
  }
}

TEST_F(BackendRequestsTest, UnresolvedMatchCanBeReadAndGivenUp) {
  const MatchSummary match = create_match("m");
  const int node_index = find_uninvolved_node(match);
  cluster->run_for(2s);
  for (const ReplicaEndpoint& member :
       {match.primary, match.standbys.at(0), match.standbys.at(1)}) {
    cluster->find_node(member.worker.node).kill();
  }
  cluster->run_for(90s);
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, node_index).summary.phase,
            MatchPhase::kUnresolved);
  const ListMatchesRequest list{.filter = {.phase = MatchPhase::kUnresolved}};
  EXPECT_EQ(call<MatchPage>(list, node_index).matches.at(0).phase, MatchPhase::kUnresolved);
  EXPECT_THAT(get_error(ListMatchesRequest{}, node_index),
              is_error(StatusCode::kUnavailable, "majority of the machines"));
  EXPECT_THAT(get_error(IssueTokenRequest{"m", "p"}, node_index),
              is_error(StatusCode::kUnavailable, "unresolved"));
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}, node_index).missing_nodes.size(), 3U);
  EXPECT_FALSE(call<EventPage>(ReadEventsRequest{"m"}, node_index).is_last_page);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
  EXPECT_EQ(get_error(GetResultRequest{"m"}, node_index).get_code(), StatusCode::kNotFound);
}

// Each node that loads reports its progress once, and then loses its link to the routing node.
TEST_F(ClusterTest, SilentCreatorsAreNoEvidenceOfACrash) {
  constexpr int kRouterIndex = 5;
  start_cluster({.cluster = {.node_count = 5, .witness_node_count = 1}});
  cluster->run_for(1s);
  for (int index = 0; index < kRouterIndex; ++index) {
    cluster->get_node(index).set_conditions({.extra_load_cost = 30s});
  }
  std::optional<Status> status;
  cluster->submit_request(kRouterIndex, CreateMatchRequest{make_test_spec("m")},
                          [&](const ControlResponse& response) { status = response.status; });
  std::set<int> creator_indices;
  const double idle_capacity = cluster->get_node(0).get_worker_stats().spare_capacity;
  const auto block_new_creators = [&] {
    for (int index = 0; index < kRouterIndex; ++index) {
      SimulatedNode& node = cluster->get_node(index);
      // A match that loads has already reserved its capacity.
      if (node.get_worker_stats().spare_capacity < idle_capacity - 0.01 &&
          creator_indices.insert(index).second) {
        cluster->get_queue().post(cluster->get_time() + 1200ms,
                                  [&] { node.block_output_to(cluster->get_node(kRouterIndex)); });
      }
    }
  };
  for (int step = 0; step < 200 && !status; ++step) {
    cluster->run_for(100ms);
    block_new_creators();
  }
  EXPECT_THAT(creator_indices, testing::SizeIs(2));
  EXPECT_THAT(status, testing::Optional(is_error(StatusCode::kUnavailable, "do not answer")));
}

TEST_F(BackendRequestsTest, MatchIdThatNoUrlCanHoldIsRefused) {
  EXPECT_THAT(get_error(CreateMatchRequest{make_test_spec("..")}),
              is_error(StatusCode::kInvalidArgument, "HTTP clients"));
}

TEST_F(BackendRequestsTest, KickAndEndDisconnectWithTheirReasons) {
  create_match("m");
  const Client& kicked = join_match({"m", "kicked"}).get_client();
  const Client& other = join_match({"m", "other"}).get_client();
  call<AppliedTick>(KickPlayerRequest{"m", "kicked"}, 3);
  cluster->run_for(500ms);
  EXPECT_EQ(kicked.get_disconnect_reason(), DisconnectReason::kKicked);
  EXPECT_EQ(other.get_state(), ConnectionState::kConnected);

  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}, 4).tick;
  cluster->run_for(1s);
  EXPECT_EQ(other.get_disconnect_reason(), DisconnectReason::kMatchEnded);
  EXPECT_EQ(other.get_view().get_tick(), last_tick);
  EXPECT_EQ(call<AppliedTick>(EndMatchRequest{"m"}, 2).tick, last_tick);
  EXPECT_THAT(get_error(IssueTokenRequest{"m", "late"}),
              is_error(StatusCode::kFailedPrecondition, "ended"));
}

TEST_F(BackendRequestsTest, EndThatAPartitionedMajorityHasConfirmedStays) {
  const MatchSummary match = create_match("m");
  const auto set_member_conditions = [&](const NodeConditions& conditions) {
    for (const ReplicaEndpoint& member : {match.primary, match.standbys[0], match.standbys[1]}) {
      cluster->find_node(member.worker.node).set_conditions(conditions);
    }
  };
  int primary_index = 0;
  while (SimulatedNode::make_name(primary_index) != match.primary.worker.node) {
    ++primary_index;
  }
  set_member_conditions({.is_partitioned = true});
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}, primary_index).tick;

  const int node_index = find_uninvolved_node(match);
  EXPECT_EQ(get_error(GetMatchRequest{"m"}, node_index).get_code(), StatusCode::kUnavailable);
  cluster->run_for(20s);
  set_member_conditions({});
  cluster->run_for(2s);
  EXPECT_EQ(call<AppliedTick>(EndMatchRequest{"m"}, node_index).tick, last_tick);
}

TEST_F(BackendRequestsTest, ExceptionEndsOnlyItsMatch) {
  create_match("healthy");
  create_match("broken");
  const Client& client = join_match({"broken", "player"}).get_client();
  EXPECT_FALSE(get_error(SendCommandRequest{"broken", "throw"}).is_ok());
  cluster->run_for(1s);
  EXPECT_EQ(client.get_disconnect_reason(), DisconnectReason::kMatchAborted);
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"broken"}).summary.phase, MatchPhase::kAborted);
  EXPECT_TRUE(call<MatchStatus>(GetMatchRequest{"healthy"}).progress.has_value());
}

// Reads the viewer's avatar, which a spectator does not have.
class AvatarReadingRule : public RelevanceRule {
  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& /*mask*/) const override {
    std::ignore = world.get(world.get_viewer(viewer).avatar, get_test_schema().avatar_x);
  }
};

TEST_F(ClusterTest, ExceptionOfTheRelevanceRuleEndsOnlyItsMatch) {
  game.create_match = [create_match = game.create_match](const MatchInfo& info) {
    Result<MatchSetup> setup = create_match(info);
    setup->relevance = std::make_shared<AvatarReadingRule>();
    return setup;
  };
  start_cluster();
  create_match("healthy");
  create_match("broken");
  const Client& other_player = join_match({"healthy", "player"}).get_client();
  const Client& player = join_match({"broken", "player"}).get_client();
  ASSERT_TRUE(player.has_view());
  const Client& spectator =
      join_match({.match_id = "broken", .player_id = "spectator", .is_spectator = true})
          .get_client();
  cluster->run_for(1s);
  EXPECT_FALSE(spectator.has_view());
  EXPECT_EQ(player.get_disconnect_reason(), DisconnectReason::kMatchAborted);
  EXPECT_THAT(call<MatchStatus>(GetMatchRequest{"broken"}).summary.end_reason,
              testing::HasSubstr("the ObjectId is null"));
  EXPECT_EQ(other_player.get_state(), ConnectionState::kConnected);
}

TEST_F(BackendRequestsTest, ListingsPageThroughEveryEntryOnce) {
  for (const char* match_id : {"c", "a", "e", "b", "d"}) {
    create_match(match_id);
  }
  std::string match_ids;
  for (MatchPage page{.has_more = true}; page.has_more;) {
    page = call<MatchPage>(
        ListMatchesRequest{page.matches.empty() ? "" : page.matches.back().match_id, 2});
    for (const MatchSummary& match : page.matches) {
      match_ids += match.match_id;
    }
  }
  EXPECT_EQ(match_ids, "abcde");

  cluster->get_node(4).kill();
  const auto first = call<WorkerPage>(ListWorkersRequest{.limit = 3});
  auto second = call<WorkerPage>(ListWorkersRequest{first.next_cursor, 3});
  EXPECT_EQ(second.next_cursor, "");
  std::ranges::copy(first.workers, std::back_inserter(second.workers));
  ASSERT_EQ(second.workers.size(), 5U);
  for (const WorkerStatus& worker : second.workers) {
    EXPECT_EQ(worker.health.has_value(), worker.endpoint.node != SimulatedNode::make_name(4));
  }
}

class MisusingGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_backend_command(TickContext& context, std::string_view /*command*/) override {
    context.get_world().set_viewer(kNoPlayer, {});
  }
};

TEST_F(ClusterTest, MisuseOfTheWorldEndsOnlyItsMatchWithTheReason) {
  game = make_test_game<MisusingGame>();
  start_cluster({.cluster = {.node_count = 3}});
  create_match("healthy");
  create_match("broken");
  EXPECT_FALSE(get_error(SendCommandRequest{"broken", "misuse"}).is_ok());
  cluster->run_for(1s);
  EXPECT_THAT(call<MatchStatus>(GetMatchRequest{"broken"}).summary.end_reason,
              testing::HasSubstr("the viewer (65535)"));
  EXPECT_TRUE(call<MatchStatus>(GetMatchRequest{"healthy"}).progress.has_value());
}

}  // namespace
}  // namespace tickwire::test
