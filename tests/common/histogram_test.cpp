#include "common/histogram.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

TEST(HistogramTest, MergedPercentilesAreWithinTheStatedError) {
  Histogram odd;
  Histogram even;
  for (int sample = 1; sample <= 100'000; ++sample) {
    (sample % 2 == 0 ? even : odd).record(sample / 1000.0);
  }
  odd.merge(even);

  EXPECT_EQ(odd.get_count(), 100'000U);
  EXPECT_DOUBLE_EQ(odd.get_min(), 0.001);
  EXPECT_DOUBLE_EQ(odd.get_max(), 100);
  EXPECT_NEAR(odd.get_mean(), 50.0005, 1e-6);
  for (const double share : {0.001, 0.5, 0.99, 0.999}) {
    EXPECT_NEAR(odd.get_percentile(share), 100 * share, 100 * share * 0.0005);
  }
}

}  // namespace
}  // namespace tickwire
