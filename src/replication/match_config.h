// The record of a match: its identity, its members and its outcome. The voters that one record
// lists decide the next. See docs/replication.md.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/endpoints.h"
#include "journal/record.h"
#include "match/match_spec.h"

namespace tickwire {

// Counts the records of one incarnation from 1. 0 means that no record is known.
using Revision = std::uint64_t;
// Random, nonzero and never reused. A replica's voter has the replica's id.
using VoterId = ReplicaId;
using VoterEndpoint = ReplicaEndpoint;

inline constexpr int kMaxStandbyCount = 2;
inline constexpr int kMaxVoterCount = 5;
inline constexpr std::size_t kMaxGameCrashCount = 2;    // One more in a row aborts the match.
inline constexpr std::size_t kMaxEndReasonBytes = 512;  // A longer reason is truncated.

// kUnresolved is never in a record. The API reports it for a running match without a quorum.
enum class MatchPhase : std::uint8_t { kRunning, kEnded, kAborted, kUnresolved };

// Values are stored, so they may only be appended. A voter accepts those of later releases.
enum class AbortCause : std::uint8_t {
  kNone,
  kUnknown,       // The match was imported from a release without causes.
  kRequested,     // By the backend.
  kGameError,     // The game threw an exception or exceeded a limit.
  kGameCrash,     // The game crashed or hung three times in a row.
  kLoadCrash,     // No longer used.
  kDivergence,    // No replica can reproduce the frames.
  kReplicasLost,  // The primary and a standby are gone.
  kNoSuccessor,   // The primary is gone, and no standby can continue.
  kQuorumLost,    // Outcome recovery found no final record.
  kDiskFailure,   // No longer used.
};

// Both return the enumerator in snake case, such as "running" or "game_error".
[[nodiscard]] std::string_view to_string(MatchPhase phase);
[[nodiscard]] std::string_view to_string(AbortCause cause);

// Fixed by the creator.
struct RecordIdentity {
  Incarnation incarnation = 0;
  std::string build;
  std::uint64_t spec_hash = 0;  // Tells a repeated create request from a conflicting one.
  std::string stated_defaults;  // See encode_stated_defaults.
  int standby_count = 0;

  bool operator==(const RecordIdentity&) const = default;
};

// Changed by the records of a running match. A final record keeps the voters.
struct ReplicaConfiguration {
  Term term = 0;
  ReplicaEndpoint primary;
  std::vector<ReplicaEndpoint> standbys;  // The longest-serving one first.
  std::vector<VoterEndpoint> witnesses;   // Voters without a game or frames.
  // No replica with a shorter log may become primary. In phase kEnded, the match's last tick.
  Tick min_tick = 0;
  std::map<VoterId, Revision> first_revisions;  // The revision that first listed each voter.
  // Each earlier revision has a voter with a later record on disk.
  Revision linked_revision = 1;

  // Both return nullptr if `id` is not listed as such.
  [[nodiscard]] const ReplicaEndpoint* find_standby(ReplicaId id) const;
  [[nodiscard]] const VoterEndpoint* find_voter(VoterId id) const;
  // True for the primary and the standbys.
  [[nodiscard]] bool has_member(ReplicaId id) const;
  // The primary, the standbys and the witnesses, in that order.
  [[nodiscard]] std::vector<VoterEndpoint> list_voters() const;
  [[nodiscard]] std::size_t count_voters() const { return 1 + standbys.size() + witnesses.size(); }
  [[nodiscard]] bool is_majority(std::size_t count) const { return 2 * count > count_voters(); }
  // Rule P6. Any two quorums share a voter, because each contains a replica.
  [[nodiscard]] bool is_quorum(std::size_t replica_count, std::size_t witness_count) const {
    return replica_count == 1 + standbys.size() ||
           (replica_count > 0 && is_majority(replica_count + witness_count));
  }

  bool operator==(const ReplicaConfiguration&) const = default;
};

// Set once, by the final record.
struct MatchOutcome {
  MatchPhase phase = MatchPhase::kRunning;
  AbortCause abort_cause = AbortCause::kNone;
  std::string end_reason;  // For people; no decision reads it. It need not be valid UTF-8.
  WallTime end_time;
  // A log that reaches this position has every saved event. Absent if the proposer did not know it,
  // as after an abort by outcome recovery, or by a standby that has not sealed the other.
  std::optional<LogPosition> complete_position;
  bool is_abandoned = false;  // See ReplicaHost::is_abandoned.

  [[nodiscard]] bool is_final() const {
    return phase == MatchPhase::kEnded || phase == MatchPhase::kAborted;
  }

  bool operator==(const MatchOutcome&) const = default;
};

// The field list is frozen, because witnesses of any release store and forward it.
struct MatchConfig : RecordIdentity, ReplicaConfiguration, MatchOutcome {
  std::uint64_t attempt_id = 0;  // Random. A proposer recognises its own proposal by it.
  Bytes extension;  // The game crashes, MatchAttributes and later fields. Voters preserve it.

  TICKWIRE_FIELDS(incarnation, build, spec_hash, stated_defaults, standby_count, term, primary,
                  standbys, witnesses, min_tick, first_revisions, linked_revision, phase,
                  abort_cause, end_reason, end_time, complete_position, is_abandoned, attempt_id,
                  extension)
  bool operator==(const MatchConfig&) const = default;
};

// A crash of a primary's game after `tick`, its last complete one.
struct GameCrash {
  Tick tick = 0;
  // The make_crash_key of its cause, or a seat that the frame after `tick` evicts.
  PlayerIndex player = kNoPlayer;

  TICKWIRE_FIELDS(tick, player)
  bool operator==(const GameCrash&) const = default;
};

// The latest crashes in a row, as of the last handover for one. They start `config.extension`.
[[nodiscard]] std::vector<GameCrash> read_game_crashes(const MatchConfig& config);
void write_game_crashes(const std::vector<GameCrash>& crashes, MatchConfig& config);

// A decided record. Of two records of one incarnation, the higher revision is the newer.
struct MatchRecord {
  MatchConfig config;
  Revision revision = 0;

  TICKWIRE_FIELDS(config, revision)
  bool operator==(const MatchRecord&) const = default;
};

// Returns kDataLoss unless the values are in range and the voters are distinct.
Status validate_match_config(const MatchConfig& config);

// Returns the form for the journal and the store: a format version, and the fields.
[[nodiscard]] Bytes encode_match_record(const MatchRecord& record);
// Returns kDataLoss for a malformed or invalid record, or an unknown format version. The `config`
// of revision 0 is not validated.
Result<MatchRecord> decode_match_record(ByteSpan bytes);

}  // namespace tickwire
