// The messages between a node's NodeDirectory and the DirectoryClients of its workers.
#pragma once

#include "node/services/node_list.h"
#include "node/services/worker_stats.h"

namespace tickwire {

// In seats times tick rate, which does not depend on the speed of a machine.
struct HostedTraffic {
  double as_primary = 0;
  double as_standby = 0;  // What the standbys would send if they were promoted.
  TICKWIRE_FIELDS(as_primary, as_standby)
  bool operator==(const HostedTraffic&) const = default;
};

struct WorkerLoadChanged {
  std::size_t worker_index = 0;
  LoadLevel load{};
  HostedTraffic traffic;
};

// About the other workers of the receiver's machine.
struct MachineTrafficChanged {
  HostedTraffic total_traffic;
  std::size_t worker_count = 0;
};

struct WorkerStatsQuery {
  std::uint64_t query_id = 0;
};

struct WorkerStatsReply {
  std::uint64_t query_id = 0;
  WorkerStats stats;
};

struct StoreAvailabilityChanged {
  bool is_available = false;
};

struct KeyCheckRequested {};

// Any thread of the node, including the control plane, may send this to the control plane if the
// list seems to lack a node. The refreshes are rate-limited.
struct NodeListRefreshRequested {
  std::string restarted_node{};  // If set, the list has workers of an earlier run of this node.
};

}  // namespace tickwire
