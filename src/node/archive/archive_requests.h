// Answers the backend's requests about a finished match, on any worker.
#pragma once

#include "node/services/worker_context.h"
#include "replication/store/stored_config.h"

namespace tickwire {

// True for a ReadEventsRequest, GetResultRequest or AcknowledgeResultRequest.
[[nodiscard]] bool is_archive_request(const ControlRequest& request);

// Makes one attempt at such a request.
// kUnavailable asks for another attempt with a fresh record; successive attempts use other holders.
void serve_archive_request(WorkerContext& context, const ControlRequest& request,
                           const StoredConfig& stored, std::size_t attempt_index,
                           const Callback<ControlResponse>& respond);

}  // namespace tickwire
