#include "node/sessions/snapshot_pacer.h"

namespace tickwire {
namespace {

// Beyond this silence, deltas would only grow: small messages probe the link instead.
constexpr Duration kStopSilence = 1s;
constexpr Duration kChainStopSilence = 2s;  // Chained deltas do not grow.
constexpr Duration kMinRateInterval = Duration(1s) / kMinSnapshotRate;
// A baseline is stale if it is this much older than the round trip explains.
constexpr Duration kStaleBaselineMargin = 400ms;
// What is sent into a stall must pass before any newer view can, so a link that stalls gets half as
// many snapshots. During a stall the intervals grow, up to the second constant.
constexpr Duration kStallingLinkInterval = 34ms;
constexpr Duration kMaxStallInterval = 200ms;
// The loss of any snapshot in a chain makes the later ones useless. So a chain restarts from the
// acknowledged view while that has an age in this range, if the link can afford so large a delta.
constexpr Duration kMinChainRestartAge = 450ms;
constexpr Duration kMaxChainRestartAge = 750ms;
constexpr int kMinChainRestartRate = 100;  // Snapshots per second that the link could carry.
// After a stall, the chain continues until the acknowledged view is within this of a round trip.
constexpr Duration kChainEndMargin = 80ms;

// Returns the least time from the previous snapshot to this one.
Duration get_min_interval(const SnapshotPlan& plan, bool is_recovery_in_flight,
                          const ClientLink& link, TimePoint now) {
  const LinkEstimator& estimator = link.get_estimator();
  const Duration silence = estimator.get_silence(now);
  Duration interval{};
  if (estimator.is_backlogged(now)) {
    interval = std::clamp(estimator.get_flight_time(now) * 3 / 5, kStallingLinkInterval,
                          kMaxStallInterval);
  } else if (estimator.has_stalled_recently(now)) {
    interval = kStallingLinkInterval;
  } else if (estimator.is_silent(now) && !estimator.is_prone_to_stalls(now)) {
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

void SnapshotPacer::forget_sent_tick() {
  sent_tick_.reset();
  chain_.clear();
}

std::optional<Tick> SnapshotPacer::choose_baseline(const SessionContext& context,
                                                   const ClientLink& link, TimePoint now) {
  const LinkEstimator& estimator = link.get_estimator();
  chain_.remove_resolved(baseline_.value_or(0), estimator.get_reported_packet());
  const auto in_flight = chain_.get_entries();
  if (in_flight.empty()) {
    return baseline_;
  }
  const auto is_older_than = [&](Duration age) {
    return !baseline_ || context.match.get_tick() - *baseline_ > context.count_ticks(age);
  };
  if (estimator.is_backlogged(now) ||
      is_older_than(estimator.get_round_trip_time() + kChainEndMargin)) {
    const bool restarts = is_older_than(kMinChainRestartAge) &&
                          !is_older_than(kMaxChainRestartAge) &&
                          link.can_carry_rate(kMinChainRestartRate);
    return restarts ? baseline_ : in_flight.back().tick;
  }
  // While ticks are being skipped, two interleaved chains take a third fewer bytes, and one loss
  // stops only every second snapshot.
  if (in_flight.size() >= 2 && context.match.get_tick() - in_flight.back().tick > 1 &&
      estimator.has_low_loss()) {
    return in_flight[in_flight.size() - 2].tick;
  }
  return baseline_;
}

bool SnapshotPacer::is_within_limit(const SessionContext& context) const {
  if (!sent_tick_ || context.snapshot_rate_limit == context.tick_rate) {
    return true;
  }
  // Each slot of time has one snapshot.
  const auto get_slot = [&](Tick tick) {
    return (tick + context.rate_phase) * context.snapshot_rate_limit / context.tick_rate;
  };
  return get_slot(*sent_tick_) != get_slot(context.match.get_tick());
}

bool SnapshotPacer::is_below_min_rate(const SessionContext& context, const SnapshotPlan& plan,
                                      const ClientLink& link, TimePoint now) {
  if (link.get_estimator().was_interrupted(now) || !link.can_carry_min_rate(plan.is_recovery)) {
    // The minimum does not apply, and what is skipped now is not made up later. A join under the
    // worker's limit is the exception, because the rate that follows it has no slack.
    const bool is_compensated =
        !has_had_baseline_ && context.snapshot_rate_limit < context.tick_rate;
    window_[0] = !is_compensated &&
                 (window_tick_ + context.rate_phase) * kMinSnapshotRate % context.tick_rate <
                     kMinSnapshotRate;
    return false;
  }
  return (window_ << (kMaxTickRate - context.tick_rate)).count() < kMinSnapshotRate;
}

std::optional<SnapshotPlan> SnapshotPacer::plan_snapshot(const SessionContext& context,
                                                         const TickHistory& history,
                                                         ClientLink& link, TimePoint now) {
  const Tick tick = context.match.get_tick();
  const LinkEstimator& estimator = link.get_estimator();
  if (sent_tick_ == tick || baseline_ >= tick ||
      estimator.get_silence(now) >
          (estimator.is_prone_to_stalls(now) ? kChainStopSilence : kStopSilence)) {
    return std::nullopt;
  }
  SnapshotPlan plan{.is_recovery = true};
  if (const std::optional<Tick> baseline = choose_baseline(context, link, now);
      baseline && history.has_baseline(*baseline)) {
    const Duration max_age = estimator.get_round_trip_time() + kStaleBaselineMargin;
    plan = {baseline, tick - *baseline > context.count_ticks(max_age)};
  }
  window_ <<= tick - std::exchange(window_tick_, tick);
  if (!sent_tick_) {
    // A new session, or one that another replica has served, starts without a deficit.
    for (int age = 0; age < context.tick_rate; ++age) {
      window_[age] = age * kMinSnapshotRate % context.tick_rate < kMinSnapshotRate;
    }
  }
  const Duration min_interval =
      get_min_interval(plan, was_recovery_ && plan.baseline != sent_tick_, link, now);
  const bool is_early = sent_tick_ && tick - *sent_tick_ < context.count_ticks(min_interval);
  if (is_early || link.has_unsent_shards() || !is_within_limit(context) ||
      !link.check_snapshot_credit(now)) {
    plan.is_required = is_below_min_rate(context, plan, link, now);
    if (!plan.is_required) {
      return std::nullopt;
    }
    // The link has no room for this snapshot, so it is the smallest that is likely to be decodable.
    if (const auto in_flight = chain_.get_entries(); !in_flight.empty() &&
                                                     estimator.has_low_loss() &&
                                                     history.has_baseline(in_flight.back().tick)) {
      plan = {.baseline = in_flight.back().tick, .is_required = true};
    }
  }
  window_[0] = true;
  sent_tick_ = tick;
  was_recovery_ = plan.is_recovery;
  plan.acknowledged = baseline_;
  return plan;
}

void SnapshotPacer::record_send(Tick tick, const SnapshotPlan& plan, const ClientLink& link,
                                TimePoint now) {
  const LinkEstimator& estimator = link.get_estimator();
  if (estimator.get_shard_loss_rate() > kOverflowLossRate) {
    // The queue overflows. Small chained deltas would hide that their baseline never arrives.
    chain_.clear();
  } else if (estimator.is_prone_to_stalls(now)) {
    chain_.add_snapshot({tick, plan.baseline.value_or(0), link.get_last_shard_number()});
  }
}

}  // namespace tickwire
