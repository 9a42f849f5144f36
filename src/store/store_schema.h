// The store's tables, and the row that identifies its cluster.
#pragma once

#include "store/sql_transaction.h"

namespace tickwire {

// Also covers the serialized forms of MatchConfig, ResultCopy and the event pages.
inline constexpr int kStoreSchemaVersion = 1;

struct ClusterRow {
  WallTime now;  // The store's clock.
  bool is_recovering = false;
  WallTime recovery_time;  // When recovery mode last began.
  WallTime prune_watermark;
};

// Fails the transaction with kUnavailable if the store has another name or schema version.
ClusterRow read_cluster_row(SqlTransaction& transaction, const std::string& cluster_name);

// Changes nothing in a store that is initialized.
Status create_store_schema(SqlConnection& connection, const std::string& cluster_name);

}  // namespace tickwire
