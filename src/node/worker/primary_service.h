// Answers the backend's requests for the matches that this worker leads, and issues tokens for
// those that it is taking over.
#pragma once

#include <optional>

#include "node/worker/match_table.h"

namespace tickwire {

struct ServeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kServeRequest;
  // Nullopt if this worker does not lead the match, and so has not applied the request.
  using Response = std::optional<ControlResponse>;
  ControlRequest request;
  TICKWIRE_FIELDS(request)
};

// True for a request that would have its effect again if it were sent twice.
inline bool is_command(const ControlRequest& request) {
  return std::holds_alternative<SendCommandRequest>(request) ||
         std::holds_alternative<KickPlayerRequest>(request);
}

void serve_primary_requests(WorkerContext& context, const WorkerDirectory& directory,
                            MatchTable& matches);

// Like a ServeRequest with a GetMatchRequest, but also sets MatchProgress::ready_standby_nodes.
// Requires a `worker` of 0.4.0 or later.
void fetch_match_status(Rpc& rpc, const WorkerEndpoint& worker, const std::string& match_id,
                        CallOptions options, Callback<Result<ServeRequest::Response>> callback);

}  // namespace tickwire
