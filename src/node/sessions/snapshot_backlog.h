// The deltas that follow a snapshot whose transfer may outlast the history, or that a link carries
// which has no room for repeats. Each is encoded while its baseline, the snapshot before it, is
// still in the history, and is kept until the client has acknowledged it. See journal/baselines.md.
#pragma once

#include <deque>
#include <optional>

#include "common/byte_stream.h"
#include "snapshot/format/baseline_rule.h"
#include "transport/packet_cipher.h"

namespace tickwire {

class SnapshotBacklog {
 public:
  // A client with the fewest retained views still acknowledges each view at this interval.
  static constexpr Tick kMinInterval = 8;
  // The ticks between two deltas while the link is busy. The history also covers two such
  // intervals, because UpdateQueue may drop a snapshot.
  static constexpr Tick kMaxInterval = kMaxBaselineAge * 3 / 8;

  struct Entry {
    Tick tick = 0;
    Tick baseline = 0;
    InputSequence applied_input = 0;
    Bytes payload;
    bool is_sent = false;
    std::optional<PacketNumber> last_packet{};  // Set once all its shards have been sent.
  };

  // `transfer_tick` is that of the snapshot in transfer, or an acknowledged one. A backlog above
  // `max_byte_count` is broken, because a full snapshot would arrive sooner.
  SnapshotBacklog(Tick transfer_tick, std::size_t max_byte_count)
      : newest_tick_(transfer_tick),
        planned_tick_(transfer_tick),
        max_byte_count_(max_byte_count) {}

  // Removes the acknowledged deltas. If the oldest other one was lost, it is sent again.
  void handle_report(std::optional<Tick> acknowledged_tick, PacketNumber reported_packet);
  // True if the client cannot catch up with the backlog.
  [[nodiscard]] bool is_broken() const { return is_broken_; }
  // True if the client's acknowledgements will stay in the history from `tick` on.
  [[nodiscard]] bool has_caught_up(Tick tick) const;
  // Returns the mean payload bytes per tick of the recent deltas, or 0 before the first.
  [[nodiscard]] double get_bytes_per_tick() const { return bytes_per_tick_; }

  // Returns true if a delta of `tick` against `get_newest_tick()` is to be encoded.
  bool plan_delta(Tick tick, bool is_link_idle);
  [[nodiscard]] Tick get_newest_tick() const { return newest_tick_; }
  // Ignores a delta whose baseline is not `get_newest_tick()`.
  void add_entry(Entry entry);

  // Call when the link has no unsent shards, and has sent the packets up to `last_packet`. Returns
  // the delta to send next, or null. It is valid until the next call of a non-const function.
  const Entry* take_next_entry(PacketNumber last_packet);

 private:
  [[nodiscard]] bool is_sent() const;

  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
  double bytes_per_tick_ = 0;
  std::optional<Tick> acknowledged_tick_;
  std::optional<Tick> lost_tick_;  // Of the last delta that was found to be lost.
  Tick newest_tick_;
  Tick planned_tick_;
  std::size_t max_byte_count_;
  bool is_broken_ = false;
};

}  // namespace tickwire
