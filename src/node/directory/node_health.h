// Whether the workers of a node take new matches, and why not.
#pragma once

#include "node/services/control.h"
#include "node/services/node_list.h"
#include "node/services/service_context.h"

namespace tickwire {

// `context` is the control plane's. `is_ready` need not consider WorkerOptions::get_unready_reason.
void serve_health_requests(ServiceContext& context, std::function<bool()> is_ready);

// Calls `callback` once, after returning and within 1 s, with one entry per worker of `node`.
void fetch_worker_statuses(ServiceContext& context, const NodeRecord& node,
                           Callback<std::vector<WorkerStatus>> callback);

}  // namespace tickwire
