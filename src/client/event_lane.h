// Turns repeated, reordered event blocks into one ordered stream.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "tickwire/event.h"
#include "transport/client_message.h"

namespace tickwire {

// While this many events wait for the application, no further ones are acknowledged.
inline constexpr std::size_t kMaxQueuedEventCount = 8192;

class EventLane {
 public:
  explicit EventLane(EventSequence first_event) : next_sequence_(first_event) {}

  // Requires `is_valid_event_block(block)`. Even an empty one queues the held events that now fit.
  void handle_block(ByteSpan block);

  std::optional<Event> poll_event();
  [[nodiscard]] const Event* peek_event() const {
    return queue_.empty() ? nullptr : &queue_.front();
  }
  [[nodiscard]] bool is_full() const;
  // Every event of this client's audience below the result has been queued.
  [[nodiscard]] EventSequence get_next_sequence() const { return next_sequence_; }
  // Returns ClientMessage::event_ranges.
  [[nodiscard]] std::vector<EventRange> list_held_ranges() const;

 private:
  struct HeldBlock {
    EventSequence end = 0;
    Bytes bytes;
  };

  // Returns false if a gap or a full queue leaves an event of `block` unqueued.
  bool queue_new_events(ByteSpan block);
  void hold_block(ByteSpan block);

  EventSequence next_sequence_;
  std::deque<Event> queue_;
  std::size_t queued_payload_bytes_ = 0;
  std::map<EventSequence, HeldBlock> held_blocks_;  // By first sequence.
};

}  // namespace tickwire
