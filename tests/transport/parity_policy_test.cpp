#include "transport/estimation/parity_policy.h"

#include <gtest/gtest.h>

#include "snapshot/fragments.h"

namespace tickwire {
namespace {

TEST(ParityPolicyTest, SingleDatagramOrRareLossGetsNoParity) {
  EXPECT_EQ(choose_parity_count(1, 0.3), 0);
  EXPECT_EQ(choose_parity_count(3, 0.01), 0);
  EXPECT_EQ(choose_parity_count(kMaxDataShardCount, 0), 0);
}

TEST(ParityPolicyTest, ParityGrowsWithSizeAndLossUpToItsLimit) {
  EXPECT_EQ(choose_parity_count(3, 0.1), 1);
  EXPECT_EQ(choose_parity_count(8, 0.1), 2);
  EXPECT_EQ(choose_parity_count(60, 0.05), 6);
  EXPECT_EQ(choose_parity_count(kMaxDataShardCount, 1), kMaxParityShardCount);
}

}  // namespace
}  // namespace tickwire
