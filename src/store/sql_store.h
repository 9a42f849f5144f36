// The store's requests, as SQL that both PostgreSQL and SQLite run.
#pragma once

#include "store/sql_connection.h"
#include "store/store.h"

namespace tickwire {

// Runs `request` in one transaction. Requires `create_store_schema`.
Result<StoreResponse> execute_sql_request(SqlConnection& connection,
                                          const std::string& cluster_name,
                                          const StoreRequest& request);

}  // namespace tickwire
