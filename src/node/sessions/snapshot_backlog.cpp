#include "node/sessions/snapshot_backlog.h"

#include <algorithm>
#include <utility>

namespace tickwire {
namespace {

std::size_t count_bytes(const SnapshotBacklog::Entry& entry) {
  return sizeof entry + entry.payload.size();
}

}  // namespace

void SnapshotBacklog::handle_report(std::optional<Tick> acknowledged_tick,
                                    PacketNumber reported_packet) {
  acknowledged_tick_ = acknowledged_tick;
  while (!entries_.empty() && entries_.front().tick <= acknowledged_tick) {
    byte_count_ -= count_bytes(entries_.front());
    entries_.pop_front();
  }
  const auto is_reported = [&](const Entry& entry) {
    return entry.last_packet && *entry.last_packet < reported_packet;
  };
  if (entries_.empty() || !is_reported(entries_.front())) {
    return;
  }
  const Entry& lost = entries_.front();
  is_broken_ = is_broken_ || acknowledged_tick < lost.baseline;
  // The client holds the next few deltas until this one arrives. But after two losses in a row,
  // finding each further one would take another round trip.
  const bool is_run_of_losses = std::exchange(lost_tick_, lost.tick) == lost.baseline;
  for (Entry& entry : entries_) {
    if (is_reported(entry) && (is_run_of_losses || &entry == &lost)) {
      entry.is_sent = false;
      entry.last_packet.reset();
    }
  }
}

bool SnapshotBacklog::is_sent() const { return std::ranges::all_of(entries_, &Entry::is_sent); }

bool SnapshotBacklog::has_caught_up(Tick tick) const {
  if (!is_sent() ||
      acknowledged_tick_ != (entries_.empty() ? newest_tick_ : entries_.front().baseline)) {
    return false;
  }
  // The next acknowledgement is due after one interval. A second one is the margin.
  const Tick interval = (entries_.empty() ? tick : entries_.front().tick) - *acknowledged_tick_;
  return *acknowledged_tick_ >= compute_oldest_baseline(tick + 2 * interval);
}

bool SnapshotBacklog::plan_delta(Tick tick, bool is_link_idle) {
  const bool is_drained = is_link_idle && is_sent();
  if (tick - planned_tick_ < (is_drained ? kMinInterval : kMaxInterval)) {
    return false;
  }
  planned_tick_ = tick;
  return true;
}

void SnapshotBacklog::add_entry(Entry entry) {
  if (entry.baseline != newest_tick_) {
    return;
  }
  const double bytes_per_tick =
      static_cast<double>(entry.payload.size()) / static_cast<double>(entry.tick - entry.baseline);
  bytes_per_tick_ += (bytes_per_tick - bytes_per_tick_) / (bytes_per_tick_ == 0 ? 1 : 4);
  newest_tick_ = entry.tick;
  byte_count_ += count_bytes(entry);
  is_broken_ = is_broken_ || byte_count_ > max_byte_count_;
  entries_.push_back(std::move(entry));
}

const SnapshotBacklog::Entry* SnapshotBacklog::take_next_entry(PacketNumber last_packet) {
  for (Entry& entry : entries_) {
    if (entry.is_sent && !entry.last_packet) {
      entry.last_packet = last_packet;
    }
  }
  const auto next = std::ranges::find(entries_, false, &Entry::is_sent);
  if (next == entries_.end()) {
    return nullptr;
  }
  next->is_sent = true;
  return &*next;
}

}  // namespace tickwire
