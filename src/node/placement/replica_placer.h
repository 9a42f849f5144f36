// Finds a worker for a new replica, without a master and without the store: orders the workers of
// the cached NodeList by their reported load, probes the first few, and asks the one with the
// lowest score, which admits or refuses by its own load.
#pragma once

#include "node/placement/placement_calls.h"

namespace tickwire {

struct StandbyRequest;

struct PrimaryRequest {
  MatchSpec spec;
  std::uint64_t spec_hash = 0;
  // Used only if no other machine takes the match.
  std::vector<std::string> excluded_machines{};
  // Called while the creation waits for the game to load. Returns false to end the placement.
  std::function<bool()> handle_load_progress{};
  std::string preferred_node{};  // Its workers are probed first, and alone.
};

struct PlacementResult {
  enum class Outcome : std::uint8_t {
    kHosted,
    // No worker creates the match. `status` is kResourceExhausted if workers refused because of
    // their load, kUnavailable if none was eligible or answered, or that of a failed creation.
    kRefused,
    kUnknownBuild,  // No listed node hosts the build. `status` names those that run.
    // `replica.worker` has not answered, or is still loading. It may still create the match.
    kUnknown,
    kRegistering,  // `replica.worker` may create the match as soon as the store confirms its id.
  };

  Outcome outcome = Outcome::kRefused;
  Status status{};
  ReplicaEndpoint replica{};
  std::optional<MatchRecord> record{};  // With kHosted, for a primary with a generated id.
};

class ReplicaPlacer {
 public:
  // One per thread. `context` must outlive the placer.
  explicit ReplicaPlacer(ServiceContext& context) : context_(context) {}

  // Both call `callback` once, after returning. A placement that finds no worker requests a refresh
  // of the list, for the next attempt.
  void place_primary(PrimaryRequest request, Callback<PlacementResult> callback);
  // Calls `record_machine_failure` for each of `request.excluded_machines`.
  void place_standby(const MatchSpec& spec, const StandbyRequest& request,
                     Callback<Result<ReplicaEndpoint>> callback);

  // For some seconds, this thread's placements use `machine` only if no other takes the replica.
  void record_machine_failure(const std::string& machine);
  [[nodiscard]] bool has_machine_failed(const std::string& machine) const;

 private:
  class Placement;

  ServiceContext& context_;
  std::map<std::string, TimePoint> failure_expiry_times_;  // By machine.
};

}  // namespace tickwire
