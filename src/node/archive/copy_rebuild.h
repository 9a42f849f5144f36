// Rebuilds a corrupt archive file that no other machine can replace.
#pragma once

#include "node/services/worker_context.h"

namespace tickwire {

// Passes true if the match has a copy on this node again. Passes false if it has no corrupt file,
// or if the file is not needed, as when `holder_count` other nodes have an intact copy. After an
// error, repeat the call: even after kDataLoss, another holder may return.
void rebuild_only_copy(WorkerContext& context, const std::string& match_id, int holder_count,
                       const Callback<Result<bool>>& callback);

}  // namespace tickwire
