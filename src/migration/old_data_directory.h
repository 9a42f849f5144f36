#pragma once

#include "migration/migration.h"
#include "runtime/process/node_config.h"

namespace tickwire {

// Beside the journal directory. `replay` and `match export` still find it.
inline constexpr const char* kMigratedJournalName = "journal-migrated";

// Call this before a node starts, so that it never runs on the journal of release 0.4.0 or earlier.
// A standalone node's is imported and then renamed to kMigratedJournalName. For any other node the
// error names the upgrade step. Returns no value if there is no such journal.
Result<std::optional<MigrationSummary>> upgrade_data_directory(const NodeConfig& config);

}  // namespace tickwire
