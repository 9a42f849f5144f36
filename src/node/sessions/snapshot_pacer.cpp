#include "node/sessions/snapshot_pacer.h"

namespace tickwire {
namespace {

// Beyond this silence, deltas would only grow: small messages probe the link instead.
constexpr Duration kStopSilence = 1s;
constexpr Duration kMinRateInterval = Duration(1s) / kMinSnapshotRate;
constexpr Duration kFullSnapshotInterval = 100ms;
// A baseline is stale if it is this much older than the round trip explains.
constexpr Duration kStaleBaselineMargin = 400ms;

// Returns the least time from the previous snapshot to this one.
Duration get_min_interval(const SnapshotPlan& plan, Duration silence) {
  if (!plan.baseline) {
    return std::max(kFullSnapshotInterval, silence);
  }
  if (silence > kBackoffSilence) {
    return std::max(kMinRateInterval, silence / 4);
  }
  return plan.is_recovery ? kMinRateInterval : 0s;
}

}  // namespace

void SnapshotPacer::set_baseline(std::optional<Tick> tick) {
  baseline_ = tick >= join_tick_ ? tick : std::nullopt;
  has_had_baseline_ = has_had_baseline_ || baseline_.has_value();
}

std::optional<SnapshotPlan> SnapshotPacer::plan_snapshot(const SessionContext& context,
                                                         const TickHistory& history,
                                                         ClientLink& link, TimePoint now) {
  const Tick tick = context.match.get_tick();
  // The worker's limit divides time into slots, which are offset by viewer to spread the load.
  const auto get_slot = [&](Tick slot_tick) {
    return (slot_tick + viewer_) * context.snapshot_rate_limit / context.tick_rate;
  };
  const Duration silence = link.get_estimator().get_silence(now);
  if ((sent_tick_ && get_slot(*sent_tick_) == get_slot(tick)) || baseline_ >= tick ||
      silence > kStopSilence || link.has_unsent_shards()) {
    return std::nullopt;
  }
  SnapshotPlan plan{.is_recovery = true};
  if (baseline_ && history.has_baseline(*baseline_)) {
    const Duration age = get_tick_offset(tick - *baseline_, context.tick_rate);
    plan = {baseline_, age > link.get_estimator().get_round_trip_time() + kStaleBaselineMargin};
  }
  if ((sent_tick_ && tick - *sent_tick_ < context.count_ticks(get_min_interval(plan, silence))) ||
      !link.get_budget().check_credit(now)) {
    return std::nullopt;
  }
  sent_tick_ = tick;
  return plan;
}

}  // namespace tickwire
