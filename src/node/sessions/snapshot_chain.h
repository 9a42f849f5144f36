// Tracks the snapshots in flight that the client will decode unless a datagram is lost. A delta
// against one of them is much smaller than one against the acknowledged view.
// journal/send-policy.md and journal/cellular-links.md have the measurements.
#pragma once

#include <span>
#include <vector>

#include "common/prefetch.h"
#include "transport/packet_cipher.h"

namespace tickwire {

class SnapshotChain {
 public:
  struct Entry {
    Tick tick = 0;
    Tick baseline = 0;             // 0 for none.
    PacketNumber last_packet = 0;  // The number of its last shard.
  };

  // Requires that `entry` is newer than all earlier ones.
  void add_snapshot(const Entry& entry);
  // Removes the snapshots up to `acknowledged_tick`, and those that were sent by `reported_packet`.
  // Any of them but the acknowledged one may have been lost, so their dependents are removed too.
  void remove_resolved(Tick acknowledged_tick, PacketNumber reported_packet);
  void clear() { entries_.clear(); }
  // Prefetches the entries, and the position of the next one.
  void prefetch_entries() const {
    prefetch_elements(entries_);
    prefetch_end(entries_);
  }

  // Oldest first.
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
};

}  // namespace tickwire
