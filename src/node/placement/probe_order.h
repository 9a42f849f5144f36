// Chooses the workers that a placement probes, and their order, from the cached list.
#pragma once

#include <set>

#include "node/services/node_list.h"
#include "replication/replica_host.h"

namespace tickwire {

inline constexpr std::size_t kMaxProbeCount = 256;  // Per placement.

// Of a standby's zone, from best to worst. A match does not survive the loss of a zone that has its
// primary and a standby, but does survive that of both standbys.
enum class ZoneOverlap : std::uint8_t { kNone, kWithStandby, kWithPrimary };

struct PlacementConstraints : StandbyRequest {
  std::string build;
  std::set<std::string> failed_machines;  // Used only if no other machine takes the replica.
  std::string preferred_node{};

  [[nodiscard]] bool has_retained_machine(const std::string& machine) const;
  // Compares `zone` with those of the first `worker_count` retained workers.
  [[nodiscard]] ZoneOverlap get_zone_overlap(const std::string& zone,
                                             std::size_t worker_count) const;
  [[nodiscard]] bool is_node_excluded(const std::string& name) const;
};

struct ProbeTarget {
  const WorkerEndpoint* worker = nullptr;  // Owned by the NodeList.
  LoadLevel load{};
  bool has_machine_failed = false;
  ZoneOverlap zone_overlap = ZoneOverlap::kNone;
  bool is_preferred = false;  // Such targets come first.

  [[nodiscard]] bool is_reported_full() const { return load >= LoadLevel::kFull; }
};

// Returns up to kMaxProbeCount workers that `constraints` allow, in the order of their probes.
[[nodiscard]] std::vector<ProbeTarget> order_probe_targets(const NodeList& nodes,
                                                           const PlacementConstraints& constraints,
                                                           std::uint64_t seed);

}  // namespace tickwire
