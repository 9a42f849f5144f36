// Chooses the workers that a placement probes, and their order, from the cached list.
#pragma once

#include <set>

#include "node/services/node_list.h"
#include "replication/replica_host.h"

namespace tickwire {

inline constexpr std::size_t kMaxProbeCount = 256;  // Per placement.

struct PlacementConstraints : StandbyRequest {
  std::string build;
  std::set<std::string> failed_machines;  // Used only if no other machine takes the replica.

  // True if a retained worker has the same `domain`, its machine or zone, as `worker`.
  [[nodiscard]] bool shares_domain(const WorkerEndpoint& worker,
                                   std::string WorkerEndpoint::* domain) const;
  [[nodiscard]] bool is_node_excluded(const std::string& name) const;
};

struct ProbeTarget {
  const WorkerEndpoint* worker = nullptr;  // Owned by the NodeList.
  LoadLevel load{};
  bool has_machine_failed = false;
  bool shares_zone = false;

  [[nodiscard]] bool is_reported_full() const { return load >= LoadLevel::kFull; }
};

// Returns up to kMaxProbeCount workers that `constraints` allow, in the order of their probes.
[[nodiscard]] std::vector<ProbeTarget> order_probe_targets(const NodeList& nodes,
                                                           const PlacementConstraints& constraints,
                                                           std::uint64_t seed);

}  // namespace tickwire
