// A record from a backup can list members that have since been replaced. Their nodes have no copy
// to list, and so would stay in `missing_nodes`.
#pragma once

#include "journal/archive_file.h"
#include "node/services/worker_context.h"
#include "replication/store/stored_config.h"

namespace tickwire {

// If the copy with `summary` shows that `record` lacks a later member, adds each unreported node
// that has restarted and confirms that it has no copy to `unlisted_nodes`. Does not retry.
void unlist_former_members(WorkerContext& context, const ArchiveSummary& summary,
                           const StoredConfig& record);

}  // namespace tickwire
