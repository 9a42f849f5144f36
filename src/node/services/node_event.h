// Noteworthy occurrences on a worker, for logs, metrics and scenario reports.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/endpoints.h"
#include "common/serialization.h"
#include "tickwire/types.h"

namespace tickwire {

enum class NodeEventKind : std::uint8_t {
  kMatchStarted,
  kMatchRefused,
  kMatchEnded,
  kMatchAborted,
  kJoinRefused,
  kTakeoverStarted,
  kReconfigurationStarted,
  kHandoverStarted,
  kPrimaryChanged,      // Reported by the new primary.
  kStandbySeeded,       // Reported by the new replica.
  kStandbyRemoved,      // Reported by the primary.
  kStandbySetComplete,  // The configuration lists `standby_count` standbys again.
  kStandbyDiverged,
  kNoPromotableStandby,
  kScheduleReset,
  kGameCrashed,
  kArchiveError,  // A finished match's copy or a journal could not be written, or is corrupt.
  kSnapshotRateChanged,
  kDuplicateNodeName,
  kClusterKeyMismatch,
  kGameInfo,  // These three are messages of TickContext::log.
  kGameWarning,
  kGameError,
  kGameLoadFailed,  // `detail` is the error of create_match or Game::start.
  kResultDeleted,
  kResultUploaded,
  kStoreError,     // The store is unavailable, or has refused a request.
  kVotersMissing,  // A match has fewer voters than the cluster allows. Reported by the primary.
  kMatchUnresolved,
  kMatchIdCollision,  // Two incarnations have the same match id.
  kBroadcastError,    // A replica or its node has dropped a segment.
};
inline constexpr std::size_t kNodeEventKindCount =
    static_cast<std::size_t>(NodeEventKind::kBroadcastError) + 1;

// Returns the name of `kind` in snake case, such as "primary_changed".
[[nodiscard]] std::string_view to_string(NodeEventKind kind);

struct NodeEvent {
  NodeEventKind kind = NodeEventKind::kMatchStarted;
  TimePoint time;
  std::string match_id;  // Empty for an event of the whole worker.
  Term term = 0;
  Tick tick = 0;
  std::string detail;
  // For kStandbySeeded, the new replica. For a kReconfigurationStarted that is a proposal, its
  // members, from the primary on.
  std::vector<ReplicaId> replica_ids{};
  // For kSnapshotRateChanged: the worker's limit now, and in its previous such event.
  int snapshot_rate_limit = 0;
  int previous_snapshot_rate_limit = 0;

  TICKWIRE_FIELDS(kind, time, match_id, term, tick, detail, replica_ids, snapshot_rate_limit,
                  previous_snapshot_rate_limit)
};

}  // namespace tickwire
