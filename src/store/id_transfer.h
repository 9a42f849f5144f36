// Changes which incarnation owns a chosen id.
#pragma once

#include "store/match_row.h"

namespace tickwire {

// After the store has lost a row, a delayed registration of an abandoned attempt can take the id.
// Outcome recovery then aborts that attempt at its first record, and no replica has a copy of it.
[[nodiscard]] bool may_be_abandoned_attempt(const StoredMatch& match);

// Passes the locked id of `rows` from such an attempt to another match, and from a match whose
// pruned row a restore has brought back to the one that reused the id. `rows` are all rows of the
// id, and stay in the order of their ordinals.
void transfer_id_to_successor(SqlTransaction& transaction, std::vector<MatchRow>& rows);

// The next incarnation, if there is one, then owns the id.
void delete_reservation(SqlTransaction& transaction, const StoreDeleteReservation& request);

}  // namespace tickwire
