#include <gmock/gmock.h>

#include "support/scripted_match.h"

namespace tickwire {
namespace {

using test::make_test_game;
using test::make_test_spec;
using test::ScriptedMatch;
using testing::HasSubstr;

Frame copy_through_encoding(const Frame& frame) {
  Bytes bytes;
  encode_frame(frame, bytes);
  Frame decoded;
  EXPECT_TRUE(decode_frame(bytes, decoded).is_ok());
  EXPECT_TRUE(decoded == frame);
  return decoded;
}

template <class Implementation>
GameDefinition make_declared_game(bool is_deterministic) {
  GameDefinition game = make_test_game<Implementation>();
  game.create_match = [is_deterministic, create = game.create_match](const MatchInfo& info) {
    Result<MatchSetup> setup = create(info);
    setup->is_deterministic = is_deterministic;
    return setup;
  };
  return game;
}

// No two instances draw the same numbers or save the same bytes, and no two saves are equal.
class UnrepeatableGame : public test::TestGame {
 public:
  using TestGame::TestGame;

  // Emits an event between the seat changes of one tick.
  void handle_join(TickContext& context, const JoinInfo& join) override {
    TestGame::handle_join(context, join);
    context.emit(test::get_test_schema().echo_event, join.player, Audience::of_group(1));
  }
  void step(TickContext& context) override {
    context.get_random() = Random(context.get_random().draw_bits() + instance_id_);
    TestGame::step(context);
  }
  void save(Bytes& output) const override {
    ByteWriter(output).write_fixed(instance_id_ + ++save_count_);
    TestGame::save(output);
  }
  Status restore(const World& world, ByteSpan saved) override {
    restored_ticks.push_back(world.get_tick());
    return load(saved.subspan(sizeof instance_id_));
  }

  static inline std::vector<Tick> restored_ticks;

 private:
  static inline std::uint64_t instance_count = 0;
  std::uint64_t instance_id_ = ++instance_count << 32;
  mutable std::uint64_t save_count_ = 0;
};

class StateFrameTest : public testing::Test {
 protected:
  void start_match(GameDefinition definition, FrameKind kind = FrameKind::kState) {
    UnrepeatableGame::restored_ticks.clear();
    game = std::move(definition);
    primary.emplace(game);
    primary->set_frame_kind(kind);
    standby = *Match::load(game, *primary->get_match().save_checkpoint());
    primary->add_players(8);
  }

  void follow_ticks(int count) {
    for (; count > 0; --count) {
      const Status status = standby->apply_frame(copy_through_encoding(primary->run_tick()));
      ASSERT_TRUE(status.is_ok()) << status.get_message();
    }
    EXPECT_EQ(*standby->save_checkpoint(), *primary->get_match().save_checkpoint());
  }

  GameDefinition game;
  std::optional<ScriptedMatch> primary;
  std::unique_ptr<Match> standby;
};

TEST_F(StateFrameTest, StandbyHasTheWholeStateAndNeverCallsTheGame) {
  start_match(make_declared_game<UnrepeatableGame>(false));
  follow_ticks(50);
  primary->get_next_frame().backend_commands = {"kick 2", "kick 2", "kick 5"};
  follow_ticks(20);
  primary->get_next_frame().seat_changes = {test::make_join(2, "new"), test::make_join(3, "taken"),
                                            test::make_join(5, "newer")};
  follow_ticks(20);
  primary->get_next_frame().has_end_request = true;
  follow_ticks(1);
  EXPECT_TRUE(standby->is_over());
  EXPECT_THAT(standby->get_result(), HasSubstr("joins=10"));
  EXPECT_TRUE(standby->is_game_unused());
}

TEST_F(StateFrameTest, EachSuccessorRestoresOnceAndEveryInputCountsOnce) {
  start_match(make_declared_game<UnrepeatableGame>(false));
  for (Term term = 2; term <= 5; ++term) {
    follow_ticks(10);
    auto next_standby = *Match::load(game, *standby->save_checkpoint());
    primary.emplace(std::exchange(standby, std::move(next_standby)), term);
    primary->set_frame_kind(FrameKind::kState);
  }
  primary->get_next_frame().has_end_request = true;
  follow_ticks(1);
  EXPECT_THAT(UnrepeatableGame::restored_ticks, testing::ElementsAre(10, 20, 30, 40));
  EXPECT_EQ(standby->get_result(), "joins=8 inputs=320");
}

TEST_F(StateFrameTest, FormerPrimaryNeedsANewInstanceBeforeItSimulatesAgain) {
  start_match(make_declared_game<UnrepeatableGame>(false));
  follow_ticks(10);
  ScriptedMatch successor(std::move(standby), 2);
  successor.set_frame_kind(FrameKind::kState);
  Match& former = primary->get_match();
  EXPECT_FALSE(former.is_game_outdated());
  ASSERT_TRUE(former.apply_frame(successor.run_tick()).is_ok());
  EXPECT_TRUE(former.is_game_outdated());

  former.replace_game(*create_match_setup(game, make_test_spec()));
  Frame frame{.tick = 12, .term = 3, .kind = FrameKind::kState};
  ASSERT_TRUE(former.produce_frame(frame).is_ok());
  ASSERT_TRUE(successor.get_match().apply_frame(frame).is_ok());
  frame = {.tick = 13, .term = 4, .kind = FrameKind::kState};
  EXPECT_EQ(successor.get_match().produce_frame(frame).get_code(), StatusCode::kFailedPrecondition);
}

TEST_F(StateFrameTest, DeterministicGameChangesTheKindInBothDirections) {
  start_match(make_declared_game<test::TestGame>(true));
  follow_ticks(10);
  primary->set_frame_kind(FrameKind::kInput);
  follow_ticks(10);
  EXPECT_FALSE(standby->can_replace_game());
  primary->set_frame_kind(FrameKind::kState);
  ASSERT_TRUE(standby->simulate_frame(primary->run_tick()).is_ok());
  EXPECT_FALSE(standby->is_game_outdated());
  standby->replace_game(*create_match_setup(game, make_test_spec()));
  follow_ticks(10);
  EXPECT_TRUE(standby->is_game_unused());
  primary->set_frame_kind(FrameKind::kInput);
  follow_ticks(10);
}

TEST_F(StateFrameTest, DivergedStandbyContinuesFromAFullStateWithEveryEvent) {
  start_match(make_declared_game<UnrepeatableGame>(true), FrameKind::kInput);
  std::vector frames{copy_through_encoding(primary->run_tick())};
  EXPECT_EQ(standby->apply_frame(frames.back()).get_code(), StatusCode::kDataLoss);
  primary->get_next_frame().backend_commands = {"kick 2"};
  for (int count = 0; count < 30; ++count) {
    frames.push_back(copy_through_encoding(primary->run_tick()));
  }
  primary->set_frame_kind(FrameKind::kFullState);
  frames.push_back(copy_through_encoding(primary->run_tick()));
  EXPECT_FALSE(standby->recover_frame(frames.back()).is_ok());
  for (const Frame& frame : frames) {
    EXPECT_EQ(standby->get_tick(), 0U);
    ASSERT_TRUE(standby->recover_frame(frame).is_ok());
  }
  EXPECT_TRUE(standby->is_game_outdated());
  primary->set_frame_kind(FrameKind::kState);
  follow_ticks(10);
}

TEST_F(StateFrameTest, WrongStateIsDetectedByTheHash) {
  start_match(make_declared_game<UnrepeatableGame>(false));
  follow_ticks(10);
  Frame frame = primary->run_tick();
  frame.state_change.private_delta.clear();
  EXPECT_THAT(standby->apply_frame(frame).get_message(), HasSubstr("tick 11: the state hash is"));
  EXPECT_EQ(standby->get_tick(), 10U);
}

TEST_F(StateFrameTest, ErrorOfRestoreFailsTheFirstTickWithTheMessageOfTheGame) {
  struct GameWithoutMap : test::TestGame {
    using TestGame::TestGame;
    Status load(ByteSpan /*saved*/) override { return {StatusCode::kNotFound, "no such map"}; }
  };
  start_match(make_declared_game<GameWithoutMap>(false));
  follow_ticks(3);
  EXPECT_EQ(ScriptedMatch(std::move(standby), 2).try_tick().get_message(),
            "the game could not restore tick 3: no such map");
}

// Saves one byte more than the limit from `FirstTick` on.
template <Tick FirstTick>
class OversizedGame : public test::TestGame {
 public:
  using TestGame::TestGame;

  void step(TickContext& context) override { tick_ = context.get_world().get_tick(); }
  void save(Bytes& output) const override {
    output.resize(kMaxSavedStateBytes + (tick_ >= FirstTick ? 1 : 0));
  }
  Status load(ByteSpan /*saved*/) override { return {}; }

 private:
  Tick tick_ = 0;
};

TEST_F(StateFrameTest, SavedStateAboveTheLimitIsRefused) {
  const auto names_limit = HasSubstr("Game::save wrote 1048577 bytes; the limit is 1048576");
  EXPECT_THAT(Match::create(make_declared_game<OversizedGame<0>>(false), make_test_spec())
                  .get_status()
                  .get_message(),
              names_limit);
  start_match(make_declared_game<OversizedGame<3>>(false));
  follow_ticks(2);
  EXPECT_THAT(primary->try_tick().get_message(), names_limit);
}

TEST_F(StateFrameTest, DeterministicGameAboveTheLimitGetsInputFrames) {
  start_match(make_declared_game<OversizedGame<3>>(true));
  follow_ticks(2);
  EXPECT_TRUE(standby->uses_state_frames());
  follow_ticks(2);
  EXPECT_FALSE(standby->uses_state_frames());
}

}  // namespace
}  // namespace tickwire
