// Turns repeated, reordered event blocks into one ordered stream.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "tickwire/event.h"

namespace tickwire {

// While this many events wait for the application, no further ones are acknowledged.
inline constexpr std::size_t kMaxQueuedEventCount = 8192;

class EventLane {
 public:
  explicit EventLane(EventSequence first_event) : next_sequence_(first_event) {}

  // Requires `is_valid_event_block(block)`.
  void handle_block(ByteSpan block);

  std::optional<Event> poll_event();
  [[nodiscard]] const Event* peek_event() const {
    return queue_.empty() ? nullptr : &queue_.front();
  }
  // Every event of this client's audience below the result has been queued.
  [[nodiscard]] EventSequence get_next_sequence() const { return next_sequence_; }

 private:
  void queue_new_events(ByteSpan block);

  EventSequence next_sequence_;
  std::deque<Event> queue_;
  std::size_t queued_payload_bytes_ = 0;
  std::map<EventSequence, Bytes> early_blocks_;  // Those that follow a gap, by first sequence.
};

}  // namespace tickwire
