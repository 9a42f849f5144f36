// Reads the match records in the order of their ids, through short key ranges.
//
// etcd visits every key of a range, whatever the request's limit, and blocks all writes meanwhile.
// So a sample of the matches has a second key, a boundary, and no range extends past the next one.
// journal/record-sweep.md has the measurements.
#pragma once

#include "node/services/worker_context.h"

namespace tickwire {

// True for one id in 512.
[[nodiscard]] bool is_scan_boundary(std::string_view match_id);

// Call once the match's record exists. Makes one attempt: a missing boundary only lengthens a
// range.
void add_scan_boundary(WorkerContext& context, const std::string& match_id);

// Passes up to `limit` records after `after_match_id`, which may be empty, to `callback`; fewer
// only if no more follow. Deletes the boundaries that it finds without a record.
void scan_match_records(WorkerContext& context, const std::string& after_match_id,
                        std::size_t limit, StorePriority priority,
                        std::function<void(const StoreResponse&)> callback);

}  // namespace tickwire
