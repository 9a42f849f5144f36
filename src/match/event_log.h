// The events of a match that are in memory: a contiguous range of sequences up to the newest.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "match/frame.h"

namespace tickwire {

// A match whose `get_total_bytes` exceeds this ends with an error.
inline constexpr std::size_t kMaxEventLogBytes = std::size_t{256} << 20;

// The first event of each term that has events, and that term.
using EventTerms = std::map<EventSequence, Term>;

// Grows in chunks, so appending never copies old events, and a payload span stays valid until its
// event is dropped. Not thread-safe, even for reads, but a slice may be passed to another thread.
class EventLog {
 public:
  EventLog() : EventLog(1) {}
  // An empty log, whose first event will have `first_sequence`.
  explicit EventLog(EventSequence first_sequence);
  EventLog(EventLog&&) = default;
  EventLog& operator=(EventLog&&) = default;

  [[nodiscard]] EventSequence get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] EventSequence get_next_sequence() const { return next_sequence_; }
  // Requires `get_first_sequence() <= sequence < get_next_sequence()`, as does `is_in_audience`.
  [[nodiscard]] EventView get_event(EventSequence sequence) const;
  // Uses the group membership at the time of emission. Seats are reused, so a session receives
  // only the events from its Seat::first_event on.
  [[nodiscard]] bool is_in_audience(EventSequence sequence, PlayerIndex viewer) const;
  // Returns the sequence number of the last event with a tick of at most `tick`. Dropped events are
  // counted regardless of their tick.
  [[nodiscard]] EventSequence count_events_through(Tick tick) const;
  // As `count_events_through`, but a `saved_tick` of 0 means that nothing is saved: the events of
  // Game::start, which have tick 0, are saved with tick 1.
  [[nodiscard]] EventSequence count_saved_events(Tick saved_tick) const {
    return saved_tick == 0 ? first_sequence_ - 1 : count_events_through(saved_tick);
  }
  // Returns an upper bound for the last dropped event in `viewer`'s audience.
  [[nodiscard]] EventSequence get_last_dropped_sequence(PlayerIndex viewer) const;
  // Returns, by viewer, what `get_last_dropped_sequence` would return after dropping every event.
  [[nodiscard]] std::vector<EventSequence> list_last_sequences() const;
  // The memory that the appended events take, or took before they were dropped.
  [[nodiscard]] std::size_t get_total_bytes() const { return total_bytes_; }
  // Returns what `append(event)` adds to `get_total_bytes`.
  [[nodiscard]] static std::size_t count_event_bytes(const EventView& event);
  // Returns the start of the newest whole chunks that together take at least `byte_count`.
  [[nodiscard]] EventSequence find_tail_start(std::size_t byte_count) const;
  // Returns the end of a batch that starts at `first` and whose saved form takes about `byte_count`
  // bytes. The batch has at least one event, and ends at `end` at the latest.
  [[nodiscard]] EventSequence find_batch_end(EventSequence first, EventSequence end,
                                             std::size_t byte_count) const;

  // `event.sequence` is ignored. `group_members` is used only for a group audience.
  void append(const EventView& event, const ViewerMask& group_members);
  // Appends the events of `other` from get_next_sequence() on, which it must hold, up to `end`.
  void append_range(const EventLog& other, EventSequence end);
  // Requires that `older` ends where this log starts, and that this log has dropped nothing.
  void prepend(EventLog older);
  // Frees the events before `sequence`, which is at most get_next_sequence().
  void drop_before(EventSequence sequence);
  // Takes `list_last_sequences` of the events before this log's first. Without this call, each of
  // them counts as being for every viewer.
  void set_last_dropped_sequences(std::vector<EventSequence> sequences);
  // Returns the events from `first` up to `end`. It shares all chunks but one with this log, and
  // knows the audiences of the dropped events if it starts where this log does.
  [[nodiscard]] EventLog slice(EventSequence first, EventSequence end) const;

  // Writes the events from `first` up to `end`.
  void save(ByteWriter& writer, EventSequence first, EventSequence end) const;
  [[nodiscard]] Bytes save_all() const;
  // Appends the events that `save` wrote. Returns false if `bytes` is malformed, or its events are
  // older than the last one.
  [[nodiscard]] bool load(ByteSpan bytes);

 private:
  struct Entry {
    Tick tick = 0;
    std::uint16_t offset = 0;  // Of the payload; for a group, a ViewerMask follows that.
    std::uint16_t payload_size = 0;
    EventType type;
    Audience audience;
  };
  // Only the last chunk of a log changes, and that one is never shared.
  struct Chunk {
    EventSequence first_sequence = 0;
    std::vector<Entry> entries;
    Bytes data;  // Never reallocated, so spans into it stay valid.
  };

  [[nodiscard]] std::size_t find_chunk_index(EventSequence sequence) const;
  // Returns the entry and its payload.
  [[nodiscard]] std::pair<const Entry&, const std::byte*> find_entry(EventSequence sequence) const;
  [[nodiscard]] ViewerMask get_group_members(EventSequence sequence) const;

  std::vector<std::shared_ptr<Chunk>> chunks_;
  mutable std::size_t cached_chunk_index_ = 0;
  EventSequence first_sequence_;
  EventSequence next_sequence_;
  Tick max_tick_ = 0;  // No event is later. Saves most queries the cache misses of a chunk.
  std::size_t total_bytes_ = 0;
  EventSequence last_dropped_for_all_;
  std::vector<EventSequence> last_dropped_by_viewer_;  // Empty until a drop.
};

}  // namespace tickwire
