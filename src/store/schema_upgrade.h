#pragma once

#include "store/store_schema.h"

namespace tickwire {

// Adds the completion feed and the search keys to a store of schema version 1, for all its rows.
void upgrade_schema_to_version_2(SqlTransaction& transaction, SqlDialect dialect);

}  // namespace tickwire
