// Whether a worker takes new matches, and why not, for `status` and for a failed creation.
#pragma once

#include "node/services/worker_context.h"

namespace tickwire {

struct GetHealthRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kGetHealth;
  using Response = WorkerHealth;
};

// `get_health` need not consider WorkerOptions::get_unready_reason.
void serve_health_requests(WorkerContext& context, std::function<WorkerHealth()> get_health);

// Each calls `callback` once, after returning. The reason is empty if the worker has none or does
// not answer.
void fetch_worker_health(WorkerContext& context, const WorkerEndpoint& worker,
                         Callback<std::optional<WorkerHealth>> callback);
void fetch_unready_reason(WorkerContext& context, const WorkerEndpoint& worker,
                          Callback<std::string> callback);

}  // namespace tickwire
