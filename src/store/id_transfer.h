// Passes a chosen id from an attempt to create a match to the match that has run.
#pragma once

#include "store/match_row.h"

namespace tickwire {

// After the store has lost a row, a delayed registration of an abandoned attempt can take the id.
// Outcome recovery then aborts that attempt at its first record, and no replica has a copy of it.
[[nodiscard]] bool may_be_abandoned_attempt(const StoredMatch& match);

// If such an attempt owns the locked id of `rows`, and another match has that id, makes that match
// the owner. `rows` are all rows of the id, and stay in the order of their ordinals.
void transfer_id_from_abandoned_attempt(SqlTransaction& transaction, std::vector<MatchRow>& rows);

}  // namespace tickwire
