// Indexes the replica logs in one node's journal directory.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "journal/record.h"
#include "journal/segment.h"
#include "match/checkpoint.h"

namespace tickwire {

// The bytes of an encoded frame or checkpoint, whose checksum the scan has verified.
struct JournalLocation {
  SegmentIndex segment_index = 0;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

// Two logs that have the same version at a tick have the same history up to it.
struct TickVersion {
  Term term = 0;
  std::uint64_t state_hash = 0;
  bool operator==(const TickVersion&) const = default;
};

// Called while a log is read into `events`. It may write them out and drop them, to bound memory.
using EventDrain = std::function<Status(EventLog& events)>;

struct FrameEntry {
  JournalLocation location;
  TickVersion version;
  bool has_events = false;
};

// What one replica journaled: an initial checkpoint, and the frames that follow it without a gap.
struct ReplicaLog {
  const FileSystem* files = nullptr;
  ReplicaId replica_id = 0;
  WallTime start_time;
  CheckpointHeader initial_checkpoint;
  JournalLocation checkpoint_location;
  // The events before `first_checkpoint_event` are in EventHistoryRecords, here by their first
  // sequence. There are none if the replica had not fetched them all.
  EventSequence first_checkpoint_event = 1;
  std::map<EventSequence, JournalLocation> history;
  std::vector<FrameEntry> frames;  // Empty without ScanOptions::indexes_frames.
  Tick last_tick = 0;
  Term last_term = 0;
  bool is_over = false;  // The log has the match's last frame.
  Tick saved_tick = 0;   // The highest that the replica recorded.
  std::optional<ReplicaCloseRecord> close;

  [[nodiscard]] LogPosition get_position() const { return {last_term, last_tick}; }
  // The log has the events from this one on.
  [[nodiscard]] EventSequence get_first_event() const {
    return history.empty() ? first_checkpoint_event : 1;
  }
  // `saved_tick`, or the last tick of a match that was closed as ended.
  [[nodiscard]] Tick get_confirmed_tick() const;
  // These require `initial_checkpoint.tick <= tick <= last_tick`. The first has the location of
  // that checkpoint.
  [[nodiscard]] TickVersion get_version(Tick tick) const;
  [[nodiscard]] const JournalLocation& get_location(Tick tick) const;

  // Replaces `bytes` with the initial checkpoint or the encoded frame of `tick`.
  Status read_bytes(Tick tick, Bytes& bytes) const;
  // Returns the events from get_first_event() up to `first_checkpoint_event`.
  [[nodiscard]] Result<EventLog> read_history(const EventDrain& drain = {}) const;
  // Requires `initial_checkpoint.tick < tick <= last_tick`. `buffer` is scratch space.
  Status read_frame(Tick tick, Frame& frame, Bytes& buffer) const;
};

struct ScanOptions {
  std::string match_id;  // Empty: every match.
  bool indexes_frames = true;
  SegmentRange segments;
};

struct JournalIndex {
  std::vector<ReplicaLog> logs;  // In the order of their starts.
  // Each names a file and an offset. The logs end before their first affected frame.
  std::vector<std::string> corruptions;
  bool has_read_error = false;       // The scan is incomplete, and another may find more.
  bool has_deleted_segment = false;  // One was deleted during the scan, so logs may have gaps.
  std::uint64_t torn_bytes = 0;      // Of writes that were never synced; they are ignored.
};

// Reads and verifies every segment. A failed read counts as a corruption. `files` must
// outlive the result. A node may append to the directory meanwhile.
[[nodiscard]] JournalIndex scan_journal(const FileSystem& files, const ScanOptions& options = {});

}  // namespace tickwire
