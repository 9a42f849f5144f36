// Passes a chosen id from an attempt to create a match to the match that has run.
#pragma once

#include "store/match_row.h"

namespace tickwire {

// After the store has lost a row, a delayed registration of an abandoned attempt can take the id.
// Outcome recovery then aborts that attempt at its first record, and no replica has a copy of it.
[[nodiscard]] bool may_be_abandoned_attempt(const StoredMatch& match);

// If such an attempt owns `match_id`, and another match has that id, makes that match the owner.
// Requires the lock of `match_id`, and invalidates the ordinals of its rows.
void transfer_id_from_abandoned_attempt(SqlTransaction& transaction, const std::string& match_id);

}  // namespace tickwire
