// Divides a byte rate among acknowledged deltas, their parity, and chained deltas between them.
// journal/send-policy.md has the model and its measurements.
#pragma once

#include "transport/link_state.h"

namespace tickwire {

// Running means of one client's payloads, in bytes.
class SnapshotSizes {
 public:
  void record_acknowledged(std::size_t payload_size);
  // `age` is the distance to the baseline, in ticks.
  void record_chained(std::size_t payload_size, Tick age);

  // Both are 0 before the first `record_acknowledged`.
  [[nodiscard]] double get_acknowledged() const { return acknowledged_; }
  [[nodiscard]] double predict_chained(Tick age) const;

 private:
  double acknowledged_ = 0;
  double chained_share_ = 0.25;  // Of `acknowledged_`, at an age of 1.
};

// Acknowledged deltas take whatever the chained ones leave of the rate.
struct SnapshotPattern {
  bool has_parity = true;
  Tick chain_interval = 1;  // The least distance from any snapshot to a chained one. 0 for none.

  bool operator==(const SnapshotPattern&) const = default;
};

// Returns the pattern with the lowest expected view lag that takes `bytes_per_tick`. Snapshots are
// at least `min_interval` ticks apart, and at most `max_interval` if any pattern allows that.
[[nodiscard]] SnapshotPattern choose_snapshot_pattern(const SnapshotSizes& sizes,
                                                      const LinkState& link, double bytes_per_tick,
                                                      Tick min_interval, Tick max_interval);

}  // namespace tickwire
