// The calls with which a placement asks a worker to host a replica, and the worker's score.
#pragma once

#include <limits>

#include "match/match_spec.h"
#include "node/directory/directory_client.h"
#include "replication/match_config.h"
#include "replication/standby_rank.h"

namespace tickwire {

inline constexpr Duration kLoadProgressInterval = 500ms;
inline constexpr Duration kRegistrationReportDelay = 2500ms;  // Less than the caller's timeout.
// The score of a worker that is already creating the match. All others are at least 0.
inline constexpr double kCreatorScore = -1;
// A cordoned worker, or one whose game fails to load, gets a replica only if all others are full.
inline constexpr double kLastResortScore = 1e6;
// A draining worker gets only a standby for which a match waits. It also reports no capacity.
inline constexpr double kLeavingScore = 1e9;
// Below this CPU load, a fast machine gets no more matches than a slow one, because its network is
// no faster. Above it, the load decides.
inline constexpr double kMaxIgnoredLoad = 0.6;

enum class ReplicaPurpose : std::uint8_t {
  kRedundancy,  // A further standby of a running match.
  kNewMatch,
  kStalledMatch,  // See StandbyRequest::is_urgent.
};

struct ReplicaDescription {
  MatchSpec spec;
  bool is_primary = false;  // The worker creates the match.
  ReplicaPurpose purpose = ReplicaPurpose::kRedundancy;
  std::uint64_t spec_hash = 0;  // If `is_primary`.
  std::string primary_machine;  // Unless `is_primary`.

  [[nodiscard]] bool is_new_match() const { return purpose == ReplicaPurpose::kNewMatch; }

  TICKWIRE_FIELDS(spec, is_primary, purpose, spec_hash, primary_machine)
};

struct LoadReport {
  bool is_eligible = false;  // False if the worker is short of disk, for example.
  bool has_capacity = false;
  double score = 0;
  StandbyRank rank{};
  TICKWIRE_FIELDS(is_eligible, has_capacity, score, rank)
};

struct ProbeLoadRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kProbeLoad;
  using Response = LoadReport;
  ReplicaDescription replica;
  TICKWIRE_FIELDS(replica)
};

struct HostReplicaResponse {
  enum class Outcome : std::uint8_t {
    kHosted,
    kFailed,        // The creation failed with `status`, as it would on any worker.
    kOverloaded,    // `status` has the figures.
    kScoreChanged,  // `score` exceeds the request's `score_limit`.
    kDeclined,      // The worker is not eligible now.
    kLoading,       // The creation waits for a game to load. Repeat the request for its outcome.
    kLoadFailed,    // The game failed to load on this node, with `status`.
    kRegistering,   // The store has not confirmed this id or an earlier one for seconds.
  };

  Outcome outcome = Outcome::kDeclined;
  ReplicaId replica_id = 0;
  double score = 0;
  Status status;
  std::optional<MatchRecord> record{};  // With kHosted, for a primary with a generated id.
  TICKWIRE_FIELDS(outcome, replica_id, score, status, record)
};

// For a primary, the response comes when the match exists or its creation has failed, or after
// kLoadProgressInterval while a game loads. A request for a match id that the worker is already
// creating waits for that creation. If their spec hashes differ, it then fails with kUnavailable.
struct HostReplicaRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kHostReplica;
  using Response = HostReplicaResponse;
  ReplicaDescription replica;
  // Keeps simultaneous placements, which all saw the same scores, from choosing one worker.
  double score_limit = std::numeric_limits<double>::infinity();
  TICKWIRE_FIELDS(replica, score_limit)
};

// In the unit of HostedTraffic.
[[nodiscard]] double estimate_traffic(const MatchSpec& spec, std::size_t seat_count);

// Returns about the number of replicas like `replica` that a worker of this machine hosts, plus a
// penalty if this worker's CPU `load` is high. `correlated_traffic` is that of the worker's
// standbys whose primary is on the same machine as that of `replica`: one failure promotes them
// together, so they count twice.
[[nodiscard]] double compute_placement_score(const ReplicaDescription& replica,
                                             const DirectoryClient& directory,
                                             double correlated_traffic, double load);

}  // namespace tickwire
