// The replicas on one worker: hosts them, and runs their tasks in order.
#pragma once

#include "node/worker/capacity_controller.h"

namespace tickwire {

enum class HostingPolicy : std::uint8_t {
  kAll,
  kRunningMatchesOnly,  // Cordoned: still replaces standbys of running matches.
  kStalledMatchesOnly,  // Draining: like kNone, but takes a standby that a match needs to play.
  kNone,                // About to exit, or short of disk: moves its replicas elsewhere.
};

class MatchTable {
 public:
  // Serves the placement calls of other workers.
  MatchTable(WorkerContext& context, DirectoryClient& directory, VoterTable& voters,
             OutboxWriter& outbox);

  void set_hosting_policy(HostingPolicy policy);

  // Runs the most urgent task that is due. Returns false if none is.
  bool run_next_task();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool is_tick_due(TimePoint now) const;
  [[nodiscard]] bool has_running_match() const;
  [[nodiscard]] bool can_defer_client_input() const;
  // Call at the start of every call into the worker: the time since the last task began is its
  // cost, which includes sending its output.
  void finish_task_measurement();

  [[nodiscard]] const HostedMatches& get_matches() const { return matches_; }
  // True if there has been no replica for a second, during which this worker has referred the
  // clients of its last matches to their new replicas.
  [[nodiscard]] bool is_empty_past_referral_period() const;
  [[nodiscard]] HostedMatch* find_replica(ReplicaId id) const {
    return tickwire::find_replica(matches_, id);
  }
  // Returns the active replica of the match that is its primary or a listed standby, or null.
  // An `incarnation` of 0 matches any.
  [[nodiscard]] HostedMatch* find_match(std::string_view match_id,
                                        Incarnation incarnation = 0) const;
  ClientGateway& get_gateway() { return gateway_; }
  CostModel& get_cost_model() { return capacity_.get_cost_model(); }
  [[nodiscard]] WorkerStats get_stats() const;

 private:
  [[nodiscard]] double get_placement_score(const ReplicaDescription& replica) const;
  [[nodiscard]] LoadReport report_load(const ReplicaDescription& replica) const;
  [[nodiscard]] bool is_eligible(const ReplicaDescription& replica) const;
  void host_after_calibration(const HostReplicaRequest& request,
                              const Callback<HostReplicaResponse>& respond, TimePoint deadline);
  void host_replica(const HostReplicaRequest& request,
                    const Callback<HostReplicaResponse>& respond);
  // Returns the replica that creates or has created the match of the primary `replica`, or null.
  [[nodiscard]] HostedMatch* find_creator(const ReplicaDescription& replica) const;
  void await_creation(HostedMatch& match, const Callback<HostReplicaResponse>& respond);
  // Answers `pending` with kLoading if the creation of replica `id` waits for a game, and with
  // kRegistering if it waits for the store at `store_deadline`.
  void schedule_load_progress(ReplicaId id,
                              const std::shared_ptr<Callback<HostReplicaResponse>>& pending,
                              TimePoint store_deadline);
  Status admit_replica(const ReplicaDescription& replica);
  [[nodiscard]] TimePoint choose_match_start_time(const HostedMatch& new_match) const;
  void send_heartbeats();
  void update_load();
  void update_traffic();
  void report_free_seats();

  WorkerContext& context_;
  DirectoryClient& directory_;
  ClientGateway gateway_;
  ReplicaPlacer replica_placer_{context_};
  WitnessPlacer witness_placer_{context_};
  ReplicaServices replica_services_;
  HostedMatches matches_;
  CapacityController capacity_;
  HostingPolicy policy_ = HostingPolicy::kAll;
  std::vector<std::function<void()>> calibration_waiters_;  // Called after the next update.
  TimePoint next_load_update_time_ = kNever;
  bool has_just_updated_load_ = false;
  bool has_all_clients_ = false;  // At the last update, no replica awaited a client's handshake.
  TimePoint referral_end_time_ = TimePoint::min();
  std::map<Incarnation, std::size_t> free_seat_counts_;  // As the control plane knows them.
  std::optional<TaskWork> unmeasured_work_;
  // Consecutive ticks or frames of one replica, which keep the priority of the first.
  struct SimulationSlice {
    const HostedMatch* match = nullptr;  // Null between slices. Never dereferenced.
    TimePoint priority_time;
    TimePoint end_time;
    int remaining_tick_count = 0;
  } slice_;
  HostedMatch* task_match_ = nullptr;  // Valid while `unmeasured_work_` is set.
  TimePoint task_start_time_;
  bool is_sending_heartbeats_ = false;  // That is the task which has yet to be measured.
  TimePoint next_heartbeat_time_ = TimePoint::min();  // Until then, they have no priority.
  std::uint64_t primary_tick_count_ = 0;
};

}  // namespace tickwire
