#include "client/snapshot_reorder_buffer.h"

#include <algorithm>

namespace tickwire {
namespace {

// A baseline that is delayed by more than this many snapshots is lost or obsolete.
constexpr std::size_t kMaxEntryCount = 4;

}  // namespace

void SnapshotReorderBuffer::add_snapshot(const ReceivedSnapshot& snapshot, Tick required_tick) {
  const auto get_tick = [](const Entry& entry) { return entry.snapshot.tick; };
  const auto get_payload = [](const Entry& entry) { return entry.payload.data(); };
  if (const auto held = std::ranges::find(entries_, snapshot.payload.data(), get_payload);
      held != entries_.end()) {
    held->required_tick = required_tick;
    return;
  }
  if (entries_.size() == kMaxEntryCount) {
    entries_.erase(entries_.begin());
  }
  entries_
      .insert(std::ranges::upper_bound(entries_, snapshot.tick, {}, get_tick),
              {snapshot, Bytes(snapshot.payload.begin(), snapshot.payload.end()), required_tick})
      ->snapshot.payload = {};
}

std::optional<ReceivedSnapshot> SnapshotReorderBuffer::find_successor(Tick newest_tick) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.snapshot.tick <= newest_tick; });
  for (const Entry& entry : entries_) {
    if (entry.required_tick <= newest_tick) {
      ReceivedSnapshot snapshot = entry.snapshot;
      snapshot.payload = entry.payload;
      return snapshot;
    }
  }
  return std::nullopt;
}

}  // namespace tickwire
