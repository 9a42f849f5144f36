// Answers the backend's requests about a finished match, on any worker.
#pragma once

#include "node/services/worker_context.h"
#include "replication/store/stored_config.h"

namespace tickwire {

// True for a ReadEventsRequest, GetResultRequest or AcknowledgeResultRequest.
[[nodiscard]] bool is_archive_request(const ControlRequest& request);

// Makes one attempt at such a request, whose caller waits until `deadline`.
// kUnavailable asks for another attempt with a fresh record; successive attempts use other holders.
void serve_archive_request(WorkerContext& context, const ControlRequest& request,
                           const StoredConfig& stored, std::size_t attempt_index,
                           TimePoint deadline, const Callback<ControlResponse>& respond);

// Passes kDataLoss if this is a standalone node whose copy of the match is corrupt and cannot be
// rebuilt, kUnavailable until the rebuild has shown that, and otherwise `error`. In a cluster,
// another node may have an intact copy.
void check_for_lost_copy(WorkerContext& context, const std::string& match_id, const Status& error,
                         const Callback<Status>& callback);

}  // namespace tickwire
