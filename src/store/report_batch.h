// Applies many matches' reports or uploads in one transaction. journal/store-locks.md has the
// reasons for what such a transaction waits for.
#pragma once

#include "store/match_row.h"

namespace tickwire {

// Returns one receipt for each report. Most reports change at most the time at which their
// match was live. Those share two statements, and their rows are locked only during the commit.
std::vector<MatchReceipt> apply_reports(SqlTransaction& transaction, const ClusterRow& cluster,
                                        const StoreReportMatches& request);

std::vector<MatchReceipt> apply_uploads(SqlTransaction& transaction, const ClusterRow& cluster,
                                        std::span<const StoreUploadCopy> uploads);

}  // namespace tickwire
