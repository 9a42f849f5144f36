// Finds a worker for a new replica, without a master: probes a few random workers and asks the
// one with the lowest score, which admits or refuses by its own load.
#pragma once

#include <limits>

#include "node/control/machine_traffic.h"
#include "node/control/worker_directory.h"
#include "replication/replica_host.h"

namespace tickwire {

inline constexpr Duration kLoadProgressInterval = 500ms;
// The score of a worker that is already creating the match. All others are at least 0.
inline constexpr double kCreatorScore = -1;
// A cordoned worker, or one whose game fails to load, gets a replica only if all others are full.
inline constexpr double kLastResortScore = 1e6;
// A draining worker gets only a standby for which a match waits. It also reports no capacity.
inline constexpr double kLeavingScore = 1e9;

struct ReplicaDescription {
  MatchSpec spec;
  bool is_primary = false;  // The worker creates the match.
  bool is_new_match = false;
  std::uint64_t spec_hash = 0;  // If `is_primary`.
  std::string primary_machine;  // Unless `is_primary`.
};

// A node of any release may place a primary, so that form must not change. Standbys are placed
// within one build.
template <>
struct Serializer<ReplicaDescription> {
  static void write(ByteWriter& writer, const ReplicaDescription& replica) {
    write_values(writer, replica.spec, replica.is_primary, replica.is_new_match, replica.spec_hash);
    if (!replica.is_primary) {
      write_values(writer, replica.primary_machine);
    }
  }
  static void read(ByteReader& reader, ReplicaDescription& replica) {
    read_values(reader, replica.spec, replica.is_primary, replica.is_new_match, replica.spec_hash);
    if (!replica.is_primary) {
      read_values(reader, replica.primary_machine);
    }
  }
};

struct LoadReport {
  bool is_eligible = false;  // False if the worker is short of disk, for example.
  bool has_capacity = false;
  double score = 0;
  TICKWIRE_FIELDS(is_eligible, has_capacity, score)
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
  };

  Outcome outcome = Outcome::kDeclined;
  ReplicaId replica_id = 0;
  double score = 0;
  Status status;
  TICKWIRE_FIELDS(outcome, replica_id, score, status)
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
                                             const MachineTraffic& traffic,
                                             double correlated_traffic, double load);

// Calls `callback` once, after returning. The error is kResourceExhausted if workers refused
// because of their load, kUnavailable if none was eligible or answered, or that of a failed
// creation. `handle_load_progress` is called while a primary's creation waits for the game, and
// returns false to end the placement. `handle_unknown_outcome` is called if a worker may still
// create the match after the placement has failed.
void place_replica(WorkerContext& context, WorkerDirectory& directory, ReplicaDescription replica,
                   StandbyRequest constraints, Callback<Result<ReplicaEndpoint>> callback,
                   std::function<bool()> handle_load_progress = {},
                   Callback<const WorkerEndpoint&> handle_unknown_outcome = {});

}  // namespace tickwire
