#include "scenario/simulation/simulation.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "journal/voter_entries.h"
#include "match/match_id.h"
#include "replication/final_saved_tick.h"
#include "scenario/report/report.h"
#include "scenario/runner/director.h"
#include "scenario/runner/run_schedule.h"
#include "scenario/simulation/backend_check.h"
#include "scenario/simulation/deletion_check.h"
#include "scenario/simulation/random_duration.h"
#include "scenario/simulation/result_check.h"
#include "scenario/simulation/self_checking_game.h"
#include "scenario/simulation/simulated_cluster.h"

namespace tickwire {
namespace {

// Far beyond the director's own timeout for the drain.
constexpr Duration kDrainTimeout = 1h;
// With four round trips between nodes, about the duration of a change of configuration.
constexpr Duration kMinDecisionTime = 2ms;

// The check reads one match at a time, which would dominate the run of a fleet.
constexpr int kMaxResultCheckNodeCount = 100;

// Threads halve the time for 4,000 workers, and gain nothing for 500.
constexpr int kMinBatchedWorkerCount = 2000;
// The rest of a simulation has one thread, so more gain little.
constexpr unsigned kMaxBatchThreadCount = 8;

SimulatedClusterOptions make_cluster_options(const Scenario& scenario) {
  const bool is_large =
      scenario.cluster.node_count * scenario.cluster.threads_per_node >= kMinBatchedWorkerCount;
  CpuCosts costs;
  costs.game_load = from_milliseconds(scenario.match.extra_load_cost_ms);
  costs.snapshot_encode += from_milliseconds(scenario.simulation.extra_snapshot_cost_us / 1000);
  return {
      .seed = scenario.seed,
      .cluster = scenario.cluster,
      .simulation = scenario.simulation,
      .extra_tick_cost = from_milliseconds(scenario.match.extra_tick_cost_us / 1000),
      .costs = costs,
      .batch_thread_count =
          is_large ? std::clamp(std::thread::hardware_concurrency(), 1U, kMaxBatchThreadCount) : 0,
      .outbox_retention = from_seconds(scenario.simulation.outbox_retention_s)};
}

// Connects the director and the players to a simulated cluster.
class ScenarioSimulation final : private ScenarioHost, private PlayerHost {
 public:
  ScenarioSimulation(const Scenario& scenario, const Application& application, std::ostream* trace)
      : scenario_(scenario),
        trace_(trace),
        random_(Random(scenario.seed).draw_bits()),
        entropy_(random_.draw_bits()),
        game_(application.game, scenario.simulation),
        cluster_(game_.get_node_definition(), make_cluster_options(scenario)),
        backend_(cluster_, Random(scenario.seed ^ 0xbac).draw_bits()),
        start_time_(cluster_.get_time()),
        measured_interval_(get_measured_interval(scenario, start_time_)),
        director_timer_(cluster_.get_queue(), [this] { run_director(); }),
        player_timer_(cluster_.get_queue(), [this] { run_players(); }),
        players_(scenario, application, *this, start_time_),
        director_(scenario, *this, start_time_, {.has_simulated_disks = true}) {
    cluster_.set_observer(
        {.handle_event = [this](int node, const NodeEvent& event) { forward_event(node, event); },
         .handle_restart = [this](int node) { director_.handle_node_restart(node, get_time()); },
         .record_tick_start_delay = [this](Duration delay) { record_tick_start_delay(delay); }});
    cluster_.get_monitor().set_record_observer(
        std::bind_front(&ScenarioSimulation::forward_record, this));
    cluster_.get_monitor().set_store_end_finder(
        std::bind_front(&ScenarioSimulation::has_store_end, this));
    director_timer_.schedule(start_time_);
    if (scenario.cluster.node_count <= kMaxResultCheckNodeCount) {
      deletion_check_.emplace(cluster_, backend_.get_histories());
    }
  }

  SimulationResult run(const SimulationOptions& options) {
    check(cluster_.run_until([this] { return director_.is_finished(); },
                             measured_interval_.end - start_time_ + kDrainTimeout),
          "the director has not finished the scenario");
    SimulationResult result{.record = {.director = director_.finish()}};
    players_.finish(cluster_.get_time(), result.record.players);
    for (int index = 0; index < cluster_.get_node_count(); ++index) {
      server_statistics_.empty_baseline_count +=
          cluster_.get_node(index).get_empty_baseline_count();
    }
    result.record.servers = std::move(server_statistics_);
    const std::size_t lost_disk_count = count_machines_with_lost_disks();
    losses_.has_lost_disk = lost_disk_count > 0;
    losses_.has_lost_two_disks = lost_disk_count > 1;
    if (deletion_check_) {
      std::ranges::move(check_backend(result), std::back_inserter(result.record.director.failures));
      for (const auto& [match_id, match] : result.record.players.matches) {
        result.unresolved_match_count += cluster_.get_record(match_id).config.is_final() ? 0 : 1;
      }
      result.checked_deletion_count = deletion_check_->get_deletion_count();
    }
    std::vector<JournalSource> sources = cluster_.shut_down();
    if (options.handle_disks) {
      options.handle_disks(sources);
    }
    const Checker checker(game_.get_replay_definition(), sources,
                          {.allows_data_loss = losses_.has_lost_two_disks,
                           .allows_divergence = is_misdeclared(),
                           .thread_count = options.checker_thread_count});
    result.check_result = check_run(scenario_, checker, result.record);
    if (deletion_check_) {
      std::ranges::move(
          check_backend_reads(backend_.get_histories(), result.record.players, sources, losses_),
          std::back_inserter(result.record.director.failures));
    }
    result.check_result.merge({.failures = game_.get_failures()});
    for (const std::string& violation : cluster_.get_monitor().get_violations()) {
      result.check_result.add_violation(ViolationKind::kHistoryForked, violation);
    }
    result.checked_record_count = cluster_.get_monitor().get_checked_record_count();
    return result;
  }

 private:
  [[nodiscard]] bool is_misdeclared() const {
    return scenario_.simulation.game_variant == GameVariant::kMisdeclared;
  }

  bool has_store_end(const std::string& match_id, Incarnation incarnation) {
    const Result<MatchLookup> lookup =
        cluster_.get_store().get_data().execute(StoreGetMatch{match_id, incarnation});
    return !lookup.is_ok() || (lookup->match && lookup->match->record.phase == MatchPhase::kEnded);
  }

  // The cluster runs on, without the director and the players.
  void stop_scenario() {
    is_stopped_ = true;
    backend_.stop_polling();
    cluster_.set_observer(
        {.handle_event = std::bind_front(&ScenarioSimulation::trace_event, this)});
  }

  // A chosen id is only as unique as the store is durable. The histories of the clients and of the
  // backend name no incarnation, so only the InvariantMonitor checks the matches that share an id.
  void remove_reused_ids(SimulationResult& result) {
    result.reused_id_count = std::erase_if(result.record.players.matches, [&](const auto& entry) {
      const std::string& match_id = entry.first;
      if (cluster_.get_monitor().count_incarnations(match_id) < 2) {
        return false;
      }
      std::vector<std::string>& failures = result.record.director.failures;
      if (losses_.store_loss_times.empty() || is_generated_match_id(match_id)) {
        failures.push_back(fmt::format("two matches have the id {}", match_id));
      } else {
        std::erase_if(failures, [&](const std::string& failure) {
          return failure.starts_with(match_id + " ") ||
                 failure.find(fmt::format("after the start: {} ", match_id)) != std::string::npos;
        });
      }
      return true;
    });
    losses_.has_reused_id = result.reused_id_count > 0;
  }

  void expect_saved_events_after_abort(MatchHistory& history) {
    const auto saved_tick = read_final_saved_tick(cluster_.get_record(history.match_id).config);
    for (ClientHistory& client : history.clients) {
      if (client.was_told_match_aborted) {
        // kAllTicks itself would also claim that the match has ended.
        client.expects_events_through_tick = saved_tick.value_or(ClientHistory::kAllTicks - 1);
      }
    }
  }

  // Undoes the faults, checks the results that the backend then gets, and lets it read each once
  // more.
  std::vector<std::string> check_backend(SimulationResult& result) {
    stop_scenario();
    const PlayerRecord& players = result.record.players;
    remove_reused_ids(result);
    std::vector<std::string> failures =
        check_results(cluster_, scenario_.cluster, players, losses_, backend_.get_histories());
    for (const auto& [match_id, match] : players.matches) {
      backend_.poll_result(match_id);
    }
    cluster_.run_until([this] { return backend_.is_idle(); }, kDrainTimeout);
    for (auto& [match_id, match] : result.record.players.matches) {
      expect_saved_events_after_abort(match.history);
      if (cluster_.get_monitor().has_lost_end(match_id)) {
        losses_.ids_with_lost_end.insert(match_id);
      }
    }
    cluster_.shut_down();
    std::ranges::move(deletion_check_->list_failures(players), std::back_inserter(failures));
    return failures;
  }

  std::size_t count_machines_with_lost_disks() {
    std::vector<JournalSource> sources;
    for (int index = 0; index < cluster_.get_node_count(); ++index) {
      cluster_.get_node(index).collect_journals(sources);
    }
    std::set<std::string> machines;
    for (const JournalSource& source : sources) {
      if (source.is_lost) {
        machines.insert(source.machine);
      }
    }
    return machines.size();
  }

  [[nodiscard]] std::string get_node_name(int node_index) const override {
    return SimulatedNode::make_name(node_index);
  }

  [[nodiscard]] bool has_worker_stopped(int node_index, WorkerId id) override {
    return !cluster_.get_node(node_index).has_worker(id);
  }

  void submit_control_request(std::uint64_t request_id, int node_index,
                              ControlRequest request) override {
    cluster_.submit_request(node_index, std::move(request),
                            [this, request_id](const ControlResponse& response) {
                              if (is_stopped_) {
                                return;
                              }
                              director_.handle_control_response(request_id, response, get_time());
                              schedule_director();
                            });
  }

  void send_player_command(PlayerCommand command) override {
    players_.handle_command(command, get_time());
    player_timer_.schedule(players_.get_next_deadline());
  }

  void set_node_conditions(int node_index, const NodeConditions& conditions) override {
    write_trace(get_node_name(node_index), format_conditions(conditions));
    cluster_.get_node(node_index).set_conditions(conditions);
  }

  void stop_node(int node_index, FaultAction action) override {
    write_trace(get_node_name(node_index), to_string(action));
    SimulatedNode& node = cluster_.get_node(node_index);
    if (action == FaultAction::kDrain) {
      node.start_drain();
    } else if (action == FaultAction::kPowerLoss) {
      node.lose_power();
    } else if (action == FaultAction::kKillWipe) {
      node.wipe_disk();
    } else if (action == FaultAction::kKillStale) {
      node.restore_stale_disk();
    } else {
      node.kill();
    }
    if (action == FaultAction::kKillWipe || action == FaultAction::kKillStale) {
      report_replaced_disk(node_index);
      if (deletion_check_) {
        deletion_check_->observe_disk(node_index);
      }
    }
  }

  // An older copy of a disk can still have a match's end.
  void report_replaced_disk(int node_index) {
    InvariantMonitor& monitor = cluster_.get_monitor();
    monitor.handle_disk_loss(node_index);
    const FileSystem& disk = cluster_.get_node(node_index).get_disk();
    const VoterEntries entries = VoterEntries::read_entries(disk, *list_segments(disk));
    for (const auto& [id, entry] : entries.get_entries()) {
      monitor.handle_journal_record(node_index,
                                    serialize(JournalRecord{id, VoterEntryRecord{entry}}));
    }
  }

  void restart_node(int node_index, FaultAction /*action*/) override {
    write_trace(get_node_name(node_index), "restart");
    cluster_.get_node(node_index).restart();
  }

  [[nodiscard]] int find_store_leader() override { return cluster_.get_store().get_leader_index(); }

  void set_store_member_state(int member_index, StoreMemberState state) override {
    constexpr std::array<std::string_view, 3> kStateNames{"running", "paused", "killed"};
    write_trace(fmt::format("store-{}", member_index),
                kStateNames.at(static_cast<std::size_t>(state)));
    cluster_.get_store().set_member_state(member_index, state);
  }

  void start_simulated_fault(FaultAction action, const std::string& match_id,
                             TimePoint end_time) override {
    write_trace(action < FaultAction::kEndMatch ? "store" : "backend", to_string(action));
    MemoryStore& store = cluster_.get_store().get_data();
    if (action == FaultAction::kDeleteRecord) {
      record_store_loss();
      store.delete_match(match_id);
    } else if (action == FaultAction::kDeleteAllKeys) {
      record_store_loss();
      store.clear();
    } else if (action == FaultAction::kRestoreStore) {
      run_during_scenario(end_time,
                          [this, backup = store.create_backup()] { restore_store(backup); });
    } else if (action == FaultAction::kStoreFull) {
      store.set_full(true);
      run_during_scenario(end_time, [&store] { store.set_full(false); });
    } else if (action == FaultAction::kReadResult) {
      backend_.poll_result(match_id);
    } else if (action == FaultAction::kAcknowledgeResult) {
      backend_.acknowledge_result(match_id, end_time);
    }
  }

  // Drops `task` if the scenario has stopped by `time`.
  void run_during_scenario(TimePoint time, std::function<void()> task) {
    cluster_.get_queue().post(time, [this, task = std::move(task)] {
      if (!is_stopped_) {
        task();
      }
    });
  }

  void restore_store(const Bytes& backup) {
    write_trace("store", "the backup is restored");
    record_store_loss();
    cluster_.get_store().get_data().restore_backup(backup);
  }

  // Call it before the store loses the data.
  void record_store_loss() {
    losses_.store_loss_times.push_back(get_time());
    if (deletion_check_) {
      deletion_check_->record_stored_events();
    }
  }

  Result<std::unique_ptr<PlayerSocket>> open_socket() override { return cluster_.open_socket(); }
  Result<std::unique_ptr<PlayerSocket>> open_stream(const Address& /*server*/) override {
    return cluster_.open_relay_socket();
  }
  EntropySource& get_entropy() override { return entropy_; }

  void send_notice(PlayerNotice notice) override {
    if (!notice.reason.empty()) {
      write_trace(fmt::format("client-{}", notice.client), notice.reason);
    }
    cluster_.get_queue().post(get_time(), [this, notice = std::move(notice)] {
      if (is_stopped_) {
        return;
      }
      director_.handle_player_notice(notice, get_time());
      schedule_director();
    });
  }

  void trace_event(int node_index, const NodeEvent& event) {
    write_trace(get_node_name(node_index),
                fmt::format("{} {} term={} tick={} {}", to_string(event.kind), event.match_id,
                            event.term, event.tick, event.detail));
  }

  // The random delay spreads the faults that wait for an event over the steps that follow it.
  void forward_event(int node_index, const NodeEvent& event) {
    trace_event(node_index, event);
    const Duration max_delay =
        kMinDecisionTime + from_milliseconds(4 * scenario_.cluster.link_rtt_ms);
    last_event_time_ =
        std::max(last_event_time_, get_time() + draw_duration(random_, {}, max_delay));
    cluster_.get_queue().post(last_event_time_, [this, node_index, event] {
      if (is_stopped_) {
        return;
      }
      director_.handle_node_event(node_index, event, get_time());
      schedule_director();
    });
  }

  void forward_record(const std::string& match_id, const MatchConfig& config) {
    std::string voters;
    for (const VoterEndpoint& voter : config.list_voters()) {
      voters +=
          fmt::format(" {}{}", voter.worker.node, config.has_member(voter.id) ? "" : "(witness)");
    }
    write_trace("voters", fmt::format("{} {} term={}{}", to_string(config.phase), match_id,
                                      config.term, voters));
    run_during_scenario(get_time(), [this, summary = summarize_match(match_id, config)] {
      director_.handle_decided_record(summary, get_time());
    });
  }

  void record_tick_start_delay(Duration delay) {
    if (measured_interval_.contains(get_time())) {
      server_statistics_.tick_start_delay_ms.record(to_milliseconds(delay));
    }
  }

  void run_director() {
    if (!is_stopped_) {
      director_.handle_timeout(get_time());
      schedule_director();
    }
  }

  void schedule_director() { director_timer_.schedule(director_.get_next_deadline()); }

  void run_players() {
    if (is_stopped_) {
      return;
    }
    while (players_.run_next_task(get_time())) {
    }
    player_timer_.schedule(players_.get_next_deadline());
  }

  static std::string format_conditions(const NodeConditions& conditions) {
    std::string text = "conditions:";
    const auto add_flag = [&](bool is_set, std::string_view name) {
      text += is_set ? fmt::format(" {}", name) : "";
    };
    const auto add_duration = [&](Duration value, std::string_view name) {
      add_flag(value != Duration{}, fmt::format("{}_ms={}", name, to_milliseconds(value)));
    };
    add_flag(conditions == NodeConditions{}, "none");
    add_flag(conditions.is_paused, "is_paused");
    add_flag(conditions.blocks_cluster_input, "blocks_cluster_input");
    add_flag(conditions.blocks_cluster_output, "blocks_cluster_output");
    add_flag(conditions.blocks_client_input, "blocks_client_input");
    add_flag(conditions.blocks_client_output, "blocks_client_output");
    add_flag(conditions.is_partitioned, "is_partitioned");
    add_flag(conditions.is_partitioned_from_peers, "is_partitioned_from_peers");
    add_flag(conditions.blocks_store, "blocks_store");
    add_flag(conditions.is_disk_full, "is_disk_full");
    add_duration(conditions.fsync_delay, "fsync_delay");
    add_duration(conditions.extra_tick_cost, "extra_tick_cost");
    add_duration(conditions.peer_delay, "peer_delay");
    add_flag(conditions.egress_kbit_s > 0,
             fmt::format("egress_kbit_s={}", conditions.egress_kbit_s));
    add_duration(conditions.wall_clock_offset, "wall_clock_offset");
    return text;
  }

  // Times count from the end of the warm-up, as a fault's `at_s` does.
  void write_trace(std::string_view source, std::string_view text) {
    if (trace_ != nullptr) {
      *trace_ << fmt::format("{:9.4f} {:<9} {}\n",
                             to_seconds(get_time() - measured_interval_.start), source, text);
    }
  }

  [[nodiscard]] TimePoint get_time() const { return cluster_.get_time(); }

  const Scenario& scenario_;
  std::ostream* trace_;
  Random random_;
  SeededEntropy entropy_;
  SelfCheckingGame game_;
  SimulatedCluster cluster_;
  SimulatedBackend backend_;
  std::optional<DeletionCheck> deletion_check_;  // Absent above kMaxResultCheckNodeCount.
  DataLosses losses_;
  TimePoint start_time_;
  TimeInterval measured_interval_;
  TimePoint last_event_time_;
  bool is_stopped_ = false;
  ServerStatistics server_statistics_;
  Timer director_timer_;
  Timer player_timer_;
  PlayerGroup players_;
  Director director_;
};

}  // namespace

SimulationResult simulate_scenario(const Scenario& scenario, const Application& application,
                                   const SimulationOptions& options) {
  return ScenarioSimulation(scenario, application, options.trace).run(options);
}

}  // namespace tickwire
