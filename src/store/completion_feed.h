// The store's feed of finished and unresolved matches. See journal/completion-feed.md.
//
// A match has at most one entry, which moves to the end of the feed whenever its result changes.
#pragma once

#include "store/match_row.h"

namespace tickwire {

// Call with the match's id locked. `previous` is null for a new row.
void update_completion(SqlTransaction& transaction, const ClusterRow& cluster,
                       const MatchRow* previous, const MatchRow& row);

FeedHead read_feed_head(SqlTransaction& transaction, const ClusterRow& cluster);
StoredCompletions read_completions(SqlTransaction& transaction, const ClusterRow& cluster,
                                   const StoreReadCompletions& request);

// Invalidates up to `limit` cursors from before `watermark`. Returns true if more may remain.
bool prune_feed_heads(SqlTransaction& transaction, WallTime watermark, std::size_t limit);

}  // namespace tickwire
