#include <fmt/format.h>

#include "common/error.h"
#include "development_cli/commands.h"
#include "local_cluster/local_cluster.h"
#include "runtime/http/json_mapping.h"
#include "runtime/system/signals.h"

namespace tickwire {
namespace {

struct ClusterArguments {
  LocalClusterOptions options;
  std::string directory;
  bool prints_json = false;
};

void print_cluster_as_json(const LocalCluster& cluster) {
  Json nodes = Json::array();
  for (std::size_t index = 0; index < cluster.get_nodes().size(); ++index) {
    const LocalNode& node = cluster.get_nodes()[index];
    nodes.push_back({{"name", node.name},
                     {"api_url", node.api_url},
                     {"pid", cluster.get_node_pid(index)},
                     {"data_directory", node.data_directory},
                     {"log_file", node.log_file}});
  }
  fmt::print("{}\n", format_json({{"directory", cluster.get_directory()},
                                  {"key_directory", cluster.get_key_directory()},
                                  {"store_url", cluster.get_store_url()},
                                  {"nodes", nodes}}));
}

// Returns `text` as one word for a POSIX shell.
std::string quote_for_shell(const std::string& text) {
  return "'" + CLI::detail::find_and_replace(text, "'", R"('\'')") + "'";
}

void print_cluster_as_text(const LocalCluster& cluster) {
  fmt::print("The cluster is ready. Its keys, data and logs are in {}\n\n",
             cluster.get_directory().string());
  for (std::size_t index = 0; index < cluster.get_nodes().size(); ++index) {
    const LocalNode& node = cluster.get_nodes()[index];
    fmt::print("  {:<8} {}  pid {}\n", node.name, node.api_url, cluster.get_node_pid(index));
  }
  fmt::print("  {:<8} {}\n", "store", cluster.get_store_url());
  fmt::print(
      "\nIn another terminal:\n\n"
      "  export TICKWIRE_API_URL={0}\n"
      "  export TICKWIRE_KEY_DIRECTORY={1}\n"
      "  {2} match create match-1\n"
      "  {2} match token match-1 player-1\n"
      "  {2} status\n\n"
      "Ctrl-C stops the cluster.\n",
      cluster.get_nodes().front().api_url, quote_for_shell(cluster.get_key_directory()),
      quote_for_shell(program_invocation_name));
}

// A node that exits stays down, so that killing one shows a failover.
Status supervise_cluster(const LocalCluster& cluster, const SignalReceiver& signals) {
  std::vector<bool> is_running(cluster.get_nodes().size(), true);
  while (!signals.wait_for_signal(250ms)) {
    for (std::size_t index = 0; index < is_running.size(); ++index) {
      if (is_running[index] && !cluster.is_node_running(index)) {
        is_running[index] = false;
        const LocalNode& node = cluster.get_nodes()[index];
        fmt::print(stderr, "{} has exited; its log is {}\n", node.name, node.log_file.string());
      }
    }
    if (std::ranges::count(is_running, true) == 0) {
      return {StatusCode::kUnavailable, "every node has exited"};
    }
  }
  return {};
}

Status run_cluster(const ClusterArguments& arguments) {
  LocalClusterOptions options = arguments.options;
  options.directory = arguments.directory;
  if (options.first_api_port + options.node_count + options.witness_node_count > 65536) {
    return make_error(StatusCode::kInvalidArgument, "--api-port {} leaves no room for {} nodes",
                      options.first_api_port, options.node_count);
  }
  const SignalReceiver signals{SIGINT, SIGTERM, SIGHUP, SIGPIPE};
  const Result<std::unique_ptr<LocalCluster>> cluster = LocalCluster::start(options);
  TICKWIRE_RETURN_IF_ERROR(cluster);
  arguments.prints_json ? print_cluster_as_json(**cluster) : print_cluster_as_text(**cluster);
  std::fflush(stdout);
  Status status = supervise_cluster(**cluster, signals);
  (*cluster)->stop();
  return status;
}

}  // namespace

void add_cluster_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& command = command_line.add_command(
      command_line.get_group("cluster", "Run a cluster on this machine"), "up",
      "Generate keys, start a store and nodes on loopback, and run until Ctrl-C",
      [arguments] { return report_status(run_cluster(*arguments)); });
  LocalClusterOptions& options = arguments->options;
  command.add_option("--nodes", options.node_count, "Nodes; a match with two standbys needs 3")
      ->check(CLI::Range(1, 1000));
  command.add_option("--threads", options.threads_per_node, "Worker threads per node")
      ->check(CLI::Range(1, 256));
  command.add_option("--nodes-per-machine", options.nodes_per_machine, "Nodes per machine id")
      ->check(CLI::Range(1, 1000));
  command
      .add_option("--zones", options.zone_count, "Zones, to which machines are assigned in turn")
      ->check(CLI::Range(1, 1000));
  command
      .add_option("--witness-nodes", options.witness_node_count,
                  "Further nodes that host only witnesses, in a zone of their own")
      ->check(CLI::Range(0, 1000));
  CLI::Option* const members =
      command
          .add_option("--store-members", options.store_member_count,
                      "PostgreSQL servers; with 0, the store is an SQLite file")
          ->check(CLI::IsMember({0, 1, 3}));
  command
      .add_flag("--store-tls", options.uses_store_tls,
                "Connect to PostgreSQL with TLS; needs `openssl`")
      ->needs(members);
  command.add_option("--api-port", options.first_api_port,
                     "The first node's HTTP port, which the others follow; 0 picks free ports");
  command.add_option(
      "--directory", arguments->directory,
      "Keep keys, data and logs here (default: a temporary directory, removed at exit)");
  command
      .add_option("--node-executable", options.executable,
                  "Run the nodes with this program, such as a production build (default: this one)")
      ->check(CLI::ExistingFile);
  command.add_flag("--enable-fault-injection", options.enable_fault_injection,
                   "For tests only: accept matches whose players can crash the game");
  command.add_flag("--json", arguments->prints_json, "When ready, print one line of JSON");
}

}  // namespace tickwire
