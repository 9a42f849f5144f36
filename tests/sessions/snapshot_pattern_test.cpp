#include "node/sessions/snapshot_pattern.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

class SnapshotPatternTest : public testing::Test {
 protected:
  SnapshotPatternTest() { sizes_.record_acknowledged(2000); }

  [[nodiscard]] SnapshotPattern choose_pattern(double bytes_per_tick, Tick min_interval = 1) const {
    return choose_snapshot_pattern(sizes_, link_, bytes_per_tick, min_interval, 3);
  }

  SnapshotSizes sizes_;
  LinkState link_{.loss_rate = 0.02, .shard_loss_rate = 0.02, .max_shard_size = 1400};
};

TEST_F(SnapshotPatternTest, IntervalGrowsAsTheRateFalls) {
  EXPECT_EQ(choose_pattern(1500).chain_interval, 1);
  EXPECT_EQ(choose_pattern(700).chain_interval, 3);
  EXPECT_GT(choose_pattern(350).chain_interval, 3);
}

TEST_F(SnapshotPatternTest, HighLossPrefersSkippingToALongChain) {
  EXPECT_EQ(choose_pattern(1100).chain_interval, 1);
  link_.loss_rate = 0.2;
  EXPECT_NE(choose_pattern(1100).chain_interval, 1);
}

TEST_F(SnapshotPatternTest, ParityIsKeptOnlyWhileItGainsMoreThanItsBytes) {
  link_.loss_rate = link_.shard_loss_rate = 0.1;
  EXPECT_TRUE(choose_pattern(3300).has_parity);
  EXPECT_TRUE(choose_pattern(2400).has_parity);
  // Outages take most snapshots that parity would have saved.
  link_.loss_rate = 0.2;
  link_.shard_loss_rate = 0.05;
  EXPECT_FALSE(choose_pattern(2150).has_parity);
}

TEST_F(SnapshotPatternTest, DeltasThatDoNotShrinkWithAgeAreNotChained) {
  for (int count = 0; count < 50; ++count) {
    sizes_.record_chained(1950, 1);
  }
  EXPECT_EQ(choose_pattern(1200).chain_interval, 0);
}

TEST_F(SnapshotPatternTest, WorkersLimitIsTheLeastInterval) {
  EXPECT_EQ(choose_pattern(10'000, 3).chain_interval, 3);
  EXPECT_EQ(choose_pattern(600, 3).chain_interval, 3);
}

}  // namespace
}  // namespace tickwire
