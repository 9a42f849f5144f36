#pragma once

#include "store/match_row.h"

namespace tickwire {

// Deletes the rows of up to `limit` ids that were acknowledged before `watermark`, and raises the
// prune watermark to it.
PruneProgress prune_matches(SqlTransaction& transaction, WallTime watermark, std::size_t limit);

}  // namespace tickwire
