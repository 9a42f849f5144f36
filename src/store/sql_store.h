// The store's requests, as SQL that both PostgreSQL and SQLite run.
#pragma once

#include "store/store.h"
#include "store/store_schema.h"

namespace tickwire {

// Runs `request` in one transaction. Requires `create_store_schema`. If `identity.store_id` is 0,
// it receives the id of the store before the request has any effect.
Result<StoreResponse> execute_sql_request(SqlConnection& connection, StoreIdentity& identity,
                                          const StoreRequest& request);

}  // namespace tickwire
