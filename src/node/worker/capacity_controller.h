// Gathers the inputs of the capacity policy on one worker, and carries out its plan.
#pragma once

#include "node/capacity/backlog_meter.h"
#include "node/placement/placement_calls.h"
#include "node/worker/load_balancer.h"
#include "node/worker/peer_prober.h"

namespace tickwire {

class CapacityController {
 public:
  // All arguments must outlive the controller.
  CapacityController(WorkerContext& context, const HostedMatches& matches,
                     DirectoryClient& directory, ClientGateway& gateway);

  // Call every CostModel::kUpdateInterval unless `is_idle`.
  void update();
  // Call when a replica has been added, so that a burst of requests cannot overshoot.
  void update_demand();
  // Call with false while the worker takes no new matches.
  void set_accepting(bool is_accepting);
  // Call before each tick. Reacts to network queues sooner than `update` would.
  void prepare_tick(TimePoint scheduled_time);
  // Call when no task is due.
  void record_idle_time() {
    has_idle_time_ = true;
    backlog_meter_.record_idle_time();
  }
  // Call before a task that the worker would drop if its ticks were late.
  void record_spare_time() { backlog_meter_.record_spare_time(); }

  // Returns the load that `replica` would add at the full rate.
  [[nodiscard]] double project_load(const ReplicaDescription& replica) const;
  [[nodiscard]] bool has_capacity(const ReplicaDescription& replica) const;
  // Returns how many more full matches like the last primary fit at the full rate.
  [[nodiscard]] std::size_t count_cpu_slots() const;
  // After either returns false, the snapshot rate is at its minimum.
  bool admit_replica(const ReplicaDescription& replica);
  bool admit_join(bool is_spectator);
  // Returns when a match that has just been admitted may start loading. Its players join after
  // that.
  TimePoint schedule_creation(const MatchSpec& spec);

  [[nodiscard]] StandbyRank get_rank() const { return make_rank(plan_.admitted_load); }
  // Unlike the rank of the last update, this includes the takeovers that have just been claimed.
  [[nodiscard]] StandbyRank get_takeover_rank() const;
  [[nodiscard]] const CapacityPlan& get_plan() const { return plan_; }
  // True if further updates would change nothing until a replica is added.
  [[nodiscard]] bool is_idle() const;
  CostModel& get_cost_model() { return costs_; }
  [[nodiscard]] const CostModel& get_cost_model() const { return costs_; }
  PeerProber& get_prober() { return prober_; }
  [[nodiscard]] const PeerProber& get_prober() const { return prober_; }

 private:
  [[nodiscard]] Demand get_demand(const ReplicaDescription& replica) const;
  [[nodiscard]] bool can_fit(const Demand& demand, double Headroom::* headroom) const;
  [[nodiscard]] bool has_admitted_seats() const;
  [[nodiscard]] double get_peer_snapshot_cost() const;
  [[nodiscard]] bool can_fit_without_expired_costs(const Demand& demand,
                                                   double Headroom::* headroom) const;
  bool admit_demand(const Demand& demand, double Headroom::* headroom);
  void discard_costs_of_other_settings(const MatchSpec& spec);
  void discard_expired_costs(double peer_snapshot_cost);
  void hold_minimum_rate();
  [[nodiscard]] StandbyRank make_rank(double load) const;
  [[nodiscard]] LoadLevel get_load_level() const;
  void update_plan();
  void report_rate_change();

  WorkerContext& context_;
  const HostedMatches& matches_;
  DirectoryClient& directory_;
  ClientGateway& gateway_;
  CostModel costs_;
  BacklogMeter backlog_meter_;
  CapacityInput input_;
  CapacityPlan plan_;
  PeerProber prober_;
  LoadBalancer balancer_;
  bool is_accepting_ = true;
  bool has_idle_time_ = true;          // Since the last update.
  std::deque<Bytes> recent_settings_;  // Of the last primaries that were admitted.
  Demand match_demand_;  // Of the last primary that was admitted, or of a default match.
  TimePoint earliest_raise_time_ = TimePoint::min();
  TimePoint refusal_period_end_time_ = TimePoint::min();  // See CapacityInput::expects_refusals.
  TimePoint creation_end_time_ = TimePoint::min();        // Of the one-time work of all creations.
  int reported_rate_limit_ = kMaxSnapshotRateLimit;
};

}  // namespace tickwire
