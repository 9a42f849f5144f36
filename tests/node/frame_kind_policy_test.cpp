#include "node/replica/frame_kind_policy.h"

#include <gtest/gtest.h>

#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

// Measured on a worker with one match.
constexpr TickCost kArenaCost{.step_time = 50us, .encode_time = 40us};

class FrameKindPolicyTest : public testing::Test {
 protected:
  void start_match(int standby_count) {
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = standby_count;
    match = *Match::create(game, spec);
    policy.emplace(*match);
  }

  // Returns the number of changes of the kind.
  int run_ticks(int tick_count, const TickCost& cost) {
    int change_count = 0;
    for (int index = 0; index < tick_count; ++index) {
      const bool used_state_frames = match->uses_state_frames();
      Frame frame;
      frame.reset(match->get_tick() + 1, 1);
      policy->select_kind(frame);
      EXPECT_TRUE(match->produce_frame(frame).is_ok());
      policy->record_frame(frame, cost);
      change_count += match->uses_state_frames() != used_state_frames ? 1 : 0;
    }
    return change_count;
  }

  const GameDefinition game = make_test_game();
  std::unique_ptr<Match> match;
  std::optional<FrameKindPolicy> policy;
};

TEST_F(FrameKindPolicyTest, SelectsTheCheaperKindOnSlowAndFastMachines) {
  struct Case {
    TickCost cost;
    int standby_count;
    bool expects_state_frames;
  };
  for (const auto& [cost, standby_count, expects_state_frames] :
       {Case{kArenaCost, 2, false}, Case{{250us, 200us}, 2, false}, Case{{150us, 40us}, 2, true},
        Case{{60us, 410us}, 2, false}, Case{{650us, 410us}, 2, true},
        Case{{650us, 410us}, 1, false}, Case{{2ms, 40us}, 1, true}, Case{{2ms, 40us}, 0, false}}) {
    SCOPED_TRACE(cost.step_time.count());
    start_match(standby_count);
    EXPECT_EQ(run_ticks(200, cost), expects_state_frames ? 0 : 1);
    EXPECT_EQ(match->uses_state_frames(), expects_state_frames);
  }
}

TEST_F(FrameKindPolicyTest, PreemptedTicksDoNotHideThatTheGameHasBecomeHeavy) {
  start_match(2);
  run_ticks(58, kArenaCost);
  run_ticks(2, {.step_time = 50us, .encode_time = 20ms});
  EXPECT_EQ(run_ticks(10, kArenaCost), 1);
  EXPECT_EQ(run_ticks(30, {.step_time = 20ms}), 0);
  EXPECT_EQ(run_ticks(200, {.step_time = 200us, .encode_time = 40us}), 1);
  EXPECT_TRUE(match->uses_state_frames());
}

// The first two costs are those of a small game and of the arena on an idle node.
TEST_F(FrameKindPolicyTest, RoundTripToTheGameDoesNotKeepASmallGameOnStateFrames) {
  for (const auto& [cost, expects_state_frames] :
       {std::pair(TickCost{.step_time = 120us, .encode_time = 12us, .game_time = 8us}, false),
        {{.step_time = 180us, .encode_time = 26us, .game_time = 52us}, true},
        {{.step_time = 5ms, .encode_time = 12us, .game_time = 8us}, true}}) {
    SCOPED_TRACE(cost.step_time.count());
    start_match(2);
    run_ticks(1, cost);
    run_ticks(200, {.step_time = cost.step_time, .encode_time = cost.encode_time});
    EXPECT_EQ(match->uses_state_frames(), expects_state_frames);
  }
}

TEST_F(FrameKindPolicyTest, NewPrimaryKeepsALightGameOnInputFrames) {
  start_match(2);
  ASSERT_EQ(run_ticks(100, kArenaCost), 1);
  policy.emplace(*match);
  EXPECT_EQ(run_ticks(200, {.step_time = 120us}), 0);
}

}  // namespace
}  // namespace tickwire::test
