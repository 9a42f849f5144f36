// Identifies workers and match replicas.
#pragma once

#include <string>

#include "common/serialization.h"

namespace tickwire {

// Random and nonzero, and held only in memory: a restarted process has new ones.
using WorkerId = std::uint64_t;
using ReplicaId = std::uint64_t;

// One worker thread of one run of a node.
struct WorkerEndpoint {
  WorkerId id = 0;
  Address peer_address;
  Address client_address;
  std::string node;
  std::string machine;
  std::string zone;

  TICKWIRE_FIELDS(id, peer_address, client_address, node, machine, zone)
  bool operator==(const WorkerEndpoint&) const = default;
};

struct ReplicaEndpoint {
  ReplicaId id = 0;
  WorkerEndpoint worker;

  TICKWIRE_FIELDS(id, worker)
  bool operator==(const ReplicaEndpoint&) const = default;
};

}  // namespace tickwire
