// The records that a replica appends to its node's journal: one start, then frames in tick order
// with saved ticks between them, and one close. If the start's checkpoint lacks the older events,
// history records follow it. A later start supersedes the replica's earlier records, and its
// history records precede it. The entries of the node's voters are independent of these.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "common/endpoints.h"
#include "common/serialization.h"

namespace tickwire {

// The end of a log. Of two logs of a match, the greater has every event that either had saved.
struct LogPosition {
  Term term = 0;
  Tick tick = 0;

  TICKWIRE_FIELDS(term, tick)
  auto operator<=>(const LogPosition&) const = default;
};

// Stands for all replicas that earlier runs of the node left open. The writer keeps their segments
// until a ReplicaCloseRecord with this id says that their events are in archive files.
inline constexpr ReplicaId kEarlierRunsId = 0;

struct ReplicaStartRecord {
  WallTime wall_time;
  ByteSpan checkpoint;  // From Match::save_checkpoint. It contains the spec and the build.
  TICKWIRE_FIELDS(wall_time, checkpoint)
};

struct FrameRecord {
  ByteSpan frame;  // From encode_frame.
  TICKWIRE_FIELDS(frame)
};

// Append one when the saved tick passes an event or the last frame, and about once a second.
struct SavedTickRecord {
  Tick saved_tick = 0;
  TICKWIRE_FIELDS(saved_tick)
};

enum class CloseKind : std::uint8_t {
  kDiscarded,  // The match goes on elsewhere, or never started.
  kEnded,
  kAborted,
};

struct ReplicaCloseRecord {
  CloseKind kind = CloseKind::kDiscarded;
  std::string reason;
  TICKWIRE_FIELDS(kind, reason)
};

// Events that precede those in the start record's checkpoint. These records are in order, from
// sequence 1 on. Readers use them only once the log has all of them.
struct EventHistoryRecord {
  EventSequence first_sequence = 0;
  EventSequence end_sequence = 0;
  ByteSpan events;              // From EventLog::save.
  bool precedes_start = false;  // It belongs to the replica's next start record, not to the last.
  TICKWIRE_FIELDS(first_sequence, end_sequence, events, precedes_start)
};

// Supersedes the earlier entry of the voter `replica_id`. An empty `entry` deletes it.
struct VoterEntryRecord {
  ByteSpan entry;
  TICKWIRE_FIELDS(entry)
};

// Supersedes all voters' entries. Only the JournalWriter appends it: see VoterEntries.
struct VoterSnapshotRecord {
  ByteSpan entries;
  TICKWIRE_FIELDS(entries)
};

struct JournalRecord {
  ReplicaId replica_id = 0;
  std::variant<ReplicaStartRecord, FrameRecord, SavedTickRecord, ReplicaCloseRecord,
               EventHistoryRecord, VoterEntryRecord, VoterSnapshotRecord>
      body;
  TICKWIRE_FIELDS(replica_id, body)
};

// Replaces `output`; reuse it to avoid allocation.
void encode_record(const JournalRecord& record, Bytes& output);

// The spans of the result point into `bytes`. Returns nullopt if it is malformed.
[[nodiscard]] std::optional<JournalRecord> decode_record(ByteSpan bytes);

}  // namespace tickwire
