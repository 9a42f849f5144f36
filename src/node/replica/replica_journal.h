// One replica's records in the node's journal.
#pragma once

#include <optional>
#include <vector>

#include "journal/record.h"
#include "node/services/worker_context.h"

namespace tickwire {

class ReplicaJournal {
 public:
  ReplicaJournal(WorkerContext& context, ReplicaId replica_id)
      : context_(context), replica_id_(replica_id) {}

  // `checkpoint` is the state at `tick`. The other functions require this call.
  void append_start(Bytes checkpoint, Tick tick, bool lacks_history);
  void append_history(const EventHistoryRecord& record, bool is_last);
  [[nodiscard]] std::size_t count_undurable_history_records() const {
    return undurable_history_records_.size();
  }
  // False from a start that `lacks_history` until the last record of `append_history` is durable.
  [[nodiscard]] bool has_durable_history() const {
    return !lacks_history_ && undurable_history_records_.empty();
  }
  // These two are the steps of a LogTrimmer. The first returns the record's number. `checkpoint` is
  // the state at get_last_tick(), and has the events after the copied ones.
  std::uint64_t append_copied_history(EventSequence first, EventSequence end, ByteSpan events);
  void append_checkpoint(ByteSpan checkpoint);
  // Appends the frame of get_last_tick() + 1. `is_urgent` if an event or the end waits for it.
  void append_frame(ByteSpan frame, bool is_urgent);
  // Appends a record if `saved_tick` has passed an urgent frame, and otherwise rarely.
  void record_saved_tick(Tick saved_tick);
  void append_close(CloseKind kind, std::string reason);

  [[nodiscard]] Tick get_last_tick() const { return last_tick_; }
  // Returns the newest tick that has become durable since the last call.
  std::optional<Tick> take_durable_tick(std::uint64_t durable_record_count);

 private:
  struct PendingTick {
    std::uint64_t record_number = 0;
    Tick tick = 0;
  };

  std::uint64_t append_record(decltype(JournalRecord::body) body, bool is_urgent);

  WorkerContext& context_;
  ReplicaId replica_id_;
  Tick last_tick_ = 0;
  Tick recorded_saved_tick_ = 0;
  std::vector<PendingTick> pending_ticks_;
  bool lacks_history_ = false;
  std::vector<std::uint64_t> undurable_history_records_;  // Record numbers.
  std::vector<Tick> unsaved_urgent_ticks_;
};

}  // namespace tickwire
