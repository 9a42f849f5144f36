// Compares what the backend gets after a simulated run with what the players have received.
#pragma once

#include "scenario/runner/run_record.h"
#include "scenario/simulation/backend_check.h"

namespace tickwire {

// Undoes every fault, and ends the matches whose records are still running. Describes each primary
// that outlives its match's record, and each unacknowledged result that lacks a delivered event.
[[nodiscard]] std::vector<std::string> check_results(SimulatedCluster& cluster,
                                                     const ClusterSection& section,
                                                     const PlayerRecord& players,
                                                     const DataLosses& losses,
                                                     const BackendHistories& backend = {});

}  // namespace tickwire
