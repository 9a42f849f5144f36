// What the nodes of one simulated cluster share.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "journal/journal_writer.h"
#include "node/directory/node_record_pool.h"
#include "node/services/node_event.h"
#include "node/worker/worker.h"
#include "scenario/scenario.h"
#include "scenario/simulation/batch_runner.h"
#include "scenario/simulation/cpu_costs.h"
#include "scenario/simulation/invariant_monitor.h"
#include "scenario/simulation/simulated_network.h"
#include "scenario/simulation/simulated_store.h"
#include "tickwire/game.h"
#include "transport/keyring.h"

namespace tickwire {

struct SimulatedClusterOptions {
  std::uint64_t seed = 1;
  ClusterSection cluster{};
  SimulationSection simulation{};
  Duration extra_tick_cost{};
  CpuCosts costs{};
  // If not 0, this many threads run the workers, in windows of up to 0.5 ms. Datagrams between
  // workers keep their times; other input and output may be late by a window. It is 0 for small
  // clusters, where it gains nothing (journal/fleet-simulation.md).
  std::size_t batch_thread_count = 0;
  Duration outbox_retention = WorkerOptions().outbox_retention;
  JournalOptions journal{};
  // For a cluster of one node.
  bool is_standalone = false;
  Duration game_tick_timeout = WorkerOptions().game_tick_timeout;
  std::vector<int> zone_indexes{};  // By node. If it is empty, `cluster` assigns the zones.
};

// Callbacks run from the event queue, never from within a worker, so they may call the cluster.
// Times are the simulation's, not a machine's.
struct ClusterObserver {
  std::function<void(int node_index, const NodeEvent& event)> handle_event{};
  std::function<void(int node_index)> handle_restart{};
  // The exception: it is called from within a worker.
  std::function<void(Duration delay)> record_tick_start_delay{};
};

struct SimulationEnvironment {
  SimulationEnvironment(const GameDefinition& game_definition,
                        const SimulatedClusterOptions& cluster_options);

  const GameDefinition& game;
  SimulatedClusterOptions options;
  ClusterObserver observer;
  InvariantMonitor monitor;
  Random random;
  EventQueue queue;
  SimulatedNetwork network;
  SimulatedStore store;
  NodeRecordPool node_records;
  std::shared_ptr<const Keyring> keyring;
  PathOptions peer_path;
  // Between a node and a player's link model: loopback, as in `scenario run`.
  PathOptions client_path{.delay = 10us};
  std::optional<BatchRunner> batch_runner;
};

}  // namespace tickwire
