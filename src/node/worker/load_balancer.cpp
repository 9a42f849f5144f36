#include "node/worker/load_balancer.h"

#include <algorithm>
#include <tuple>

namespace tickwire {
namespace {

// Delays an offer, so that the other workers have measured their own load if it has risen
// everywhere, as after a failure.
constexpr Duration kHighLoadDelay = 300ms;
constexpr Duration kHandoverTimeout = 3s;
// After a handover, a worker measures its costs for this long before it relies on them. One that
// has declined is asked again after about as long.
constexpr Duration kMeasurementTime = 1s;
// The same for one with room for two matches, which has probably just accepted others.
constexpr Duration kShortRetryDelay = 200ms;
// The speed of a shared core varies for seconds at a time. This cooldown keeps a primary from
// oscillating between two workers. It does not apply to a sender that cannot keep the minimum rate.
constexpr Duration kAcceptCooldown = 10s;
// For the same reason, balancing does not take a worker beyond the demand that has filled it within
// this time.
constexpr Duration kFullWorkerCooldown = 30s;
// Neither cooldown applies up to this load, which leaves room for that variation.
constexpr double kMaxIdleLoad = 0.6;
// A match that has just been accepted may cost this multiple of its estimate.
constexpr double kArrivalMargin = 1.25;
// In one kMeasurementTime, a worker searches standbys for matches with about this load.
constexpr double kMaxSearchedLoad = 0.15;
// An overloaded sender whose cost of a match exceeds the receiver's by this factor may have a slow
// CPU.
constexpr double kMinSuspectedCostFactor = 2;
// Offers price a match by its worker's mean cost. That is far too low for one whose steps take this
// share of the worker's time, unless the other matches are as costly.
constexpr double kCostlyStepLoad = 0.5;

bool is_occupied_primary(const std::unique_ptr<HostedMatch>& match) {
  return match->get_replica().get_role() == ReplicaRole::kPrimary &&
         count_seats(*match, SeatCounting::kOccupied) > 0;
}

// Returns the share of the worker's time that the steps of `match` take, or 0 if it is unknown.
double get_step_load(HostedMatch& match) {
  MatchRunner* const runner = match.find_leading_runner();
  return runner == nullptr ? 0
                           : to_seconds(runner->get_frame_kind_policy().get_step_time()) *
                                 match.get_spec().tick_rate;
}

// True if the cost of `match` is its own, because the same CPU runs one of `matches` cheaply.
bool exceeds_step_budget(HostedMatch& match, const HostedMatches& matches) {
  const double load = get_step_load(match);
  return load > kCostlyStepLoad && std::ranges::any_of(matches, [&](const auto& other) {
           const double other_load = get_step_load(*other);
           return other_load > 0 && kMinSuspectedCostFactor * other_load < load;
         });
}

double get_moved_load(const HostedMatch& match, const UnitCosts& costs, bool is_at_min_rate) {
  return costs.project_load(get_promotion_demand(match, SeatCounting::kOccupied),
                            is_at_min_rate ? kMinSnapshotRate : kMaxSnapshotRateLimit);
}

}  // namespace

LoadBalancer::LoadBalancer(WorkerContext& context, const HostedMatches& matches,
                           const CostModel& costs, const CapacityPlan& plan)
    : context_(context), matches_(matches), costs_(costs), plan_(plan) {
  context_.rpc.serve<OfferPrimaryRequest>(
      [this](const OfferPrimaryRequest& offer, const Callback<bool>& respond) {
        const bool is_accepted = can_accept_offer(offer);
        if (is_accepted) {
          arrivals_.push_back({{offer.standby_id, ReplicaRole::kStandby,
                                context_.get_now() + kPeerCallTimeout + kHandoverTimeout},
                               estimate_full_rate_load(offer),
                               plan_.admitted_load,
                               context_.get_now() + kMeasurementTime});
          if (is_sender_cpu_suspected(offer)) {
            trial_replica_ids_.insert(offer.standby_id);
            trial_end_time_ = context_.get_now() + kAcceptCooldown;
          }
        }
        respond(is_accepted);
      });
}

void LoadBalancer::update() {
  const TimePoint now = context_.get_now();
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  for (Arrival& arrival : arrivals_) {
    if (is_open(arrival.transfer)) {
      arrival.measurement_end_time = now + kMeasurementTime;
    }
  }
  std::erase_if(arrivals_,
                [&](const Arrival& arrival) { return arrival.measurement_end_time <= now; });
  // A backlog, as after a pause, says nothing about the demand that fits.
  if (plan_.headroom.new_work <= 0 && !plan_.is_behind) {
    last_full_time_ = now;
    full_demand_ = sum_demand(matches_, SeatCounting::kAdmitted);
  }
  const std::optional<HandoverReason> reason = plan_.handover_reason;
  if (!std::exchange(reason_, reason)) {
    reason_start_time_ = now;
  }
  if (reason == HandoverReason::kOverload) {
    trial_end_time_ = now + kAcceptCooldown;
    earliest_accept_time_ = std::max(earliest_accept_time_, now + kMeasurementTime);
  } else if (now >= trial_end_time_) {
    trial_replica_ids_.clear();
  }
  const bool needs_handover = reason && (*reason == HandoverReason::kSlowMachine ||
                                         now - reason_start_time_ >= kHighLoadDelay);
  if (is_open(transfer_)) {
    earliest_accept_time_ = std::max(earliest_accept_time_, now + kMeasurementTime);
  } else if (needs_handover && std::ranges::none_of(arrivals_, [this](const Arrival& arrival) {
               return is_open(arrival.transfer);
             })) {
    if (const auto candidate = select_candidate(reason == HandoverReason::kOverload)) {
      send_offer(*reason, *candidate);
    } else if (reason != HandoverReason::kSlowMachine) {
      search_lighter_worker();
    }
  }
}

// A handover reaches only the standbys' workers. A machine that has stalled has lost its standbys
// too, and would stay idle until new matches arrive. The new standby's worker must have room for
// two such matches, because other workers may have chosen it too. Only a worker that is half idle
// gets the standbys of small matches more often than once per kMeasurementTime.
void LoadBalancer::search_lighter_worker() {
  const TimePoint now = context_.get_now();
  const bool is_early = now < search_time_;
  if (is_early && searched_load_ > kMaxSearchedLoad) {
    return;
  }
  if (!is_early) {
    search_time_ = now + context_.draw_delay(kMeasurementTime);
    searched_load_ = 0;
  }
  if (std::ranges::count_if(matches_, is_occupied_primary) < 2) {
    return;
  }
  for (std::size_t count = 0; count < matches_.size(); ++count) {
    const auto& match = matches_[++search_index_ % matches_.size()];
    if (!is_occupied_primary(match)) {
      continue;
    }
    const double moved_load =
        get_moved_load(*match, costs_.get_steady_costs(), /*is_at_min_rate=*/false);
    const double max_load =
        std::min(plan_.max_successor_load, is_early ? kMaxIdleLoad : kMaxLoad) - 2 * moved_load;
    if (max_load > 0 && match->search_lighter_worker(max_load)) {
      searched_load_ += moved_load;
      return;
    }
  }
}

// Returns the handover that minimizes the higher of the two resulting loads, and moves a
// costly match last. A StandbyRank has no
// load at the minimum rate, so with `is_at_min_rate` only the receiver can check its capacity.
std::optional<LoadBalancer::Candidate> LoadBalancer::select_candidate(bool is_at_min_rate) const {
  std::optional<Candidate> best;
  std::tuple<bool, bool, double, double> best_rank;
  for (const auto& match : matches_) {
    if (!is_occupied_primary(match)) {
      continue;
    }
    const bool has_own_cost =
        reason_ != HandoverReason::kSlowMachine && exceeds_step_budget(*match, matches_);
    UnitCosts costs = costs_.get_recent_costs();
    if (has_own_cost) {
      costs.primary_tick =
          std::max(costs.primary_tick, get_step_load(*match) / match->get_spec().tick_rate);
    }
    const double moved_load = get_moved_load(*match, costs, /*is_at_min_rate=*/false);
    for (const Successor& successor : match->get_replica().list_successors(context_.get_now())) {
      const double load = successor.rank.get_load() + moved_load;
      const std::tuple rank(successor.rank.is_slow, has_own_cost,
                            std::max(load, plan_.load - moved_load), load);
      // A machine that has been slow is still better than less than the minimum rate.
      if ((is_at_min_rate || (load <= plan_.max_successor_load && !successor.rank.is_slow)) &&
          !successor.rank.is_behind && !retry_times_.contains(successor.endpoint.worker.id) &&
          (!best || rank < best_rank)) {
        best = {match->get_id(), successor.endpoint, get_moved_load(*match, costs, is_at_min_rate),
                has_own_cost, load + moved_load <= std::min(plan_.max_successor_load, kMaxLoad)};
        best_rank = rank;
      }
    }
  }
  return best;
}

void LoadBalancer::send_offer(HandoverReason reason, const Candidate& candidate) {
  const OfferPrimaryRequest offer{
      .standby_id = candidate.standby.id,
      .is_at_min_rate = reason == HandoverReason::kOverload,
      .moved_load = candidate.moved_load,
      .max_successor_load = plan_.max_successor_load,
      .is_for_high_load = reason == HandoverReason::kHighLoad,
      .is_cost_confirmed =
          candidate.has_own_cost || trial_replica_ids_.contains(candidate.primary_id),
      .is_only_match = std::ranges::count_if(matches_, is_occupied_primary) == 1};
  transfer_ = {candidate.primary_id, ReplicaRole::kPrimary,
               context_.get_now() + kPeerCallTimeout + kHandoverTimeout};
  context_.rpc.call(
      candidate.standby.worker, offer, {kPeerCallTimeout, /*is_idempotent=*/false},
      [this, candidate, reason](const Result<bool>& is_accepted) {
        const TimePoint now = context_.get_now();
        HostedMatch* const match = find_replica(matches_, candidate.primary_id);
        // The link of a slow machine may drop the offer, and the successor's rank has room.
        if (match != nullptr &&
            (is_accepted.is_ok() ? *is_accepted : reason == HandoverReason::kSlowMachine)) {
          handover_time_ = now;
          context_.peer_delay.record_handover();
          match->request_handover({candidate.standby.id, reason, now + kHandoverTimeout});
          return;
        }
        transfer_ = {};
        // Back off only after an answer: an unanswered offer may have been lost in the local queue.
        if (is_accepted.is_ok()) {
          retry_times_[candidate.standby.worker.id] =
              now + context_.draw_delay(candidate.has_room ? kShortRetryDelay : kMeasurementTime);
        }
      });
}

// The receiver must keep the full rate, because moving clients between two lowered rates gains
// little. With `offer.is_at_min_rate`, it only needs capacity at the minimum rate, but a full
// worker uses its reserve only to even out the takeovers after a failure.
bool LoadBalancer::can_accept_offer(const OfferPrimaryRequest& offer) const {
  const TimePoint now = context_.get_now();
  const HostedMatch* const match = find_replica(matches_, offer.standby_id);
  if (!is_accepting_ || now < earliest_accept_time_ || is_open(transfer_) || match == nullptr ||
      match->get_replica().get_role() != ReplicaRole::kStandby ||
      (offer.is_at_min_rate ? context_.peer_delay.was_slow_just_now(now)
                            : context_.peer_delay.was_slow_recently(now))) {
    return false;
  }
  if (!arrivals_.empty() && !has_room_beside_arrivals(offer)) {
    return false;
  }
  const double load = estimate_offer_load(offer);
  const bool stays_idle = plan_.admitted_load + load <= kMaxIdleLoad;
  if (!stays_idle && !offer.is_at_min_rate && handover_time_ > now - kAcceptCooldown) {
    return false;
  }
  if (!stays_idle && offer.is_for_high_load && now < last_full_time_ + kFullWorkerCooldown &&
      plan_.admitted_load + load >
          costs_.get_recent_costs().project_load(full_demand_, kMaxSnapshotRateLimit)) {
    return false;
  }
  const bool has_failed_over_match = std::ranges::any_of(
      matches_, [](const auto& hosted) { return hosted->get_replica().get_term() > 1; });
  return offer.is_at_min_rate
             ? (plan_.headroom.new_work > 0 || has_failed_over_match) &&
                   load <= plan_.headroom.replacement_standby - plan_.transient_load
             : (plan_.load_rate_limit == kMaxSnapshotRateLimit ||
                offer.max_successor_load > kMaxLoad) &&
                   plan_.admitted_load + load <= offer.max_successor_load;
}

// Uses the higher estimate: a worker without primaries has not measured their cost, and a slower
// worker's cost exceeds the sender's. Requires that the standby exists.
double LoadBalancer::estimate_offer_load(const OfferPrimaryRequest& offer) const {
  return std::max(
      estimate_moved_load(*find_replica(matches_, offer.standby_id), offer.is_at_min_rate),
      is_sender_cpu_suspected(offer) ? 0 : offer.moved_load);
}

// For an offer at the minimum rate this is an upper bound, as if only snapshots had a cost.
double LoadBalancer::estimate_full_rate_load(const OfferPrimaryRequest& offer) const {
  const double tick_rate = find_replica(matches_, offer.standby_id)->get_spec().tick_rate;
  return estimate_offer_load(offer) * (offer.is_at_min_rate ? tick_rate / kMinSnapshotRate : 1);
}

// The plan may still price the arrivals by default costs, and their own estimates get a margin. A
// trial of a match has no such estimate, and runs alone. Requires an arrival.
bool LoadBalancer::has_room_beside_arrivals(const OfferPrimaryRequest& offer) const {
  double planned_load = plan_.admitted_load;
  double estimated_load = arrivals_.front().previous_load;
  for (const Arrival& arrival : arrivals_) {
    if (trial_replica_ids_.contains(arrival.transfer.replica_id)) {
      return false;
    }
    planned_load += is_open(arrival.transfer) ? arrival.load : 0;
    estimated_load += kArrivalMargin * arrival.load;
  }
  return !is_sender_cpu_suspected(offer) &&
         std::max(planned_load, estimated_load) + estimate_full_rate_load(offer) <=
             std::min(offer.max_successor_load, kMaxLoad);
}

// Only a handover can tell a slow CPU from a costly match. A sender's only match is therefore
// tried only where it can harm no player. Requires that the standby exists.
bool LoadBalancer::is_sender_cpu_suspected(const OfferPrimaryRequest& offer) const {
  return offer.is_at_min_rate && !offer.is_cost_confirmed &&
         (!offer.is_only_match || std::ranges::none_of(matches_, is_occupied_primary)) &&
         plan_.load_rate_limit == kMaxSnapshotRateLimit &&
         offer.moved_load > kMinSuspectedCostFactor *
                                estimate_moved_load(*find_replica(matches_, offer.standby_id),
                                                    /*is_at_min_rate=*/true);
}

// Only a primary corrects the cost of a former one, so that cost must not refuse an overloaded
// sender for ever.
double LoadBalancer::estimate_moved_load(const HostedMatch& match, bool is_at_min_rate) const {
  UnitCosts costs = costs_.get_recent_costs();
  if (is_at_min_rate && std::ranges::none_of(matches_, is_occupied_primary)) {
    costs.primary_tick =
        std::min(costs.primary_tick, costs_.get_unexpired_costs(context_.get_now()).primary_tick);
  }
  return get_moved_load(match, costs, is_at_min_rate);
}

bool LoadBalancer::is_open(const Transfer& transfer) const {
  const HostedMatch* const match = find_replica(matches_, transfer.replica_id);
  return context_.get_now() < transfer.deadline && match != nullptr &&
         match->get_replica().get_role() == transfer.initial_role;
}

}  // namespace tickwire
