// The wire form of the events that one client receives from a range of sequence numbers. A block
// is complete for its range, so the client can tell a gap in its audience from a loss.
#pragma once

#include "common/byte_stream.h"
#include "tickwire/event.h"

namespace tickwire {

// Bounds what one event adds to its payload, and what a block adds to its events.
inline constexpr std::size_t kMaxEventOverheadBytes = 16;
// How many blocks a client holds behind a missing one, and so the most that a server has
// unacknowledged. At 10 Mbit/s and a round trip of 200 ms, it outlasts three losses of one block.
inline constexpr std::size_t kMaxHeldBlockCount = 1024;

// Appends one block. Its range starts at `first_sequence` and ends with its last event.
class EventBlockWriter {
 public:
  EventBlockWriter(EventSequence first_sequence, Bytes& output);

  // Requires ascending sequences, from `first_sequence` on, and ticks that do not decrease.
  void add_event(EventSequence sequence, Tick tick, EventType type, ByteSpan payload);

 private:
  ByteWriter writer_;
  EventSequence next_sequence_;
  Tick previous_tick_ = 0;
  EventType previous_type_{0};
  std::size_t previous_size_ = 0;
};

// Reads the events of an untrusted block in order, without copying them.
class EventBlockReader {
 public:
  explicit EventBlockReader(ByteSpan block);

  // Moves to the next event. Returns false at the end, and if the block is malformed.
  bool read_event();
  // After `read_event` has returned false: true if it reached the end.
  [[nodiscard]] bool is_complete() const { return reader_.is_complete(); }

  [[nodiscard]] EventSequence get_first_sequence() const { return first_sequence_; }
  // Returns the sequence after the current event.
  [[nodiscard]] EventSequence get_next_sequence() const { return next_sequence_; }
  [[nodiscard]] Event copy_event() const;

 private:
  ByteReader reader_;
  EventSequence first_sequence_;
  EventSequence next_sequence_;
  Tick tick_ = 0;
  EventType type_{0};
  ByteSpan payload_;
};

// True if `block` is empty or well formed.
[[nodiscard]] bool is_valid_event_block(ByteSpan block);

}  // namespace tickwire
