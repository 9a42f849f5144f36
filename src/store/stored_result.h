// A match's result, as the store assembles it from the copies that its replicas have uploaded.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "journal/record.h"
#include "replication/match_config.h"

namespace tickwire {

// The events from `first` up to, but not including, `end`.
struct SequenceInterval {
  EventSequence first = 1;
  EventSequence end = 1;

  [[nodiscard]] bool is_empty() const { return first >= end; }

  TICKWIRE_FIELDS(first, end)
  bool operator==(const SequenceInterval&) const = default;
};

// What one stopped replica holds of a match. A file with damaged pages is one copy for each run of
// intact pages, and those copies differ only in `events`.
struct ResultCopy {
  ReplicaId replica_id = 0;
  // The replica's data is unreadable or gone. The other fields are then ignored.
  bool is_lost = false;
  LogPosition position;  // Of the replica's last frame.
  Tick saved_tick = 0;
  bool is_over = false;  // The last frame is a final frame.
  std::string result;
  EventSequence event_count = 0;        // Through `position`, including those that the copy lacks.
  EventSequence saved_event_count = 0;  // Through `saved_tick`. A lower bound is safe.
  // The term of the saved event before `events`, or 0 or `position.term` if unknown.
  Term history_term = 0;
  SequenceInterval events;  // Those that the node can upload.

  TICKWIRE_FIELDS(replica_id, is_lost, position, saved_tick, is_over, result, event_count,
                  saved_event_count, history_term, events)
  bool operator==(const ResultCopy&) const = default;
};

// The copy with the highest position, completed with the events that other copies share with it.
struct StoredResult {
  bool has_copy = false;  // If not, the fields up to `missing_events` have their defaults.
  bool is_over = false;
  std::string result;
  Tick last_tick = 0;
  // Of an aborted match, this covers every event of the result that a replica can have released.
  Tick saved_tick = 0;
  EventSequence event_count = 0;
  EventSequence saved_event_count = 0;           // A lower bound of those through `saved_tick`.
  std::vector<SequenceInterval> missing_events;  // Ascending. No uploaded copy has these.
  // The nodes of the record's replicas that have not uploaded, and of those that have reported a
  // loss. Both are empty unless `may_lack_events`.
  std::vector<std::string> missing_nodes;
  std::vector<std::string> lost_nodes;
  bool may_lack_events = true;  // Nothing proves that every saved event is in the result.

  bool operator==(const StoredResult&) const = default;
};

// A run of the result's events, and the index of the copy that supplies it.
struct EventSource {
  SequenceInterval events;
  std::size_t copy_index = 0;
};

// Identifies one version of a match's result, whatever the order of its uploads.
using ResultHash = std::uint32_t;

struct MergedCopies {
  StoredResult result;
  std::vector<EventSource> sources;      // Ascending and disjoint.
  Term term = 0;                         // Of the last frame.
  EventSequence common_event_count = 0;  // No copy of a later term can replace these.
  MatchPhase phase = MatchPhase::kRunning;

  // True if a backend that has read this result would learn of no further event, saved event or
  // end from `later`.
  [[nodiscard]] bool has_content_of(const MergedCopies& later) const;
  // True if `later` may keep the result_revision of this result.
  [[nodiscard]] bool has_revision_of(const MergedCopies& later) const;
  [[nodiscard]] ResultHash compute_hash(Incarnation incarnation) const;
  // Returns the result_revision of this content, which exceeds `previous_revision`. A restore of
  // the store repeats the count of changes, so the low bits are a hash of the content.
  [[nodiscard]] std::uint64_t make_revision(Incarnation incarnation,
                                            std::uint64_t previous_revision) const;
};

// The replicas that `record` lists, primary first.
[[nodiscard]] std::vector<ReplicaEndpoint> list_replicas(const MatchConfig& record);

// `record` is the match's newest. The result does not depend on the order of `copies`.
[[nodiscard]] MergedCopies merge_copies(const MatchConfig& record,
                                        std::span<const ResultCopy> copies);

}  // namespace tickwire
