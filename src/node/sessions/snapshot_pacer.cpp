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
Duration get_min_interval(const SnapshotPlan& plan, const ClientLink& link, Duration silence,
                          bool is_repeat) {
  Duration interval = silence > kBackoffSilence ? std::max(kMinRateInterval, silence / 4) : 0s;
  if (plan.is_recovery && is_repeat) {
    // The previous one has probably arrived, and this one would delay the deltas that follow it.
    interval =
        std::max({interval, 2 * link.get_snapshot_duration(),
                  plan.baseline ? kMinRateInterval : std::max(kFullSnapshotInterval, silence)});
  }
  return interval;
}

}  // namespace

void SnapshotPacer::set_baseline(std::optional<Tick> tick) {
  baseline_ = tick >= join_tick_ ? tick : std::nullopt;
  has_had_baseline_ = has_had_baseline_ || baseline_.has_value();
}

bool SnapshotPacer::is_slot_unused(const SessionContext& context, int slots_per_second) const {
  // The slots are offset by viewer, which spreads the clients of a match over the ticks.
  const auto get_slot = [&](Tick tick) {
    return (tick + viewer_) * slots_per_second / context.tick_rate;
  };
  return !sent_tick_ || get_slot(*sent_tick_) != get_slot(context.match.get_tick());
}

std::optional<SnapshotPlan> SnapshotPacer::plan_snapshot(const SessionContext& context,
                                                         const TickHistory& history,
                                                         ClientLink& link, TimePoint now) {
  const Tick tick = context.match.get_tick();
  const Duration silence = link.get_estimator().get_silence(now);
  if (!is_slot_unused(context, context.snapshot_rate_limit) || baseline_ >= tick ||
      silence > kStopSilence || link.has_unsent_shards()) {
    return std::nullopt;
  }
  SnapshotPlan plan{.is_recovery = true};
  if (baseline_ && history.has_baseline(*baseline_)) {
    const Duration age = get_tick_offset(tick - *baseline_, context.tick_rate);
    plan = {baseline_, age > link.get_estimator().get_round_trip_time() + kStaleBaselineMargin};
  }
  const Tick elapsed_ticks = tick - sent_tick_.value_or(0);
  const Duration min_interval = get_min_interval(plan, link, silence, plan == sent_plan_);
  if (sent_tick_ && elapsed_ticks < context.count_ticks(min_interval)) {
    return std::nullopt;
  }
  const bool is_overdue = !plan.is_recovery && silence <= kBackoffSilence &&
                          is_slot_unused(context, kMinSnapshotRate) && link.can_carry_min_rate();
  if (!link.get_budget().check_credit(now) && !is_overdue) {
    return std::nullopt;
  }
  sent_tick_ = tick;
  sent_plan_ = plan;
  return plan;
}

}  // namespace tickwire
