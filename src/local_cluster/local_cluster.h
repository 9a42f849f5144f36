// A store and nodes as child processes on the loopback interface.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "local_cluster/fault_file.h"
#include "local_cluster/veth_network.h"
#include "runtime/http/api_client.h"
#include "runtime/process/worker_report.h"
#include "runtime/system/process_usage.h"

namespace tickwire {

class LocalPostgres;

enum class ClientNetwork : std::uint8_t {
  kLoopback,
  // A VethNetwork. The thread that starts the cluster is in the servers' namespace until it
  // destroys the cluster.
  kVeth,
  kVethWithAfXdp,
};

struct LocalClusterOptions {
  // Holds keys, data and logs. If empty, a temporary directory that the destructor removes.
  std::filesystem::path directory;
  // A program that calls run_command_line. If empty, the running one.
  std::filesystem::path executable;
  std::size_t node_count = 4;
  std::size_t threads_per_node = 1;
  std::size_t nodes_per_machine = 1;
  std::size_t zone_count = 1;
  // Further nodes that host only witnesses, each on its own machine, in a further zone.
  std::size_t witness_node_count = 0;
  std::size_t store_member_count = 0;  // PostgreSQL servers. With 0, the store is an SQLite file.
  // The nodes verify PostgreSQL's certificate, as with deploy/node.toml. The files are in the
  // subdirectory `tls`. Requires the `openssl` command.
  bool uses_store_tls = false;
  // Confines each node to `threads_per_node` cores of its own, and the store to the spare cores.
  // Fails unless the caller's affinity mask leaves at least one spare core.
  bool pin_cores = false;
  ClientNetwork client_network = ClientNetwork::kLoopback;
  // Enables `set_node_conditions`, `read_node_reports` and MatchSpec::allows_fault_injection.
  bool enable_fault_injection = false;
  std::uint16_t first_api_port = 0;  // Node N serves HTTP on this port plus N. 0 picks free ports.
  std::vector<std::string> node_arguments;  // Further flags for every `node` command.
};

// The same after a restart.
struct LocalNode {
  std::string name;  // WorkerEndpoint::node.
  std::string machine;
  std::string zone;
  std::string api_url;
  std::filesystem::path data_directory;  // May be emptied or replaced while the node is down.
  std::filesystem::path journal_directory;
  std::filesystem::path log_file;
};

// The children end with this object, and also when this process is killed. They are in process
// groups of their own, so Ctrl-C does not reach them. Not thread-safe. Only `start`, `add_node`,
// `wait_until_node_ready`, `find_store_leader` and `stop` block for more than a few milliseconds.
class LocalCluster {
 public:
  // Generates keys, and returns when every node is ready.
  static Result<std::unique_ptr<LocalCluster>> start(const LocalClusterOptions& options);
  ~LocalCluster();

  [[nodiscard]] const std::vector<LocalNode>& get_nodes() const;
  [[nodiscard]] const std::filesystem::path& get_directory() const;
  [[nodiscard]] std::filesystem::path get_key_directory() const;
  [[nodiscard]] ApiClientOptions get_api_client_options() const;
  [[nodiscard]] std::string get_store_url() const;
  // The cores of the caller's affinity mask to which no node is pinned.
  [[nodiscard]] const std::vector<int>& get_spare_cores() const;
  // The network namespace from which players reach the nodes. Null with kLoopback.
  [[nodiscard]] const FileDescriptor* get_player_namespace() const;

  // SIGKILL (returns when the process is gone), SIGSTOP, SIGCONT, or SIGTERM to drain. Does nothing
  // if the node is not running.
  void signal_node(std::size_t node_index, int signal_number);
  [[nodiscard]] pid_t get_node_pid(std::size_t node_index) const;
  [[nodiscard]] bool is_node_running(std::size_t node_index) const;
  // Absent while the node is running.
  [[nodiscard]] std::optional<int> get_node_exit_status(std::size_t node_index) const;
  // Kills the node if it is still running, and starts it again. Does not wait until it is ready.
  Status restart_node(std::size_t node_index);
  // Starts one more node, of `executable`, and waits until it is ready.
  Status add_node(const std::filesystem::path& executable);
  Status wait_until_node_ready(std::size_t node_index);
  // Takes effect at once, and stays in effect across restarts.
  void set_node_conditions(std::size_t node_index, const NodeConditions& faults);
  // Returns the reports that the node's workers have written since the previous call, also those of
  // a killed process. Cheap enough to call every millisecond.
  std::vector<WorkerReport> read_node_reports(std::size_t node_index);

  // These four require PostgreSQL. The first returns the index of its primary. Takes a few
  // milliseconds, or 200 ms if a member is paused.
  Result<std::size_t> find_store_leader();
  void signal_store_member(std::size_t member_index, int signal_number);
  Status restart_store_member(std::size_t member_index);
  [[nodiscard]] LocalPostgres& get_postgres() const;

  // Sums over all nodes, or all members. CPU time includes the processes that have exited, and
  // the kernel threads that receive on veth links.
  [[nodiscard]] ProcessUsage get_node_usage() const;
  [[nodiscard]] ProcessUsage get_store_usage() const;

  // Ends every node without a drain, after it has flushed its journal and reports, and then the
  // store. The files stay until the destructor runs.
  void stop();

 private:
  struct State;
  explicit LocalCluster(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace tickwire
