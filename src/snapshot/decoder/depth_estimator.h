// Chooses how many chunks a client asks each snapshot to repeat. journal/chunk-stream.md has the
// measurements behind the constants.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tickwire {

// After more losses in a row than the depth covers, a view is at least one snapshot late. The
// estimator extrapolates the lengths of past runs of losses, and makes that too rare to move the
// 99.9th percentile of the view lag.
class DepthEstimator {
 public:
  // Call it for each applied snapshot, with the number of snapshots that were missed before it.
  void record_snapshot(std::size_t missed_count);
  // See Redundancy::depth.
  [[nodiscard]] std::uint8_t get_depth() const { return depth_; }

 private:
  void update_depth();

  // Decaying counts. Entry N is that of the snapshots after N or more misses, and the last is the
  // sum of those from its index on. They start like a second of a link with bursts.
  std::array<float, 5> run_counts_{40, 1.6F, 1.1F, 0.7F, 0.6F};
  std::uint32_t snapshot_count_ = 0;
  std::uint8_t depth_ = 0;
};

}  // namespace tickwire
