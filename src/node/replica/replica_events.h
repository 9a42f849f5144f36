// All events of one replica: the newest in its match's EventLog, and the older ones in a spool.
#pragma once

#include <optional>

#include "journal/event_spool.h"
#include "match/match.h"
#include "node/services/worker_context.h"
#include "node/sessions/save_history.h"

namespace tickwire {

// The *history* is the events before the first of the replica's initial checkpoint. Until it has
// been appended, the replica keeps all later events in memory and passes them on in its initial
// checkpoints, so that no second range can go missing.
class ReplicaEvents {
 public:
  // `match` must outlive this object.
  ReplicaEvents(WorkerContext& context, ReplicaId replica_id, Match& match);

  // True if the events have grown so large that an initial checkpoint may omit the older ones.
  [[nodiscard]] bool exceeds_initial_checkpoint() const;
  // True if `move_to_spool` has work. Cheap.
  [[nodiscard]] bool is_move_due() const;
  // Spools the older saved events, and frees those that no client needs. All clients have
  // acknowledged the events before `acknowledged_end`.
  void move_to_spool(Tick saved_tick, EventSequence acknowledged_end);
  // Returns the first of the newest events. The earlier ones are saved, so all members agree on
  // them.
  [[nodiscard]] EventSequence find_tail_start(Tick saved_tick) const;
  // Copies the state with the events that a new replica needs to serve the clients.
  [[nodiscard]] Result<CheckpointContent> capture_initial_checkpoint(
      Tick saved_tick, EventSequence acknowledged_end) const;

  // Passes the events from `first` on: at least one unless `first == end`, at most up to `end`, and
  // about `byte_count` bytes at most. The error is kUnavailable if this replica lacks them.
  // `callback` may run before the call returns, or after this object is destroyed.
  void read_events(EventSequence first, EventSequence end, std::size_t byte_count,
                   Callback<Result<EventLog>> callback);
  // Like `read_events`, for a replica that fetches its history. The error is also kUnavailable
  // while too many such reads are pending.
  void read_history(EventSequence first, EventSequence end, std::size_t byte_count,
                    Callback<Result<EventLog>> callback);

  // True once a read has found events that are corrupt in both the spool and the journal.
  [[nodiscard]] bool is_damaged() const { return progress_->is_damaged; }

  [[nodiscard]] bool has_history() const { return !history_; }
  // Returns Checkpoint::history_term, or nullopt if `has_history()`.
  [[nodiscard]] std::optional<Term> get_missing_history_term() const;
  // These three require `!has_history()`. The range is the part that is missing.
  [[nodiscard]] std::pair<EventSequence, EventSequence> get_missing_range() const;
  void append_history(const EventLog& events);
  // True while the spool's backlog is so large that fetching more history would only use memory.
  [[nodiscard]] bool is_spool_behind() const;

  // Only tasks of the archive thread may use the result.
  [[nodiscard]] const std::shared_ptr<EventSpool>& get_spool() const { return spool_; }
  void remove_spool();

 private:
  // Shared with the continuation of a task.
  struct SpoolProgress {
    EventSequence end = 1;
    bool is_writing = false;
    bool is_damaged = false;
    int pending_history_read_count = 0;
    TimePoint retry_time = TimePoint::min();
  };

  void write_spool(const EventLog& log, EventSequence end);

  WorkerContext& context_;
  Match& match_;
  std::optional<EventLog> history_;  // The part of the history that has arrived so far.
  SaveHistory save_history_;
  std::shared_ptr<EventSpool> spool_;
  std::shared_ptr<SpoolProgress> progress_ = std::make_shared<SpoolProgress>();
  TimePoint next_move_time_ = TimePoint::min();
};

}  // namespace tickwire
