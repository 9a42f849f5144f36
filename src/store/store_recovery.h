// Recovery mode, in which the store may lack rows that the nodes have yet to report again.
#pragma once

#include <map>

#include "store/store.h"
#include "store/store_schema.h"

namespace tickwire {

inline constexpr Duration kNodeRetention = 24h;

struct HeartbeatCheck {
  bool is_recovering = false;
  bool is_lost = false;
};

// After a restore, only the nodes of a result's replicas may have its acknowledgement or its
// events. While the store hides unresolved matches, it withholds an unacknowledged result until one
// of those nodes has reconciled, if any is registered. If it has lost the caller's `heartbeat` and
// is not in recovery mode yet, it withholds every such result.
class ReconciliationCheck {
 public:
  // Takes no round trip. Construct it before the query of the rows, whose flush completes it.
  ReconciliationCheck(SqlTransaction& transaction, const ClusterRow& cluster,
                      const ConfirmedHeartbeat& heartbeat);
  ReconciliationCheck(const ReconciliationCheck&) = delete;
  ReconciliationCheck& operator=(const ReconciliationCheck&) = delete;

  [[nodiscard]] bool awaits_reconciliation(const StoredMatch& match) const;

 private:
  const ClusterRow& cluster_;
  HeartbeatCheck heartbeat_check_;
  std::map<std::string, bool> nodes_;  // True for those that have reconciled.
};

// True in recovery mode, with `cluster.is_unverified`, and if the store has lost `heartbeat`.
bool may_lack_rows(SqlTransaction& transaction, const ClusterRow& cluster,
                   const ConfirmedHeartbeat& heartbeat);
// True if the store lacks `heartbeat`, and its node has not reconciled in a recovery since.
bool has_lost_heartbeat(SqlTransaction& transaction, const ClusterRow& cluster,
                        const ConfirmedHeartbeat& heartbeat);
// Does nothing in a mode that an operator has started, or that began after `lost_commit_time`. Call
// it after the transaction's other writes, because it locks the cluster's row.
void start_automatic_recovery(SqlTransaction& transaction, ClusterRow& cluster,
                              WallTime lost_commit_time = {});

StoreState read_store_state(SqlTransaction& transaction, ClusterRow& cluster);
StoreState finish_reconciliation(SqlTransaction& transaction, ClusterRow& cluster,
                                 const StoreFinishReconciliation& request);
StoreState set_recovery_mode(SqlTransaction& transaction, ClusterRow& cluster,
                             const StoreSetRecoveryMode& request);

}  // namespace tickwire
