#include "runtime/process/node_process.h"

#include <algorithm>

#include "node/archive/evacuation_progress.h"
#include "replication/store/memory_store.h"
#include "runtime/disk/disk_file_system.h"
#include "runtime/http/api_fields.h"
#include "runtime/http/api_router.h"
#include "runtime/http/pending_responses.h"
#include "runtime/network/xdp/xdp_channel.h"
#include "runtime/process/api_server_options.h"
#include "runtime/process/node_monitor.h"
#include "runtime/process/reload_outcome.h"
#include "runtime/process/worker_thread.h"
#include "runtime/system/heap_maintainer.h"
#include "runtime/system/signals.h"

namespace tickwire {
namespace {

constexpr Duration kMaxRecoveryWait = 60s;
// On a full disk the recovery does not finish, but the node serves its archive files after 3 s.
constexpr Duration kMaxUnhealthyRecoveryWait = 5s;
constexpr std::chrono::seconds kShutdownTimeout = 10s;
constexpr std::chrono::seconds kStalledShutdownTimeout = 1s;  // For the log's last lines.
constexpr std::chrono::seconds kLogFlushTimeout = 3s;
constexpr Duration kBackgroundTaskExitTimeout = 500ms;

class StandaloneStore final : public StoreService {
 public:
  void submit(StoreAttempt attempt, Callback callback) override {
    const std::scoped_lock lock(mutex_);
    callback(store_.execute(attempt.request));
  }

 private:
  std::mutex mutex_;
  MemoryStore store_;
};

enum class NodeMode : std::uint8_t { kServing, kCordoned, kDraining };

struct NodeState {
  std::string name;
  std::string unready_reason;  // Empty while the node is ready.
};

struct NodeKeys {
  Keyring keyring;
  ApiCredentials credentials;
};

Result<NodeKeys> load_keys(const std::filesystem::path& directory) {
  Result<Keyring> keyring = load_keyring(directory);
  TICKWIRE_RETURN_IF_ERROR(keyring);
  Result<ApiCredentials> credentials = load_api_credentials(directory);
  TICKWIRE_RETURN_IF_ERROR(credentials);
  return NodeKeys{*std::move(keyring), *std::move(credentials)};
}

struct BoundListener {
  UdpSocket socket;
  Address advertised_address;
  std::optional<Address> alternate_address;
};

Result<BoundListener> bind_listener(const UdpListenerConfig& config, std::size_t worker_index) {
  const auto add_index = [&](Address address) {
    address.port += address.port == 0 ? 0 : worker_index;
    return address;
  };
  Result<UdpSocket> socket = UdpSocket::open(add_index(config.bind_address));
  TICKWIRE_RETURN_IF_ERROR(socket);
  const std::vector<Address>& addresses = config.advertised_addresses;
  const Address first = addresses.empty() ? socket->get_local_address() : add_index(addresses[0]);
  return BoundListener{
      std::move(*socket), first,
      addresses.size() > 1 ? std::optional(add_index(addresses[1])) : std::nullopt};
}

// Returns null if the node uses UDP sockets.
Result<std::shared_ptr<XdpProgram>> attach_xdp_program(const NodeConfig& config) {
  if (config.client_xdp_device.empty()) {
    return std::shared_ptr<XdpProgram>();
  }
  TICKWIRE_RETURN_IF_ERROR(check_xdp_support(config.client_xdp_device, config.thread_count));
  return XdpProgram::attach(config.client_xdp_device);
}

Result<std::unique_ptr<DatagramChannel>> open_client_channel(
    const std::shared_ptr<XdpProgram>& program, std::size_t worker_index, UdpSocket socket) {
  if (program) {
    return open_xdp_channel(program, worker_index, std::move(socket));
  }
  return {std::make_unique<SocketChannel>(std::move(socket))};
}

// Appends etcd's state to a kUnavailable error, because a worker sees only a timeout.
Status add_etcd_cause(const Status& status, const EtcdHealth& health) {
  const Status& cause = health.alarm.is_ok() ? health.access : health.alarm;
  return status.get_code() != StatusCode::kUnavailable || cause.is_ok()
             ? status
             : make_error(status.get_code(), "{}; {}", status.get_message(), cause.get_message());
}

// Owns the threads of a node. Its own thread, the supervisor, handles signals, collects the
// workers' reports and encodes their API responses.
class NodeProcess {
 public:
  NodeProcess(NodeConfig config, const GameDefinition& game)
      : config_(std::move(config)), game_(game), monitor_(config_, game) {}
  NodeProcess(const NodeProcess&) = delete;
  NodeProcess& operator=(const NodeProcess&) = delete;
  ~NodeProcess();

  Status start();
  Status supervise();
  [[nodiscard]] const Logger& get_logger() const { return monitor_.get_logger(); }
  [[nodiscard]] bool has_stalled() const { return !monitor_.get_stall_error().is_ok(); }

 private:
  Status lock_data_directory();
  void set_keys(NodeKeys keys);
  Status start_fault_injection();
  Status start_journal();
  void start_store();
  Status start_api();
  void add_node_routes();
  Status start_workers();
  void wait_for_workers();

  // Returns an id that selects a worker, or nothing if all workers are stopping.
  std::optional<std::uint64_t> allocate_request_id(TimePoint now);
  void submit_control_request(ControlRequest request, HttpResponder responder);
  void change_mode(NodeMode mode);
  Status reload_secrets();
  void collect_output();
  // Returns an error if a drain or cordon has not handed every result over.
  [[nodiscard]] Status check_remaining_copies() const;
  [[nodiscard]] bool is_transferring_results(TimePoint now) const;
  [[nodiscard]] bool are_all_workers_in_state(WorkerState state) const;
  [[nodiscard]] bool are_all_workers_stopped_or_silent(TimePoint now) const;
  [[nodiscard]] EtcdHealth get_etcd_health() const;
  // Ignores whether the workers have started, so their threads may call it.
  [[nodiscard]] NodeState get_process_state() const;
  [[nodiscard]] NodeState get_state() const;
  [[nodiscard]] Json describe_node() const;

  // First, so that every thread starts with these signals blocked.
  SignalReceiver signals_{SIGTERM, SIGINT, SIGHUP, SIGPIPE};
  HeapMaintainer heap_maintainer_;
  NodeConfig config_;
  const GameDefinition& game_;
  NodeMonitor monitor_;
  WakeupEvent wakeup_;
  Mailbox<std::function<void()>> tasks_;
  std::atomic<NodeMode> mode_ = NodeMode::kServing;

  std::unique_ptr<JournalGuard> journal_guard_;
  mutable std::mutex keyring_mutex_;  // The HTTP server's thread reads `keyring_`.
  std::shared_ptr<const Keyring> keyring_;
  ApiCredentials credentials_;
  std::unique_ptr<DiskFileSystem> journal_files_;
  std::unique_ptr<JournalThread> journal_;
  std::vector<WorkerEndpoint> endpoints_;
  std::vector<std::unique_ptr<WorkerThread>> workers_;
  bool has_earlier_run_ = false;
  std::unique_ptr<ArchiveThread> archive_;
  std::unique_ptr<StoreService> store_;
  const EtcdClient* etcd_ = nullptr;  // `store_`, unless the node is standalone.
  std::jthread etcd_check_thread_;
  std::uint64_t last_request_id_ = 0;  // Used on the HTTP server's thread.
  std::unique_ptr<ApiRouter> router_;
  std::unique_ptr<HttpServer> server_;
  PendingResponses pending_responses_;
};

NodeProcess::~NodeProcess() {
  for (const auto& worker : workers_) {
    worker->stop();
  }
  collect_output();
}

Status NodeProcess::start() {
  raise_descriptor_limit();
  TICKWIRE_RETURN_IF_ERROR(lock_data_directory());
  if (config_.key_directory.empty()) {
    config_.key_directory = std::filesystem::path(config_.data_directory) / "keys";
    TICKWIRE_RETURN_IF_ERROR(generate_key_directory_if_missing(config_.key_directory));
  }
  Result<NodeKeys> keys = load_keys(config_.key_directory);
  TICKWIRE_RETURN_IF_ERROR(keys);
  set_keys(*std::move(keys));
  TICKWIRE_RETURN_IF_ERROR(start_fault_injection());
  Result<HttpServerOptions> server_options = load_api_server_options(config_);
  TICKWIRE_RETURN_IF_ERROR(server_options);
  // Every address is bound before a worker registers, so that a node that cannot start leaves
  // nothing in etcd.
  Result<std::unique_ptr<HttpServer>> server = HttpServer::bind(std::move(*server_options));
  TICKWIRE_RETURN_IF_ERROR(server);
  server_ = std::move(*server);
  TICKWIRE_RETURN_IF_ERROR(start_journal());
  start_store();
  TICKWIRE_RETURN_IF_ERROR(start_workers());
  if (config_.is_standalone) {
    wait_for_workers();
  }
  TICKWIRE_RETURN_IF_ERROR(start_api());

  Json fields = describe_node();
  fields["key_directory"] = config_.key_directory;
  monitor_.get_logger().log(LogLevel::kInfo, "node_started", fields);
  if (config_.is_standalone) {
    monitor_.get_logger().log(LogLevel::kWarning, "standalone_mode",
                              {{"detail", "matches have no standby and no failover"}});
  }
  return {};
}

Status NodeProcess::lock_data_directory() {
  Result<JournalGuard> guard =
      JournalGuard::open(config_.data_directory, get_journal_directory(config_.data_directory));
  TICKWIRE_RETURN_IF_ERROR(guard);
  journal_guard_ = std::make_unique<JournalGuard>(std::move(*guard));
  return {};
}

void NodeProcess::set_keys(NodeKeys keys) {
  const std::scoped_lock lock(keyring_mutex_);
  keyring_ = std::make_shared<const Keyring>(std::move(keys.keyring));
  credentials_ = std::move(keys.credentials);
}

Status NodeProcess::start_fault_injection() {
  if (config_.enables_fault_injection) {
    monitor_.get_logger().log(LogLevel::kWarning, "fault_injection_enabled");
  }
  return config_.report_file.empty() ? Status() : monitor_.open_report_file(config_.report_file);
}

Status NodeProcess::start_journal() {
  journal_files_ = std::make_unique<DiskFileSystem>(get_journal_directory(config_.data_directory),
                                                    config_.fault_injector.get());
  SystemEntropy entropy;
  auto writer = JournalWriter::open(*journal_files_, config_.journal, entropy);
  TICKWIRE_RETURN_IF_ERROR(writer);
  has_earlier_run_ = (*writer)->get_recovery_range().last != 0;
  archive_ = std::make_unique<ArchiveThread>(
      ArchiveStore(*journal_files_, (*writer)->get_recovery_range()));
  journal_ = std::make_unique<JournalThread>(
      std::move(*writer), *journal_guard_, config_.thread_count,
      [this](const JournalCommit& commit) { monitor_.handle_journal_commit(commit); });
  return {};
}

void NodeProcess::start_store() {
  if (config_.is_standalone) {
    store_ = std::make_unique<StandaloneStore>();
    return;
  }
  const auto observe = [this](const Status& status, Duration latency) {
    monitor_.handle_etcd_request(status, latency);
  };
  auto etcd = std::make_unique<EtcdClient>(config_.etcd, observe, config_.fault_injector.get());
  etcd->start_probes();
  etcd_ = etcd.get();
  store_ = std::move(etcd);
  etcd_check_thread_ = std::jthread([this] { monitor_.log_etcd_findings(config_.etcd); });
}

Status NodeProcess::start_workers() {
  const Result<std::shared_ptr<XdpProgram>> xdp_program = attach_xdp_program(config_);
  TICKWIRE_RETURN_IF_ERROR(xdp_program);
  std::vector<std::pair<std::unique_ptr<DatagramChannel>, UdpSocket>> sockets;
  for (std::size_t index = 0; index < config_.thread_count; ++index) {
    Result<BoundListener> client = bind_listener(config_.client, index);
    TICKWIRE_RETURN_IF_ERROR(client);
    Result<BoundListener> peer = bind_listener(config_.peer, index);
    TICKWIRE_RETURN_IF_ERROR(peer);
    endpoints_.push_back({SystemEntropy().draw_id(), peer->advertised_address,
                          client->advertised_address, config_.name, config_.machine, config_.zone,
                          client->alternate_address});
    Result<std::unique_ptr<DatagramChannel>> channel =
        open_client_channel(*xdp_program, index, std::move(client->socket));
    TICKWIRE_RETURN_IF_ERROR(channel);
    sockets.emplace_back(std::move(*channel), std::move(peer->socket));
  }
  for (std::size_t index = 0; index < config_.thread_count; ++index) {
    WorkerOptions options{.endpoint = endpoints_[index],
                          .worker_index = index,
                          .keyring = keyring_,
                          .store = {std::max<std::size_t>(config_.etcd.endpoints.size(), 1),
                                    config_.etcd.request_timeout},
                          .failure_timeout = config_.failure_timeout,
                          .is_standalone = config_.is_standalone,
                          .has_earlier_run = has_earlier_run_,
                          .record_retention = config_.record_retention,
                          .allows_fault_injection = config_.enables_fault_injection};
    options.get_unready_reason = [this] { return get_process_state().unready_reason; };
    workers_.push_back(std::make_unique<WorkerThread>(
        std::move(options), std::move(sockets[index].first), std::move(sockets[index].second),
        WorkerServices{game_, *store_, journal_->get_queue(index), *archive_, wakeup_,
                       config_.fault_injector.get()}));
  }
  return {};
}

// Until a standalone node has restored its records, it would deny that their matches exist, and a
// new match with the same id would replace a result. Connections wait in the listen queue
// meanwhile.
void NodeProcess::wait_for_workers() {
  const TimePoint start_time = read_monotonic_clock();
  for (TimePoint now = start_time; !are_all_workers_in_state(WorkerState::kReady);
       now = read_monotonic_clock()) {
    const bool is_healthy = monitor_.check_journal_health(now).is_ok();
    if (now - start_time >= (is_healthy ? kMaxRecoveryWait : kMaxUnhealthyRecoveryWait)) {
      return;
    }
    std::ignore = wakeup_.wait_until(now + kWorkerReportInterval);
    collect_output();
  }
}

Status NodeProcess::start_api() {
  router_ = std::make_unique<ApiRouter>(
      credentials_, std::bind_front(&NodeProcess::submit_control_request, this),
      std::bind_front(&NodeMetrics::record_api_request, &monitor_.get_metrics()));
  add_node_routes();
  return server_->start(std::bind_front(&ApiRouter::handle_request, router_.get()));
}

void NodeProcess::add_node_routes() {
  router_->add_route("GET", "/healthz", std::nullopt, [this] {
    const Status status = monitor_.check_worker_liveness(read_monotonic_clock());
    return status.is_ok() ? make_json_response({{"state", get_state().name}})
                          : make_error_response(status);
  });
  router_->add_route("GET", "/readyz", std::nullopt, [this] {
    const NodeState state = get_state();
    return state.unready_reason.empty()
               ? make_json_response({{"state", state.name}})
               : make_error_response(make_error(StatusCode::kUnavailable,
                                                "the node's state is {}: {}", state.name,
                                                state.unready_reason));
  });
  router_->add_route("GET", "/metrics", std::nullopt, [this] {
    monitor_.get_metrics().record_health(
        {.is_ready = get_state().unready_reason.empty(),
         .is_journal_healthy = monitor_.check_journal_health(read_monotonic_clock()).is_ok(),
         .has_etcd_alarm = !get_etcd_health().alarm.is_ok()});
    return HttpResponse{.headers = {{"Content-Type", "text/plain; version=0.0.4"}},
                        .body = monitor_.get_metrics().format_text()};
  });
  router_->add_route("GET", "/v1/node", ApiRole::kAdmin,
                     [this] { return make_json_response(describe_node()); });
  for (const auto& route : {std::pair("/v1/node/cordon", NodeMode::kCordoned),
                            std::pair("/v1/node/drain", NodeMode::kDraining)}) {
    router_->add_route("POST", route.first, ApiRole::kAdmin, [this, mode = route.second] {
      change_mode(mode);
      return make_json_response(describe_node());
    });
  }
}

std::optional<std::uint64_t> NodeProcess::allocate_request_id(TimePoint now) {
  const std::vector<WorkerReport> reports =
      mode_ == NodeMode::kServing ? std::vector<WorkerReport>() : monitor_.get_latest_reports();
  std::optional<std::uint64_t> id;
  for (std::size_t count = 0; count < workers_.size(); ++count) {
    const std::size_t index = ++last_request_id_ % workers_.size();
    if (reports.empty() || !reports[index].stats.is_stopping) {
      id = last_request_id_;
      if (!monitor_.is_worker_silent(index, now)) {
        break;
      }
    }
  }
  return id;
}

void NodeProcess::submit_control_request(ControlRequest request, HttpResponder responder) {
  if (const Status alarm = get_etcd_health().alarm;
      !alarm.is_ok() && std::holds_alternative<CreateMatchRequest>(request)) {
    responder(make_error_response(alarm));
    return;
  }
  const TimePoint now = read_monotonic_clock();
  const std::optional<std::uint64_t> allocated_id = allocate_request_id(now);
  if (!allocated_id) {
    responder(make_error_response(make_stopping_error()));
    return;
  }
  const std::uint64_t id = *allocated_id;
  tasks_.push([this, id, responder = std::move(responder), now,
               is_creation = std::holds_alternative<CreateMatchRequest>(request)] {
    pending_responses_.add_request(id, responder, is_creation, now);
  });
  workers_[id % workers_.size()]->submit_control_request(
      std::move(request), [this, id](ControlResponse response) {
        tasks_.push([this, id, response = std::move(response)]() mutable {
          response.status = add_etcd_cause(response.status, get_etcd_health());
          pending_responses_.send_response(id, encode_control_response(response));
        });
        wakeup_.notify();
      });
}

// A drain overrides a cordon, and nothing overrides a drain. Thread-safe.
void NodeProcess::change_mode(NodeMode mode) {
  NodeMode previous = mode_;
  do {
    if (previous >= mode) {
      return;
    }
  } while (!mode_.compare_exchange_weak(previous, mode));
  const bool is_drain = mode == NodeMode::kDraining;
  monitor_.get_logger().log(LogLevel::kInfo, is_drain ? "drain_started" : "cordon_started");
  for (const auto& worker : workers_) {
    worker->post_task(is_drain ? &Worker::start_drain : &Worker::start_cordon);
  }
  wakeup_.notify();
}

// Changes nothing after an error.
Status NodeProcess::reload_secrets() {
  Result<NodeKeys> keys = load_keys(config_.key_directory);
  TICKWIRE_RETURN_IF_ERROR(keys);
  const Result<HttpServerOptions> options = load_api_server_options(config_);
  TICKWIRE_RETURN_IF_ERROR(options);
  TICKWIRE_RETURN_IF_ERROR(server_->replace_certificate(options->tls));
  set_keys(*std::move(keys));
  router_->set_credentials(credentials_);
  for (const auto& worker : workers_) {
    worker->post_task(
        [keyring = keyring_](Worker& target, TimePoint now) { target.set_keyring(keyring, now); });
  }
  return {};
}

Status NodeProcess::supervise() {
  const Logger& logger = monitor_.get_logger();
  TimePoint drain_deadline = kNever;
  while (!are_all_workers_in_state(WorkerState::kStopped)) {
    const std::optional<int> signal_number =
        signals_.wait_for_signal(kWorkerReportInterval, &wakeup_);
    collect_output();
    // A standalone node has no other node to drain to.
    if (signal_number == SIGINT || (signal_number == SIGTERM && config_.is_standalone)) {
      logger.log(LogLevel::kInfo, "node_stopped");
      return monitor_.get_stall_error();
    }
    if (signal_number == SIGTERM) {
      change_mode(NodeMode::kDraining);
    } else if (signal_number == SIGHUP) {
      const Status status = reload_secrets();
      publish_reload_outcome(status);
      status.is_ok()
          ? logger.log(LogLevel::kInfo, "secrets_reloaded")
          : logger.log(LogLevel::kError, "reload_failed", {{"detail", status.get_message()}});
    }
    const TimePoint now = read_monotonic_clock();
    pending_responses_.expire_requests(now, [&](std::uint64_t request_id) {
      return monitor_.is_worker_silent(request_id % workers_.size(), now);
    });
    // The other workers hand their matches over, and the service manager then restarts the node.
    if (!config_.is_standalone && monitor_.detect_stall(now)) {
      change_mode(NodeMode::kDraining);
      if (are_all_workers_stopped_or_silent(now)) {
        pending_responses_.expire_requests(kNever, [](std::uint64_t /*id*/) { return true; });
        break;
      }
    }
    if (mode_ == NodeMode::kDraining) {
      drain_deadline = std::min(drain_deadline, now + config_.drain_timeout);
    }
    if (now > drain_deadline && !is_transferring_results(now)) {
      if (const Status status = check_remaining_copies(); !status.is_ok()) {
        logger.log(LogLevel::kError, "archive_error", {{"detail", status.get_message()}});
      }
      return make_error(StatusCode::kUnavailable,
                        "the drain did not finish within drain_timeout_s ({}); the remaining "
                        "matches fail over",
                        config_.drain_timeout / 1s);
    }
  }
  collect_output();  // A worker's last report precedes its change of state.
  logger.log(LogLevel::kInfo, "node_stopped");
  return has_stalled() ? monitor_.get_stall_error() : check_remaining_copies();
}

Status NodeProcess::check_remaining_copies() const {
  std::size_t copy_count = 0;
  for (const WorkerReport& report : monitor_.get_latest_reports()) {
    copy_count += report.stats.remaining_copy_count;
  }
  return copy_count == 0 ? Status()
                         : Status(StatusCode::kUnavailable, describe_remaining_copies(copy_count));
}

// The timeout also lets a worker stop after its last transfer.
bool NodeProcess::is_transferring_results(TimePoint now) const {
  return std::ranges::any_of(workers_, [&](const auto& worker) {
    return now < worker->get_last_transfer_time() + EvacuationProgress::kTimeout;
  });
}

void NodeProcess::collect_output() {
  for (const std::function<void()>& task : tasks_.take_all()) {
    task();
  }
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    monitor_.handle_worker_reports(index, workers_[index]->take_reports());
  }
}

bool NodeProcess::are_all_workers_in_state(WorkerState state) const {
  return std::ranges::all_of(workers_,
                             [&](const auto& worker) { return worker->get_state() == state; });
}

bool NodeProcess::are_all_workers_stopped_or_silent(TimePoint now) const {
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    if (workers_[index]->get_state() != WorkerState::kStopped &&
        !monitor_.is_worker_silent(index, now)) {
      return false;
    }
  }
  return true;
}

EtcdHealth NodeProcess::get_etcd_health() const {
  return etcd_ == nullptr ? EtcdHealth() : etcd_->get_health();
}

// A node stays ready while etcd is unreachable, because it still serves its running matches.
NodeState NodeProcess::get_process_state() const {
  if (mode_ != NodeMode::kServing) {
    const char* const name = mode_ == NodeMode::kDraining ? "draining" : "cordoned";
    return {name, fmt::format("it is {}, and takes no new matches", name)};
  }
  for (const Status& status :
       {monitor_.check_journal_health(read_monotonic_clock()), get_etcd_health().alarm}) {
    if (!status.is_ok()) {
      return {"unhealthy", status.get_message()};
    }
  }
  return {"ready"};
}

NodeState NodeProcess::get_state() const {
  if (NodeState state = get_process_state();
      !state.unready_reason.empty() || are_all_workers_in_state(WorkerState::kReady)) {
    return state;
  }
  const EtcdHealth etcd = get_etcd_health();
  return {"starting", etcd.access.is_ok()
                          ? "it waits for etcd, or for cluster keys that its peers accept"
                          : etcd.access.get_message()};
}

Json NodeProcess::describe_node() const {
  Json workers = Json::array();
  const std::vector<WorkerReport> reports = monitor_.get_latest_reports();
  const std::string reason = get_process_state().unready_reason;
  for (std::size_t index = 0; index < endpoints_.size(); ++index) {
    const WorkerHealth health{workers_[index]->get_state() == WorkerState::kReady && reason.empty(),
                              reports[index].stats, reason};
    workers.push_back(JsonMapper::write(WorkerStatus{endpoints_[index], game_.build, health}));
  }
  const std::scoped_lock lock(keyring_mutex_);
  return {{"node", config_.name},
          {"state", get_state().name},
          {"game", game_.name},
          {"build", game_.build},
          {"monotonic_time_s", to_seconds(read_monotonic_clock().time_since_epoch())},
          {"api_address", to_string(server_->get_address())},
          {"key_ids", keyring_->get_key_ids()},
          {"current_key_id", keyring_->get_current_id()},
          {"workers", std::move(workers)}};
}

}  // namespace

NodeOutcome run_node(NodeConfig config, const GameDefinition& game) {
  std::optional<NodeProcess> node(std::in_place, std::move(config), game);
  if (Status status = node->start(); !status.is_ok()) {
    return {std::move(status)};
  }
  const Status status = node->supervise();
  if (!status.is_ok()) {
    node->get_logger().log(LogLevel::kError, "node_failed", {{"detail", status.get_message()}});
  }
  const bool is_stop_incomplete = !status.is_ok() && !node->has_stalled();
  const int failure_status = is_stop_incomplete ? kExitIncompleteStop : EXIT_FAILURE;
  const int exit_status = status.is_ok() ? EXIT_SUCCESS : failure_status;
  std::optional<Logger> logger = node->get_logger();  // The last copy joins the log's thread.
  // A thread in the game's endless loop, or in a stuck fsync, cannot be joined.
  std::optional<ExitTimer> timer(node->has_stalled() ? kStalledShutdownTimeout : kShutdownTimeout);
  node.reset();
  // Only output remains, which blocks if nothing reads standard error.
  timer.emplace(kLogFlushTimeout, exit_status);
  logger.reset();
  // A level that is still loading uses `game` and the game's static objects.
  if (!BackgroundThreads::wait_for_all_tasks(kBackgroundTaskExitTimeout)) {
    std::fflush(nullptr);
    std::quick_exit(exit_status);
  }
  return {.exit_status = exit_status};
}

}  // namespace tickwire
