#include <gtest/gtest.h>

#include "support/allocation_counter.h"
#include "support/scripted_match.h"

namespace tickwire {
namespace {

using AllocationTest = testing::TestWithParam<FrameKind>;

// The event log is all that grows, and it does so in blocks.
TEST_P(AllocationTest, OnlyEventsAllocateInSteadyState) {
  const GameDefinition game = test::make_test_game();
  test::ScriptedMatch primary(game);
  const auto standby = *Match::create(game, test::make_test_spec());
  primary.set_frame_kind(GetParam());
  primary.add_players(8);
  Bytes bytes;
  Frame frame;
  int allocating_tick_count = 0;
  for (int tick = 0; tick < 2000; ++tick) {
    const std::size_t size = measure_allocation([&] {
      bytes.clear();
      encode_frame(primary.run_tick(), bytes);
      ASSERT_TRUE(decode_frame(bytes, frame).is_ok() && standby->apply_frame(frame).is_ok());
    });
    if (tick >= 1000 && size > 0) {
      EXPECT_FALSE(frame.events.empty()) << tick;
      ++allocating_tick_count;
    }
  }
  EXPECT_LT(allocating_tick_count, 50);
}

INSTANTIATE_TEST_SUITE_P(Kinds, AllocationTest,
                         testing::Values(FrameKind::kInput, FrameKind::kState));

// The rewind history has 7 records at 20 ticks per second, and 39 at 128.
TEST(CheckpointCaptureTest, DoesNotCopyTheRewindHistory) {
  const GameDefinition game = test::make_test_game();
  const auto measure_capture = [&](int tick_rate) {
    MatchSpec spec = test::make_test_spec();
    spec.tick_rate = tick_rate;
    const auto match = *Match::create(game, spec);
    return measure_allocation([&] { EXPECT_TRUE(match->capture_checkpoint(1).is_ok()); });
  };
  EXPECT_LT(measure_capture(128), measure_capture(20) + 1024);
}

}  // namespace
}  // namespace tickwire
