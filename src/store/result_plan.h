// Derives a match's result from its record and its replicas' uploads. docs/journals.md gives the
// rules.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "journal/record.h"
#include "replication/match_config.h"

namespace tickwire {

// Consecutive events of one replica's log. An intact archive file gives one upload, and a damaged
// file one for each run of intact pages. An upload is immutable. Within an incarnation its key is
// `replica_id`, `first_event` and `end_event`.
struct UploadSummary {
  ReplicaId replica_id = 0;
  EventSequence first_event = 1;
  EventSequence end_event = 1;        // Exclusive.
  EventSequence saved_end_event = 1;  // Follows the last event up to `saved_tick`.
  LogPosition position;
  Tick saved_tick = 0;
  Term history_term = 0;  // See Checkpoint. Used only if `first_event` is above 1.
  bool is_over = false;   // The frame at `position` is the game's last.
  // The replica itself wrote the file, so its log has no frame after `position`. A log that was
  // recovered after a restart may have been truncated.
  bool is_closed = false;
  bool is_lost = false;  // The file is unreadable, and only `replica_id` is known.
  std::string result;

  TICKWIRE_FIELDS(replica_id, first_event, end_event, saved_end_event, position, saved_tick,
                  history_term, is_over, is_closed, is_lost, result)
  bool operator==(const UploadSummary&) const = default;
};

// A page of an archive file, with its checksum.
struct UploadPage {
  EventSequence first_event = 1;
  EventSequence end_event = 1;  // Exclusive.
  Bytes bytes;
};

// The events from `first_event` up to `end_event` are read from the upload at `upload_index`.
struct ResultRange {
  EventSequence first_event = 1;
  EventSequence end_event = 1;
  std::size_t upload_index = 0;
};

// What the backend can read. `result_revision` increases whenever this changes.
struct ResultContent {
  MatchPhase phase = MatchPhase::kRunning;  // Of the record.
  LogPosition position;
  EventSequence end_event = 1;
  EventSequence event_count = 0;  // Below `end_event` - 1 if there are gaps.
  bool is_over = false;

  TICKWIRE_FIELDS(phase, position, end_event, event_count, is_over)
  bool operator==(const ResultContent&) const = default;
};

struct ResultPlan {
  ResultContent content;
  std::vector<ResultRange> ranges;  // Ascending and disjoint.
  Tick saved_tick = 0;
  std::string result;
  // The record is final, and `ranges` have every saved event. The store then accepts no further
  // upload, and an acknowledgement deletes the pages.
  bool is_complete = false;
};

// `uploads` are those whose pages are all stored, in any order.
[[nodiscard]] ResultPlan plan_result(const MatchConfig& record,
                                     std::span<const UploadSummary> uploads);

// True if a result that was acknowledged with `acknowledged` must be offered again.
[[nodiscard]] bool exceeds_acknowledged_content(const ResultContent& content,
                                                const ResultContent& acknowledged);

}  // namespace tickwire
