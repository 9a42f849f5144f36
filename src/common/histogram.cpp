#include "common/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tickwire {
namespace {

constexpr double kUnitsPerValue = 1000;
// Each power of two has 2^kMantissaBits buckets.
constexpr int kMantissaBits = 10;

std::size_t get_bucket_index(double value) {
  const auto units =
      static_cast<std::uint64_t>(std::clamp(value * kUnitsPerValue + 0.5, 0.0, 1e18));
  const int shift = std::max(static_cast<int>(std::bit_width(units)) - kMantissaBits - 1, 0);
  return (static_cast<std::size_t>(shift) << kMantissaBits) + (units >> shift);
}

double get_bucket_midpoint(std::size_t index) {
  const int shift = std::max(static_cast<int>(index >> kMantissaBits) - 1, 0);
  const auto mantissa =
      static_cast<double>(index - (static_cast<std::size_t>(shift) << kMantissaBits));
  return (std::ldexp(mantissa + 0.5, shift) - 0.5) / kUnitsPerValue;
}

}  // namespace

void Histogram::record(double value) {
  const std::size_t index = get_bucket_index(value);
  if (index >= bucket_counts_.size()) {
    bucket_counts_.resize(index + 1);
  }
  ++bucket_counts_[index];
  min_ = count_ == 0 ? value : std::min(min_, value);
  max_ = count_ == 0 ? value : std::max(max_, value);
  sum_ += value;
  ++count_;
}

void Histogram::merge(const Histogram& other) {
  if (other.count_ == 0) {
    return;
  }
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (std::size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  min_ = count_ == 0 ? other.min_ : std::min(min_, other.min_);
  max_ = count_ == 0 ? other.max_ : std::max(max_, other.max_);
  sum_ += other.sum_;
  count_ += other.count_;
}

double Histogram::get_mean() const { return count_ == 0 ? 0 : sum_ / static_cast<double>(count_); }

double Histogram::get_percentile(double share) const {
  const double rank = std::max(share * static_cast<double>(count_), 1.0);
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (static_cast<double>(cumulative_count) >= rank) {
      return std::min(std::max(get_bucket_midpoint(index), min_), max_);
    }
  }
  return max_;
}

}  // namespace tickwire
