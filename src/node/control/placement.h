// Finds a worker for a new replica, without a master: probes a few random workers and asks the
// least loaded, which admits or refuses by its own load.
#pragma once

#include <limits>

#include "node/control/worker_directory.h"
#include "replication/replica_host.h"

namespace tickwire {

struct ReplicaDescription {
  MatchSpec spec;
  bool is_primary = false;  // The worker creates the match.
  bool is_new_match = false;
  std::uint64_t spec_hash = 0;  // If `is_primary`.
  TICKWIRE_FIELDS(spec, is_primary, is_new_match, spec_hash)
};

struct LoadReport {
  bool is_eligible = false;  // False if the worker is draining or short of disk, for example.
  bool has_capacity = false;
  double load = 0;
  TICKWIRE_FIELDS(is_eligible, has_capacity, load)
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
    kFailed,       // The creation failed with `status`, as it would on any worker.
    kOverloaded,   // `status` has the figures.
    kLoadChanged,  // `load` exceeds the request's `load_limit`.
    kDeclined,     // The worker is not eligible now.
  };

  Outcome outcome = Outcome::kDeclined;
  ReplicaId replica_id = 0;
  double load = 0;
  Status status;
  TICKWIRE_FIELDS(outcome, replica_id, load, status)
};

// For a primary, the response comes when the match exists or its creation has failed.
struct HostReplicaRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kHostReplica;
  using Response = HostReplicaResponse;
  ReplicaDescription replica;
  // Keeps simultaneous placements, which all saw the same loads, from choosing one worker.
  double load_limit = std::numeric_limits<double>::infinity();
  TICKWIRE_FIELDS(replica, load_limit)
};

// Calls `callback` once, after returning. The error is kResourceExhausted if workers refused
// because of their load, kUnavailable if none was eligible or answered, or that of a failed
// creation.
void place_replica(WorkerContext& context, WorkerDirectory& directory, ReplicaDescription replica,
                   StandbyRequest constraints, Callback<Result<ReplicaEndpoint>> callback);

}  // namespace tickwire
