// Compares what the backend gets after a simulated run with what the players have received.
#pragma once

#include "scenario/runner/run_record.h"
#include "scenario/simulation/simulated_cluster.h"

namespace tickwire {

// Undoes every fault, and ends the matches whose records are still running. Describes each primary
// that outlives its match's record, and each match whose result lacks a delivered event.
// The latter is skipped for the match ids for which `allows_data_loss` returns true.
[[nodiscard]] std::vector<std::string> check_results(
    SimulatedCluster& cluster, const ClusterSection& section, const PlayerRecord& players,
    const std::function<bool(const std::string&)>& allows_data_loss);

}  // namespace tickwire
