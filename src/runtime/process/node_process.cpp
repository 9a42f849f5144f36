#include "runtime/process/node_process.h"

#include <algorithm>
#include <future>

#include "node/control_plane/drain_status.h"
#include "runtime/disk/disk_file_system.h"
#include "runtime/http/api_fields.h"
#include "runtime/http/api_router.h"
#include "runtime/process/api_server_options.h"
#include "runtime/process/drain_timer.h"
#include "runtime/process/node_monitor.h"
#include "runtime/process/node_threads.h"
#include "runtime/process/reload_outcome.h"
#include "runtime/system/heap_maintainer.h"
#include "runtime/system/signals.h"
#include "store/store_id_file.h"

namespace tickwire {
namespace {

constexpr Duration kMaxStandaloneStartTime = 5s;
constexpr std::chrono::seconds kShutdownTimeout = 10s;
constexpr std::chrono::seconds kStalledShutdownTimeout = 1s;  // For the log's last lines.
constexpr std::chrono::seconds kLogFlushTimeout = 3s;
constexpr Duration kBackgroundTaskExitTimeout = 500ms;
constexpr Duration kReplayPollInterval = 50ms;
constexpr Duration kUncordonTimeout = 1s;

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

// Owns the threads of a node. Its own thread, the supervisor, handles signals, collects the
// threads' reports and encodes the API's responses.
class NodeProcess {
 public:
  NodeProcess(NodeConfig config, const GameDefinition& game, const ForkServer& fork_server)
      : config_(std::move(config)),
        game_(game),
        fork_server_(fork_server),
        monitor_(config_, game) {}
  NodeProcess(const NodeProcess&) = delete;
  NodeProcess& operator=(const NodeProcess&) = delete;
  ~NodeProcess();

  Status start();
  Status supervise();
  // Call it after `supervise`. Returns kUnavailable if the bucket may lack a log of this node.
  Status finish_replay_uploads();
  [[nodiscard]] const Logger& get_logger() const { return monitor_.get_logger(); }
  [[nodiscard]] bool has_stalled() const { return !monitor_.get_stall_error().is_ok(); }

 private:
  Status lock_data_directory();
  void set_keys(NodeKeys keys);
  Status start_fault_injection();
  Status start_journal();
  Status start_replay_uploader(SegmentIndex last_earlier_index);
  Status start_store();
  Status start_api();
  void add_node_routes();
  Status start_threads();
  void wait_until_ready();

  void submit_control_request(ControlRequest request, HttpResponder responder);
  void change_mode(NodeMode mode);
  Status uncordon_node();
  Status reload_secrets();
  void collect_output();
  [[nodiscard]] ControlState get_control_state() const {
    return threads_.find_control_thread()->get_state();
  }
  [[nodiscard]] bool are_all_workers_stopped_or_silent(TimePoint now) const;
  // Ignores whether the workers have started, so their threads may call it.
  [[nodiscard]] NodeState get_process_state() const;
  [[nodiscard]] NodeState get_state() const;
  [[nodiscard]] MatchSlots count_match_slots() const {
    return get_state().unready_reason.empty() ? monitor_.count_match_slots() : MatchSlots();
  }
  [[nodiscard]] Json describe_node() const;

  // First, so that no signal ends the process while it starts.
  SignalReceiver signals_{SIGTERM, SIGINT, SIGHUP, SIGPIPE};
  HeapMaintainer heap_maintainer_;
  NodeConfig config_;
  const GameDefinition& game_;
  const ForkServer& fork_server_;
  NodeMonitor monitor_;
  WakeupEvent wakeup_;
  Mailbox<std::function<void()>> tasks_;
  std::mutex mode_mutex_;  // Makes all threads see the changes of `mode_` in one order.
  std::atomic<NodeMode> mode_ = NodeMode::kServing;
  // Until then, a load balancer that has seen /readyz succeed may still send requests.
  std::atomic<TimePoint> min_stop_time_ = TimePoint();
  DrainTimer drain_timer_{config_.drain_timeout, config_.upgrade_timeout};
  bool is_interrupted_ = false;  // By SIGINT.

  std::unique_ptr<JournalGuard> journal_guard_;
  mutable std::mutex keyring_mutex_;  // The HTTP server's thread reads `keyring_`.
  std::shared_ptr<const Keyring> keyring_;
  ApiCredentials credentials_;
  std::unique_ptr<DiskFileSystem> journal_files_;
  std::unique_ptr<ReplayUploader> replay_uploader_;  // Null without replay.bucket_url.
  std::unique_ptr<JournalThread> journal_;
  std::map<ReplicaId, Bytes> recovered_voter_entries_;  // Until the threads start.
  NodeThreads threads_;
  std::unique_ptr<ArchiveThread> archive_;
  std::unique_ptr<StoreClient> store_;
  std::unique_ptr<ApiRouter> router_;
  std::unique_ptr<HttpServer> server_;
};

NodeProcess::~NodeProcess() {
  threads_.stop();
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
  // Every address is bound before the node registers, so that a node that cannot start leaves
  // nothing in the store.
  Result<std::unique_ptr<HttpServer>> server = HttpServer::bind(std::move(*server_options));
  TICKWIRE_RETURN_IF_ERROR(server);
  server_ = std::move(*server);
  TICKWIRE_RETURN_IF_ERROR(start_journal());
  TICKWIRE_RETURN_IF_ERROR(start_store());
  TICKWIRE_RETURN_IF_ERROR(start_threads());
  if (config_.is_standalone) {
    wait_until_ready();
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
  recovered_voter_entries_ = (*writer)->get_voter_entries();
  archive_ = std::make_unique<ArchiveThread>(
      ArchiveStore(*journal_files_, (*writer)->get_recovery_range()));
  TICKWIRE_RETURN_IF_ERROR(start_replay_uploader((*writer)->get_recovery_range().last));
  journal_ = std::make_unique<JournalThread>(
      std::move(*writer), *journal_guard_, config_.thread_count,
      [this](const JournalCommit& commit) {
        monitor_.handle_journal_commit(commit);
        if (replay_uploader_) {
          replay_uploader_->handle_journal_commit(commit.durable_end);
        }
      });
  return {};
}

Status NodeProcess::start_replay_uploader(SegmentIndex last_earlier_index) {
  if (config_.replay.bucket_url.empty()) {
    return {};
  }
  Result<std::unique_ptr<ObjectStore>> store = ObjectStore::open(config_.replay);
  TICKWIRE_RETURN_IF_ERROR(store);
  replay_uploader_ = std::make_unique<ReplayUploader>(
      std::move(*store), *journal_files_, last_earlier_index,
      std::bind_front(&NodeMonitor::handle_replay_uploads, &monitor_));
  return {};
}

Status NodeProcess::start_store() {
  const Result<StoreId> store_id = read_store_id_file(*journal_files_);
  TICKWIRE_RETURN_IF_ERROR(store_id);
  StoreOptions options = config_.store;
  options.store_id = *store_id;
  store_ = std::make_unique<StoreClient>(
      std::move(options), std::bind_front(&NodeMonitor::handle_store_request, &monitor_),
      config_.fault_injector.get(), *store_id == 0 ? journal_files_.get() : nullptr);
  return {};
}

Status NodeProcess::start_threads() {
  WorkerOptions options{.cluster_name = config_.store.cluster_name,
                        .keyring = keyring_,
                        .failure_timeout = config_.failure_timeout,
                        .is_standalone = config_.is_standalone,
                        .is_witness_only = config_.is_witness_only,
                        .outbox_retention = config_.outbox_retention,
                        .recovered_voter_entries = std::move(recovered_voter_entries_),
                        .allows_fault_injection = config_.enables_fault_injection,
                        .game_tick_timeout = config_.game_tick_timeout};
  options.get_unready_reason = [this] { return get_process_state().unready_reason; };
  return threads_.start(config_, std::move(options),
                        {.game = game_,
                         .fork_server = fork_server_,
                         .game_memory_limit_bytes = config_.game_memory_limit_bytes,
                         .store = *store_,
                         .archive = *archive_,
                         .supervisor_wakeup = wakeup_,
                         .faults = config_.fault_injector.get()},
                        *journal_);
}

// A developer's first request to a standalone node should succeed. Connections wait in the listen
// queue meanwhile.
void NodeProcess::wait_until_ready() {
  const TimePoint deadline = read_monotonic_clock() + kMaxStandaloneStartTime;
  while (!get_control_state().is_ready && read_monotonic_clock() < deadline) {
    std::ignore = wakeup_.wait_until(deadline);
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
    if (!state.unready_reason.empty()) {
      return make_error_response(make_error(StatusCode::kUnavailable, "the node's state is {}: {}",
                                            state.name, state.unready_reason));
    }
    min_stop_time_ = read_monotonic_clock() + config_.api_drain_delay;
    return make_json_response({{"state", state.name}});
  });
  router_->add_route("GET", "/metrics", std::nullopt, [this] {
    monitor_.get_metrics().record_health(
        {.is_ready = get_state().unready_reason.empty(),
         .is_journal_healthy = monitor_.check_journal_health(read_monotonic_clock()).is_ok(),
         .control_plane = get_control_state().stats,
         .slots = count_match_slots(),
         .websocket = threads_.get_websocket_stats()});
    return HttpResponse{.headers = {{"Content-Type", "text/plain; version=0.0.4"}},
                        .body = monitor_.get_metrics().format_text()};
  });
  router_->add_route("GET", "/v1/node", ApiRole::kReader,
                     [this] { return make_json_response(describe_node()); });
  for (const auto& route : {std::pair("/v1/node/cordon", NodeMode::kCordoned),
                            std::pair("/v1/node/drain", NodeMode::kDraining)}) {
    router_->add_route("POST", route.first, ApiRole::kAdmin, [this, mode = route.second] {
      change_mode(mode);
      return make_json_response(describe_node());
    });
  }
  router_->add_route("POST", "/v1/node/uncordon", ApiRole::kAdmin, [this] {
    const Status status = uncordon_node();
    return status.is_ok() ? make_json_response(describe_node()) : make_error_response(status);
  });
}

void NodeProcess::submit_control_request(ControlRequest request, HttpResponder responder) {
  auto respond = [this, responder = std::move(responder)](ControlResponse response) {
    tasks_.push([responder, response = std::move(response)] {
      responder(encode_control_response(response));
    });
    wakeup_.notify();
  };
  threads_.find_control_thread()->post_task(
      [request = std::move(request), respond = std::move(respond)](ControlPlane& control_plane,
                                                                   TimePoint now) mutable {
        control_plane.handle_control_request(std::move(request), std::move(respond), now);
      });
}

// A drain overrides a cordon, and nothing overrides a drain. Thread-safe.
void NodeProcess::change_mode(NodeMode mode) {
  const std::scoped_lock lock(mode_mutex_);
  if (mode_ >= mode) {
    return;
  }
  mode_ = mode;
  const bool is_drain = mode == NodeMode::kDraining;
  monitor_.get_logger().log(LogLevel::kInfo, is_drain ? "drain_started" : "cordon_started");
  threads_.find_control_thread()->post_task(
      [time = min_stop_time_.load()](ControlPlane& control_plane, TimePoint /*now*/) {
        control_plane.set_min_stop_time(time);
      });
  threads_.post_to_all([is_drain](auto& service, TimePoint now) {
    is_drain ? service.start_drain(now) : service.start_cordon(now);
  });
  wakeup_.notify();
}

// The control plane decides, because only it knows whether the node has begun to exit.
Status NodeProcess::uncordon_node() {
  const auto promise = std::make_shared<std::promise<bool>>();
  std::future<bool> is_serving = promise->get_future();
  threads_.find_control_thread()->post_task(
      [this, promise](ControlPlane& control_plane, TimePoint now) {
        const std::scoped_lock lock(mode_mutex_);
        if (mode_ == NodeMode::kCordoned && control_plane.end_cordon(now)) {
          mode_ = NodeMode::kServing;
          monitor_.get_logger().log(LogLevel::kInfo, "cordon_ended");
          for (const auto& worker : threads_.get_workers()) {
            worker->post_task([](Worker& service, TimePoint time) { service.end_cordon(time); });
          }
        }
        promise->set_value(mode_ == NodeMode::kServing);
      });
  if (is_serving.wait_for(kUncordonTimeout) != std::future_status::ready) {
    return {StatusCode::kUnavailable, "the node's control plane has not answered"};
  }
  return is_serving.get() ? Status()
                          : Status(StatusCode::kFailedPrecondition,
                                   "the node is draining or exiting; start it again afterwards");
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
  threads_.post_to_all(
      [keyring = keyring_](auto& service, TimePoint now) { service.set_keyring(keyring, now); });
  return {};
}

Status NodeProcess::supervise() {
  const Logger& logger = monitor_.get_logger();
  bool has_logged_extension = false;
  while (!get_control_state().is_stopped) {
    const std::optional<int> signal_number =
        signals_.wait_for_signal(kWorkerReportInterval, &wakeup_);
    collect_output();
    if (!fork_server_.is_running()) {
      return {StatusCode::kInternal, "the fork server has ended, and with it every game process"};
    }
    // A standalone node has no other node to drain to.
    if (signal_number == SIGINT || (signal_number == SIGTERM && config_.is_standalone)) {
      is_interrupted_ = signal_number == SIGINT;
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
    // The other workers hand their matches over, and the service manager then restarts the node.
    if (!config_.is_standalone && monitor_.detect_stall(now)) {
      change_mode(NodeMode::kDraining);
      if (are_all_workers_stopped_or_silent(now)) {
        break;
      }
    }
    const ControlPlaneStats stats = get_control_state().stats;
    drain_timer_.update(mode_,
                        !std::ranges::all_of(threads_.get_workers(), &WorkerThread::is_drained),
                        stats.is_upgrading && !has_stalled(), now);
    if (drain_timer_.is_extended(now) && !std::exchange(has_logged_extension, true)) {
      logger.log(LogLevel::kWarning, "drain_extended",
                 {{"detail",
                   "no node has taken the remaining matches, and some have another build or "
                   "version; waiting up to upgrade_timeout_s for the matches to end"}});
    }
    if (has_drain_timed_out(stats, drain_timer_.get_deadline(), now)) {
      if (const Status status = check_uploads(stats); !status.is_ok()) {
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
  return has_stalled() ? monitor_.get_stall_error() : check_uploads(get_control_state().stats);
}

// Like the uploads to the store, these continue after the drain's deadline while they progress.
Status NodeProcess::finish_replay_uploads() {
  // A failed node is restarted on its disk, and then uploads the rest.
  if (!replay_uploader_ || is_interrupted_ || has_stalled() || !fork_server_.is_running()) {
    return {};
  }
  replay_uploader_->request_flush("");
  const TimePoint start_time = read_monotonic_clock();
  const TimePoint deadline =
      std::min(drain_timer_.get_deadline(), start_time + config_.drain_timeout);
  while (!replay_uploader_->is_flushed()) {
    const TimePoint progress_time = std::max(start_time, replay_uploader_->get_progress_time());
    if (signals_.wait_for_signal(kReplayPollInterval, &wakeup_) == SIGINT ||
        read_monotonic_clock() > std::max(deadline, progress_time + kUploadProgressTimeout)) {
      return {StatusCode::kUnavailable,
              "replay.bucket_url may lack logs of this node; keep this node's disk, and start the "
              "node again when the storage is available"};
    }
    collect_output();
  }
  return {};
}

void NodeProcess::collect_output() {
  for (const std::function<void()>& task : tasks_.take_all()) {
    task();
  }
  const auto workers = threads_.get_workers();
  for (std::size_t index = 0; index < workers.size(); ++index) {
    for (const NodeEvent& event :
         monitor_.handle_worker_reports(index, workers[index]->take_reports())) {
      // A new standby lacks the earlier ticks, so these now have fewer copies than the match.
      if (replay_uploader_ && (event.kind == NodeEventKind::kStandbyRemoved ||
                               event.kind == NodeEventKind::kStandbySetComplete)) {
        replay_uploader_->request_flush(event.match_id);
      }
    }
  }
  if (ControlThread* const control = threads_.find_control_thread()) {
    monitor_.handle_worker_reports(workers.size(), control->take_reports());
  }
}

bool NodeProcess::are_all_workers_stopped_or_silent(TimePoint now) const {
  for (std::size_t index = 0; index < config_.thread_count; ++index) {
    if (!threads_.get_workers()[index]->is_drained() && !monitor_.is_worker_silent(index, now)) {
      return false;
    }
  }
  return true;
}

// A node stays ready while the store is unreachable, because it still serves its running matches.
NodeState NodeProcess::get_process_state() const {
  if (mode_ != NodeMode::kServing) {
    const char* const name = mode_ == NodeMode::kDraining ? "draining" : "cordoned";
    return {name, fmt::format("it is {}, and takes no new matches", name)};
  }
  if (const Status status = monitor_.check_journal_health(read_monotonic_clock());
      !status.is_ok()) {
    return {"unhealthy", status.get_message()};
  }
  return {"ready"};
}

NodeState NodeProcess::get_state() const {
  if (NodeState state = get_process_state();
      !state.unready_reason.empty() || get_control_state().is_ready) {
    return state;
  }
  const Status store = monitor_.get_store_status();
  return {"starting", store.is_ok()
                          ? "it waits for the store, or for cluster keys that its peers accept"
                          : store.get_message()};
}

Json NodeProcess::describe_node() const {
  Json workers = Json::array();
  const std::vector<WorkerReport> reports = monitor_.get_latest_reports();
  const std::string reason = get_process_state().unready_reason;
  const bool is_ready = reason.empty() && get_control_state().is_ready;
  for (std::size_t index = 0; index < config_.thread_count; ++index) {
    const WorkerHealth health{is_ready, reports[index].stats, reason};
    workers.push_back(JsonMapper::write(
        WorkerStatus{threads_.get_worker_endpoints()[index], game_.build, health}));
  }
  const MatchSlots slots = count_match_slots();
  const std::scoped_lock lock(keyring_mutex_);
  return {{"node", config_.name},
          {"state", get_state().name},
          {"game", game_.name},
          {"build", game_.build},
          {"monotonic_time_s", to_seconds(read_monotonic_clock().time_since_epoch())},
          {"api_address", to_string(server_->get_address())},
          {"key_ids", keyring_->get_key_ids()},
          {"current_key_id", keyring_->get_current_id()},
          {"free_match_slots", slots.get_free_count()},
          {"workers", std::move(workers)}};
}

}  // namespace

NodeOutcome run_node(NodeConfig config, const GameDefinition& game, const ForkServer& fork_server) {
  std::optional<NodeProcess> node(std::in_place, std::move(config), game, fork_server);
  if (Status status = node->start(); !status.is_ok()) {
    return {std::move(status)};
  }
  Status status;
  for (const auto step : {&NodeProcess::supervise, &NodeProcess::finish_replay_uploads}) {
    if (Status error = std::invoke(step, *node); !error.is_ok()) {
      node->get_logger().log(LogLevel::kError, "node_failed", {{"detail", error.get_message()}});
      status = std::move(error);
    }
  }
  const bool is_stop_incomplete =
      !status.is_ok() && !node->has_stalled() && fork_server.is_running();
  const int failure_status = is_stop_incomplete ? kExitIncompleteStop : EXIT_FAILURE;
  const int exit_status = status.is_ok() ? EXIT_SUCCESS : failure_status;
  std::optional<Logger> logger = node->get_logger();  // The last copy joins the log's thread.
  // A thread in a stuck fsync cannot be joined.
  std::optional<ExitTimer> timer(node->has_stalled() ? kStalledShutdownTimeout : kShutdownTimeout);
  node.reset();
  // Only output remains, which blocks if nothing reads standard error.
  timer.emplace(kLogFlushTimeout, exit_status);
  logger.reset();
  // A background task may still use `game`.
  if (!BackgroundThreads::wait_for_all_tasks(kBackgroundTaskExitTimeout)) {
    std::fflush(nullptr);
    std::quick_exit(exit_status);
  }
  return {.exit_status = exit_status};
}

}  // namespace tickwire
