#include "local_cluster/local_cluster.h"

#include <fmt/format.h>

#include <csignal>

#include "common/error.h"
#include "local_cluster/local_certificates.h"
#include "local_cluster/local_postgres.h"
#include "local_cluster/report_file_reader.h"
#include "runtime/http/api_codec.h"
#include "runtime/process/node_config.h"
#include "runtime/system/temporary_directory.h"

namespace tickwire {
namespace {

constexpr Duration kStopTimeout = 5s;
// A placement can miss a worker that registered less than this long ago.
constexpr Duration kWorkerDiscoveryTime = 50ms;

// What a test needs of a node that runs with fault injection.
struct NodeInstrumentation {
  std::filesystem::path report_path;
  std::unique_ptr<FaultFile> faults;
  std::optional<ReportFileReader> report_reader;
  std::vector<WorkerReport> unread_reports;

  void collect_reports() {
    if (report_reader) {
      std::ranges::move(report_reader->read_new_reports(), std::back_inserter(unread_reports));
    }
  }

  // Each run starts with an empty file, because a killed node may have left half a report.
  Status reset_report_file() {
    collect_reports();
    Result<ReportFileReader> reader = ReportFileReader::create(report_path);
    TICKWIRE_RETURN_IF_ERROR(reader);
    report_reader = std::move(*reader);
    return {};
  }
};

ProcessUsage sum_usage(const std::vector<RestartableProcess>& processes) {
  ProcessUsage usage;
  for (const RestartableProcess& process : processes) {
    usage += process.get_usage();
  }
  return usage;
}

}  // namespace

struct LocalCluster::State {
  Status prepare_directory();
  Status divide_cores();
  Status create_network();
  Status start_store();
  Status start_new_node(const std::filesystem::path& executable);
  Status start_node(std::size_t index);
  [[nodiscard]] std::vector<int> get_node_cores(std::size_t index) const;

  LocalClusterOptions options;
  std::unique_ptr<TemporaryDirectory> temporary_directory;
  std::unique_ptr<VethNetwork> veth;
  ApiCredentials credentials;
  std::vector<int> pinned_cores;
  std::vector<int> spare_cores;
  PortReservation ports;
  std::unique_ptr<LocalPostgres> postgres;
  std::string store_url;
  std::vector<LocalNode> nodes;
  std::vector<NodeInstrumentation> instrumentation;
  std::vector<RestartableProcess> processes;
  std::optional<HttpClient> http_client;  // Its thread must start in the servers' namespace.
};

Status LocalCluster::State::prepare_directory() {
  if (options.directory.empty()) {
    Result<std::unique_ptr<TemporaryDirectory>> directory = TemporaryDirectory::create();
    TICKWIRE_RETURN_IF_ERROR(directory);
    temporary_directory = std::move(*directory);
    options.directory = temporary_directory->get_path();
  }
  options.directory = std::filesystem::absolute(options.directory);
  // The old store names ports that this cluster does not have.
  if (std::error_code error; std::filesystem::exists(options.directory / "node-0", error)) {
    return make_error(StatusCode::kInvalidArgument,
                      "the directory {} holds an earlier cluster; remove it or name another",
                      options.directory.string());
  }
  TICKWIRE_RETURN_IF_ERROR(generate_key_directory_if_missing(options.directory / "keys"));
  Result<ApiCredentials> loaded = load_api_credentials(options.directory / "keys");
  TICKWIRE_RETURN_IF_ERROR(loaded);
  credentials = std::move(*loaded);
  return {};
}

Status LocalCluster::State::divide_cores() {
  spare_cores = get_allowed_cores();
  const std::size_t count = options.pin_cores ? options.node_count * options.threads_per_node : 0;
  if (count >= spare_cores.size()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "pin_cores needs {} cores for the nodes and 1 more, but {} are available",
                      count, spare_cores.size());
  }
  // A device with one queue usually interrupts the first or the last core, and the node there would
  // handle the disk's completions for every process of the machine.
  const auto first = spare_cores.begin() + 1;
  pinned_cores.assign(first, first + static_cast<std::ptrdiff_t>(count));
  spare_cores.erase(first, first + static_cast<std::ptrdiff_t>(count));
  return {};
}

Status LocalCluster::State::create_network() {
  if (options.client_network != ClientNetwork::kLoopback) {
    Result<std::unique_ptr<VethNetwork>> network =
        VethNetwork::create(options.directory / "veth.log");
    TICKWIRE_RETURN_IF_ERROR(network);
    veth = std::move(*network);
  }
  http_client.emplace();
  return {};
}

Status LocalCluster::State::start_store() {
  if (options.store_member_count == 0) {
    store_url = "sqlite:" + (options.directory / "store.sqlite").string();
    return initialize_store({.url = store_url});
  }
  LocalPostgresOptions store_options{options.directory, options.store_member_count, spare_cores};
  if (options.uses_store_tls) {
    const std::filesystem::path directory = options.directory / "tls";
    TICKWIRE_RETURN_IF_ERROR(create_local_certificate(directory, "store-ca", ""));
    TICKWIRE_RETURN_IF_ERROR(create_local_certificate(directory, "store", "store-ca"));
    store_options.tls = get_local_tls_files(directory, "store-ca", "store");
  }
  Result<std::unique_ptr<LocalPostgres>> started = LocalPostgres::start(store_options);
  TICKWIRE_RETURN_IF_ERROR(started);
  postgres = std::move(*started);
  store_url = postgres->get_url();
  return initialize_store(
      {.url = store_url, .requires_synchronous_standby = options.store_member_count > 1});
}

std::vector<int> LocalCluster::State::get_node_cores(std::size_t index) const {
  if (index * options.threads_per_node >= pinned_cores.size()) {
    return spare_cores;
  }
  const auto cores =
      std::span(pinned_cores).subspan(index * options.threads_per_node, options.threads_per_node);
  return {cores.begin(), cores.end()};
}

Status LocalCluster::State::start_new_node(const std::filesystem::path& executable) {
  const std::size_t index = nodes.size();
  const bool is_witness_only =
      index >= options.node_count && index < options.node_count + options.witness_node_count;
  const std::size_t machine_index = is_witness_only ? index : index / options.nodes_per_machine;
  const Result<std::uint16_t> port = ports.reserve_ports(2 + 2 * options.threads_per_node);
  TICKWIRE_RETURN_IF_ERROR(port);
  const std::size_t api_port = options.first_api_port == 0 ? *port : options.first_api_port + index;
  LocalNode node{.name = fmt::format("node-{}", index),
                 .machine = fmt::format("machine-{}", machine_index),
                 .zone = is_witness_only
                             ? "zone-witness"
                             : fmt::format("zone-{}", machine_index % options.zone_count),
                 .api_url = fmt::format("http://127.0.0.1:{}", api_port)};
  node.data_directory = options.directory / node.name;
  node.journal_directory = get_journal_directory(node.data_directory);
  node.log_file = options.directory / (node.name + ".log");
  const Result<VethLink> link =
      veth ? veth->add_link(options.threads_per_node, get_node_cores(index), spare_cores)
           : VethLink{"lo", "127.0.0.1"};
  TICKWIRE_RETURN_IF_ERROR(link);

  std::vector<std::string> arguments{
      executable, "node", "--name=" + node.name, "--machine=" + node.machine, "--zone=" + node.zone,
      "--data-directory=" + node.data_directory.string(),
      "--key-directory=" + (options.directory / "keys").string(),
      fmt::format("--threads={}", options.threads_per_node),
      fmt::format("--api-bind=127.0.0.1:{}", api_port),
      fmt::format("--client-bind={}:{}", link->ip, *port + 1),
      fmt::format("--peer-bind=127.0.0.1:{}", *port + 1 + options.threads_per_node),
      // The nodes share one disk, so a replica that moved for lack of space would gain none.
      "--journal-min-free-mib=1", "--store-url=" + store_url};
  if (options.client_network == ClientNetwork::kVethWithAfXdp) {
    arguments.push_back("--client-xdp-device=" + link->device);
  }
  if (options.store_member_count == 1) {
    arguments.emplace_back("--store-require-synchronous-standby=false");
  }
  if (is_witness_only) {
    arguments.emplace_back("--witness-only");
  }
  NodeInstrumentation instruments{.report_path = options.directory / (node.name + ".reports")};
  if (options.enable_fault_injection) {
    const std::filesystem::path fault_path = options.directory / (node.name + ".faults");
    Result<std::unique_ptr<FaultFile>> faults = FaultFile::open(fault_path);
    TICKWIRE_RETURN_IF_ERROR(faults);
    instruments.faults = std::move(*faults);
    arguments.insert(arguments.end(),
                     {"--enable-fault-injection", "--fault-file=" + fault_path.string(),
                      "--report-file=" + instruments.report_path.string()});
  }
  arguments.insert(arguments.end(), options.node_arguments.begin(), options.node_arguments.end());

  processes.emplace_back(ChildProcessOptions{arguments, node.log_file, get_node_cores(index)});
  instrumentation.push_back(std::move(instruments));
  nodes.push_back(std::move(node));
  return start_node(index);
}

Status LocalCluster::State::start_node(std::size_t index) {
  processes.at(index).send_signal(SIGKILL);
  if (options.enable_fault_injection) {
    TICKWIRE_RETURN_IF_ERROR(instrumentation[index].reset_report_file());
  }
  return processes[index].restart();
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::start(const LocalClusterOptions& options) {
  check(options.threads_per_node > 0 && options.nodes_per_machine > 0 && options.zone_count > 0,
        "a count in LocalClusterOptions is 0");
  raise_descriptor_limit();
  std::unique_ptr<LocalCluster> cluster(new LocalCluster(std::make_unique<State>()));
  State& state = *cluster->state_;
  state.options = options;
  TICKWIRE_RETURN_IF_ERROR(state.divide_cores());
  TICKWIRE_RETURN_IF_ERROR(state.prepare_directory());
  TICKWIRE_RETURN_IF_ERROR(state.create_network());
  TICKWIRE_RETURN_IF_ERROR(state.start_store());
  const std::filesystem::path executable = options.executable.empty()
                                               ? std::filesystem::read_symlink("/proc/self/exe")
                                               : options.executable;
  for (std::size_t index = 0; index < options.node_count + options.witness_node_count; ++index) {
    TICKWIRE_RETURN_IF_ERROR(state.start_new_node(executable));
  }
  for (std::size_t index = 0; index < state.nodes.size(); ++index) {
    TICKWIRE_RETURN_IF_ERROR(cluster->wait_until_node_ready(index));
  }
  std::this_thread::sleep_for(kWorkerDiscoveryTime);
  return cluster;
}

LocalCluster::LocalCluster(std::unique_ptr<State> state) : state_(std::move(state)) {}

LocalCluster::~LocalCluster() = default;

const std::vector<LocalNode>& LocalCluster::get_nodes() const { return state_->nodes; }

const std::filesystem::path& LocalCluster::get_directory() const {
  return state_->options.directory;
}

std::filesystem::path LocalCluster::get_key_directory() const { return get_directory() / "keys"; }

ApiClientOptions LocalCluster::get_api_client_options() const {
  return {.credentials = state_->credentials};
}

std::string LocalCluster::get_store_url() const { return state_->store_url; }

const std::vector<int>& LocalCluster::get_spare_cores() const { return state_->spare_cores; }

const FileDescriptor* LocalCluster::get_player_namespace() const {
  return state_->veth ? &state_->veth->get_player_namespace() : nullptr;
}

void LocalCluster::signal_node(std::size_t node_index, int signal_number) {
  state_->processes.at(node_index).send_signal(signal_number);
}

pid_t LocalCluster::get_node_pid(std::size_t node_index) const {
  return state_->processes.at(node_index).get_pid();
}

bool LocalCluster::is_node_running(std::size_t node_index) const {
  return state_->processes.at(node_index).is_running();
}

std::optional<int> LocalCluster::get_node_exit_status(std::size_t node_index) const {
  return state_->processes.at(node_index).get_exit_status();
}

Status LocalCluster::restart_node(std::size_t node_index) { return state_->start_node(node_index); }

Status LocalCluster::add_node(const std::filesystem::path& executable) {
  TICKWIRE_RETURN_IF_ERROR(state_->start_new_node(executable));
  return wait_until_node_ready(state_->nodes.size() - 1);
}

Status LocalCluster::wait_until_node_ready(std::size_t node_index) {
  const LocalNode& node = state_->nodes.at(node_index);
  // With the credential, a node of another cluster on the same port is not taken for this one.
  const HttpCall call{.url = node.api_url + "/v1/node",
                      .headers = {"Authorization: Bearer " + state_->credentials.admin.back()},
                      .timeout = 1s};
  return state_->processes[node_index].wait_until_ready(node.name, [&] {
    const Result<Json> status = decode_json_reply(state_->http_client->call(call));
    return status.is_ok() && status->value("state", "") == "ready";
  });
}

void LocalCluster::set_node_conditions(std::size_t node_index, const NodeConditions& faults) {
  check(state_->options.enable_fault_injection, "set_node_conditions needs enable_fault_injection");
  state_->instrumentation.at(node_index).faults->store(faults);
}

std::vector<WorkerReport> LocalCluster::read_node_reports(std::size_t node_index) {
  NodeInstrumentation& instruments = state_->instrumentation.at(node_index);
  instruments.collect_reports();
  return std::exchange(instruments.unread_reports, {});
}

Result<std::size_t> LocalCluster::find_store_leader() { return state_->postgres->find_leader(); }

void LocalCluster::signal_store_member(std::size_t member_index, int signal_number) {
  state_->postgres->signal_member(member_index, signal_number);
}

Status LocalCluster::restart_store_member(std::size_t member_index) {
  return state_->postgres->restart_member(member_index);
}

LocalPostgres& LocalCluster::get_postgres() const { return *state_->postgres; }

ProcessUsage LocalCluster::get_node_usage() const {
  ProcessUsage usage = sum_usage(state_->processes);
  usage.cpu_time += state_->veth ? state_->veth->get_receive_cpu_time() : Duration();
  return usage;
}

ProcessUsage LocalCluster::get_store_usage() const {
  return state_->postgres ? state_->postgres->get_usage() : ProcessUsage();
}

void LocalCluster::stop() {
  for (RestartableProcess& process : state_->processes) {
    process.request_stop();
  }
  const TimePoint deadline = read_monotonic_clock() + kStopTimeout;
  for (RestartableProcess& process : state_->processes) {
    process.finish_stop(deadline);
  }
  for (std::size_t index = 0; index < state_->options.store_member_count; ++index) {
    state_->postgres->signal_member(index, SIGKILL);
  }
}

}  // namespace tickwire
