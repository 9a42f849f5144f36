#include "client/snapshot_reorder_buffer.h"

#include <algorithm>

namespace tickwire {
namespace {

// A baseline that is delayed by more than this many snapshots is lost or obsolete.
constexpr std::size_t kMaxEntryCount = 4;

}  // namespace

void SnapshotReorderBuffer::add_snapshot(const ReceivedSnapshot& snapshot) {
  if (entries_.size() == kMaxEntryCount) {
    entries_.erase(entries_.begin());
  }
  const auto position = std::ranges::upper_bound(
      entries_, snapshot.tick, {}, [](const Entry& entry) { return entry.snapshot.tick; });
  entries_.insert(position, {snapshot, Bytes(snapshot.payload.begin(), snapshot.payload.end())})
      ->snapshot.payload = {};
}

std::optional<ReceivedSnapshot> SnapshotReorderBuffer::find_successor(Tick newest_tick) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.snapshot.tick <= newest_tick; });
  for (const Entry& entry : entries_) {
    if (entry.snapshot.baseline_tick <= newest_tick) {
      ReceivedSnapshot snapshot = entry.snapshot;
      snapshot.payload = entry.payload;
      return snapshot;
    }
  }
  return std::nullopt;
}

}  // namespace tickwire
