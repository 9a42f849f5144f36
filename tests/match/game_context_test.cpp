// What a game learns about its match and its replica, and what it may log.
#include <gmock/gmock.h>

#include "match/determinism.h"
#include "support/scripted_match.h"

namespace tickwire {
namespace {

using test::make_test_game;
using test::make_test_spec;
using testing::ElementsAre;
using testing::IsEmpty;

// Calls `step_function` in each tick, in place of the test game's step.
GameDefinition make_game(const std::function<void(TickContext&)>& step_function) {
  struct StepGame : test::TestGame {
    using TestGame::TestGame;
    void step(TickContext& context) override { step_function(context); }
    std::function<void(TickContext&)> step_function;
  };
  GameDefinition game = make_test_game<StepGame>();
  game.create_match = [=, create_match = game.create_match](const MatchInfo& info) {
    Result<MatchSetup> setup = create_match(info);
    dynamic_cast<StepGame&>(*setup->game).step_function = step_function;
    return setup;
  };
  return game;
}

void collect_log(Match& match, std::vector<GameLogMessage>& messages) {
  match.set_log_handler([&](GameLogMessage message) { messages.push_back(std::move(message)); });
}

TEST(GameContextTest, AssigningTheWorldOfAnEarlierTickAbortsTheMatch) {
  std::optional<World> copy;
  test::ScriptedMatch primary(make_game([&](TickContext& context) {
    copy = copy.value_or(context.get_world());
    context.get_world() = *copy;
  }));
  EXPECT_TRUE(primary.try_tick().is_ok());
  EXPECT_THAT(primary.try_tick().get_message(),
              testing::HasSubstr("tick 2: the game assigned a World of another tick"));
}

TEST(GameContextTest, StartAcceptsTheInitialWorldOfAnotherMatchWithEqualCapacities) {
  static std::optional<World> initial_world;
  initial_world.reset();
  struct CachingGame : test::TestGame {
    using TestGame::TestGame;
    void start(TickContext& context) override {
      TestGame::start(context);
      initial_world = initial_world.value_or(context.get_world());
      context.get_world() = *initial_world;
    }
  };
  const GameDefinition game = make_test_game<CachingGame>();
  test::ScriptedMatch primary(game);
  MatchSpec spec = test::make_test_spec();
  const Result<std::unique_ptr<Match>> standby = Match::create(game, spec);
  ASSERT_TRUE(standby.is_ok()) << standby.get_status().get_message();
  primary.run_tick();
  EXPECT_TRUE((*standby)->apply_frame(primary.get_last_frame()).is_ok());

  ++spec.player_capacity;
  EXPECT_THAT(Match::create(game, spec).get_status().get_message(),
              testing::HasSubstr("another tick or layout"));
}

TEST(GameContextTest, NoTwoObjectsOfAPlayerShareASpawnKey) {
  const test::TestSchema& schema = test::get_test_schema();
  const IntField key_field = *schema.schema->get_type(schema.bullet).spawn_key_field;
  // Its bullets never expire.
  test::ScriptedMatch primary(make_game([](TickContext&) {}));
  primary.add_players(1);
  primary.run_tick();
  Input shot;
  shot.set(schema.fire, 1);
  const auto run_inputs_until = [&](InputSequence last_sequence) {
    const SeatTable& seats = primary.get_match().get_seat_table();
    for (InputSequence sequence = seats.get_seat(0).next_input_sequence; sequence <= last_sequence;
         ++sequence) {
      primary.get_next_frame().inputs.push_back(
          {0, sequence, sequence % 65'536 == 1 ? shot : Input()});
      if (sequence % 4 == 0 || sequence == last_sequence) {
        primary.run_tick();
      }
    }
    std::vector<std::int32_t> keys;
    const World& world = primary.get_match().get_world();
    world.for_each(schema.bullet, [&](ObjectId id) { keys.push_back(world.get(id, key_field)); });
    return keys;
  };
  EXPECT_THAT(run_inputs_until(63'487), ElementsAre(make_spawn_key(1, 0)));
  EXPECT_THAT(run_inputs_until(65'537), ElementsAre(0, make_spawn_key(65'537, 0)));
}

TEST(GameContextTest, NextHolderOfASeatMeetsNoSpawnKeyOfThePreviousOne) {
  const test::TestSchema& schema = test::get_test_schema();
  const IntField key_field = *schema.schema->get_type(schema.bullet).spawn_key_field;
  test::ScriptedMatch primary(make_game([](TickContext&) {}));
  Input shot;
  shot.set(schema.fire, 1);
  const auto run_input = [&](InputSequence sequence, const Input& input) {
    primary.get_next_frame().inputs = {{0, sequence, input}};
    primary.run_tick();
  };
  const auto list_keys = [&] {
    std::vector<std::int32_t> keys;
    const World& world = primary.get_match().get_world();
    world.for_each(schema.bullet, [&](ObjectId id) { keys.push_back(world.get(id, key_field)); });
    return keys;
  };
  primary.add_players(1);
  primary.run_tick();
  for (InputSequence sequence = 1; sequence <= 5000; ++sequence) {
    run_input(sequence, sequence == 1 || sequence == 5000 ? shot : Input());
  }
  primary.get_next_frame().seat_changes = {{.kind = SeatChange::Kind::kLeave, .player = 0}};
  primary.run_tick();
  ASSERT_THAT(list_keys(), ElementsAre(make_spawn_key(1, 0), make_spawn_key(5000, 0)));

  primary.get_next_frame().seat_changes = {test::make_join(0, "successor")};
  primary.run_tick();
  EXPECT_THAT(list_keys(), ElementsAre(0, testing::_));
  for (InputSequence sequence = 1; sequence <= 4000; ++sequence) {
    run_input(sequence, sequence == 1 ? shot : Input());
  }
  EXPECT_THAT(list_keys(), ElementsAre(0, 0, make_spawn_key(1, 0)));
}

TEST(GameContextTest, HandleJoinSeesTheSpawnKeysThatThePreviousTickLeft) {
  static std::vector<std::int32_t> keys;  // At the latest join.
  struct KeyReadingGame : test::TestGame {
    using TestGame::TestGame;
    void handle_join(TickContext& context, const JoinInfo& join) override {
      const test::TestSchema& schema = test::get_test_schema();
      const IntField key_field = *schema.schema->get_type(schema.bullet).spawn_key_field;
      const World& world = context.get_world();
      keys.clear();
      world.for_each(schema.bullet, [&](ObjectId id) { keys.push_back(world.get(id, key_field)); });
      TestGame::handle_join(context, join);
    }
    void step(TickContext& /*context*/) override {}
  };
  test::ScriptedMatch primary(make_test_game<KeyReadingGame>());
  Input shot;
  shot.set(test::get_test_schema().fire, 1);
  primary.add_players(1);
  primary.run_tick();
  primary.get_next_frame().inputs = {{0, 1, shot}};
  primary.run_tick();
  primary.get_next_frame().seat_changes = {{.kind = SeatChange::Kind::kLeave, .player = 0}};
  primary.run_tick();
  primary.get_next_frame().seat_changes = {test::make_join(0, "successor")};
  primary.run_tick();
  EXPECT_THAT(keys, ElementsAre(make_spawn_key(1, 0)));
}

TEST(GameContextTest, EveryReplicaGetsTheMatchId) {
  std::vector<std::string> match_ids;
  GameDefinition game = make_test_game();
  game.create_match = [&, create_match = game.create_match](const MatchInfo& info) {
    match_ids.push_back(info.match_id);
    return create_match(info);
  };
  const auto primary = *Match::create(game, make_test_spec("final-7"));
  ASSERT_TRUE(Match::load(game, *primary->save_checkpoint()).is_ok());
  EXPECT_THAT(match_ids, ElementsAre("final-7", "final-7"));
}

TEST(GameContextTest, FrameRecordsOnlyTheRoundTripsThatTheGameRead) {
  const GameDefinition game = make_game([](TickContext& context) {
    EXPECT_FALSE(context.get_round_trip_time(2));
    EXPECT_FALSE(context.get_round_trip_time(kNoPlayer));
    context.finish(std::to_string(context.get_round_trip_time(3).value_or(0ms).count()));
  });
  test::ScriptedMatch primary(game);
  primary.get_next_frame().round_trips = {{1, 40}, {3, 180}, {4, 75}};
  const Frame& frame = primary.run_tick();
  EXPECT_EQ(frame.result, "180");
  EXPECT_THAT(frame.round_trips, ElementsAre(FrameRoundTrip{3, 180}));

  const auto standby = *Match::create(game, make_test_spec());
  ASSERT_TRUE(standby->apply_frame(frame).is_ok());
  EXPECT_EQ(standby->get_result(), "180");
}

TEST(GameContextTest, OnlyThePrimaryLogs) {
  std::vector<bool> is_primary_values;
  const GameDefinition game = make_game([&](TickContext& context) {
    is_primary_values.push_back(context.is_primary());
    context.log(LogLevel::kError, "{} %s");
  });
  test::ScriptedMatch primary(game);
  const auto standby = *Match::create(game, make_test_spec());
  std::vector<GameLogMessage> primary_messages;
  std::vector<GameLogMessage> standby_messages;
  collect_log(primary.get_match(), primary_messages);
  collect_log(*standby, standby_messages);
  ASSERT_TRUE(standby->apply_frame(primary.run_tick()).is_ok());
  EXPECT_THAT(is_primary_values, ElementsAre(true, false));
  EXPECT_THAT(primary_messages, ElementsAre(GameLogMessage{LogLevel::kError, 1, "{} %s"}));
  EXPECT_THAT(standby_messages, IsEmpty());
}

TEST(GameContextTest, MessagesOfStartAndOfAFailedTickAreLogged) {
  struct FailingGame : test::TestGame {
    using TestGame::TestGame;
    void start(TickContext& context) override { context.log(LogLevel::kInfo, "start"); }
    void step(TickContext& context) override {
      context.log(LogLevel::kError, "step");
      throw std::runtime_error("failure");
    }
  };
  test::ScriptedMatch primary(make_test_game<FailingGame>());
  std::vector<GameLogMessage> messages;
  collect_log(primary.get_match(), messages);
  EXPECT_FALSE(primary.try_tick().is_ok());
  EXPECT_THAT(messages, ElementsAre(GameLogMessage{LogLevel::kInfo, 0, "start"},
                                    GameLogMessage{LogLevel::kError, 1, "step"}));
}

TEST(GameContextTest, LogTruncatesMessagesAndCountsThoseAboveTheRate) {
  constexpr Tick kTickCount = 600;
  constexpr int kMessagesPerTick = 50;
  test::ScriptedMatch primary(make_game([](TickContext& context) {
    for (int index = 0; index < kMessagesPerTick; ++index) {
      context.log(LogLevel::kInfo, std::string(2 * kMaxLogMessageBytes, 'x'));
    }
  }));
  std::vector<GameLogMessage> messages;
  collect_log(primary.get_match(), messages);
  primary.run_ticks(kTickCount);

  std::size_t written_count = 0;
  std::size_t dropped_count = 0;
  for (const GameLogMessage& message : messages) {
    if (message.level == LogLevel::kInfo) {
      EXPECT_EQ(message.text.size(), kMaxLogMessageBytes);
      ++written_count;
    } else {
      ASSERT_THAT(message.text, testing::StartsWith("dropped "));
      dropped_count += std::stoul(message.text.substr(std::strlen("dropped ")));
    }
  }
  EXPECT_NEAR(static_cast<double>(written_count), 200 + 10 * kMaxLogMessagesPerSecond, 1);
  EXPECT_EQ(messages.size() - written_count, 10U);
  EXPECT_EQ(written_count + dropped_count, kTickCount * kMessagesPerTick);
}

TEST(GameContextTest, VerifierFindsStateThatDependsOnIsPrimary) {
  const GameDefinition game = make_game([](TickContext& context) {
    context.get_world().get_column(test::get_test_schema().ball_y)[3] = context.is_primary();
  });
  DeterminismVerifier verifier =
      *DeterminismVerifier::create(game, [&] { return Match::create(game, make_test_spec()); }, 10);
  Frame frame{.tick = 1, .term = 1};
  ASSERT_TRUE(verifier.run_tick(frame, /*is_recorded=*/false).is_ok());
  ASSERT_TRUE(verifier.get_divergence());
  EXPECT_EQ(verifier.get_divergence()->field, "y");
}

}  // namespace
}  // namespace tickwire
