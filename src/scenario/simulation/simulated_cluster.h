// Production nodes on a simulated network, disks and store, in one thread and on virtual time.
// The same options and the same calls give the same history.
//
//   SimulatedCluster cluster(game, {.seed = 7, .cluster = {.node_count = 4}});
//   const ControlResponse created = cluster.call_node(0, CreateMatchRequest{spec});
//   cluster.get_node(1).kill();
//   cluster.run_for(2s);
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "scenario/bots/player_group.h"
#include "scenario/simulation/simulated_node.h"

namespace tickwire {

class SimulatedCluster {
 public:
  // Runs until every node is ready. `game` must outlive the cluster.
  SimulatedCluster(const GameDefinition& game, const SimulatedClusterOptions& options);

  void set_observer(ClusterObserver observer) { environment_.observer = std::move(observer); }

  [[nodiscard]] TimePoint get_time() const { return environment_.queue.get_time(); }
  EventQueue& get_queue() { return environment_.queue; }
  void run_for(Duration duration);
  // Returns false if `is_done` does not hold within `timeout`.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);

  // The witness-only nodes are the last ones.
  [[nodiscard]] int get_node_count() const { return static_cast<int>(nodes_.size()); }
  SimulatedNode& get_node(int node_index) {
    return *nodes_.at(static_cast<std::size_t>(node_index));
  }
  // Requires the name of a node, as in WorkerEndpoint::node.
  SimulatedNode& find_node(std::string_view name);
  SimulatedStore& get_store() { return environment_.store; }
  InvariantMonitor& get_monitor() { return environment_.monitor; }
  // Returns the newest record that any voter of the match has adopted, or one of revision 0.
  [[nodiscard]] MatchRecord get_record(const std::string& match_id) const;
  // Applies to the datagrams that nodes send to each other from now on.
  void set_peer_path(const PathOptions& path) { environment_.peer_path = path; }

  // Sends a backend request to a node. The times in a MatchProgress are converted from the
  // primary's clock to the simulation's.
  void submit_request(int node_index, ControlRequest request, ControlCallback callback);
  // Runs the simulation until the response has arrived, or answers kUnavailable after 10 s.
  ControlResponse call_node(int node_index, ControlRequest request);

  // Returns a client's socket, with a new address. Destroy it before the cluster.
  std::unique_ptr<PlayerSocket> open_socket();
  // The same, with an address of the WebSocket gateway.
  std::unique_ptr<PlayerSocket> open_relay_socket();

  // Ends every process cleanly, and returns the disks for the Checker.
  std::vector<JournalSource> shut_down();

 private:
  SimulationEnvironment environment_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
  std::uint32_t socket_count_ = 0;
};

}  // namespace tickwire
