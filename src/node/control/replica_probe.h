#pragma once

#include "node/services/rpc.h"

namespace tickwire {

// Asks a worker whether it hosts the replica, and the match is running there.
struct FindReplicaRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kFindReplica;
  using Response = bool;
  ReplicaId replica_id = 0;
  TICKWIRE_FIELDS(replica_id)
};

}  // namespace tickwire
