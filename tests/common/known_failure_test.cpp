#include "support/known_failure.h"

#include <gtest/gtest.h>

namespace tickwire::test {
namespace {

TEST(KnownFailureTest, AcceptsABrokenPromise) {
  expect_known_failure([] { EXPECT_EQ(1, 2); });
  expect_known_failure([] { ASSERT_EQ(1, 2); });
  EXPECT_FALSE(testing::Test::HasFailure());
}

TEST(KnownFailureTest, FailsIfThePromiseHolds) {
  EXPECT_NONFATAL_FAILURE(expect_known_failure([] { EXPECT_EQ(1, 1); }), "The promise holds");
}

}  // namespace
}  // namespace tickwire::test
