// Plays a scenario on real processes: PostgreSQL, nodes and bots on this machine.
#pragma once

#include <filesystem>

#include "local_cluster/local_cluster.h"
#include "scenario/check/checker.h"
#include "scenario/runner/real_time_host.h"

namespace tickwire {

struct ProcessRunOptions {
  // Keeps the cluster's journals and logs. If empty, they go to a temporary directory.
  std::filesystem::path cluster_directory{};
  std::filesystem::path node_executable{};  // If empty, the running program.
  std::vector<std::string> node_arguments{};
  ClientNetwork client_network = ClientNetwork::kLoopback;
  RunObserver observer{};
};

struct CheckedRun {
  RunRecord record;
  CheckResult check_result;
  std::string game_output{};  // The first lines that the games of one node have printed.
};

// Fails with kInvalidArgument if the scenario needs the simulator or more cores than there are.
// With `pin_cores`, the calling thread is confined to the spare cores until the nodes have stopped.
Result<CheckedRun> run_scenario_on_processes(const Scenario& scenario,
                                             const Application& application,
                                             const ProcessRunOptions& options);

}  // namespace tickwire
