// Limits an acknowledgement to the copy that the backend was served. A more complete copy that is
// listed between its read and its acknowledgement is then not deleted.
#pragma once

#include "node/services/control.h"
#include "node/services/worker_context.h"
#include "replication/store/stored_config.h"

namespace tickwire {

// If all members of an aborted match have listed their copies, a read of the best one writes
// nothing. So each write that changes the listings must pass its record through this function.
// Returns `next`, with the range that may have been served under `previous` if `next` no longer
// implies it.
[[nodiscard]] MatchConfig preserve_implied_range(const MatchConfig& previous,
                                                 const MatchConfig& next);

// True if the next read of a result must set `served_result_range`, because the match was aborted
// and its events could later be read from a shorter copy. False while the store refuses writes, so
// that the result stays readable.
[[nodiscard]] bool must_record_result(const WorkerContext& context, const MatchConfig& config);

// `response` was read from a copy with `range`, which is empty if no copy is listed. Passes it to
// `respond` once `acknowledged_range` in the record accounts for it, or passes kUnavailable if the
// store does not confirm that.
void record_served_range(WorkerContext& context, const std::string& match_id,
                         const StoredConfig& stored, const CopyRange& range,
                         ControlResponse response, const Callback<ControlResponse>& respond);

}  // namespace tickwire
