#include "node/capacity/seeding_budget.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

int count_seedings_in_two_seconds(double idle_share) {
  SeedingBudget budget;
  budget.set_idle_share(idle_share);
  int count = 0;
  for (TimePoint now{0s}; now < TimePoint{1990ms}; now += 1ms) {
    count += budget.try_acquire(now) ? 1 : 0;
  }
  return count;
}

TEST(SeedingBudgetTest, RateFollowsTheIdleTimeBetweenTwoAndTwentyPerSecond) {
  EXPECT_EQ(count_seedings_in_two_seconds(1), 43);  // With a burst of four.
  EXPECT_EQ(count_seedings_in_two_seconds(0.2), 10);
  EXPECT_EQ(count_seedings_in_two_seconds(-0.5), 4);
  EXPECT_EQ(count_seedings_in_two_seconds(0), 4);
}

}  // namespace
}  // namespace tickwire
