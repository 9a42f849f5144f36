// Pages through the matches and the workers of the cluster.
#pragma once

#include "node/services/worker_context.h"

namespace tickwire {

// Each makes one attempt and calls `callback` once, after returning.
void list_matches(WorkerContext& context, const ListMatchesRequest& request,
                  const Callback<ControlResponse>& callback);
void list_workers(WorkerContext& context, const ListWorkersRequest& request,
                  const Callback<ControlResponse>& callback);

}  // namespace tickwire
