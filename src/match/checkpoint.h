// The container of a checkpoint. Its header and its events can be read without the game.
#pragma once

#include <string>

#include "match/event_log.h"
#include "match/match_spec.h"
#include "match/state_section.h"

namespace tickwire {

inline constexpr std::uint8_t kCheckpointFormatVersion = 2;

struct CheckpointHeader {
  MatchSpec spec;
  std::uint64_t schema_hash = 0;
  // Of the last frame.
  Tick tick = 0;
  Term term = 0;
  std::uint64_t state_hash = 0;
  bool is_over = false;
  std::string result;

  TICKWIRE_FIELDS(spec, schema_hash, tick, term, state_hash, is_over, result)
  bool operator==(const CheckpointHeader&) const = default;
};

// The spans point into the encoded checkpoint.
struct Checkpoint {
  CheckpointHeader header;
  ByteSpan compressed_events;  // EventLog::save.
  ByteSpan compressed_state;   // Everything else.
  // Of `compressed_events`. Version 1 lacks the field, and has all events.
  EventSequence first_event = 1;
  // Only if `first_event` is above 1: the term of the event before it, which was saved. Every log
  // that ends in this or a later term agrees on the events up to that one, as far as it reaches.
  Term history_term = 0;

  TICKWIRE_FIELDS(header, compressed_events, compressed_state, first_event)
};

// An uncompressed checkpoint. Any thread may compress it.
struct CheckpointContent {
  CheckpointHeader header;
  EventLog events;
  StateSection state;
  Term history_term = 0;  // See Checkpoint.
  // Only for an initial checkpoint: the events that precede `events`, of which it keeps a summary.
  EventLog omitted_events;
};

[[nodiscard]] Bytes encode_checkpoint(const CheckpointContent& content);

// Verifies the version and the checksum, and decompresses nothing.
Result<Checkpoint> decode_checkpoint(ByteSpan bytes);
// Replaces `events` with a log that starts at `first_event`.
Status read_checkpoint_events(const Checkpoint& checkpoint, EventLog& events);
Result<Bytes> read_checkpoint_state(const Checkpoint& checkpoint);

}  // namespace tickwire
