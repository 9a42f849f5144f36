#include "node/sessions/snapshot_pacer.h"

namespace tickwire {
namespace {

// Beyond this silence, deltas would only grow: small messages probe the link instead.
constexpr Duration kStopSilence = 1s;
constexpr Duration kMinRateInterval = Duration(1s) / kMinSnapshotRate;
// A baseline is stale if it is this much older than the round trip explains.
constexpr Duration kStaleBaselineMargin = 400ms;
// What is sent into a stall must pass before any newer view can, so a link that stalls gets half as
// many snapshots, and during a stall only enough for a fairly new one to be waiting at its end.
constexpr Duration kStallingLinkInterval = 34ms;
constexpr Duration kStallInterval = 300ms;

// Returns the least time from the previous snapshot to this one.
Duration get_min_interval(const SnapshotPlan& plan, bool is_recovery_in_flight,
                          const ClientLink& link, TimePoint now) {
  const LinkEstimator& estimator = link.get_estimator();
  const Duration silence = estimator.get_silence(now);
  Duration interval{};
  if (estimator.is_prone_to_stalls(now)) {
    interval = estimator.is_silent(now) ? kStallInterval : kStallingLinkInterval;
  } else if (estimator.is_silent(now)) {
    interval = std::max(kMinRateInterval, silence / 4);
  }
  if (plan.is_recovery && is_recovery_in_flight) {
    // The previous one has probably arrived, and this one would delay the deltas that follow it.
    interval = std::max({interval, kMinRateInterval, 2 * link.get_snapshot_duration(),
                         plan.baseline ? 0s : 2 * silence});
  }
  return interval;
}

}  // namespace

void SnapshotPacer::set_baseline(std::optional<Tick> tick) {
  baseline_ = tick >= join_tick_ ? tick : std::nullopt;
  has_had_baseline_ = has_had_baseline_ || baseline_.has_value();
}

bool SnapshotPacer::is_within_limit(const SessionContext& context) const {
  if (!sent_tick_ || context.snapshot_rate_limit == context.tick_rate) {
    return true;
  }
  // Each slot of time has one snapshot. The offset spreads a match's clients over the ticks.
  const auto get_slot = [&](Tick tick) {
    return (tick + viewer_) * context.snapshot_rate_limit / context.tick_rate;
  };
  return get_slot(*sent_tick_) != get_slot(context.match.get_tick());
}

bool SnapshotPacer::is_below_min_rate(const SessionContext& context, const SnapshotPlan& plan,
                                      const ClientLink& link, TimePoint now) {
  if (link.get_estimator().was_interrupted(now) || !link.can_carry_min_rate(plan.is_recovery)) {
    // The minimum does not apply, and what is skipped now is not made up later.
    window_[0] = (window_tick_ + viewer_) * kMinSnapshotRate % context.tick_rate < kMinSnapshotRate;
    return false;
  }
  return (window_ << (kMaxTickRate - context.tick_rate)).count() < kMinSnapshotRate;
}

std::optional<SnapshotPlan> SnapshotPacer::plan_snapshot(const SessionContext& context,
                                                         const TickHistory& history,
                                                         ClientLink& link, TimePoint now) {
  const Tick tick = context.match.get_tick();
  if (sent_tick_ == tick || baseline_ >= tick ||
      link.get_estimator().get_silence(now) > kStopSilence) {
    return std::nullopt;
  }
  SnapshotPlan plan{.is_recovery = true};
  if (baseline_ && history.has_baseline(*baseline_)) {
    const Duration max_age = link.get_estimator().get_round_trip_time() + kStaleBaselineMargin;
    plan = {baseline_, tick - *baseline_ > context.count_ticks(max_age)};
  }
  window_ <<= tick - std::exchange(window_tick_, tick);
  if (!sent_tick_) {
    // A new session, or one that another replica has served, is owed nothing.
    for (int age = 0; age < context.tick_rate; ++age) {
      window_[age] = age * kMinSnapshotRate % context.tick_rate < kMinSnapshotRate;
    }
  }
  const Duration min_interval =
      get_min_interval(plan, was_recovery_ && plan.baseline != sent_tick_, link, now);
  const bool is_early = sent_tick_ && tick - *sent_tick_ < context.count_ticks(min_interval);
  if (is_early || link.has_unsent_shards() || !is_within_limit(context) ||
      !link.get_budget().check_credit(now)) {
    plan.is_required = is_below_min_rate(context, plan, link, now);
    if (!plan.is_required) {
      return std::nullopt;
    }
  }
  window_[0] = true;
  sent_tick_ = tick;
  was_recovery_ = plan.is_recovery;
  return plan;
}

}  // namespace tickwire
