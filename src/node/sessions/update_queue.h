// Holds the encoded snapshots and the input acknowledgements of ticks that are not yet replicated.
// It exists only on a primary, and each promotion needs a new one, because its encoder adapts.
#pragma once

#include "node/sessions/session_table.h"
#include "snapshot/encoder/encoder.h"

namespace tickwire {

class UpdateQueue {
 public:
  // All arguments must outlive the queue.
  UpdateQueue(const SessionContext& context, const SessionTable& table, TickHistory& history,
              ByteSpan division);

  // Queues the match's current tick, and returns the number of snapshots that it encoded.
  // Once the game's relevance rule has thrown, it queues nothing and returns that error.
  Result<std::size_t> encode_tick(TimePoint now);
  // Sends each client its newest replicated update, after the recent superseded snapshots that the
  // minimum rate needs. Returns false if no tick was waiting.
  bool release_ticks(TimePoint now);

  // See SnapshotEncoder, also for the constructor's `division`.
  [[nodiscard]] ByteSpan get_division() const { return encoder_.get_division(); }

 private:
  struct Entry {
    InputSequence applied_input = 0;
    SendPlan plan;
    std::size_t offset = 0;  // In Batch::payloads.
    std::size_t size = 0;
  };
  struct Batch {
    [[nodiscard]] ByteSpan get_snapshot(std::size_t player) const {
      return std::span(payloads).subspan(entries[player].offset, entries[player].size);
    }
    [[nodiscard]] TickUpdate get_update(std::size_t player) const {
      return {tick, entries[player].applied_input, entries[player].plan, get_snapshot(player)};
    }

    Tick tick = 0;
    std::vector<Entry> entries;  // By PlayerIndex.
    Bytes payloads;
  };

  void encode_batch(Batch& batch);
  // Returns the newest of the first `batch_count` batches that has a snapshot for `player`, and
  // otherwise the newest. Null if all precede its session.
  [[nodiscard]] const Batch* select_batch(std::size_t player, Tick join_tick,
                                          std::size_t batch_count) const;
  void send_superseded_snapshots(Session& session, std::size_t player, const Batch& selected,
                                 Tick newest_tick, TimePoint now) const;
  // Sends the updates for the oldest `count` batches, and removes them.
  void send_batches(std::size_t count, TimePoint now);

  const SessionContext& context_;
  const SessionTable& table_;
  const TickHistory& history_;
  SnapshotEncoder encoder_;
  Status encoder_error_;
  std::vector<SnapshotRequest> requests_;
  // The first `batch_count_` are waiting, oldest first.
  std::vector<Batch> batches_;
  std::size_t batch_count_ = 0;
};

}  // namespace tickwire
