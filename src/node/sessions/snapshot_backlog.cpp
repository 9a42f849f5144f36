#include "node/sessions/snapshot_backlog.h"

namespace tickwire {
namespace {

// A client with the fewest retained views still acknowledges each view at this interval.
constexpr Tick kMinInterval = 8;

std::size_t count_bytes(const SnapshotBacklog::Entry& entry) {
  return sizeof entry + entry.payload.size();
}

}  // namespace

void SnapshotBacklog::handle_report(std::optional<Tick> acknowledged_tick,
                                    PacketNumber reported_packet) {
  acknowledged_tick_ = acknowledged_tick;
  while (!entries_.empty() && entries_.front().tick <= acknowledged_tick) {
    byte_count_ -= count_bytes(entries_.front());
    sent_count_ -= sent_count_ != 0 ? 1 : 0;
    entries_.pop_front();
  }
  if (sent_count_ == 0 ||
      entries_.front().last_packet.value_or(reported_packet) >= reported_packet) {
    return;
  }
  is_broken_ = is_broken_ || acknowledged_tick != entries_.front().baseline;
  sent_count_ = 0;
}

bool SnapshotBacklog::has_caught_up(Tick tick) const {
  if (sent_count_ < entries_.size() ||
      acknowledged_tick_ != (entries_.empty() ? newest_tick_ : entries_.front().baseline)) {
    return false;
  }
  // The next acknowledgement is due after one interval. A second one is the margin.
  const Tick interval = (entries_.empty() ? tick : entries_.front().tick) - *acknowledged_tick_;
  return *acknowledged_tick_ >= compute_oldest_baseline(tick + 2 * interval);
}

bool SnapshotBacklog::plan_delta(Tick tick, bool is_link_idle) {
  const bool is_drained = is_link_idle && sent_count_ == entries_.size();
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
  newest_tick_ = entry.tick;
  byte_count_ += count_bytes(entry);
  is_broken_ = is_broken_ || byte_count_ > max_byte_count_;
  entries_.push_back(std::move(entry));
}

const SnapshotBacklog::Entry* SnapshotBacklog::take_next_entry(PacketNumber last_packet) {
  if (sent_count_ != 0 && !entries_[sent_count_ - 1].last_packet) {
    entries_[sent_count_ - 1].last_packet = last_packet;
  }
  if (sent_count_ == entries_.size()) {
    return nullptr;
  }
  Entry& entry = entries_[sent_count_++];
  entry.last_packet.reset();
  return &entry;
}

}  // namespace tickwire
