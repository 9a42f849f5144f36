// Plays a scenario's matches and links against a cluster that someone else runs.
#pragma once

#include "scenario/runner/real_time_host.h"

namespace tickwire {

struct ExternalRunOptions {
  std::vector<std::string> api_urls;
  ApiClientOptions api;
  DirectorOptions director;      // The runner sets the match ids and the path delay.
  std::size_t thread_count = 0;  // 0: as many as the clients need, up to one per core.
  Address bind_address = Address::from_ipv4(0, 0);
  RunObserver observer;
};

// Skips the faults of nodes and of the store, and says so through the observer. Fails if no node
// answers.
Result<RunRecord> run_scenario_on_external_cluster(const Scenario& scenario,
                                                   const Application& application,
                                                   const ExternalRunOptions& options);

}  // namespace tickwire
