#include "match/match.h"

#include <gmock/gmock.h>

#include "support/scripted_match.h"
#include "test_support/fault_commands.h"

namespace tickwire {
namespace {

using test::make_join;
using test::make_test_game;
using test::make_test_spec;
using test::ScriptedMatch;
using testing::ElementsAre;
using testing::HasSubstr;
using Kind = SeatChange::Kind;

const test::TestSchema& schema = test::get_test_schema();

FrameInput make_command(PlayerIndex player, InputSequence sequence, std::string_view text) {
  const ByteSpan bytes = to_byte_span(text);
  return {.player = player, .sequence = sequence, .command = Bytes(bytes.begin(), bytes.end())};
}

// Reports each call as an event, so that tests can read the order from the frame.
class TracingGame : public test::TestGame {
 public:
  using TestGame::TestGame;

  void handle_join(TickContext& context, const JoinInfo& join) override {
    trace(context, join.is_spectator ? "spectate" : "join", join.player);
  }
  void handle_disconnect(TickContext& context, PlayerIndex player) override {
    trace(context, "disconnect", player);
  }
  void handle_reconnect(TickContext& context, PlayerIndex player) override {
    trace(context, "reconnect", player);
  }
  void handle_leave(TickContext& context, PlayerIndex player, LeaveReason reason) override {
    trace(context, reason == LeaveReason::kKicked ? "kicked" : "leave", player);
  }
  void apply_input(TickContext& context, InputContext& input) override {
    trace(context, "input", input.player);
  }
  void handle_missing_input(TickContext& context, PlayerIndex player) override {
    trace(context, "missing", player);
  }
  void step(TickContext& context) override { trace(context, "step", context.is_catching_up()); }

 private:
  static void trace(TickContext& context, const std::string& call, int argument) {
    context.emit_event(schema.echo_event, to_byte_span(call + " " + std::to_string(argument)), {});
  }
};

std::vector<std::string> produce_trace(Match& match, Frame frame) {
  frame.tick = match.get_tick() + 1;
  EXPECT_TRUE(match.produce_frame(frame).is_ok());
  std::vector<std::string> calls;
  calls.reserve(frame.events.size());
  for (std::size_t index = 0; index < frame.events.size(); ++index) {
    calls.emplace_back(to_string_view(frame.get_event(index).payload));
  }
  return calls;
}

TEST(MatchTest, CallsTheGameInTheDocumentedOrder) {
  const auto match = *Match::create(make_test_game<TracingGame>(), make_test_spec());
  EXPECT_THAT(
      produce_trace(*match, {.is_catching_up = true,
                             .seat_changes = {make_join(2, "c"), make_join(0, "a"),
                                              make_join(1, "b"), make_join(8, "spectator")},
                             .backend_commands = {"emit", "kick 0"},
                             .inputs = {{2, 1}, make_command(1, 1, "chat"), {0, 1}, {2, 2}}}),
      ElementsAre("join 2", "join 0", "join 1", "spectate 8", "emit", "input 0", "chat",
                  "missing 1", "input 2", "input 2", "step 1", "kicked 0"));
  EXPECT_EQ(match->get_seat_table().get_seat(0).leave_reason, LeaveReason::kKicked);
  EXPECT_EQ(match->get_seat_table().count_players(), 2U);
  EXPECT_EQ(match->get_seat_table().count_spectators(), 1U);
}

TEST(MatchTest, RejoinKeepsTheSeatAndItsInputSequence) {
  const auto match = *Match::create(make_test_game<TracingGame>(), make_test_spec());
  produce_trace(*match, {.seat_changes = {make_join(0, "a")}, .inputs = {{0, 1}, {0, 2}}});
  const EventSequence next_event = match->get_event_log().get_next_sequence();
  const SessionIdentity session{.key_id = 1, .token_id = {std::byte{9}}};

  EXPECT_THAT(
      produce_trace(*match, {.seat_changes = {{.kind = Kind::kRejoin, .session = session}}}),
      ElementsAre("disconnect 0", "reconnect 0", "missing 0", "step 0"));
  const Seat& seat = match->get_seat_table().get_seat(0);
  EXPECT_EQ(seat.first_input_sequence, 3U);
  EXPECT_EQ(seat.first_event, next_event);
  EXPECT_EQ(seat.session, session);
  EXPECT_TRUE(match->get_seat_table().is_token_used(session.token_id));

  EXPECT_THAT(produce_trace(*match, {.seat_changes = {{.kind = Kind::kDisconnect}}}),
              ElementsAre("disconnect 0", "step 0"));
  EXPECT_THAT(produce_trace(*match, {.seat_changes = {{.kind = Kind::kRejoin}}}),
              ElementsAre("reconnect 0", "missing 0", "step 0"));
}

TEST(MatchTest, UsedTokenIsEvictedOnlyLongAfterItsExpiry) {
  SeatTable seats(1, 0);
  const WallTime start(1000h);
  const auto make_token_id = [](int index) {
    return TokenId{static_cast<std::byte>(index), static_cast<std::byte>(index >> 8)};
  };
  const auto present_token = [&](int index, WallTime now) {
    SeatChange change{.kind = seats.is_occupied(0) ? Kind::kRejoin : Kind::kJoin, .wall_time = now};
    change.session = {.token_id = make_token_id(index), .token_expiry = now + 60s};
    ASSERT_TRUE(seats.apply_change(change, {1, 1}, 1));
  };
  for (int index = 0; index < 1100; ++index) {
    present_token(index, start + (index == 0 ? 0h : 1h));
  }
  EXPECT_TRUE(seats.is_token_used(make_token_id(0)));
  EXPECT_FALSE(seats.is_expiry_evicted(start + 60s));
  for (int index = 1100; index < 1200; ++index) {
    present_token(index, start + 3h);
  }
  EXPECT_FALSE(seats.is_token_used(make_token_id(0)));
  EXPECT_TRUE(seats.is_token_used(make_token_id(1)));
  EXPECT_TRUE(seats.is_expiry_evicted(start + 60s));
  EXPECT_FALSE(seats.is_expiry_evicted(start + 61s));
}

TEST(MatchTest, PrimaryDropsWhatDoesNotFitAndClampsTheRest) {
  ScriptedMatch primary(make_test_game());
  primary.add_players(2);
  primary.run_ticks(100);
  Frame& frame = primary.get_next_frame();
  frame.seat_changes = {make_join(0, "taken-seat"),
                        make_join(3, "player-0"),
                        {.kind = Kind::kLeave, .player = 1},
                        {.kind = Kind::kReconnect, .player = 500}};
  frame.inputs = {{0, 100, Input{{99, -99, 0, 5}}, ViewTime{1, 5000, 9}}, {1, 100}};

  const Frame& produced = primary.run_tick();
  EXPECT_THAT(produced.seat_changes, ElementsAre(SeatChange{.kind = Kind::kLeave, .player = 1}));
  EXPECT_THAT(produced.inputs,
              ElementsAre(FrameInput{0, 100, Input{{3, -3}}, ViewTime{82, 100, 9}}));
  EXPECT_EQ(primary.get_match().get_world().get_viewer(1), Viewer{});
}

TEST(MatchTest, RepeatedOrSkippedInputSequenceFailsTheTick) {
  for (const InputSequence sequence : {4U, 6U}) {
    ScriptedMatch primary(make_test_game());
    primary.add_players(1);
    primary.run_ticks(5);
    primary.get_next_frame().inputs = {{0, sequence}};
    EXPECT_THAT(primary.try_tick().get_message(), HasSubstr("its seat expects 5"));
  }
}

TEST(MatchTest, GroupAudienceIsFixedWhenTheEventIsEmitted) {
  ScriptedMatch primary(make_test_game());
  primary.add_players(2);
  primary.run_ticks(5);
  const EventLog& events = primary.get_match().get_event_log();
  const EventSequence sequence = events.count_events_through(5);
  ASSERT_EQ(events.get_event(sequence).audience, Audience::of_group(1));

  primary.get_next_frame().seat_changes = {{.kind = Kind::kLeave}, make_join(2, "late")};
  primary.run_ticks(5);
  EXPECT_TRUE(events.is_in_audience(sequence, 0));
  EXPECT_FALSE(events.is_in_audience(sequence, 1));
  EXPECT_FALSE(events.is_in_audience(sequence, 2));
  const EventSequence private_sequence = events.count_events_through(10);
  EXPECT_TRUE(events.is_in_audience(private_sequence, 0));
  EXPECT_FALSE(events.is_in_audience(private_sequence, 1));
}

TEST(MatchTest, EndRequestMakesTheLastFrameWithAResultThatIncludesItsInputs) {
  ScriptedMatch primary(make_test_game());
  primary.add_players(3);
  EXPECT_FALSE(primary.run_tick().is_last);
  primary.get_next_frame().has_end_request = true;
  const Frame& frame = primary.run_tick();
  EXPECT_TRUE(frame.is_last);
  EXPECT_EQ(frame.result, "joins=3 inputs=3");
  EXPECT_TRUE(primary.get_match().is_over());
}

TEST(MatchTest, GameExceptionBecomesAPermanentError) {
  ScriptedMatch primary(make_test_game());
  primary.get_next_frame().backend_commands = {"throw"};
  EXPECT_THAT(primary.try_tick().get_message(), HasSubstr("asked the test game to throw"));
  EXPECT_EQ(primary.try_tick().get_code(), StatusCode::kInternal);
  EXPECT_EQ(primary.get_match().get_tick(), 0U);
  EXPECT_FALSE(primary.get_match().save_checkpoint().is_ok());
}

TEST(MatchTest, EventLimitPerTickIsExact) {
  ScriptedMatch primary(make_test_game());
  primary.get_next_frame().backend_commands.assign(kMaxEventsPerTick, "emit");
  EXPECT_EQ(primary.run_tick().events.size(), kMaxEventsPerTick);
  primary.get_next_frame().backend_commands.assign(kMaxEventsPerTick + 1, "emit");
  EXPECT_THAT(primary.try_tick().get_message(), HasSubstr("more than 4096 events"));
}

TEST(MatchTest, FaultCommandsAreOrdinaryCommandsByDefault) {
  ScriptedMatch primary(make_test_game());
  primary.add_players(1);
  primary.get_next_frame().backend_commands = {make_event_storm_command(200)};
  primary.get_next_frame().inputs = {make_command(0, 1, kCrashCommand)};
  const Frame& frame = primary.run_tick();
  ASSERT_EQ(frame.events.size(), 1U);
  EXPECT_EQ(frame.events[0].type, schema.echo_event);
}

TEST(MatchTest, FaultCommandEmitsAStorm) {
  MatchSpec spec = make_test_spec();
  spec.allows_fault_injection = true;
  ScriptedMatch primary(make_test_game(), spec);
  primary.add_players(3);
  primary.get_next_frame().backend_commands = {make_event_storm_command(200)};
  EXPECT_EQ(primary.run_tick().event_payloads.size(), 200 * kInjectedEventBytes);
}

TEST(MatchTest, InvalidSpecIsRefusedWithItsCause) {
  const auto get_error = [](auto change_spec) {
    MatchSpec spec = make_test_spec();
    change_spec(spec);
    return Match::create(make_test_game(), spec).get_status().get_message();
  };
  EXPECT_THAT(get_error([](MatchSpec& spec) { spec.match_id = "a/b"; }),
              HasSubstr("match_id has the byte 0x2f at index 1"));
  EXPECT_THAT(get_error([](MatchSpec& spec) { spec.player_capacity = 129; }),
              HasSubstr("player_capacity (129) must be between 1 and 128"));
  EXPECT_THAT(get_error([](MatchSpec& spec) { spec.tick_rate = 0; }), HasSubstr("tick_rate (0)"));
  EXPECT_THAT(get_error([](MatchSpec& spec) { spec.parameters["balls"] = 1.0; }),
              HasSubstr("balls"));
  EXPECT_THAT(get_error([](MatchSpec& spec) { spec.build = "test-2"; }), HasSubstr("test-2"));
  EXPECT_THAT(get_error([](MatchSpec& spec) { spec.max_downlink_kbit_s = 63; }),
              HasSubstr("max_downlink_kbit_s (63) must be 0 for no cap, or between 64"));
}

TEST(MatchTest, SpecKeepsItsCapAndWithoutOneHasTheEncodingOfVersionOne) {
  MatchSpec spec = make_test_spec();
  spec.allows_fault_injection = true;
  EXPECT_EQ(serialize(spec).back(), std::byte{1});
  for (const int cap : {0, 560}) {
    spec.max_downlink_kbit_s = cap;
    MatchSpec copy{.max_downlink_kbit_s = 1000};
    ASSERT_TRUE(deserialize(serialize(spec), copy));
    EXPECT_EQ(copy, spec);
  }
}

}  // namespace
}  // namespace tickwire
