// The record that says who owns a match: one key in the configuration store, without a lease,
// changed only by compare-and-swap.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/endpoints.h"
#include "journal/copy_range.h"
#include "match/match_spec.h"
#include "replication/store/config_store.h"

namespace tickwire {

inline constexpr int kMaxStandbyCount = 2;
inline constexpr std::size_t kMaxEndReasonBytes = 512;  // A longer reason is stored truncated.

// The keys of all matches are in [kMatchKeyPrefix, kMatchKeyRangeEnd), in the order of match ids.
inline constexpr std::string_view kMatchKeyPrefix = "matches/";
inline constexpr std::string_view kMatchKeyRangeEnd = "matches0";

// kRestoredEndReason marks a record that was rebuilt from an archive file, and so lacks the other
// members. kReplacedEndReason is the end reason of a replica that found another match's record
// under its match id.
inline constexpr const char* kRestoredEndReason =
    "the match's record was restored from a node's disk";
inline constexpr const char* kReplacedEndReason =
    "the match's record was lost, and another match has taken its id";

enum class MatchPhase : std::uint8_t { kRunning, kEnded, kAborted };

// Returns "running", "ended" or "aborted".
[[nodiscard]] std::string_view to_string(MatchPhase phase);

inline constexpr std::size_t kMaxArchiveCopyCount = 8;

// A worker whose node has the events and the result of a finished match on disk.
struct ArchiveCopy {
  WorkerEndpoint worker;
  LogPosition position;
  EventSequence first_event = 1;  // Only in the store, not in messages.

  [[nodiscard]] CopyRange get_range() const { return {position, first_event}; }

  TICKWIRE_FIELDS(worker, position)
  bool operator==(const ArchiveCopy&) const = default;
};

struct MatchConfig {
  // Fixed at creation.
  std::string build;
  std::uint64_t spec_hash = 0;  // Tells a repeated create request from a conflicting one.
  int standby_count = 0;
  // 0 if a release before 0.4.0 has created the match, or has rewritten its record.
  Incarnation incarnation = 0;
  std::string stated_defaults;  // See encode_stated_defaults.

  Term term = 0;
  // A finished match keeps its last members.
  ReplicaEndpoint primary;
  std::vector<ReplicaEndpoint> standbys;  // The longest-serving one first.
  // No replica with a shorter log may become primary. In phase kEnded, the match's last tick.
  Tick min_tick = 0;
  std::uint64_t attempt_id = 0;  // Random. A proposer recognises its own write by it.

  MatchPhase phase = MatchPhase::kRunning;
  std::string end_reason;
  WallTime end_time;
  bool is_result_acknowledged = false;  // The backend has allowed the deletion of the copies.
  std::vector<ArchiveCopy> archive_copies;
  // A copy that reaches this position has every saved event. For an ended match it is that of the
  // last frame, and is written with the first complete copy. For an aborted match it is known only
  // if the last primary has outlived the match.
  std::optional<LogPosition> complete_position;

  // The remaining fields are only in the store, not in messages.
  WallTime acknowledgement_time;
  // From the copy of a member, if the match has no incarnation and the record may be from a backup.
  // It identifies the copies of later members.
  std::optional<WallTime> creation_time;
  // The machine that set `acknowledgement_time`, until the clock of another has confirmed it.
  std::string unconfirmed_clock_machine;
  // What the backend could read when it acknowledged. Releases before 0.4.0 do not record it.
  std::optional<CopyRange> acknowledged_range;
  // Of the copy whose result was served last, if that read set or met an `acknowledged_range`.
  std::optional<CopyRange> served_result_range;
  // The nodes of the last members that were in `archive_copies`, and have been removed because
  // another listed copy contains theirs.
  std::vector<std::string> unlisted_nodes;

  // Returns the standby with `id`, or nullptr.
  [[nodiscard]] const ReplicaEndpoint* find_standby(ReplicaId id) const;
  [[nodiscard]] bool has_member(ReplicaId id) const;

  TICKWIRE_FIELDS(build, spec_hash, standby_count, incarnation, term, primary, standbys, min_tick,
                  attempt_id, phase, end_reason, end_time, is_result_acknowledged, archive_copies,
                  stated_defaults, complete_position)
  bool operator==(const MatchConfig&) const = default;
};

[[nodiscard]] std::string get_match_key(std::string_view match_id);
// A match's claim exists from its creation until its result is acknowledged. Every write by which a
// replica creates the record compares and rewrites it, and so commits at most once, even if the
// record is deleted in between. Its value has the `attempt_id` of the last such write, and the
// `incarnation`.
[[nodiscard]] std::string get_claim_key(std::string_view match_id);
[[nodiscard]] std::string format_claim(const MatchConfig& config);
// Returns 0 if `claim` is malformed, or of a release before 0.4.0.
[[nodiscard]] Incarnation parse_claim_incarnation(std::string_view claim);
// Returns kUnavailable, for a match that has a claim but no record.
[[nodiscard]] Status make_missing_record_error(std::string_view match_id);

// Returns kDataLoss unless the values are in range and the members are distinct.
Status validate_match_config(const MatchConfig& config);

// Returns the stored form: one JSON object with a format version.
[[nodiscard]] std::string format_match_config(const MatchConfig& config);

// Returns kDataLoss for a malformed or invalid record, or an unknown format version.
Result<MatchConfig> parse_match_config(std::string_view text);

}  // namespace tickwire
