// Compares what the backend gets after a simulated run with what the players have received.
#pragma once

#include "scenario/runner/run_record.h"
#include "scenario/simulation/simulated_cluster.h"

namespace tickwire {

struct ResultCheckOptions {
  bool allows_data_loss = false;  // A result may lack events, as long as it says so.
  // A match that has delivered no event may not exist: if its nodes have failed before they wrote a
  // tick, nothing tells it from a failed creation.
  bool were_all_keys_deleted = false;
};

// Undoes every fault, and ends the matches whose records are still running. Describes each primary
// that outlives its match's record, and each match whose result lacks a delivered event.
[[nodiscard]] std::vector<std::string> check_results(SimulatedCluster& cluster,
                                                     const ClusterSection& section,
                                                     const PlayerRecord& players,
                                                     const ResultCheckOptions& options);

}  // namespace tickwire
