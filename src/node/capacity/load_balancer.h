// Hands the primaries of a worker that is slow or short of CPU time to standbys on workers that
// have room. journal/load-balancing.md has the measurements behind the rules.
#pragma once

#include <map>
#include <optional>

#include "node/capacity/latency_monitor.h"

namespace tickwire {

// Asks the worker of a standby whether it can afford to be that match's primary.
struct OfferPrimaryRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kOfferPrimary;
  using Response = bool;

  ReplicaId standby_id = 0;
  // Both loads are the sender's, at the minimum snapshot rate if this is set and else at the full.
  bool is_at_min_rate = false;
  double worker_load = 0;
  double session_load = 0;  // The part of `worker_load` that a handover would move.
  TICKWIRE_FIELDS(standby_id, is_at_min_rate, worker_load, session_load)
};

// A worker takes part in one handover at a time, and the receiver decides by its own current load,
// so workers that all see the same idle one cannot overload it.
class LoadBalancer {
 public:
  // Serves the offers of other workers. All arguments must outlive the balancer.
  LoadBalancer(WorkerContext& context, const HostedMatches& matches, const LoadController& load,
               LatencyMonitor& latency);

  void set_accepting(bool is_accepting) { is_accepting_ = is_accepting; }
  // Call when this worker has refused a replica for its load.
  void record_refusal();
  // Call after each update of the load.
  void update(const Demand& current);

 private:
  // Why this worker should have fewer primaries.
  struct Trigger {
    std::string_view reason;  // A literal.
    Duration delay{};         // For which there must have been a trigger.
    bool is_at_min_rate = false;
    double worker_load = 0;   // At the full rate. A standby must stay below it.
    bool is_optional = true;  // See HandoverRequest.
  };
  struct Candidate {
    ReplicaId primary_id = 0;
    ReplicaEndpoint standby;
    Demand sessions;
  };
  // The handover that this worker has offered or accepted, by its own replica of the match.
  struct Transfer {
    ReplicaId replica_id = 0;
    ReplicaRole initial_role{};
    TimePoint deadline = TimePoint::min();
  };

  [[nodiscard]] std::optional<Trigger> find_trigger(const Demand& current) const;
  [[nodiscard]] std::optional<Candidate> select_candidate(const Trigger& trigger) const;
  void send_offer(const Trigger& trigger, const Candidate& candidate, const Demand& current);
  [[nodiscard]] bool can_accept_offer(const OfferPrimaryRequest& offer) const;
  [[nodiscard]] bool has_open_transfer() const;

  WorkerContext& context_;
  const HostedMatches& matches_;
  const LoadController& load_;
  LatencyMonitor& latency_;
  bool is_accepting_ = true;
  TimePoint trigger_start_time_ = kNever;
  Transfer transfer_;
  TimePoint full_cluster_end_time_ = TimePoint::min();
  TimePoint earliest_accept_time_ = TimePoint::min();
  std::map<WorkerId, TimePoint> retry_times_;  // Of the workers that have declined.
};

}  // namespace tickwire
