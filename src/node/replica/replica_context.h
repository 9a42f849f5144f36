// What the lifecycle stages of one hosted replica share.
#pragma once

#include "node/services/worker_context.h"
#include "replication/replica.h"

namespace tickwire {

struct ReplicaContext {
  [[nodiscard]] TimePoint get_now() const { return worker.get_now(); }

  void report_event(NodeEventKind kind, std::string detail,
                    std::vector<ReplicaId> replica_ids = {}) const {
    worker.io.report_event({kind, get_now(), spec.match_id, replica.get_term(),
                            replica.get_last_tick(), std::move(detail), std::move(replica_ids)});
  }

  WorkerContext& worker;
  ReplicaId id;
  const MatchSpec& spec;
  Replica& replica;
  // Call it last in a callback that has changed the replica. It may destroy the calling stage.
  std::function<void()> poll_replica;
};

}  // namespace tickwire
