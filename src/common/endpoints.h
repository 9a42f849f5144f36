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
  // Where clients of the other IP family reach the worker.
  std::optional<Address> alternate_client_address;

  TICKWIRE_FIELDS(id, peer_address, client_address, node, machine, zone, alternate_client_address)
  bool operator==(const WorkerEndpoint&) const = default;
};

struct ReplicaEndpoint {
  ReplicaId id = 0;
  WorkerEndpoint worker;

  TICKWIRE_FIELDS(id, worker)
  bool operator==(const ReplicaEndpoint&) const = default;
};

}  // namespace tickwire
