#include "node/sessions/snapshot_chain.h"

#include <algorithm>
#include <iterator>

namespace tickwire {
namespace {

// Bounds the memory for a client that reports nothing. Covers a round trip of 2 s at kMaxTickRate.
constexpr std::size_t kMaxEntryCount = 256;

}  // namespace

void SnapshotChain::add_snapshot(const Entry& entry) {
  if (entries_.size() == kMaxEntryCount) {
    // Omitting `entry` would make an ever older snapshot the baseline, which the client evicts.
    entries_.clear();
  }
  entries_.push_back(entry);
}

void SnapshotChain::remove_resolved(Tick acknowledged_tick, PacketNumber reported_packet) {
  // Moves the remaining entries to the front, and the others behind them.
  auto kept_end = entries_.begin();
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    const auto is_baseline = [&](const Entry& other) { return other.tick == entry->baseline; };
    // A baseline that an acknowledgement has skipped may have been lost.
    const bool has_baseline =
        entry->baseline == acknowledged_tick ||
        (entry->baseline < acknowledged_tick
             ? std::none_of(kept_end, entry, is_baseline)
             : std::any_of(std::reverse_iterator(kept_end), entries_.rend(), is_baseline));
    if (entry->tick > acknowledged_tick && entry->last_packet > reported_packet && has_baseline) {
      std::iter_swap(kept_end++, entry);
    }
  }
  entries_.erase(kept_end, entries_.end());
}

}  // namespace tickwire
