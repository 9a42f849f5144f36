#include <gmock/gmock.h>

#include <cmath>

#include "match/determinism.h"
#include "support/test_game.h"

namespace tickwire {
namespace {

using test::make_test_game;
using testing::HasSubstr;
using Cause = Divergence::Cause;

const test::TestSchema& schema = test::get_test_schema();

DeterminismVerifier verify_game(const GameDefinition& game, Tick tick_count = 200) {
  DeterminismVerifier verifier = *DeterminismVerifier::create(
      game, [&] { return Match::create(game, test::make_test_spec()); }, tick_count / 4);
  RandomFrameSource source(1);
  for (Frame frame; !verifier.get_divergence() && frame.tick < tick_count;) {
    source.fill_frame(verifier.get_match(), frame);
    EXPECT_TRUE(verifier.run_tick(frame, /*is_recorded=*/false).is_ok());
  }
  return verifier;
}

TEST(DeterminismVerifierTest, NamesTheTickObjectAndFieldThatDependOnGlobalState) {
  struct GameWithGlobal : test::TestGame {
    using TestGame::TestGame;
    void step(TickContext& context) override {
      static std::int32_t call_count = 0;
      if (context.get_world().get_tick() == 30) {
        context.get_world().get_column(schema.ball_y)[3] = ++call_count;
      }
    }
  };
  const auto divergence = verify_game(make_test_game<GameWithGlobal>()).get_divergence();
  ASSERT_TRUE(divergence);
  EXPECT_EQ(divergence->cause, Cause::kSecondInstance);
  EXPECT_EQ(divergence->tick, 30U);
  EXPECT_EQ(divergence->object, "ball 131:1");
  EXPECT_EQ(divergence->field, "y");
}

TEST(DeterminismVerifierTest, FindsAMemberThatSaveOmits) {
  struct GameWithUnsavedMember : test::TestGame {
    using TestGame::TestGame;
    void step(TickContext& context) override { context.emit(schema.echo_event, ++step_count); }
    std::uint8_t step_count = 0;
  };
  const auto divergence = verify_game(make_test_game<GameWithUnsavedMember>()).get_divergence();
  ASSERT_TRUE(divergence);
  EXPECT_EQ(divergence->cause, Cause::kSaveAndLoad);
  EXPECT_EQ(divergence->tick, 51U);
  EXPECT_THAT(divergence->description, HasSubstr("payload 33) and (type 2"));
}

TEST(DeterminismVerifierTest, ReportsARecordedHashThatThisBuildDoesNotReproduce) {
  const GameDefinition game = make_test_game();
  DeterminismVerifier verifier = verify_game(game);
  Frame frame{.tick = 201, .term = 1, .state_hash = 1};
  ASSERT_TRUE(verifier.run_tick(frame, /*is_recorded=*/true).is_ok());
  EXPECT_EQ(verifier.get_divergence()->cause, Cause::kRecording);
}

// A chaotic map, in which one fused multiply-add or reordered operation soon changes every bit.
class FloatGame : public test::TestGame {
 public:
  using TestGame::TestGame;
  void step(TickContext& context) override {
    TestGame::step(context);
    std::int32_t& stored = context.get_world().get_column(schema.total_hit_count)[0];
    const float value = static_cast<float>(stored % 100000) * 1.9e-5F - 0.93F;
    stored = std::bit_cast<std::int32_t>(std::sqrt(value * value * 1.7F + 0.31F) / 3.3F) & 0xffffff;
  }
};

// Every preset runs this: GCC at -O3 and Clang at -O1. A new hash means that journals of earlier
// versions no longer replay, and that two versions cannot share a match.
TEST(DeterminismVerifierTest, TenThousandTicksGiveTheSameHashWithEveryCompiler) {
  const GameDefinition game = make_test_game<FloatGame>();
  const DeterminismVerifier verifier = verify_game(game, 10000);
  EXPECT_FALSE(verifier.get_divergence());
  EXPECT_EQ(verifier.get_match().get_state_hash(), 17934097015140552048U);
}

}  // namespace
}  // namespace tickwire
