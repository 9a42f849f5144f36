#include "scenario/runner/process_runner.h"

#include <csignal>
#include <fstream>
#include <set>

#include "common/error.h"
#include "local_cluster/child_process.h"
#include "runtime/system/process_usage.h"
#include "scenario/check/disk_journals.h"
#include "scenario/report/report.h"
#include "scenario/runner/run_schedule.h"
#include "scenario/runner/server_meter.h"

namespace tickwire {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> list_api_urls(const LocalCluster& cluster) {
  std::vector<std::string> urls;
  for (const LocalNode& node : cluster.get_nodes()) {
    urls.push_back(node.api_url);
  }
  return urls;
}

// Adds what the scenario imposes on every node.
NodeConditions add_base_conditions(const Scenario& scenario, NodeConditions conditions) {
  conditions.extra_tick_cost += from_milliseconds(scenario.match.extra_tick_cost_us / 1000);
  conditions.extra_load_cost += from_milliseconds(scenario.match.extra_load_cost_ms);
  conditions.peer_delay += from_milliseconds(scenario.cluster.link_rtt_ms / 2);
  conditions.peer_input_loss = scenario.cluster.link_loss_percent / 100;
  return conditions;
}

// The older copy of each data directory dates from halfway to the first `kill_stale`.
TimePoint get_backup_time(const Scenario& scenario, TimePoint start_time) {
  TimePoint time = kNever;
  for (const Fault& fault : scenario.faults) {
    if (fault.action == FaultAction::kKillStale) {
      time = std::min(time, start_time + from_seconds((scenario.warmup_s + fault.at_s) / 2));
    }
  }
  return time;
}

// Reading the memory of all game processes blocks the director, which would prolong a stall.
Duration get_sample_interval(const Scenario& scenario) {
  const bool has_stalls =
      std::ranges::count(scenario.faults, FaultAction::kCpuSteal, &Fault::action) > 0;
  return has_stalls ? from_seconds(scenario.duration_s) : 1s;
}

fs::path get_backup_directory(const LocalNode& node) {
  return node.data_directory.string() + ".backup";
}

Status copy_directory(const fs::path& source, const fs::path& destination) {
  std::error_code error;
  fs::copy(source, destination, fs::copy_options::recursive, error);
  return error ? make_error(StatusCode::kInternal, "copying {} to {}: {}", source.string(),
                            destination.string(), error.message())
               : Status();
}

// A node's own lines are JSON objects.
std::string read_game_output(const LocalCluster& cluster) {
  constexpr std::size_t kMaxOutputBytes = 2000;
  std::string output;
  for (const LocalNode& node : cluster.get_nodes()) {
    std::ifstream log(output.empty() ? node.log_file : fs::path());
    for (std::string line; output.size() < kMaxOutputBytes && std::getline(log, line);) {
      if (!line.empty() && !line.starts_with('{')) {
        output += line.substr(0, kMaxOutputBytes) + "\n";
      }
    }
  }
  return output;
}

void signal_descendants(pid_t pid, int signal_number) {
  for (const pid_t child : list_child_processes(pid)) {
    kill(child, signal_number);
    signal_descendants(child, signal_number);
  }
}

class ProcessHost final : public RealTimeHost {
 public:
  ProcessHost(const Scenario& scenario, const Application& application, LocalCluster& cluster,
              TimePoint start_time)
      : RealTimeHost(scenario, application, list_api_urls(cluster),
                     cluster.get_api_client_options()),
        scenario_(scenario),
        cluster_(cluster),
        meter_(cluster, get_measured_interval(scenario, start_time), get_sample_interval(scenario)),
        nodes_(cluster.get_nodes().size()),
        store_states_(scenario.cluster.store_member_count),
        backup_time_(get_backup_time(scenario, start_time)) {
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      cluster.set_node_conditions(index, add_base_conditions(scenario, {}));
    }
  }

  // A fault may outlast the run, and stopped game processes would outlive their node.
  ~ProcessHost() override { continue_game_processes(); }

  ServerStatistics stop_cluster() {
    continue_game_processes();
    cluster_.stop();
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      for (const WorkerReport& report : cluster_.read_node_reports(index)) {
        meter_.record_report(report);
      }
      // A later `check` would take it for a further copy.
      std::error_code error;
      fs::remove_all(get_backup_directory(cluster_.get_nodes()[index]), error);
    }
    return meter_.finish();
  }

  // A node that was killed before its first write may have no journal directory.
  [[nodiscard]] std::vector<JournalDirectory> list_journals() const {
    std::vector<JournalDirectory> journals = lost_journals_;
    for (const LocalNode& node : cluster_.get_nodes()) {
      journals.push_back({node.journal_directory, node.machine});
    }
    std::erase_if(journals, [](const JournalDirectory& entry) { return !fs::exists(entry.path); });
    return journals;
  }

  [[nodiscard]] std::size_t count_destroyed_disks() const {
    std::set<std::string> machines;
    for (const JournalDirectory& journal : lost_journals_) {
      machines.insert(journal.machine);
    }
    return machines.size();
  }

 private:
  struct Node {
    bool is_expected_to_run = true;
    bool is_paused = false;
    bool must_restart = false;  // As soon as the process has exited.
  };

  [[nodiscard]] std::string get_node_name(int node_index) const override {
    return cluster_.get_nodes().at(node_index).name;
  }

  void set_node_conditions(int node_index, const NodeConditions& conditions) override {
    cluster_.set_node_conditions(node_index, add_base_conditions(scenario_, conditions));
    if (std::exchange(nodes_[node_index].is_paused, conditions.is_paused) != conditions.is_paused) {
      if (conditions.is_paused) {
        cluster_.signal_node(node_index, SIGSTOP);
        signal_game_processes(node_index, SIGSTOP);
      } else {
        signal_game_processes(node_index, SIGCONT);
        cluster_.signal_node(node_index, SIGCONT);
      }
    }
  }

  void continue_game_processes() {
    for (int index = 0; index < std::ssize(nodes_); ++index) {
      signal_game_processes(index, SIGCONT);
    }
  }

  void signal_game_processes(int node_index, int signal_number) {
    if (cluster_.is_node_running(node_index)) {
      signal_descendants(cluster_.get_node_pid(node_index), signal_number);
    }
  }

  void stop_node(int node_index, FaultAction action) override {
    Node& node = nodes_[node_index];
    node.is_expected_to_run = false;
    node.must_restart = false;
    if (node.is_paused && action != FaultAction::kDrain) {
      signal_game_processes(node_index, SIGCONT);  // They must notice that their node has ended.
    }
    cluster_.signal_node(node_index, action == FaultAction::kDrain ? SIGTERM : SIGKILL);
    if (action == FaultAction::kKillWipe || action == FaultAction::kKillStale) {
      keep_first_error(replace_disk(cluster_.get_nodes()[node_index], action));
    }
  }

  void restart_node(int node_index, FaultAction /*action*/) override {
    nodes_[node_index].must_restart = true;
  }

  int find_store_leader() override {
    if (const Result<std::size_t> leader = cluster_.find_store_leader(); leader.is_ok()) {
      store_leader_ = static_cast<int>(*leader);
    }
    return store_leader_;
  }

  void set_store_member_state(int member_index, StoreMemberState state) override {
    if (std::exchange(store_states_[member_index], state) == StoreMemberState::kKilled) {
      keep_first_error(cluster_.restart_store_member(member_index));
    } else {
      cluster_.signal_store_member(member_index, state == StoreMemberState::kKilled   ? SIGKILL
                                                 : state == StoreMemberState::kPaused ? SIGSTOP
                                                                                      : SIGCONT);
    }
  }

  Status poll_cluster(Director& director) override {
    const TimePoint now = read_monotonic_clock();
    if (now >= backup_time_) {
      backup_time_ = kNever;
      for (const LocalNode& node : cluster_.get_nodes()) {
        keep_first_error(copy_directory(node.data_directory, get_backup_directory(node)));
      }
    }
    if (meter_.is_sample_due(now)) {
      meter_.sample_usage(director.get_progress().running_match_count);
    }
    for (int index = 0; index < static_cast<int>(nodes_.size()); ++index) {
      poll_process(index, director);
      for (const WorkerReport& report : cluster_.read_node_reports(index)) {
        meter_.record_report(report);
        for (const NodeEvent& event : report.events) {
          director.handle_node_event(index, event, read_monotonic_clock());
        }
      }
    }
    return first_error_;
  }

  void poll_process(int node_index, Director& director) {
    Node& node = nodes_[node_index];
    if (cluster_.is_node_running(node_index)) {
      return;
    }
    if (std::exchange(node.is_expected_to_run, false)) {
      director.handle_node_exit(node_index, read_monotonic_clock());
    } else if (std::exchange(node.must_restart, false)) {
      keep_first_error(cluster_.restart_node(node_index));
      director.handle_node_restart(node_index, read_monotonic_clock());
      node.is_expected_to_run = true;
      if (node.is_paused) {
        cluster_.signal_node(node_index, SIGSTOP);
      }
    }
  }

  // The checker still reads the destroyed disk, to count the copies that each event once had.
  Status replace_disk(const LocalNode& node, FaultAction action) {
    const fs::path lost_directory =
        fmt::format("{}.lost-{}", node.data_directory.string(), lost_journals_.size());
    std::error_code error;
    fs::rename(node.data_directory, lost_directory, error);
    if (error) {
      return make_error(StatusCode::kInternal, "renaming {}: {}", node.data_directory.string(),
                        error.message());
    }
    lost_journals_.push_back(
        {.path = lost_directory / node.journal_directory.lexically_relative(node.data_directory),
         .machine = node.machine,
         .is_lost = true});
    return action == FaultAction::kKillStale
               ? copy_directory(get_backup_directory(node), node.data_directory)
               : create_directory_tree(node.data_directory);
  }

  void keep_first_error(Status status) {
    if (first_error_.is_ok()) {
      first_error_ = std::move(status);
    }
  }

  const Scenario& scenario_;
  LocalCluster& cluster_;
  ServerMeter meter_;
  std::vector<Node> nodes_;
  std::vector<StoreMemberState> store_states_;
  int store_leader_ = 0;
  TimePoint backup_time_;
  std::vector<JournalDirectory> lost_journals_;
  Status first_error_;
};

// Confines the calling thread, and those that it starts, while it exists.
class CoreConfinement {
 public:
  explicit CoreConfinement(const std::vector<int>& cores) { set_allowed_cores(cores); }
  CoreConfinement(const CoreConfinement&) = delete;
  CoreConfinement& operator=(const CoreConfinement&) = delete;
  ~CoreConfinement() { set_allowed_cores(original_cores_); }

 private:
  std::vector<int> original_cores_ = get_allowed_cores();
};

Result<std::unique_ptr<LocalCluster>> start_cluster(const Scenario& scenario,
                                                    const ProcessRunOptions& options) {
  if (const auto fault = std::ranges::find_if(scenario.faults, needs_simulator, &Fault::action);
      fault != scenario.faults.end()) {
    return make_error(StatusCode::kInvalidArgument,
                      R"(fault.action is "{}", which only `scenario sim` supports)",
                      to_string(fault->action));
  }
  if (std::ranges::any_of(scenario.faults,
                          [](const Fault& fault) { return fault.egress_kbit_s > 0; })) {
    return Status(StatusCode::kInvalidArgument,
                  "fault.egress_kbit_s is set, which only `scenario sim` supports");
  }
  if (scenario.simulation != SimulationSection{}) {
    return Status(StatusCode::kInvalidArgument,
                  "the scenario sets keys of [simulation], which only `scenario sim` supports");
  }
  const ClusterSection& cluster = scenario.cluster;
  return LocalCluster::start(
      {.directory = options.cluster_directory,
       .executable = options.node_executable,
       .node_count = static_cast<std::size_t>(cluster.node_count),
       .threads_per_node = static_cast<std::size_t>(cluster.threads_per_node),
       .nodes_per_machine = static_cast<std::size_t>(cluster.nodes_per_machine),
       .zone_count = static_cast<std::size_t>(cluster.zone_count),
       .witness_node_count = static_cast<std::size_t>(cluster.witness_node_count),
       .store_member_count = static_cast<std::size_t>(cluster.store_member_count),
       .uses_store_tls = cluster.store_tls,
       .pin_cores = cluster.pin_cores,
       .client_network = options.client_network,
       .enable_fault_injection = true,
       .node_arguments = options.node_arguments});
}

// Nodes that are not pinned share the bots' cores, and are left up to half of them.
std::size_t count_bot_cores(const ClusterSection& cluster, std::size_t spare_core_count) {
  const auto worker_count = static_cast<std::size_t>(cluster.node_count) * cluster.threads_per_node;
  return spare_core_count - (cluster.pin_cores ? 0 : std::min(worker_count, spare_core_count / 2));
}

}  // namespace

Result<CheckedRun> run_scenario_on_processes(const Scenario& scenario,
                                             const Application& application,
                                             const ProcessRunOptions& options) {
  const Result<std::unique_ptr<LocalCluster>> cluster = start_cluster(scenario, options);
  TICKWIRE_RETURN_IF_ERROR(cluster);
  const std::vector<int>& spare_cores = (*cluster)->get_spare_cores();
  std::optional<CoreConfinement> confinement(spare_cores);

  const TimePoint start_time = read_monotonic_clock();
  ProcessHost host(scenario, application, **cluster, start_time);
  const FileDescriptor* const player_namespace = (*cluster)->get_player_namespace();
  const BotThreadOptions bot_options{.thread_count = choose_bot_thread_count(
                                         scenario, count_requested_players(scenario),
                                         count_bot_cores(scenario.cluster, spare_cores.size())),
                                     .network_namespace = player_namespace};
  Result<RunRecord> record = host.play_scenario({}, bot_options, options.observer, start_time);
  TICKWIRE_RETURN_IF_ERROR(record);
  record->servers = host.stop_cluster();
  confinement.reset();

  const DiskJournals journals(host.list_journals());
  const Checker checker(application.game, journals.get_sources(),
                        {.allows_data_loss = host.count_destroyed_disks() > 1,
                         .thread_count = get_allowed_cores().size()});
  CheckResult check_result = check_run(scenario, checker, *record);
  return CheckedRun{std::move(*record), std::move(check_result), read_game_output(**cluster)};
}

}  // namespace tickwire
