// Serves the calls that go to a worker's replicas: the backend's requests, and reads of their logs.
#pragma once

#include "node/worker/match_table.h"

namespace tickwire {

void serve_primary_requests(WorkerContext& context, MatchTable& matches);

}  // namespace tickwire
