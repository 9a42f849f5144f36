// Compares what the backend gets after a simulated run with what the players have received.
#pragma once

#include "scenario/runner/run_record.h"
#include "scenario/simulation/simulated_cluster.h"

namespace tickwire {

// Undoes every fault, and ends the matches whose records are still running. Describes each primary
// that outlives its match's record, and each match whose result lacks a delivered event.
// If `allows_data_loss`, a result may lack events as long as it says so.
[[nodiscard]] std::vector<std::string> check_results(SimulatedCluster& cluster,
                                                     const ClusterSection& section,
                                                     const PlayerRecord& players,
                                                     bool allows_data_loss);

}  // namespace tickwire
