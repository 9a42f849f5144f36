#include "node/capacity/capacity_policy.h"

#include <algorithm>
#include <ranges>

namespace tickwire {
namespace {

// The committed load is the load of all admitted work at kMinSnapshotRate, plus a reserve for
// takeovers. At this committed load the rate reaches kMinSnapshotRate, and new work is refused.
constexpr double kFullLoad = 0.88;
// The rate falls to its minimum over at least this range of the committed load, even if snapshots
// cost little.
constexpr double kMinRampWidth = 0.12;
constexpr double kRampStartLoad = kFullLoad - kMinRampWidth;
// A match that is admitted below kFullLoad may raise the committed load up to kMaxNewWorkLoad.
// Players of admitted matches are accepted up to kMaxSeatLoad.
constexpr double kMaxNewWorkLoad = 0.93;
constexpr double kMaxSeatLoad = 0.95;
constexpr double kMinReserve = 0.03;

// The thresholds of `is_highly_loaded`. That state reduces the load by up to a quarter, so a
// smaller hysteresis would oscillate.
constexpr double kHighLoadStart = 0.7;
constexpr double kHighLoadEnd = 0.47;

// Above this queueing delay the rate falls in inverse proportion to the delay, down to half the
// tick rate.
constexpr Duration kMaxFullRateQueueDelay = 13ms;

constexpr Duration kMinRateInterval = Duration(1s) / kMinSnapshotRate;

// Above this load at the full rate, a worker is close to lowering its rate.
constexpr double kHandoverLoad = 0.9;
// The successor's load after a handover must be this much below the sender's load before it.
constexpr double kMinHandoverGain = 0.03;

// A worker that sheds snapshots may move a primary to one that then sheds fewer, if the ratio of
// their loads stays below this.
constexpr double kMaxSuccessorLoadRatio = 0.75;

// The reserve for takeovers is capped by the amount by which the full-rate load exceeds kMaxLoad.
// So a worker whose work fits at the full rate reserves only kMinReserve.
double get_committed_load(const UnitCosts& costs, const Workload& workload) {
  const double shed_load = costs.project_load(workload.hosted, kMaxSnapshotRateLimit) - kMaxLoad;
  const double takeover_load = costs.project_load(workload.takeovers, kMinSnapshotRate);
  return costs.project_load(workload.hosted, kMinSnapshotRate) +
         std::max(std::min(takeover_load, shed_load), kMinReserve);
}

// Returns the highest snapshot rate limit at which the current load is at most kMaxLoad.
int find_fitting_rate(const CapacityInput& input) {
  const auto limits = std::views::iota(kMinSnapshotRate + 1, kMaxSnapshotRateLimit + 1);
  const auto first_excessive = std::ranges::partition_point(limits, [&](int limit) {
    return input.recent_costs.project_load(input.current.hosted, limit) + input.flood_load <=
           kMaxLoad;
  });
  return kMinSnapshotRate + static_cast<int>(first_excessive - limits.begin());
}

// Interpolates linearly between `low_rate` at `share` 0 and `full_rate` at `share` 1.
int interpolate_rate(int low_rate, int full_rate, double share) {
  return share >= 1 ? kMaxSnapshotRateLimit
                    : std::max(low_rate + static_cast<int>(share * (full_rate - low_rate)),
                               kMinSnapshotRate);
}

void plan_rate(const CapacityInput& input, double committed_load, CapacityPlan& plan) {
  const int full_rate = input.admitted.hosted.get_max_tick_rate();
  // Between refusals, the ramp's slope is steeper than that of `find_fitting_rate`, so it is the
  // lower of the two only near kMinSnapshotRate. That leaves CPU time unused, so otherwise the ramp
  // keeps only the slack for a worker that has nearly no snapshot left to drop.
  const UnitCosts& costs = input.steady_costs;
  const double min_rate_load = costs.project_load(input.current.hosted, kMinSnapshotRate);
  const double max_saving =
      costs.project_load(input.current.hosted, kMaxSnapshotRateLimit) - min_rate_load;
  const double ramp_width = std::max(input.expects_refusals ? max_saving / 2 : 0, kMinRampWidth);
  const double ramp_load = input.expects_refusals ? committed_load : min_rate_load + kMinReserve;
  // The ramp is quadratic, so that noise in the costs barely raises the rate of a full worker.
  const double free_share = std::max(kFullLoad - ramp_load, 0.0) / ramp_width;
  const double ramp_share = free_share * free_share;
  plan.load_rate_limit =
      std::min({find_fitting_rate(input), interpolate_rate(kMinSnapshotRate, full_rate, ramp_share),
                input.max_rate_limit});
  const double queue_share = to_seconds(kMaxFullRateQueueDelay) /
                             to_seconds(std::max(input.queue_delay, kMaxFullRateQueueDelay));
  plan.snapshot_rate_limit =
      std::min(plan.load_rate_limit, interpolate_rate(0, full_rate, std::max(queue_share, 0.5)));
}

// The headroom for standbys ignores the takeover reserve, or the slowest of three workers would
// stop the creations of the other two. That for the standbys of running matches also ignores empty
// seats.
Headroom get_headroom(const CapacityInput& input, double committed_load) {
  const UnitCosts& costs = input.steady_costs;
  const double current_load = costs.project_load(input.current.hosted, kMinSnapshotRate);
  // The seats of an admitted match ignore the takeover reserve, unless filling all admitted seats
  // would exceed kMaxSeatLoad.
  const double promised_load = costs.project_load(input.admitted.hosted, kMinSnapshotRate);
  const bool is_overcommitted = promised_load > kMaxSeatLoad && !input.has_creation_burst;
  return {.new_work = committed_load < kFullLoad ? kMaxNewWorkLoad - committed_load : 0,
          .new_standby = kMaxNewWorkLoad - kMinReserve - promised_load,
          .seat = kMaxSeatLoad -
                  (is_overcommitted ? get_committed_load(costs, input.current) : current_load),
          .replacement_standby = kMaxSeatLoad - current_load,
          .only_standby = 1 - current_load};
}

// The costs are quantiles, so they miss the stalls of a shared host and follow a slower core late.
void plan_backlog(const CapacityInput& input, CapacityPlan& plan) {
  plan.is_behind = input.tick_backlog > kMinRateInterval;
  if (!plan.is_behind) {
    return;
  }
  plan.load_rate_limit = plan.snapshot_rate_limit = kMinSnapshotRate;
  plan.is_highly_loaded = true;
  // A backlog also follows a short pause, which must not refuse the players of admitted matches.
  plan.headroom = {.seat = plan.headroom.seat, .only_standby = plan.headroom.only_standby};
  plan.spare_capacity = 0;
}

void plan_handover(const CapacityInput& input, CapacityPlan& plan) {
  const Demand& demand = input.current.hosted;
  const double min_rate_load = input.steady_costs.project_load(demand, kMinSnapshotRate);
  plan.load = input.steady_costs.project_load(demand, kMaxSnapshotRateLimit);
  plan.transient_load = input.recent_costs.project_load(demand, kMinSnapshotRate) - min_rate_load;
  plan.max_successor_load = kMaxLoad - kMinHandoverGain;
  // An only primary would take its backlog along.
  const bool has_several_primaries = demand.primary_ticks > demand.get_max_tick_rate();
  if (min_rate_load > kMaxLoad || (plan.is_behind && has_several_primaries)) {
    plan.handover_reason = HandoverReason::kOverload;
  } else if (input.is_slow) {
    plan.handover_reason = HandoverReason::kSlowMachine;
  } else if (plan.load > kHandoverLoad || min_rate_load + kMinReserve > kRampStartLoad) {
    plan.handover_reason = HandoverReason::kHighLoad;
    plan.max_successor_load = std::max(std::min(plan.load, kMaxLoad) - kMinHandoverGain,
                                       plan.load * kMaxSuccessorLoadRatio);
  }
}

}  // namespace

CapacityPlan plan_capacity(const CapacityInput& input) {
  const UnitCosts& costs = input.recent_costs;
  // Empty seats count only for admission, because each join lowers the rate at once.
  const double occupied_load = get_committed_load(input.steady_costs, input.current);
  const double committed_load =
      std::max(get_committed_load(input.steady_costs, input.admitted), occupied_load);
  CapacityPlan plan;
  plan_rate(input, occupied_load, plan);
  plan.is_highly_loaded = costs.project_load(input.current.hosted, kMaxSnapshotRateLimit) >
                          (input.was_highly_loaded ? kHighLoadEnd : kHighLoadStart);
  plan.headroom = get_headroom(input, committed_load);
  plan.admitted_load = costs.project_load(input.admitted.hosted, kMaxSnapshotRateLimit);
  plan.spare_capacity = std::max(kRampStartLoad - plan.admitted_load, 0.0);
  plan_backlog(input, plan);
  plan.coalesces_events = plan.is_highly_loaded || input.is_congested;
  plan_handover(input, plan);
  return plan;
}

}  // namespace tickwire
