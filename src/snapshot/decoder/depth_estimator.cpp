#include "snapshot/decoder/depth_estimator.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr std::uint32_t kUpdateInterval = 16;
constexpr float kDecayFactor = 1 - kUpdateInterval / 2048.0F;
// The accepted rate of longer runs, per snapshot. It is scaled by the share of runs that end at
// each step, because a delay moves a percentile further if the tail of the lag is flat.
constexpr float kMaxOverrunRate = 0.00025F;
// A longer run is a blackout, after which the server repeats everything in any case.
constexpr std::size_t kMaxRunLength = 16;
// With less, the first burst on a clean link would take long to repair.
constexpr std::uint8_t kMinDepth = 3;
// A larger depth saves little, and the estimate of so long a tail is poor.
constexpr std::uint8_t kMaxDepth = 10;

}  // namespace

void DepthEstimator::record_snapshot(std::size_t missed_count) {
  const std::size_t tail_index = run_counts_.size() - 1;
  for (std::size_t length = 0; length <= std::min<std::size_t>(missed_count, kMaxRunLength);
       ++length) {
    ++run_counts_[std::min(length, tail_index)];
  }
  if (++snapshot_count_ % kUpdateInterval == 0) {
    for (float& count : run_counts_) {
      count *= kDecayFactor;
    }
  } else if (missed_count == 0) {
    return;
  }
  update_depth();
}

void DepthEstimator::update_depth() {
  const auto [all_count, single_count, double_count, triple_count, tail_count] = run_counts_;
  // Each probability that a run continues starts from the previous one, with one run's weight.
  const float first_rate = single_count / all_count;
  const float second_rate = (double_count + first_rate) / (single_count + 1);
  const float third_rate = (triple_count + second_rate) / (double_count + 1);
  const float tail_rate = (tail_count + third_rate) / (triple_count + tail_count + 1);
  float overrun_rate = first_rate * second_rate * third_rate;
  for (depth_ = kMinDepth; overrun_rate > kMaxOverrunRate * (1 - tail_rate); ++depth_) {
    if (depth_ == kMaxDepth) {
      depth_ = 0;
      return;
    }
    overrun_rate *= tail_rate;
  }
}

}  // namespace tickwire
