// Writes the outbox file of each replica that closes.
#pragma once

#include "journal/event_spool.h"
#include "match/match.h"
#include "node/outbox/outbox_messages.h"
#include "node/services/worker_context.h"

namespace tickwire {

// One per worker.
class OutboxWriter {
 public:
  explicit OutboxWriter(WorkerContext& context);

  // Writes the replica's file, closes its log, and passes the file to the node's Outbox. Until then
  // the log stays open, so that a restart recovers the file from it.
  //
  // `spool` has the events that `match` has evicted from memory, and is removed afterwards.
  // `missing_history_term` is set if the replica has not fetched the events before its checkpoint.
  // `later_frames` are those that the replica has journaled, but `match` has failed to run. `age`
  // is the time since the match's creation. `record` must be publishable, and is final unless
  // `discard_reason` is set.
  void archive_replica(ReplicaId replica_id, const Match& match, std::shared_ptr<EventSpool> spool,
                       std::optional<Term> missing_history_term,
                       std::span<const Bytes> later_frames, Tick saved_tick, Duration age,
                       const MatchRecord& record, const std::optional<std::string>& discard_reason);
  // True if no file is being written. A failed write is repeated until it succeeds.
  [[nodiscard]] bool is_idle() const { return pending_write_count_ == 0; }

 private:
  struct PendingWrite;

  void write_next_part(const std::shared_ptr<PendingWrite>& write);
  void close_log(ReplicaId replica_id, const ReplicaCloseRecord& close);

  WorkerContext& context_;
  std::size_t pending_write_count_ = 0;
};

}  // namespace tickwire
