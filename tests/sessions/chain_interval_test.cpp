#include "node/sessions/chain_interval.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

class ChainIntervalTest : public testing::Test {
 protected:
  ChainIntervalTest() { sizes_.record_acknowledged(2000); }

  [[nodiscard]] Tick choose_interval(double bytes_per_tick, Tick min_interval = 1) const {
    return choose_chain_interval(sizes_, link_, bytes_per_tick, min_interval, 3);
  }

  SnapshotSizes sizes_;
  LinkState link_{.loss_rate = 0.02, .shard_loss_rate = 0.02, .max_shard_size = 1400};
};

TEST_F(ChainIntervalTest, IntervalGrowsAsTheRateFalls) {
  EXPECT_EQ(choose_interval(1500), 1);
  EXPECT_EQ(choose_interval(700), 3);
  EXPECT_GT(choose_interval(350), 3);
}

TEST_F(ChainIntervalTest, HighLossPrefersSkippingToALongChain) {
  EXPECT_EQ(choose_interval(1100), 1);
  link_.loss_rate = 0.2;
  EXPECT_NE(choose_interval(1100), 1);
}

TEST_F(ChainIntervalTest, DeltasThatDoNotShrinkWithAgeAreNotChained) {
  for (int count = 0; count < 50; ++count) {
    sizes_.record_chained(1950, 1);
  }
  EXPECT_EQ(choose_interval(1200), 0);
}

TEST_F(ChainIntervalTest, WorkersLimitIsTheLeastInterval) {
  EXPECT_EQ(choose_interval(10'000, 3), 3);
  EXPECT_EQ(choose_interval(600, 3), 3);
}

}  // namespace
}  // namespace tickwire
