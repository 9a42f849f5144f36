// The replicas on one worker: admits them, runs their tasks in order, and applies the load limits.
#pragma once

#include "node/capacity/load_balancer.h"
#include "node/control/machine_traffic.h"

namespace tickwire {

enum class HostingPolicy : std::uint8_t {
  kAll,
  kRunningMatchesOnly,  // Cordoned: still replaces standbys of running matches.
  kNone,                // Draining or short of disk: moves its replicas elsewhere.
};

class MatchTable {
 public:
  // Serves the placement calls of other workers.
  MatchTable(WorkerContext& context, WorkerDirectory& directory, ArchiveManager& archives,
             MachineTraffic& machine_traffic);

  void set_hosting_policy(HostingPolicy policy);

  // Runs the most urgent task that is due. Returns false if none is.
  bool run_next_task();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool is_tick_due(TimePoint now) const;
  // Call at the start of every call into the worker: the time since the last task began is its
  // cost, which includes sending its output.
  void finish_task_measurement();

  [[nodiscard]] const HostedMatches& get_matches() const { return matches_; }
  // True if there has been no replica for a second, during which this worker has referred the
  // clients of its last matches to their new replicas.
  [[nodiscard]] bool is_vacated() const;
  [[nodiscard]] HostedMatch* find_replica(ReplicaId id) const {
    return tickwire::find_replica(matches_, id);
  }
  // Returns the active replica of the match that is its primary or a listed standby, or null.
  [[nodiscard]] HostedMatch* find_match(std::string_view match_id) const;
  ClientGateway& get_gateway() { return gateway_; }
  LoadController& get_load_controller() { return load_; }
  [[nodiscard]] WorkerStats get_stats() const;

 private:
  [[nodiscard]] double get_placement_score(const ReplicaDescription& replica) const;
  [[nodiscard]] double get_takeover_load() const;
  [[nodiscard]] Demand get_demand(const ReplicaDescription& replica) const;
  [[nodiscard]] int count_expected_standbys(const ReplicaDescription& replica) const;
  [[nodiscard]] WorkPriority get_priority(const ReplicaDescription& replica) const;
  [[nodiscard]] bool has_capacity(const ReplicaDescription& replica) const;
  [[nodiscard]] LoadReserve get_reserve(const ReplicaDescription& replica) const;
  [[nodiscard]] LoadReport report_load(const ReplicaDescription& replica) const;
  [[nodiscard]] bool is_eligible(const ReplicaDescription& replica) const;
  void host_after_calibration(const HostReplicaRequest& request,
                              const Callback<HostReplicaResponse>& respond, TimePoint deadline);
  void host_replica(const HostReplicaRequest& request,
                    const Callback<HostReplicaResponse>& respond);
  // Returns the replica that creates or has created the match of the primary `replica`, or null.
  [[nodiscard]] HostedMatch* find_creator(const ReplicaDescription& replica) const;
  void await_creation(HostedMatch& match, const Callback<HostReplicaResponse>& respond);
  // Answers `pending` with kLoading if the creation of replica `id` waits for a game.
  void schedule_load_progress(ReplicaId id,
                              const std::shared_ptr<Callback<HostReplicaResponse>>& pending);
  Status admit_replica(const ReplicaDescription& replica);
  DisconnectReason admit_join(bool is_spectator);
  [[nodiscard]] TimePoint choose_match_start_time(const HostedMatch& new_match) const;
  void update_load();
  void update_traffic();
  void apply_snapshot_rate_limit();
  void apply_send_limits();

  WorkerContext& context_;
  WorkerDirectory& directory_;
  ArchiveManager& archives_;
  MachineTraffic& machine_traffic_;
  ClientGateway gateway_;
  LoadController load_;
  HostedMatches matches_;
  LatencyMonitor latency_;
  LoadBalancer balancer_;
  HostingPolicy policy_ = HostingPolicy::kAll;
  int snapshot_rate_limit_ = kMaxSnapshotRateLimit;  // That the load allows.
  int applied_rate_limit_ = kMaxSnapshotRateLimit;   // Lower while the network is congested.
  int reported_rate_limit_ = kMaxSnapshotRateLimit;
  int max_tick_rate_ = kMinTickRate;  // Of the matches at the last load update.
  TimePoint next_load_update_time_ = kNever;
  TimePoint vacated_time_ = TimePoint::min();
  std::optional<TaskWork> unmeasured_work_;
  HostedMatch* task_match_ = nullptr;  // Valid while `unmeasured_work_` is set.
  TimePoint task_start_time_;
  std::uint64_t primary_tick_count_ = 0;
};

}  // namespace tickwire
