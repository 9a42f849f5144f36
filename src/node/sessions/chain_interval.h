// Divides a byte rate between acknowledged deltas and the chained deltas between them.
// journal/send-policy.md has the model and its measurements.
#pragma once

#include "transport/estimation/link_state.h"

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
  // The size of a chained delta of age 1, divided by `acknowledged_`.
  double chained_share_ = 0.25;
};

// Returns the minimum number of ticks from any snapshot to the next chained one that gives the
// lowest expected view lag, or 0 if no chained snapshots should be sent. Acknowledged deltas use
// the rest of `bytes_per_tick`. Snapshots are at least `min_interval` ticks apart, and at most
// `max_interval` if any choice allows that.
[[nodiscard]] Tick choose_chain_interval(const SnapshotSizes& sizes, const LinkState& link,
                                         double bytes_per_tick, Tick min_interval,
                                         Tick max_interval);

}  // namespace tickwire
