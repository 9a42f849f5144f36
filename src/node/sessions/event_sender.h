// Selects the events that one client has not acknowledged. It stores none: all are in the log.
// journal/event-backlog.md has the design and its measurements.
#pragma once

#include <span>
#include <vector>

#include "common/time.h"
#include "match/event_log.h"
#include "node/sessions/event_block_cache.h"
#include "transport/client_message.h"
#include "transport/packet_cipher.h"

namespace tickwire {

// A client that has not acknowledged an event this long after it was saved is disconnected.
inline constexpr Duration kMaxEventBacklogAge = std::chrono::seconds(30);

// Limits on the already sent events that a tail repeats.
struct RepeatLimits {
  Tick first_tick = 0;  // Events of earlier ticks are not repeated.
  // No event is repeated if that is necessary and sufficient to keep the tail within this size.
  std::size_t max_tail_size = SIZE_MAX;
};

// The unacknowledged events are a series of blocks, followed by a tail. Usually there is only the
// tail, which is small and is repeated as a whole. A tail that outgrows its size limit is cut into
// blocks of one datagram each, which are acknowledged and retransmitted one by one.
//
// In each function, `end` is the sequence below which events may be sent.
class EventSender {
 public:
  enum class TailMode : std::uint8_t {
    kNewEvents,  // Only the events that were never sent.
    kAllIfNew,   // The whole tail, if one of its events was never sent.
    kAllAlways,
  };

  // `log` and `cache`, which the senders of one log share, must outlive the sender.
  EventSender(const EventLog& log, EventBlockCache& cache, PlayerIndex viewer,
              EventSequence first_event);

  // Takes the fields of the client's newest message. They may exceed `end`, if an earlier primary
  // had saved more. A block that the client lacks is lost if it was sent by `reported_packet`.
  void acknowledge(EventSequence next_event, std::span<const EventRange> ranges,
                   PacketNumber reported_packet);
  // Takes what another replica says that the client has acknowledged, until the client speaks.
  void assume_acknowledged(EventSequence next_event);
  // Call when the packet numbers become those of another path. The next message of the client then
  // shows each block that it lacks as lost.
  void forget_packet_numbers();
  [[nodiscard]] EventSequence get_acknowledged() const { return acknowledged_; }
  // True if the client itself has acknowledged every event of its audience below `end`.
  bool is_delivered(EventSequence end) {
    return end <= first_event_ || (!is_assumed_ && !find_oldest_tick(end));
  }
  // Every event of the audience below the result has been sent by this sender, or was not needed.
  [[nodiscard]] EventSequence get_sent_end() const { return sent_end_; }

  // Returns the tick of the oldest unacknowledged event of this client's audience, if there is one.
  // It is 0 if the log has dropped that event, and nothing is sent then.
  std::optional<Tick> find_oldest_tick(EventSequence end);
  // Returns the sequence of that event, or a lower bound if the log has dropped it.
  std::optional<EventSequence> find_oldest_sequence(EventSequence end);

  // Replaces `output` with the tail. Leaves it empty if `mode` selects no event, or if the events
  // take more than `max_size` bytes, which makes them a backlog.
  void write_tail(EventSequence end, TailMode mode, std::size_t max_size, Bytes& output,
                  const RepeatLimits& limits = {});

  // True if a block is lost, or if a new one is waiting and the client has room for it.
  [[nodiscard]] bool has_backlog() const { return lost_count_ > 0 || can_add_block(); }
  [[nodiscard]] bool has_blocks() const { return !blocks_.empty() || is_tail_too_large_; }
  // Replaces `output` with the block to send in packet `number`: the oldest lost block, or else a
  // new one, or else one in flight whose last packet precedes `repeat_end`. Returns false if there
  // is none. A block that exceeds `max_size` bytes is split.
  bool write_block(EventSequence end, PacketNumber number, PacketNumber repeat_end,
                   std::size_t max_size, Bytes& output);

 private:
  struct Block {
    enum class State : std::uint8_t { kInFlight, kLost, kReceived };

    EventRange range;
    PacketNumber last_packet = 0;
    State state = State::kInFlight;
  };

  void advance(EventSequence next_event);
  void update_blocks(PacketNumber reported_packet);
  [[nodiscard]] bool lacks_dropped_event() const;
  [[nodiscard]] bool can_add_block() const;
  [[nodiscard]] EventSequence get_tail_start() const;
  // Returns the first event of the audience from `sequence` on, or `end`.
  [[nodiscard]] EventSequence find_event(EventSequence sequence, EventSequence end) const;
  // Writes as much of `range` as fits in `max_size` bytes. Returns the end of what it has written,
  // and whether that includes the last event of the audience in `range`.
  std::pair<EventSequence, bool> write_events(EventRange range, std::size_t max_size,
                                              Bytes& output);
  bool add_block(EventSequence end, PacketNumber number, std::size_t max_size, Bytes& output);
  Block* find_block_to_repeat(PacketNumber repeat_end);

  const EventLog& log_;
  PlayerIndex viewer_;
  bool is_assumed_ = false;
  bool is_tail_too_large_ = false;
  EventSequence first_event_;
  EventSequence acknowledged_;
  EventSequence oldest_event_;  // No event of the audience lies in [acknowledged_, oldest_event_).
  EventSequence sent_end_;
  EventBlockCache& cache_;
  std::vector<Block> blocks_;       // Contiguous. The first one includes `acknowledged_`.
  std::vector<EventRange> ranges_;  // Of the client's newest message.
  std::size_t lost_count_ = 0;
  std::size_t repeat_index_ = 0;  // Of the block that was repeated or added last.
};

}  // namespace tickwire
