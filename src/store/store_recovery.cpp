#include "store/store_recovery.h"

#include "store/completion_feed.h"

namespace tickwire {
namespace {

// The next flush completes `check`. One statement reads both rows, because a heartbeat changes
// both.
void enqueue_heartbeat_check(SqlTransaction& transaction, const ClusterRow& cluster,
                             const ConfirmedHeartbeat& heartbeat, HeartbeatCheck& check) {
  if (heartbeat.time == WallTime() || heartbeat.time <= cluster.now - kNodeRetention) {
    check = {cluster.is_recovering};
    return;
  }
  transaction.enqueue_query<bool, WallTime, WallTime, WallTime, std::uint64_t, bool>(
      R"(SELECT is_recovering, recovery_time, coalesce(heartbeat_time, 0),
                coalesce(reconciliation_time, 0), coalesce(run_id, 0), coalesce(is_deregistered, 0)
         FROM tickwire_cluster LEFT JOIN tickwire_nodes ON node = $1)",
      SqlTransaction::convert_parameters(heartbeat.node),
      [&](bool is_recovering, WallTime recovery_time, WallTime heartbeat_time,
          WallTime reconciliation_time, std::uint64_t run_id, bool is_deregistered) {
        const bool ignores_heartbeats = is_deregistered && run_id == heartbeat.run_id;
        const bool has_reconciled =
            heartbeat.time < recovery_time && recovery_time < reconciliation_time;
        check = {is_recovering,
                 heartbeat_time < heartbeat.time && !ignores_heartbeats && !has_reconciled};
      });
}

HeartbeatCheck check_heartbeat(SqlTransaction& transaction, const ClusterRow& cluster,
                               const ConfirmedHeartbeat& heartbeat) {
  HeartbeatCheck check;
  enqueue_heartbeat_check(transaction, cluster, heartbeat, check);
  transaction.flush();
  return check;
}

// Also updates `cluster`.
StoreState read_mode(SqlTransaction& transaction, ClusterRow& cluster) {
  StoreState state{.prune_watermark = cluster.prune_watermark, .store_id = cluster.store_id};
  for (const auto& [mode, time] : transaction.execute<int, WallTime>(
           "SELECT is_recovering, recovery_time FROM tickwire_cluster")) {
    state.is_recovering = cluster.is_recovering = mode != kNoRecovery;
    state.recovery_time = cluster.recovery_time = time;
    state.is_recovery_automatic = cluster.is_recovery_automatic = mode == kAutomaticRecovery;
  }
  return state;
}

// What a pass stores as its time, given the start of the last mode that it has seen. The current
// time would also count for a mode whose transaction has not committed yet. An older node stores
// the start of its pass.
WallTime get_recovery_pass_time(WallTime recovery_time) { return recovery_time + 1us; }

void add_nodes(SqlTransaction& transaction, StoreState& state) {
  for (auto& [node, time] : transaction.execute<std::string, WallTime>(
           R"(SELECT node, reconciliation_time FROM tickwire_nodes WHERE is_deregistered = 0
              ORDER BY node)")) {
    const bool is_reconciled = time > state.recovery_time;
    (is_reconciled ? state.reconciled_nodes : state.unreconciled_nodes).push_back(std::move(node));
  }
}

}  // namespace

ReconciliationCheck::ReconciliationCheck(SqlTransaction& transaction, const ClusterRow& cluster,
                                         const ConfirmedHeartbeat& heartbeat)
    : cluster_(cluster) {
  enqueue_heartbeat_check(transaction, cluster, heartbeat, heartbeat_check_);
  if (cluster.hides_unresolved_matches()) {
    transaction.enqueue_query<std::string, WallTime>(
        "SELECT node, reconciliation_time FROM tickwire_nodes WHERE is_deregistered = 0", {},
        [this](std::string node, WallTime time) {
          nodes_.emplace(std::move(node), time > cluster_.recovery_time);
        });
  }
}

bool ReconciliationCheck::awaits_reconciliation(const StoredMatch& match) const {
  if (match.is_acknowledged) {
    return false;
  }
  if (!cluster_.is_recovering) {
    return heartbeat_check_.is_recovering || heartbeat_check_.is_lost;
  }
  bool has_registered_holder = false;
  for (const ReplicaEndpoint& replica : list_replicas(match.record)) {
    if (const auto node = nodes_.find(replica.worker.node); node != nodes_.end()) {
      if (node->second) {
        return false;
      }
      has_registered_holder = true;
    }
  }
  return has_registered_holder;
}

bool may_lack_rows(SqlTransaction& transaction, const ClusterRow& cluster,
                   const ConfirmedHeartbeat& heartbeat) {
  const HeartbeatCheck check = check_heartbeat(transaction, cluster, heartbeat);
  return cluster.is_recovering || cluster.is_unverified || check.is_recovering || check.is_lost;
}

bool has_lost_heartbeat(SqlTransaction& transaction, const ClusterRow& cluster,
                        const ConfirmedHeartbeat& heartbeat) {
  return check_heartbeat(transaction, cluster, heartbeat).is_lost;
}

void start_automatic_recovery(SqlTransaction& transaction, ClusterRow& cluster,
                              WallTime lost_commit_time) {
  transaction.enqueue(R"(UPDATE tickwire_cluster SET is_recovering = $1, recovery_time = $2
                         WHERE is_recovering = 0 OR (is_recovering = $1 AND recovery_time < $3))",
                      kAutomaticRecovery, cluster.now, lost_commit_time);
  read_mode(transaction, cluster);
}

StoreState read_store_state(SqlTransaction& transaction, ClusterRow& cluster) {
  StoreState state = read_mode(transaction, cluster);
  add_nodes(transaction, state);
  return state;
}

StoreState finish_reconciliation(SqlTransaction& transaction, ClusterRow& cluster,
                                 const StoreFinishReconciliation& request) {
  if (request.recovery_time == (cluster.is_recovering ? cluster.recovery_time : WallTime())) {
    // A mode that another transaction starts meanwhile must not count this pass. Outside the mode,
    // the pass may be of the previous database until the node has checked its heartbeat here.
    transaction.enqueue(R"(UPDATE tickwire_nodes SET reconciliation_time = $2
                           WHERE node = $1 AND heartbeat_time >= $3)",
                        request.node, get_recovery_pass_time(cluster.recovery_time),
                        cluster.is_recovering ? WallTime() : cluster.recovery_time);
  }
  if (!cluster.is_recovering) {
    return {.prune_watermark = cluster.prune_watermark,
            .store_id = cluster.store_id,
            .recovery_time = cluster.recovery_time};
  }
  StoreState state = read_mode(transaction, cluster);
  if (state.is_recovery_automatic) {
    add_nodes(transaction, state);
  }
  return state;
}

StoreState set_recovery_mode(SqlTransaction& transaction, ClusterRow& cluster,
                             const StoreSetRecoveryMode& request) {
  if (cluster.is_recovering && !request.is_recovering) {
    repeat_unresolved_entries(transaction, cluster);
  }
  if (request.automatic_recovery_time) {
    transaction.enqueue(R"(UPDATE tickwire_cluster SET is_recovering = 0
                           WHERE is_recovering = $1 AND recovery_time = $2)",
                        kAutomaticRecovery, *request.automatic_recovery_time);
    return read_mode(transaction, cluster);
  }
  if (request.is_recovering) {
    transaction.enqueue("UPDATE tickwire_cluster SET is_recovering = $1, recovery_time = $2",
                        kManualRecovery, cluster.now);
  } else {
    transaction.enqueue("UPDATE tickwire_cluster SET is_recovering = 0");
  }
  return read_store_state(transaction, cluster);
}

}  // namespace tickwire
