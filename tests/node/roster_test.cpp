// Reserved seats, the list of players, the seat events, and decoded events.
#include <set>

#include "node/cluster_fixture.h"
#include "store/store_fixture.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using State = PlayerStatus::State;

// The parameter is MatchSetup::is_deterministic, which selects input frames or state frames.
class RosterTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    game.create_match = [create = game.create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create(info);
      setup->is_deterministic = GetParam();
      return setup;
    };
    start_cluster({.cluster = {.node_count = 7}});
    spec.player_capacity = 3;
    spec.has_seat_events = true;
  }

  std::vector<RosterToken> create_with_players(const std::vector<RosterPlayer>& roster,
                                               Duration lifetime = 60s) {
    const auto status = call<MatchStatus>(CreateMatchRequest{spec, roster, lifetime});
    node_index = find_uninvolved_node(status.summary);
    return status.tokens;
  }

  SimulatedClient& connect_player(const std::string& token) {
    return players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token);
  }

  DisconnectReason try_join(const std::string& token) {
    const Client& client = connect_player(token).get_client();
    EXPECT_TRUE(cluster->run_until(
        [&] { return client.has_view() || client.get_state() == ConnectionState::kDisconnected; },
        3s));
    return client.get_disconnect_reason();
  }

  std::string issue_token(const std::string& player_id) {
    return call<IssuedToken>(IssueTokenRequest{"m", player_id}, node_index).token;
  }

  std::map<std::string, State> list_states() {
    std::map<std::string, State> states;
    for (const PlayerStatus& player :
         call<PlayerList>(ListPlayersRequest{"m"}, node_index).players) {
      states[player.player_id] = player.state;
    }
    return states;
  }

  // Afterwards, every replica has been seeded since the call.
  void replace_replicas() {
    for (int count = 0; count < 3; ++count) {
      const MatchConfig record = cluster->get_record("m").config;
      SimulatedNode& node = cluster->find_node(record.primary.worker.node);
      node.kill();
      cluster->run_for(2s);
      node.restart();
      cluster->run_for(2s);
    }
  }

  MatchSpec spec = make_test_spec("m");
  int node_index = 0;
};

TEST_P(RosterTest, ReservedSeatsSurviveFailoversAndAdmitOnlyTheirPlayers) {
  const std::vector<RosterToken> tokens = create_with_players({{"a", "team=red"}, {"b"}});
  ASSERT_THAT(tokens, SizeIs(2));
  EXPECT_EQ(try_join(tokens[0].token), DisconnectReason::kNone);
  replace_replicas();
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}).summary.free_seat_count, 1);
  EXPECT_EQ(try_join(issue_token("c")), DisconnectReason::kNone);
  EXPECT_EQ(try_join(issue_token("d")), DisconnectReason::kMatchFull);
  EXPECT_THAT(list_states(), ElementsAre(Pair("a", State::kConnected), Pair("b", State::kReserved),
                                         Pair("c", State::kConnected)));
  const auto repeat = call<RosterTokens>(ReserveSeatsRequest{"m", {{"b"}, {"a"}}});
  EXPECT_EQ(try_join(repeat.tokens.at(0).token), DisconnectReason::kNone);
}

TEST_P(RosterTest, ReservesAllOrNothingAndEndsWithAKickOrItsLifetime) {
  const std::vector<RosterToken> tokens = create_with_players({{"a"}, {"b"}}, 5s);
  EXPECT_THAT(
      get_error(ReserveSeatsRequest{"m", {{"c"}, {"d"}}}),
      is_error(StatusCode::kFailedPrecondition, "has 1 free seats, but the roster needs 2"));
  call<AppliedTick>(KickPlayerRequest{"m", "a"});
  EXPECT_THAT(list_states(), ElementsAre(Pair("b", State::kReserved)));
  EXPECT_EQ(try_join(tokens[0].token), DisconnectReason::kKicked);
  cluster->run_for(5s);
  EXPECT_THAT(list_states(), IsEmpty());
  const auto roster = call<RosterTokens>(ReserveSeatsRequest{"m", {{"a"}, {"c"}, {"d"}}});
  EXPECT_EQ(try_join(tokens[1].token), DisconnectReason::kMatchFull);
  EXPECT_EQ(try_join(roster.tokens.at(0).token), DisconnectReason::kNone);

  EXPECT_THAT(get_error(ReserveSeatsRequest{"m", {{"a"}, {"a"}}}),
              is_error(StatusCode::kInvalidArgument, "repeats"));
  EXPECT_THAT(get_error(CreateMatchRequest{spec, {{"a"}, {"b"}, {"c"}, {"d"}}}),
              is_error(StatusCode::kInvalidArgument, "the number of players (4)"));
  call<AppliedTick>(EndMatchRequest{"m"});
  EXPECT_EQ(get_error(ListPlayersRequest{"m"}).get_code(), StatusCode::kFailedPrecondition);
}

TEST_P(RosterTest, ListHasTheFreeSeatsWhileThePrimaryLacksTheStore) {
  create_with_players({{"a"}});
  cluster->run_for(5s);
  const auto list_matches = [&](std::size_t min_free_seats) {
    return call<MatchPage>(ListMatchesRequest{.filter = {.min_free_seats = min_free_seats}},
                           node_index)
        .matches;
  };
  ASSERT_THAT(list_matches(2), SizeIs(1));
  cluster->find_node(cluster->get_record("m").config.primary.worker.node)
      .set_conditions({.blocks_store = true});
  call<RosterTokens>(ReserveSeatsRequest{"m", {{"b"}}}, node_index);
  cluster->run_for(5s);
  EXPECT_THAT(list_matches(2), IsEmpty());
  EXPECT_THAT(list_matches(1), SizeIs(1));
}

TEST_P(RosterTest, ReservationOutlastsTheSeatOfADisconnectedPlayer) {
  spec.player_capacity = 1;
  try_join(create_with_players({{"a"}}).at(0).token);
  players.clear();
  const auto roster = call<RosterTokens>(ReserveSeatsRequest{"m", {{"a"}}, 300s});
  cluster->run_for(10s);
  EXPECT_THAT(call<PlayerList>(ListPlayersRequest{"m"}).players, SizeIs(1));
  cluster->run_for(40s);
  EXPECT_THAT(list_states(), ElementsAre(Pair("a", State::kReserved)));
  EXPECT_EQ(try_join(issue_token("b")), DisconnectReason::kMatchFull);
  EXPECT_EQ(try_join(roster.tokens.at(0).token), DisconnectReason::kNone);
}

TEST_P(RosterTest, SpectatorKeepsItsReservationAndGetsNoNewOne) {
  spec.player_capacity = 1;
  const std::vector<RosterToken> tokens = create_with_players({{"a"}});
  Client& spectator = join_match({"m", "a", "", /*is_spectator=*/true}).get_client();
  EXPECT_THAT(get_error(ReserveSeatsRequest{"m", {{"a"}}}),
              is_error(StatusCode::kFailedPrecondition, "is a spectator"));
  EXPECT_EQ(try_join(issue_token("b")), DisconnectReason::kMatchFull);
  spectator.disconnect();
  cluster->run_for(1s);
  EXPECT_EQ(try_join(tokens.at(0).token), DisconnectReason::kNone);
}

// The delays move the roster across the tick of the join.
TEST_P(RosterTest, LastSeatGoesToEitherAConcurrentJoinOrARoster) {
  spec.player_capacity = 1;
  std::set<bool> outcomes;
  for (Duration delay{}; delay < 60ms; delay += 3ms) {
    spec.match_id = fmt::format("m{}", delay / 1ms);
    call<MatchStatus>(CreateMatchRequest{spec});
    const Client& client =
        connect_player(call<IssuedToken>(IssueTokenRequest{spec.match_id, "a"}).token).get_client();
    cluster->run_for(delay);
    const bool is_reserved = get_error(ReserveSeatsRequest{spec.match_id, {{"b"}}}).is_ok();
    cluster->run_for(1s);
    EXPECT_NE(client.has_view(), is_reserved) << spec.match_id;
    outcomes.insert(is_reserved);
    call<AppliedTick>(EndMatchRequest{spec.match_id});
  }
  EXPECT_THAT(outcomes, SizeIs(2));
}

TEST_P(RosterTest, CreationReturnsTheTokensOfTheLargestRoster) {
  spec.player_capacity = kMaxPlayerCount;
  std::vector<RosterPlayer> roster;
  roster.reserve(kMaxPlayerCount);
  for (std::size_t index = 0; index < kMaxPlayerCount; ++index) {
    roster.push_back({fmt::format("{:064}", index), std::string(kMaxPlayerDataBytes, 'x')});
  }
  EXPECT_EQ(try_join(create_with_players(roster).at(kMaxPlayerCount - 1).token),
            DisconnectReason::kNone);
  EXPECT_THAT(list_states(), SizeIs(kMaxPlayerCount));
}

TEST_P(RosterTest, CreationWithPlayersOutlastsSlowDisks) {
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.fsync_delay = 600ms});
  }
  EXPECT_THAT(create_with_players({{"a"}, {"b"}}), SizeIs(2));
}

// The delays move the failure across the reservation.
TEST_P(RosterTest, CreationWithPlayersFollowsAFailover) {
  for (Duration delay{}; delay < 30ms; delay += 5ms) {
    start_cluster({.cluster = {.node_count = 7, .link_rtt_ms = 4}});
    std::optional<ControlResponse> response;
    cluster->submit_request(0, CreateMatchRequest{spec, {{"a"}, {"b"}}},
                            [&](ControlResponse value) { response = std::move(value); });
    ASSERT_TRUE(cluster->run_until([&] { return cluster->get_record("m").revision > 0; }, 3s));
    cluster->run_for(delay);
    SimulatedNode& primary =
        cluster->find_node(cluster->get_record("m").config.primary.worker.node);
    ASSERT_NE(&primary, &cluster->get_node(0));
    primary.kill();
    ASSERT_TRUE(cluster->run_until([&] { return response.has_value(); }, 20s));
    ASSERT_TRUE(response->status.is_ok()) << response->status.get_message();
    EXPECT_THAT(std::get<MatchStatus>(response->body).tokens, SizeIs(2));
  }
}

TEST_P(RosterTest, SavedEventsNameTheHolderOfASeatAtEachTick) {
  const std::vector<RosterToken> tokens = create_with_players({{"a"}});
  try_join(tokens.at(0).token);
  const Tick kick_tick = call<AppliedTick>(SendCommandRequest{"m", "kick 0"}).tick;
  try_join(issue_token("b"));
  replace_replicas();
  call<AppliedTick>(SendCommandRequest{"m", "emit"});
  call<AppliedTick>(EndMatchRequest{"m"});
  const auto page = call<EventPage>(
      ReadEventsRequest{.match_id = "m", .types = {"$join", "$leave", "echo"}, .is_decoded = true});
  ASSERT_THAT(page.events, SizeIs(4));
  const std::uint64_t zero = 0;
  EXPECT_EQ(page.events[0].fields,
            (EventValues{{"seat", zero}, {"is_spectator", zero}, {"player_id", "a"}}));
  EXPECT_EQ(page.events[1].name, "$leave");
  EXPECT_EQ(page.events[1].event.tick, kick_tick);
  EXPECT_EQ(page.events[1].fields,
            (EventValues{{"seat", zero}, {"reason", std::uint64_t{2}}, {"player_id", "a"}}));
  EXPECT_EQ(page.events[2].fields,
            (EventValues{{"seat", zero}, {"is_spectator", zero}, {"player_id", "b"}}));
  EXPECT_EQ(page.events[3].fields,
            (EventValues{{"first_byte", std::uint64_t{'e'}}, {"rest", "mit"}}));
  EXPECT_THAT(get_error(ReadEventsRequest{.match_id = "m", .types = {"ecko"}}),
              is_error(StatusCode::kInvalidArgument, "no event type \"ecko\""));
  ASSERT_THAT(players.back().get_events(), testing::Not(IsEmpty()));
  for (const Event& event : players.back().get_events()) {
    EXPECT_LT(event.type.index, game.schema->get_event_names().size());
  }
}

INSTANTIATE_TEST_SUITE_P(Frames, RosterTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Input" : "State"; });

TEST_F(ClusterTest, PlayerListTellsALaggingPlayerFromTheOthers) {
  start_cluster();
  create_match("m");
  join_match({"m", "near"});
  players
      .emplace_back(*cluster, ClientOptions{.schema = game.schema},
                    call<IssuedToken>(IssueTokenRequest{"m", "far"}).token)
      .set_link(
          {.rtt_ms = 300, .jitter_ms = 0, .loss_percent = 25, .loss_model = LossModel::kUniform});
  cluster->run_for(20s);
  const auto list = call<PlayerList>(ListPlayersRequest{"m"});
  ASSERT_THAT(list.players, SizeIs(2));
  const PlayerLink near = list.players[0].link.value();
  const PlayerLink far = list.players[1].link.value();
  EXPECT_EQ(list.players[1].seat, 1);
  EXPECT_LT(near.round_trip_time, 20ms);
  EXPECT_EQ(near.loss_rate, 0);
  EXPECT_EQ(near.snapshot_rate, 60);
  EXPECT_NEAR(to_seconds(far.round_trip_time), 0.3, 0.03);
  EXPECT_NEAR(far.loss_rate, 0.25, 0.12);
}

TEST_F(ClusterTest, EventsOfARetiredBuildAreDecodedWithItsStoredTypes) {
  start_cluster();
  MemoryStore& store = cluster->get_store().get_data();
  MatchConfig record = make_record(MatchPhase::kEnded);
  ASSERT_TRUE(
      store
          .execute(StoreUploadCopy{
              {.match_id = "m", .revision = 2, .record = record, .copies = {make_final_copy(1, 1)}},
              1,
              {make_page({1, 2})}})
          .is_ok());
  const ReadEventsRequest request{.match_id = "m", .is_decoded = true};
  EXPECT_THAT(get_error(request),
              is_error(StatusCode::kFailedPrecondition, "lacks the event types"));
  const EventLayouts layouts{{0, {"old", {{"text", EventFieldKind::kText}}}}};
  ASSERT_TRUE(store.execute(StoreExchangeEventTypes{record.build, serialize(layouts)}).is_ok());
  EXPECT_EQ(call<EventPage>(request).events.at(0).fields, (EventValues{{"text", "1@1"}}));
  EXPECT_EQ(*store.execute(StoreExchangeEventTypes{game.build}),
            serialize(list_event_layouts(*game.schema)));
}

TEST_F(ClusterTest, ReadOnlyReadDoesNotCountForAnAcknowledgement) {
  start_cluster();
  MemoryStore& store = cluster->get_store().get_data();
  const auto upload_copy = [&](ReplicaId id, Tick tick) {
    ASSERT_TRUE(store
                    .execute(StoreUploadCopy{{.match_id = "m",
                                              .revision = 2,
                                              .record = make_record(MatchPhase::kAborted),
                                              .copies = {make_copy(id, 1, tick, tick)}},
                                             1,
                                             {make_page({1, tick + 1})}})
                    .is_ok());
  };
  upload_copy(2, 1);
  call<MatchResult>(GetResultRequest{"m"});
  upload_copy(3, 2);
  for (const bool is_read_only : {true, false}) {
    call<MatchResult>(GetResultRequest{.match_id = "m", .is_read_only = is_read_only});
    call<EventPage>(ReadEventsRequest{.match_id = "m", .is_read_only = is_read_only});
    EXPECT_EQ(get_error(AcknowledgeResultRequest{"m"}).is_ok(), !is_read_only);
  }
}

}  // namespace
}  // namespace tickwire::test
