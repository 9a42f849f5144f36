#include "node/replica/standby_batch.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

class StandbyBatchTest : public testing::Test {
 protected:
  StandbyBatchTest() { batch.record_message(/*has_new_frame=*/true, now); }

  TimePoint now{1h};
  StandbyBatch batch{60};
};

TEST_F(StandbyBatchTest, FullBatchIsSimulatedToItsEnd) {
  EXPECT_GT(batch.poll_simulation_time(6, now), now);
  for (Tick backlog = 7; backlog > 0; --backlog) {
    EXPECT_EQ(batch.poll_simulation_time(backlog, now), now);
  }
  batch.poll_simulation_time(0, now);
  EXPECT_GT(batch.poll_simulation_time(1, now), now);
}

TEST_F(StandbyBatchTest, PartialBatchIsSimulatedAfterTwoSilentTicks) {
  EXPECT_EQ(batch.poll_simulation_time(3, now), now + get_tick_offset(2, 60));
}

TEST_F(StandbyBatchTest, MessageWithoutAFrameStartsThePartialBatch) {
  batch.record_message(/*has_new_frame=*/false, now + 1ms);
  EXPECT_EQ(batch.poll_simulation_time(3, now + 1ms), now + 1ms);
}

}  // namespace
}  // namespace tickwire
