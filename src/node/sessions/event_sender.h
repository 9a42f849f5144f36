// Selects the events that one client has not acknowledged. It stores none: all are in the log.
#pragma once

#include "match/event_log.h"

namespace tickwire {

// In each function, `end` is the sequence below which events may be sent.
class EventSender {
 public:
  // `log` must outlive the sender.
  EventSender(const EventLog& log, PlayerIndex viewer, EventSequence first_event);

  // Takes the client's next event. It may exceed `end`, if an earlier primary had saved more.
  void acknowledge(EventSequence next_event);
  // Takes what another replica says that the client has acknowledged, until the client speaks.
  void assume_acknowledged(EventSequence next_event);
  [[nodiscard]] EventSequence get_acknowledged() const { return acknowledged_; }

  // Returns the tick of the oldest unacknowledged event of this client's audience, if there is one.
  std::optional<Tick> find_oldest_tick(EventSequence end);

  // Starts a round over the unacknowledged events, or continues one that was left unfinished,
  // unless that is further past a missing block than the client can keep.
  void start_repeat_round(EventSequence end);
  // Starts a round over the events that were never sent. If `includes_sent`, it covers all that are
  // unacknowledged, provided that they share one block.
  void start_first_round(EventSequence end, bool includes_sent);
  // Replaces `block` with the round's next events, in at most `max_size` bytes. Requires
  // `!is_round_finished()`, and a `max_size` that holds the largest event.
  void write_block(std::size_t max_size, Bytes& block);
  [[nodiscard]] bool is_round_finished() const { return next_event_ >= round_end_; }
  // Returns how many blocks repeat rounds have written since the acknowledgement last advanced.
  [[nodiscard]] std::size_t get_unanswered_block_count() const { return unanswered_block_count_; }

 private:
  // Returns the first event of the audience from `sequence` on, or `end`.
  [[nodiscard]] EventSequence find_event(EventSequence sequence, EventSequence end) const;
  void start_round(EventSequence first_sequence, EventSequence end);

  const EventLog& log_;
  PlayerIndex viewer_;
  bool is_assumed_ = false;
  bool is_repeat_round_ = false;
  bool is_backlog_large_ = false;  // The last round from `acknowledged_` took several blocks.
  EventSequence first_event_;
  EventSequence acknowledged_;
  EventSequence oldest_event_;  // No event of the audience lies in [acknowledged_, oldest_event_).
  EventSequence sent_end_;      // Every event of the audience below it has been sent.
  EventSequence repeat_sequence_ = 0;  // Where an unfinished repeat round continues, or 0.
  std::size_t unanswered_block_count_ = 0;
  std::size_t early_block_count_ = 0;  // Those of them since a round began at `acknowledged_`.
  // The current round.
  EventSequence block_sequence_ = 0;
  EventSequence next_event_ = 0;
  EventSequence round_end_ = 0;
};

}  // namespace tickwire
