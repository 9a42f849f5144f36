// One node: a process with its workers and control plane, which can die and restart, and a disk,
// which remains.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "scenario/check/checker.h"
#include "scenario/simulation/simulated_control_plane.h"
#include "scenario/simulation/simulated_worker.h"

namespace tickwire {

class SimulatedNode {
 public:
  // Starts the process.
  SimulatedNode(SimulationEnvironment& environment, int node_index, MachineClock clock);

  // Returns WorkerEndpoint::node.
  [[nodiscard]] static std::string make_name(int node_index);
  [[nodiscard]] const MachineClock& get_clock() const { return process_.clock; }
  [[nodiscard]] bool is_running() const { return !workers_.empty(); }
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] bool has_worker(WorkerId id) const;  // In this run of the process.
  // Both require a running node.
  [[nodiscard]] ControlPlaneStats get_control_plane_stats() const;
  [[nodiscard]] WorkerStats get_worker_stats(std::size_t worker_index = 0) const;
  // Over all runs of the process.
  [[nodiscard]] std::uint64_t get_empty_baseline_count() const;
  [[nodiscard]] MemoryFileSystem& get_disk() const { return *disk_; }
  // Appends the disk, and the disks that `wipe_disk` and `restore_stale_disk` have replaced.
  void collect_journals(std::vector<JournalSource>& sources) const;

  // The HTTP API: it stays reachable under every condition but a pause.
  void submit_control_request(ControlRequest request, ControlCallback callback);
  void post_to_workers(const SimulatedWorker::Message& message);
  void post_to_control_plane(SimulatedControlPlane::Message message);
  void set_conditions(const NodeConditions& conditions);
  // From now on, this node's datagrams to `destination` are lost.
  void block_output_to(const SimulatedNode& destination);

  // These do nothing to a process that is not running.
  void kill();
  void kill_games();
  void stop_games();
  void set_keyring(const std::shared_ptr<const Keyring>& keyring);
  void start_cordon();
  void start_drain();
  // Ends the process without a drain, after its journal has reached the disk.
  void shut_down();

  // These kill the process first.
  void lose_power();
  void wipe_disk();
  void restore_stale_disk();

  // Starts the process: at once, or when the running one has exited.
  void restart();

 private:
  // The control plane has the index after the last worker's.
  [[nodiscard]] Address get_peer_address(int thread_index) const;
  [[nodiscard]] WorkerOptions make_thread_options(int thread_index);
  template <class Message>
  void post_to_all_threads(const Message& message);
  void deliver_local_message(std::size_t thread_index, LocalMessage message);
  void start_process();
  void handle_exit_request();
  void end_process();
  void replace_disk();

  SimulationEnvironment& environment_;
  WorkerEndpoint endpoint_;  // Without the parts that differ by worker.
  std::unique_ptr<MemoryFileSystem> disk_;
  std::vector<std::unique_ptr<MemoryFileSystem>> lost_disks_;
  ProcessContext process_;
  std::vector<std::unique_ptr<SimulatedWorker>> workers_;
  std::unique_ptr<SimulatedControlPlane> control_plane_;
  Timer exit_timer_;
  std::uint64_t earlier_empty_baseline_count_ = 0;
  bool is_restart_pending_ = false;
};

}  // namespace tickwire
