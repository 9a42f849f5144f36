// Hands a primary over when the capacity plan requests it, to a standby with enough capacity.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "node/worker/match_demand.h"

namespace tickwire {

// Asks the worker of a standby whether it can afford to be that match's primary.
struct OfferPrimaryRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kOfferPrimary;
  using Response = bool;

  ReplicaId standby_id = 0;
  // Set if the sender cannot keep the minimum snapshot rate.
  bool is_at_min_rate = false;
  // The load that the handover would move, by the sender's costs. It is at the minimum rate if
  // `is_at_min_rate`, and otherwise at the full rate.
  double moved_load = 0;
  double max_successor_load = 0;  // From the sender's plan.
  bool is_for_high_load = false;  // The reason is HandoverReason::kHighLoad.
  // The sender's CPU is not the cause: it runs another match cheaply, or this one has overloaded
  // its previous worker too.
  bool is_cost_confirmed = false;
  bool is_only_match = false;  // No other primary of the sender has players.
  TICKWIRE_FIELDS(standby_id, is_at_min_rate, moved_load, max_successor_load, is_for_high_load,
                  is_cost_confirmed, is_only_match)
};

// A worker offers one primary at a time, and the receiver decides by its own current load and by
// what it has just accepted, so workers that all see the same idle one cannot overload it.
class LoadBalancer {
 public:
  // Serves the offers of other workers. All arguments must outlive the balancer.
  LoadBalancer(WorkerContext& context, const HostedMatches& matches, const CostModel& costs,
               const CapacityPlan& plan);

  void set_accepting(bool is_accepting) { is_accepting_ = is_accepting; }
  // Call after each regular update of the plan.
  void update();

 private:
  struct Candidate {
    ReplicaId primary_id = 0;
    ReplicaEndpoint standby;
    double moved_load = 0;
    bool has_own_cost = false;  // `moved_load` is by the match's step time, not the worker's mean.
    bool has_room = false;      // By its rank, the standby's worker could take two such matches.
  };
  // A handover that this worker has offered or accepted, by its own replica of the match.
  struct Transfer {
    ReplicaId replica_id = 0;
    ReplicaRole initial_role{};
    TimePoint deadline = TimePoint::min();
  };
  // An accepted offer, until the worker has measured its costs with that match.
  struct Arrival {
    Transfer transfer;
    double load = 0;           // At the full rate.
    double previous_load = 0;  // Of the worker, when it accepted.
    TimePoint measurement_end_time;
  };

  [[nodiscard]] std::optional<Candidate> select_candidate(bool is_at_min_rate) const;
  void search_lighter_worker();
  void send_offer(HandoverReason reason, const Candidate& candidate);
  [[nodiscard]] bool can_accept_offer(const OfferPrimaryRequest& offer) const;
  [[nodiscard]] bool is_sender_cpu_suspected(const OfferPrimaryRequest& offer) const;
  [[nodiscard]] double estimate_moved_load(const HostedMatch& match, bool is_at_min_rate) const;
  [[nodiscard]] double estimate_offer_load(const OfferPrimaryRequest& offer) const;
  [[nodiscard]] double estimate_full_rate_load(const OfferPrimaryRequest& offer) const;
  [[nodiscard]] bool has_room_beside_arrivals(const OfferPrimaryRequest& offer) const;
  [[nodiscard]] bool is_open(const Transfer& transfer) const;

  WorkerContext& context_;
  const HostedMatches& matches_;
  const CostModel& costs_;
  const CapacityPlan& plan_;
  bool is_accepting_ = true;
  std::optional<HandoverReason> reason_;  // At the last update.
  TimePoint reason_start_time_;
  Transfer transfer_;  // The last one that this worker has offered.
  std::vector<Arrival> arrivals_;
  TimePoint search_time_ = TimePoint::min();  // The end of an interval of `search_lighter_worker`.
  double searched_load_ = 0;                  // Of the matches that have searched in that interval.
  std::size_t search_index_ = 0;              // Rotates through the matches.
  TimePoint earliest_accept_time_ = TimePoint::min();
  TimePoint handover_time_ = TimePoint::min();   // When an offer of this worker was last accepted.
  TimePoint last_full_time_ = TimePoint::min();  // When the plan last admitted no new work.
  Demand full_demand_;                           // At that time.
  std::map<WorkerId, TimePoint> retry_times_;    // Of the workers that have declined.
  // The replicas that were accepted because the sender's CPU was suspected, since the last
  // overload.
  std::set<ReplicaId> trial_replica_ids_;
  TimePoint trial_end_time_ = TimePoint::min();
};

}  // namespace tickwire
