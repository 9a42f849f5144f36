// Serves the result and the events of a finished or unresolved match from the store, and
// acknowledges them.
#pragma once

#include "node/requests/match_resolution.h"
#include "node/requests/operation.h"

namespace tickwire {

[[nodiscard]] MatchSummary summarize_row(const StoredMatch& row);
[[nodiscard]] MatchResult describe_result(const StoredMatch& row, const StoredResult& stored);

[[nodiscard]] bool is_result_request(const ControlRequest& request);

// Completes `operation`, or schedules `start_attempt` while the store lacks what `request` needs.
void serve_result_request(ServiceContext& context, const ControlRequest& request,
                          const ResolvedMatch& match, const OperationPointer& operation,
                          const std::function<void()>& start_attempt);

}  // namespace tickwire
