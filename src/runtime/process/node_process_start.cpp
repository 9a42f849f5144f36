// Starts the parts of a node.
#include "node/directory/node_list_file.h"
#include "runtime/process/api_server_options.h"
#include "runtime/process/node_process.h"

namespace tickwire {
namespace {

constexpr Duration kMaxStandaloneStartTime = 5s;

}  // namespace

Status NodeProcess::start() {
  raise_descriptor_limit();
  TICKWIRE_RETURN_IF_ERROR(lock_data_directory());
  TICKWIRE_RETURN_IF_ERROR(load_initial_keys());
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
  const Result<StoreId> store_id = load_store_binding(*journal_files_);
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

}  // namespace tickwire
