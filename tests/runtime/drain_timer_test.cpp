#include "runtime/process/drain_timer.h"

#include <gtest/gtest.h>

namespace tickwire::test {
namespace {

constexpr TimePoint kStartTime(1000s);

TEST(DrainTimerTest, UpgradeDelaysTheTimeoutByAtMostTheUpgradeTimeout) {
  DrainTimer timer(30s, 600s);
  timer.update(NodeMode::kDraining, true, false, kStartTime);
  EXPECT_EQ(timer.get_deadline(), kStartTime + 30s);
  timer.update(NodeMode::kDraining, true, true, kStartTime + 20s);
  EXPECT_EQ(timer.get_deadline(), kNever);
  EXPECT_FALSE(timer.is_extended(kStartTime + 20s));
  EXPECT_TRUE(timer.is_extended(kStartTime + 31s));
  timer.update(NodeMode::kDraining, true, true, kStartTime + 600s);
  timer.update(NodeMode::kDraining, true, true, kStartTime + 610s);
  EXPECT_EQ(timer.get_deadline(), kStartTime + 630s);
}

TEST(DrainTimerTest, CordonTimesOutOnlyWithoutMatchesAndUntilItEnds) {
  DrainTimer timer(30s, 600s);
  timer.update(NodeMode::kCordoned, true, false, kStartTime);
  EXPECT_EQ(timer.get_deadline(), kNever);
  EXPECT_FALSE(timer.is_extended(kStartTime + 100s));
  timer.update(NodeMode::kCordoned, false, false, kStartTime + 100s);
  EXPECT_EQ(timer.get_deadline(), kStartTime + 130s);
  timer.update(NodeMode::kServing, false, false, kStartTime + 101s);
  EXPECT_EQ(timer.get_deadline(), kNever);
}

}  // namespace
}  // namespace tickwire::test
