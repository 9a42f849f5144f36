// The store's feed of finished and unresolved matches. See journal/completion-feed.md.
//
// A match has at most one entry, which becomes pending whenever its result changes. A read appends
// the pending entries that are due to the end of the feed.
#pragma once

#include "store/match_row.h"

namespace tickwire {

// Marks a FeedCursor among the pending entries of a full store. No feed head has this index.
inline constexpr std::uint64_t kPendingHeadIndex = std::uint64_t{1} << 62;

// Call with the match's id locked. `previous` is null for a new row.
void update_completion(SqlTransaction& transaction, const ClusterRow& cluster,
                       const MatchRow* previous, const MatchRow& row);

FeedHead read_feed_head(SqlTransaction& transaction, const ClusterRow& cluster,
                        const StoreGetFeedHead& request);
StoredCompletions read_completions(SqlTransaction& transaction, const ClusterRow& cluster,
                                   const StoreReadCompletions& request);
// The same without a write, for a request without `includes_acknowledged`. The pending entries
// follow the others. A cursor among them makes `read_completions` restart, so none is skipped.
StoredCompletions read_completions_of_full_store(SqlTransaction& transaction,
                                                 const ClusterRow& cluster,
                                                 const StoreReadCompletions& request);

// Call at the end of recovery mode. In it, reads skip the unresolved matches, whose outcomes may be
// among the rows that the nodes have yet to restore.
void repeat_unresolved_entries(SqlTransaction& transaction, const ClusterRow& cluster);

// Invalidates up to `limit` cursors from before `watermark`. Returns true if more may remain.
bool prune_feed_heads(SqlTransaction& transaction, WallTime watermark, std::size_t limit);

}  // namespace tickwire
