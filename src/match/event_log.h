// All events of a match, by sequence.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "match/frame.h"

namespace tickwire {

// A match whose events take more memory than this ends with an error.
inline constexpr std::size_t kMaxEventLogBytes = std::size_t{256} << 20;

// Grows in blocks, so appending never copies old events, and payload spans stay valid. The blocks
// hold the encoding that `save` writes, which makes a checkpoint late in a match cheap.
class EventLog {
 public:
  [[nodiscard]] EventSequence get_next_sequence() const { return entries_.size() + 1; }
  // Requires `1 <= sequence < get_next_sequence()`, as does `is_in_audience`.
  [[nodiscard]] EventView get_event(EventSequence sequence) const;
  // Uses the group membership at the time of emission. Seats are reused, so a session receives
  // only the events from its Seat::first_event on.
  [[nodiscard]] bool is_in_audience(EventSequence sequence, PlayerIndex viewer) const;
  // Returns the number of events with a tick of at most `tick`: the sequence of the last of them.
  [[nodiscard]] EventSequence count_events_through(Tick tick) const;
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }

  // `event.sequence` is ignored. `group_members` is used only for a group audience.
  void append(const EventView& event, const ViewerMask& group_members);

  void save(ByteWriter& writer) const;
  // Appends the saved events. Fails `reader` if they are malformed, or older than the last event.
  void load(ByteReader& reader);

 private:
  struct Entry {
    Tick tick = 0;
    const std::byte* data = nullptr;  // The payload; for a group, followed by a ViewerMask.
    std::uint16_t payload_size = 0;
    EventType type;
    Audience audience;
  };

  std::deque<Entry> entries_;
  // None ever grows past its first capacity. Entries point into them, so a log cannot be copied.
  std::vector<std::unique_ptr<Bytes>> blocks_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace tickwire
