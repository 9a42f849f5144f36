// The store's tables, and the row that identifies its cluster.
#pragma once

#include "store/sql_transaction.h"
#include "store/store_id_file.h"

namespace tickwire {

// Also covers the serialized forms of MatchConfig, ResultCopy and the event pages.
inline constexpr int kStoreSchemaVersion = 1;

struct StoreIdentity {
  std::string cluster_name;
  StoreId store_id = 0;
};

struct ClusterRow {
  WallTime now;  // The store's clock.
  bool is_recovering = false;
  WallTime recovery_time;  // When recovery mode last began.
  WallTime prune_watermark;
  StoreId store_id = 0;
};

// Fails the transaction with kUnavailable if the store has another identity or schema version.
ClusterRow read_cluster_row(SqlTransaction& transaction, const StoreIdentity& expected);

// A new store gets `identity.store_id`, or `default_id` if that is 0. An initialized store is only
// compared with `identity`.
Status create_store_schema(SqlConnection& connection, const StoreIdentity& identity,
                           StoreId default_id);

}  // namespace tickwire
