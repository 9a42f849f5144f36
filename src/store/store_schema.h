// The store's tables, and the row that identifies its cluster.
#pragma once

#include "common/time.h"
#include "store/sql_transaction.h"
#include "store/store_id_file.h"

namespace tickwire {

// Also covers the serialized forms of MatchConfig, ResultCopy and the event pages.
inline constexpr int kStoreSchemaVersion = 2;

struct StoreIdentity {
  std::string cluster_name;
  StoreId store_id = 0;
};

// In this time, every running node has reported its matches twice.
inline constexpr Duration kReportRepeatTime = 8s;

struct ClusterRow {
  WallTime now;  // The store's clock.
  bool is_recovering = false;
  WallTime recovery_time;  // When recovery mode last began.
  WallTime prune_watermark;
  StoreId store_id = 0;
  bool is_recovery_automatic = false;
  // The server has just started, and the nodes may not have checked it for lost commits yet.
  bool is_unverified = false;

  // True while an outcome may be among the rows that the nodes have yet to restore. The automatic
  // mode lasts longer only for nodes that are down, whose matches do count as unresolved.
  [[nodiscard]] bool hides_unresolved_matches() const {
    return is_recovering && (!is_recovery_automatic || now < recovery_time + kReportRepeatTime);
  }
};

// The values of tickwire_cluster.is_recovering.
inline constexpr int kNoRecovery = 0;
inline constexpr int kManualRecovery = 1;
inline constexpr int kAutomaticRecovery = 2;

// Fails the transaction with kUnavailable if the store has another identity or schema version.
ClusterRow read_cluster_row(SqlTransaction& transaction, const StoreIdentity& expected);

// A manual deletion takes no lock of an id, and starts recovery mode. So a transaction that misses
// a row must use the mode that it has read after that row. Flushes the enqueued statements.
[[nodiscard]] bool query_is_recovering(SqlTransaction& transaction);

// A new store gets `identity.store_id`, or `default_id` if that is 0. An initialized store is
// compared with `identity`.
Status create_store_schema(SqlConnection& connection, const StoreIdentity& identity,
                           StoreId default_id);

}  // namespace tickwire
