#include <gtest/gtest.h>

#include "support/allocation_counter.h"
#include "support/scripted_match.h"

namespace tickwire {
namespace {

// The event log is all that grows, and it does so in blocks.
TEST(AllocationTest, OnlyEventsAllocateInSteadyState) {
  const GameDefinition game = test::make_test_game();
  test::ScriptedMatch primary(game);
  const auto standby = *Match::create(game, test::make_test_spec());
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

}  // namespace
}  // namespace tickwire
