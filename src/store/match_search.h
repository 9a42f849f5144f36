// The filtered list of matches, and the search keys that it reads. See journal/match-filters.md.
#pragma once

#include "store/match_row.h"

namespace tickwire {

// Call with the match's id locked. `previous` is null for a new row, and `row` for a deleted one.
void update_search_keys(SqlTransaction& transaction, const MatchRow* previous, const MatchRow* row);

StoredMatches search_matches(SqlTransaction& transaction, const StoreListMatches& request);

}  // namespace tickwire
