#include "node/capacity/capacity_policy.h"

#include <algorithm>
#include <ranges>

namespace tickwire {
namespace {

// The committed load is the promised load at the minimum rate, plus a reserve for takeovers. At
// this value the rate reaches the minimum, and new work stops.
constexpr double kFullLoad = 0.88;
// The rate falls over at least this range of the committed load, however cheap snapshots are.
constexpr double kMinRampWidth = 0.12;
constexpr double kRampStartLoad = kFullLoad - kMinRampWidth;
// The last match may take it this far, and players are admitted further still.
constexpr double kMaxNewWorkLoad = 0.93;
constexpr double kMaxSeatLoad = 0.95;
constexpr double kMinReserve = 0.03;

// A busy worker saves up to a quarter of its load, so the two values are further apart than that.
constexpr double kHighLoadStart = 0.7;
constexpr double kHighLoadEnd = 0.47;

// Above this queueing delay the rate falls in inverse proportion, down to half of the ticks.
constexpr Duration kMaxFullRateQueueDelay = 13ms;

// Above this load at the full rate, a worker is close to lowering its rate.
constexpr double kHighLoad = 0.9;
// A successor's load after a handover must be this much below the sender's before it.
constexpr double kMinHandoverGain = 0.03;

// The reserve grows from zero with the load that the worker sheds, because work that fits at the
// full rate is no overload, and must not be refused.
double get_committed_load(const UnitCosts& costs, const Workload& workload) {
  const double shed_load = costs.project_load(workload.hosted, kMaxSnapshotRateLimit) - kMaxLoad;
  const double takeover_load = costs.project_load(workload.takeovers, kMinSnapshotRate);
  return costs.project_load(workload.hosted, kMinSnapshotRate) +
         std::max(std::min(takeover_load, shed_load), kMinReserve);
}

// Returns the highest limit at which the current work fits.
int find_fitting_rate(const CapacityInput& input) {
  const auto limits = std::views::iota(kMinSnapshotRate + 1, kMaxSnapshotRateLimit + 1);
  const auto first_excessive = std::ranges::partition_point(limits, [&](int limit) {
    return input.recent_costs.project_load(input.current.hosted, limit) <= kMaxLoad;
  });
  return kMinSnapshotRate + static_cast<int>(first_excessive - limits.begin());
}

// Returns the limit at `share` of the way from `low_rate` to the full rate.
int interpolate_rate(int low_rate, int full_rate, double share) {
  return share >= 1 ? kMaxSnapshotRateLimit
                    : std::max(low_rate + static_cast<int>(share * (full_rate - low_rate)),
                               kMinSnapshotRate);
}

void plan_rate(const CapacityInput& input, double committed_load, CapacityPlan& plan) {
  const int full_rate = input.promised.hosted.get_max_tick_rate();
  // The ramp is steeper than the rate that fits, so it leaves time unused only near the minimum.
  const UnitCosts& costs = input.steady_costs;
  const double max_saving = costs.project_load(input.current.hosted, kMaxSnapshotRateLimit) -
                            costs.project_load(input.current.hosted, kMinSnapshotRate);
  const double ramp_width = std::max(max_saving / 2, kMinRampWidth);
  // It is quadratic, so that noise in the costs of a full worker keeps the rate near the minimum.
  const double free_share = std::max(kFullLoad - committed_load, 0.0) / ramp_width;
  const double ramp_share = free_share * free_share;
  plan.load_rate_limit =
      std::min({find_fitting_rate(input), interpolate_rate(kMinSnapshotRate, full_rate, ramp_share),
                input.max_rate_limit});
  const double queue_share = to_seconds(kMaxFullRateQueueDelay) /
                             to_seconds(std::max(input.queue_delay, kMaxFullRateQueueDelay));
  plan.snapshot_rate_limit =
      std::min(plan.load_rate_limit, interpolate_rate(0, full_rate, std::max(queue_share, 0.5)));
}

// Empty seats and the reserve do not keep a running match from replacing a standby.
Headroom get_headroom(const CapacityInput& input, double committed_load) {
  const UnitCosts& costs = input.steady_costs;
  const double current_load = costs.project_load(input.current.hosted, kMinSnapshotRate);
  // A match that was admitted keeps its seats, unless the worker cannot fill them all anyway.
  const bool is_overcommitted =
      costs.project_load(input.promised.hosted, kMinSnapshotRate) > kMaxSeatLoad;
  return {.new_work = committed_load < kFullLoad ? kMaxNewWorkLoad - committed_load : 0,
          .new_standby = kMaxNewWorkLoad - committed_load,
          .seat = kMaxSeatLoad -
                  (is_overcommitted ? get_committed_load(costs, input.current) : current_load),
          .replacement_standby = kMaxSeatLoad - current_load,
          .only_standby = 1 - current_load};
}

void plan_handover(const CapacityInput& input, CapacityPlan& plan) {
  const Demand& demand = input.current.hosted;
  const double min_rate_load = input.steady_costs.project_load(demand, kMinSnapshotRate);
  plan.load = input.steady_costs.project_load(demand, kMaxSnapshotRateLimit);
  plan.max_successor_load = kMaxLoad - kMinHandoverGain;
  if (min_rate_load > kMaxLoad) {
    plan.handover_reason = HandoverReason::kOverload;
  } else if (input.is_slow) {
    plan.handover_reason = HandoverReason::kSlowMachine;
  } else if (plan.load > kHighLoad || min_rate_load > kRampStartLoad) {
    plan.handover_reason = HandoverReason::kHighLoad;
    plan.max_successor_load = std::min(plan.load, kMaxLoad) - kMinHandoverGain;
  }
}

}  // namespace

CapacityPlan plan_capacity(const CapacityInput& input) {
  const UnitCosts& costs = input.recent_costs;
  const double committed_load = std::max(get_committed_load(input.steady_costs, input.promised),
                                         get_committed_load(input.steady_costs, input.current));
  CapacityPlan plan;
  plan_rate(input, committed_load, plan);
  plan.is_highly_loaded = costs.project_load(input.current.hosted, kMaxSnapshotRateLimit) >
                          (input.was_highly_loaded ? kHighLoadEnd : kHighLoadStart);
  plan.coalesces_events = plan.is_highly_loaded || input.is_congested;
  plan.headroom = get_headroom(input, committed_load);
  plan.reserved_load = costs.project_load(input.promised.hosted, kMaxSnapshotRateLimit);
  plan.spare_capacity = std::max(kRampStartLoad - plan.reserved_load, 0.0);
  plan_handover(input, plan);
  return plan;
}

}  // namespace tickwire
