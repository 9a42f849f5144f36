#include "scenario/simulation/simulated_node.h"

#include <fmt/core.h>

#include <algorithm>

#include "node/directory/node_list_file.h"

namespace tickwire {
namespace {

constexpr std::uint32_t kFirstNodeIp = 0x0a000001;  // 10.0.0.1.
constexpr int kFirstClientPort = 7000;
constexpr int kFirstPeerPort = 7100;

// Copies the first `byte_count` bytes of the journal in `source`: a backup that was taken while the
// node was running.
void copy_journal_prefix(const FileSystem& source, std::uint64_t byte_count, FileSystem& target) {
  Bytes content;
  const std::vector<FileInfo> files = *source.list_files();
  for (const FileInfo& file : files) {
    if (byte_count == 0) {
      break;
    }
    const auto copy = *target.create_file(file.name);
    check(source.read_file(file.name, 0, std::min(byte_count, file.size), content).is_ok() &&
              copy->append(content).is_ok() && copy->sync().is_ok(),
          "copying a simulated disk has failed");
    byte_count -= content.size();
  }
  check(target.sync_directory().is_ok(), "syncing a simulated disk has failed");
}

}  // namespace

SimulatedNode::SimulatedNode(SimulationEnvironment& environment, int node_index, MachineClock clock)
    : environment_(environment),
      endpoint_{.node = make_name(node_index),
                .machine = fmt::format("machine-{}",
                                       environment.options.cluster.get_machine_index(node_index)),
                .zone = fmt::format("zone-{}",
                                    environment.options.zone_indexes.empty()
                                        ? environment.options.cluster.get_zone_index(node_index)
                                        : environment.options.zone_indexes.at(node_index))},
      disk_(std::make_unique<MemoryFileSystem>(endpoint_.node + "/journal")),
      process_{
          .node_index = node_index,
          .clock = clock,
          .request_exit = [this] { exit_timer_.schedule(environment_.queue.get_time()); },
          .deliver_local_message = std::bind_front(&SimulatedNode::deliver_local_message, this)},
      exit_timer_(environment.queue, [this] { handle_exit_request(); }) {
  start_process();
}

std::string SimulatedNode::make_name(int node_index) { return fmt::format("node-{}", node_index); }

bool SimulatedNode::is_ready() const {
  return is_running() && control_plane_->get_service().is_ready();
}

bool SimulatedNode::has_worker(WorkerId id) const {
  return std::ranges::any_of(workers_, [&](const auto& worker) { return worker->get_id() == id; });
}

ControlPlaneStats SimulatedNode::get_control_plane_stats() const {
  check(is_running(), "the simulated node is not running");
  return control_plane_->get_service().get_stats();
}

WorkerStats SimulatedNode::get_worker_stats(std::size_t worker_index) const {
  return workers_.at(worker_index)->get_service().get_stats();
}

std::uint64_t SimulatedNode::get_empty_baseline_count() const {
  std::uint64_t count = earlier_empty_baseline_count_;
  for (const auto& worker : workers_) {
    count += worker->get_service().get_stats().empty_baseline_count;
  }
  return count;
}

void SimulatedNode::collect_journals(std::vector<JournalSource>& sources) const {
  const auto add_disk = [&](const MemoryFileSystem& disk, bool is_lost) {
    sources.push_back({.files = &disk,
                       .machine = endpoint_.machine,
                       .is_lost = is_lost,
                       .simulated_disk = &disk});
  };
  add_disk(*disk_, false);
  for (const auto& disk : lost_disks_) {
    add_disk(*disk, true);
  }
}

void SimulatedNode::submit_control_request(ControlRequest request, ControlCallback callback) {
  if (is_running()) {
    control_plane_->submit_control_request(std::move(request), std::move(callback));
    return;
  }
  environment_.queue.post(environment_.queue.get_time() + 100us, [callback = std::move(callback)] {
    callback({.status = {StatusCode::kUnavailable, "the node has refused the connection"}});
  });
}

void SimulatedNode::post_to_workers(const SimulatedWorker::Message& message) {
  for (const auto& worker : workers_) {
    worker->post_message(message);
  }
}

void SimulatedNode::post_to_control_plane(SimulatedControlPlane::Message message) {
  if (is_running()) {
    control_plane_->post_message(std::move(message));
  }
}

template <class Message>
void SimulatedNode::post_to_all_threads(const Message& message) {
  post_to_control_plane(message);
  post_to_workers(message);
}

void SimulatedNode::set_conditions(const NodeConditions& conditions) {
  process_.conditions = conditions;
  for (int index = 0; index <= environment_.options.cluster.threads_per_node; ++index) {
    environment_.network.set_partitioned(
        get_peer_address(index), conditions.is_partitioned || conditions.is_partitioned_from_peers);
  }
  for (const auto& worker : workers_) {
    worker->resume();
  }
  if (is_running()) {
    control_plane_->resume();
    process_.journal->resume();
  }
}

void SimulatedNode::block_output_to(const SimulatedNode& destination) {
  const int worker_count = environment_.options.cluster.threads_per_node;
  for (int source_index = 0; source_index <= worker_count; ++source_index) {
    for (int index = 0; index <= worker_count; ++index) {
      environment_.network.block_path(get_peer_address(source_index),
                                      destination.get_peer_address(index));
    }
  }
}

void SimulatedNode::kill() {
  is_restart_pending_ = false;
  if (is_running()) {
    process_.journal->interrupt();
    end_process();
  }
}

void SimulatedNode::set_keyring(const std::shared_ptr<const Keyring>& keyring) {
  post_to_all_threads(
      [keyring](auto& service, TimePoint now) { service.set_keyring(keyring, now); });
}

void SimulatedNode::start_cordon() {
  post_to_all_threads([](auto& service, TimePoint now) { service.start_cordon(now); });
}

void SimulatedNode::start_drain() {
  is_restart_pending_ = false;
  post_to_all_threads([](auto& service, TimePoint now) { service.start_drain(now); });
}

void SimulatedNode::shut_down() {
  if (is_running()) {
    process_.journal->flush();
    end_process();
  }
}

void SimulatedNode::lose_power() {
  kill();
  disk_->lose_power(environment_.random);
}

void SimulatedNode::wipe_disk() {
  kill();
  replace_disk();
}

void SimulatedNode::restore_stale_disk() {
  kill();
  replace_disk();
  const MemoryFileSystem& lost_disk = *lost_disks_.back();
  double byte_count = 0;
  const std::vector<FileInfo> files = *lost_disk.list_files();
  for (const FileInfo& file : files) {
    byte_count += static_cast<double>(file.size);
  }
  copy_journal_prefix(
      lost_disk, static_cast<std::uint64_t>(environment_.random.draw_real(0, byte_count)), *disk_);
}

void SimulatedNode::restart() {
  is_restart_pending_ = is_running();
  if (is_running()) {
    return;
  }
  start_process();
  if (const auto& handle_restart = environment_.observer.handle_restart) {
    environment_.queue.post(
        environment_.queue.get_time(),
        [handle_restart, node_index = process_.node_index] { handle_restart(node_index); });
  }
}

Address SimulatedNode::get_peer_address(int thread_index) const {
  return Address::from_ipv4(kFirstNodeIp + process_.node_index, kFirstPeerPort + thread_index);
}

WorkerOptions SimulatedNode::make_thread_options(int thread_index) {
  const SimulatedClusterOptions& settings = environment_.options;
  WorkerOptions options{
      .endpoint = endpoint_,
      .worker_index = static_cast<std::size_t>(thread_index),
      .worker_count = static_cast<std::size_t>(settings.cluster.threads_per_node),
      .keyring = environment_.keyring,
      .failure_timeout = from_milliseconds(settings.simulation.failure_timeout_ms),
      .is_standalone = settings.is_standalone,
      .is_witness_only = settings.cluster.is_witness_only(process_.node_index),
      .outbox_retention = settings.outbox_retention,
      .min_resident_event_bytes = static_cast<std::size_t>(settings.simulation.resident_event_kib)
                                  << 10,
      .allows_fault_injection = true,
      .game_tick_timeout = settings.game_tick_timeout};
  options.endpoint.id = SeededEntropy(environment_.random.draw_bits()).draw_id();
  options.endpoint.client_address =
      Address::from_ipv4(kFirstNodeIp + process_.node_index, kFirstClientPort + thread_index);
  options.endpoint.peer_address = get_peer_address(thread_index);
  return options;
}

void SimulatedNode::deliver_local_message(std::size_t thread_index, LocalMessage message) {
  if (thread_index == workers_.size()) {
    control_plane_->post_local_message(std::move(message));
  } else {
    workers_.at(thread_index)->post_local_message(std::move(message));
  }
}

void SimulatedNode::start_process() {
  const int worker_count = environment_.options.cluster.threads_per_node;
  const Result<StoreId> store_id = load_store_binding(*disk_);
  process_.store_id = std::make_shared<StoreId>(store_id.is_ok() ? *store_id : 0);
  process_.unwritten_store_id_files = *process_.store_id == 0 ? disk_.get() : nullptr;
  process_.journal = std::make_unique<SimulatedJournal>(
      environment_.queue, *disk_, process_.conditions, static_cast<std::size_t>(worker_count),
      environment_.random.draw_bits(),
      [this](std::size_t worker_index, const JournalProgress& progress) {
        workers_[worker_index]->post_message([progress](Worker& worker, TimePoint now) {
          worker.handle_journal_progress(progress, now);
        });
      },
      environment_.options.journal);
  process_.journal->set_sync_observer(
      std::bind_front(&InvariantMonitor::handle_synced_record, &environment_.monitor));
  std::vector<WorkerEndpoint> endpoints;
  for (int index = 0; index < worker_count; ++index) {
    WorkerOptions options = make_thread_options(index);
    if (index == 0) {
      options.recovered_voter_entries = process_.journal->get_voter_entries();
    }
    endpoints.push_back(options.endpoint);
    workers_.push_back(
        std::make_unique<SimulatedWorker>(environment_, process_, std::move(options)));
  }
  control_plane_ = std::make_unique<SimulatedControlPlane>(
      environment_, process_, make_thread_options(worker_count), std::move(endpoints));
}

void SimulatedNode::kill_games() { std::ranges::for_each(workers_, &SimulatedWorker::kill_games); }

void SimulatedNode::stop_games() { std::ranges::for_each(workers_, &SimulatedWorker::stop_games); }

void SimulatedNode::handle_exit_request() {
  if (!is_running() || !control_plane_->get_service().is_stopped()) {
    return;
  }
  const bool restarts = is_restart_pending_;
  shut_down();
  if (restarts) {
    restart();
  }
}

void SimulatedNode::end_process() {
  earlier_empty_baseline_count_ = get_empty_baseline_count();
  control_plane_.reset();
  workers_.clear();
  process_.journal.reset();
}

void SimulatedNode::replace_disk() {
  lost_disks_.push_back(std::move(disk_));
  disk_ = std::make_unique<MemoryFileSystem>(
      fmt::format("{}.disk-{}/journal", endpoint_.node, lost_disks_.size()));
  disk_->set_time(environment_.queue.get_time());
}

}  // namespace tickwire
