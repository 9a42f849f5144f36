// A mergeable distribution of samples with a relative error of at most 0.05%.
#pragma once

#include <cstdint>
#include <vector>

#include "common/serialization.h"

namespace tickwire {

// Resolves 0.001 near zero. Negative samples count as 0 in the percentiles, and exactly in the
// minimum and the mean.
class Histogram {
 public:
  void record(double value);
  void merge(const Histogram& other);

  [[nodiscard]] std::uint64_t get_count() const { return count_; }
  // These return 0 if there is no sample.
  [[nodiscard]] double get_min() const { return min_; }
  [[nodiscard]] double get_max() const { return max_; }
  [[nodiscard]] double get_mean() const;
  // Returns the smallest sample with at least `share` of all samples at or below it.
  [[nodiscard]] double get_percentile(double share) const;

  TICKWIRE_FIELDS(bucket_counts_, count_, sum_, min_, max_)

 private:
  std::vector<std::uint64_t> bucket_counts_;
  std::uint64_t count_ = 0;
  double sum_ = 0;
  double min_ = 0;
  double max_ = 0;
};

}  // namespace tickwire
