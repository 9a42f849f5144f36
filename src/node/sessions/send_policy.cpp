#include "node/sessions/send_policy.h"

#include <limits>

#include "transport/estimation/send_budget.h"

namespace tickwire {
namespace {

using TickWindow = std::bitset<kMaxTickRate>;  // Indexed by age in ticks.

// The longest time without a datagram to a client, whatever its snapshot rate is.
constexpr Duration kProbeInterval = 60ms;
constexpr Duration kMinRateInterval = Duration(1s) / kMinSnapshotRate;
// A surplus earlier in the second excuses no longer gap, which a new primary would not make up.
constexpr Duration kMaxSnapshotGap = 150ms;
// A link on which one recovery snapshot takes longer is reported as too slow.
constexpr Duration kMaxRecoveryDuration = 250ms;
// The fraction of the rate that snapshots keep during an event backlog, with and without the
// guarantee of kMinSnapshotRate.
constexpr double kSnapshotShare = 1.0 / 3;
constexpr double kSlowLinkSnapshotShare = 0.5;
// The margin below the cap covers the one snapshot by which a second can exceed its allowance.
constexpr double kCapShare = 0.97;

// What is sent into a stall must pass before any newer view can, so a link that stalls gets half as
// many snapshots. During a stall the intervals grow, up to the second constant.
constexpr Duration kStallingLinkInterval = 34ms;
constexpr Duration kMaxStallInterval = 200ms;
// The loss of any snapshot in a chain makes the later ones useless. So a chain restarts from the
// acknowledged view while that has an age in this range, if the link loses datagrams and can
// afford so large a delta.
constexpr Duration kMinChainRestartAge = 450ms;
constexpr Duration kMaxChainRestartAge = 750ms;
constexpr int kMinChainRestartRate = 100;  // Snapshots per second that the link could carry.
// After a stall, the chain continues until the acknowledged view is within this of a round trip.
constexpr Duration kChainEndMargin = 80ms;

// Returns the least time between two snapshots.
Duration get_min_interval(const LinkState& link) {
  if (link.kind == LinkKind::kSteady) {
    return link.flow == LinkFlow::kClear ? 0s : std::max(kMinRateInterval, link.silence / 4);
  }
  if (link.flow != LinkFlow::kClear) {
    return std::clamp(link.flight_time * 3 / 5, kStallingLinkInterval, kMaxStallInterval);
  }
  return link.kind == LinkKind::kStalling ? kStallingLinkInterval : 0s;
}

// Returns a window with snapshots at exactly kMinSnapshotRate, except that up to each age it has at
// most one more than `window`. So a recent gap in `window` still counts as a deficit.
TickWindow remove_surplus(const TickWindow& window, int tick_rate) {
  TickWindow result;
  int due_count = 0;
  int available_count = 1;
  for (int age = 0; age < tick_rate; ++age) {
    due_count += age * kMinSnapshotRate % tick_rate < kMinSnapshotRate ? 1 : 0;
    available_count += window[age] ? 1 : 0;
    if (due_count > 0 && available_count > 0) {
      result[age] = true;
      --due_count;
      --available_count;
    }
  }
  return result;
}

}  // namespace

void SendPolicy::set_baseline(std::optional<Tick> tick) {
  baseline_ = tick >= join_tick_ ? tick : std::nullopt;
  has_had_baseline_ = has_had_baseline_ || baseline_.has_value();
}

void SendPolicy::reset_sent_tick() {
  reset_pacing();
  backlog_.reset();
}

void SendPolicy::reset_pacing() {
  sent_tick_.reset();
  recovery_tick_.reset();
  deficit_ = 0;
  chain_.clear();
}

SendPlan SendPolicy::plan_tick(const TickHistory& history, const LinkState& link,
                               Tick scheduled_tick, std::optional<Tick> oldest_event_tick) {
  SendPlan plan{
      .is_probe_due = link.idle_time >= kProbeInterval,
      .is_uplink_active = link.round_trip_time > 0s && link.flow < LinkFlow::kSilent,
      .allows_path_search = link.kind != LinkKind::kStalling && !context_.gateway.is_congested,
      .alternates_paths = link.alternates_paths};
  plan_snapshot(history, link, scheduled_tick, plan);
  plan_events(link, oldest_event_tick, plan);
  return plan;
}

void SendPolicy::plan_snapshot(const TickHistory& history, const LinkState& link,
                               Tick scheduled_tick, SendPlan& plan) {
  const Tick tick = context_.match.get_tick();
  if (sent_tick_ == tick || baseline_ >= tick || context_.unselected_tick == tick) {
    return;
  }
  if (link.flow == LinkFlow::kDown || link.is_window_full) {
    // The transfer may be waiting in a long queue, while the history moves on.
    plan_backlog(history, link, plan);
    return;
  }
  if (std::exchange(max_shard_size_, link.max_shard_size) > link.max_shard_size) {
    shrink_tick_ = tick;
    if (!has_had_baseline_) {
      // The first view may not fit the path, so its bytes must not delay the next attempt. The
      // backlog stays, because a transfer in progress continues and may succeed.
      reset_pacing();
    }
  }
  if (link.shard_loss_rate > kOverflowLossRate) {
    // The queue overflows. Small chained deltas would hide that their baseline never arrives.
    chain_.clear();
  } else {
    chain_.remove_resolved(baseline_.value_or(0), link.reported_packet);
  }
  if (link.has_unsent_shards) {
    recovery_end_ = std::max(recovery_end_, link.last_shard_packet);
  }
  if (plan_backlog(history, link, plan)) [[unlikely]] {
    return;
  }
  SnapshotPlan snapshot = choose_preferred_snapshot(history, link);
  const bool is_recovery = snapshot.kind == SnapshotKind::kRecovery;
  const double allowance = get_allowance(link, is_recovery);
  const Tick elapsed = tick - std::exchange(planned_tick_, tick);
  deficit_ = std::max(deficit_ - allowance * static_cast<double>(elapsed), -allowance);
  if (!has_had_baseline_ && recovery_tick_ && link.reported_packet > recovery_end_ &&
      context_.match.get_spec().max_downlink_kbit_s != 0) {
    // The first view was lost. A cap has no queue, so the bytes that followed that view need not
    // delay the next attempt.
    const double paid_bytes = allowance * static_cast<double>(tick - *recovery_tick_);
    deficit_ = std::min(deficit_, std::max(recovery_bytes_ - paid_bytes, 0.0));
  }
  // A reset of the schedule moves it back.
  window_ <<= scheduled_tick - std::min(scheduled_tick, scheduled_tick_);
  scheduled_tick_ = scheduled_tick;
  const bool is_limit_minimal = context_.snapshot_rate_limit == kMinSnapshotRate;
  const bool has_stale_surplus =
      !std::exchange(was_limit_minimal_, is_limit_minimal) && is_limit_minimal &&
      (window_ << (kMaxTickRate - context_.tick_rate)).count() > kMinSnapshotRate;
  if (!sent_tick_ || has_stale_surplus) {
    // A new or taken-over session starts without a deficit, and a surplus from a higher rate limit
    // does not delay making up for skipped snapshots.
    window_ = remove_surplus(sent_tick_ ? window_ : TickWindow().set(), context_.tick_rate);
  }

  // Where datagrams are lost, a folded snapshot is little larger than a chained one, and no loss
  // makes it useless.
  const bool avoids_chains =
      link.kind == LinkKind::kSteady && !link.is_lossless && !is_capped(link);
  const Tick chain_interval =
      avoids_chains ? 0
                    : choose_chain_interval(
                          sizes_, link, allowance,
                          static_cast<Tick>(context_.tick_rate / context_.snapshot_rate_limit),
                          context_.count_ticks(kMinRateInterval));
  const auto in_flight = chain_.get_entries();
  const bool can_chain = !in_flight.empty() && history.has_baseline(in_flight.back().tick);
  const bool is_due = is_snapshot_due(link) && !link.has_unsent_shards;
  // A backlog of events keeps the queue full.
  const bool has_queue = link.has_queue && link.is_budgeted() && !link.has_event_backlog;
  const bool is_early = is_recovery && is_recovery_early(link, snapshot);
  plan.is_link_limited = is_due && !is_early && !link.has_event_backlog &&
                         (has_queue || (deficit_ > 0 && link.usable_rate == link.rate &&
                                        link.rate < context_.max_rate));
  if (link.has_unsent_shards || has_queue || deficit_ > 0) {
    limited_tick_ = tick;
  }
  if (!is_due || has_queue || deficit_ > 0 || is_early) {
    const bool is_chain_due = is_due && can_chain && chain_interval != 0 &&
                              tick - in_flight.back().tick >= chain_interval && !has_queue &&
                              deficit_ <= get_max_deficit();
    // A chained snapshot is small, but sending it first flushes the unsent shards of a recovery
    // snapshot.
    const bool is_expensive =
        can_chain ? link.has_unsent_shards && is_recovery_slow(link.long_term_rate) : is_recovery;
    // The mean lags behind a snapshot that cannot be chained, and grows with each one that is lost.
    const double byte_count =
        is_expensive && is_recovering()
            ? recovery_bytes_
            : std::max(mean_snapshot_bytes_, can_chain ? 0 : acknowledged_bytes_);
    snapshot.is_required = !is_chain_due && is_below_min_rate(link, byte_count, is_expensive);
    if (!is_chain_due && !snapshot.is_required && is_due && !is_early && is_idle_for_cap(link)) {
      // After one very large snapshot, the mean says nothing about the next, and the cap's deficit
      // can outlast the history.
      snapshot.is_required = true;
      mean_snapshot_bytes_ = 0;
      deficit_ = 0;
    }
    if (!is_chain_due && !snapshot.is_required) {
      plan.extends_stream =
          snapshot.baseline && !context_.is_shedding() && !context_.gateway.is_highly_loaded;
      if (plan.extends_stream) {
        limited_tick_ = tick;
        attempts_ <<= 1;
      }
      return;
    }
    if (can_chain) {
      snapshot.kind = SnapshotKind::kChained;
      snapshot.baseline = in_flight.back().tick;
    }
  }
  // A full snapshot is large enough to overflow a queue that has held every delta.
  snapshot.is_paced = link.is_budgeted() || !snapshot.baseline;
  snapshot.acknowledged = baseline_;
  snapshot.redundancy = choose_redundancy(link, snapshot, allowance);
  // On a full link, a deeper window repairs more than the same bytes of parity.
  snapshot.parity_loss_rate = snapshot.redundancy.depth != 0 && limited_tick_ > snapshot.baseline
                                  ? 0
                                  : get_parity_loss_rate(link, snapshot.kind);
  snapshot.min_parity_count = needs_duplicate(link, snapshot, allowance) ? 1 : 0;
  attempts_ = attempts_ << 1 | (snapshot.kind == SnapshotKind::kChained ? 0 : 1);
  window_[0] = true;
  sent_tick_ = tick;
  sent_scheduled_tick_ = scheduled_tick;
  if (snapshot.kind == SnapshotKind::kRecovery) {
    recovery_tick_ = tick;
    recovery_end_ = std::numeric_limits<PacketNumber>::max();
  } else if (snapshot.kind == SnapshotKind::kAcknowledged && link.kind == LinkKind::kSteady) {
    chain_.clear();  // Later snapshots use this one or a newer baseline.
  }
  plan.snapshot = snapshot;
}

SnapshotPlan SendPolicy::choose_preferred_snapshot(const TickHistory& history,
                                                   const LinkState& link) const {
  const std::optional<Tick> baseline =
      link.kind == LinkKind::kSteady ? baseline_ : choose_variable_link_baseline(link);
  if (!baseline || !history.has_baseline(*baseline)) {
    return {};
  }
  const Tick max_age = context_.count_ticks(
      (link.round_trip_time > 0s ? link.round_trip_time : kInitialRoundTripTime) +
      kStaleBaselineMargin);
  return {.kind = context_.match.get_tick() - *baseline > max_age ? SnapshotKind::kRecovery
                  : baseline == baseline_                         ? SnapshotKind::kAcknowledged
                                                                  : SnapshotKind::kChained,
          .baseline = baseline};
}

std::optional<Tick> SendPolicy::choose_variable_link_baseline(const LinkState& link) const {
  const auto in_flight = chain_.get_entries();
  if (in_flight.empty()) {
    return baseline_;
  }
  const Tick tick = context_.match.get_tick();
  const auto is_older_than = [&](Duration age) {
    return !baseline_ || tick - *baseline_ > context_.count_ticks(age);
  };
  if (link.flow != LinkFlow::kClear || is_older_than(link.round_trip_time + kChainEndMargin)) {
    const bool restarts = !link.is_lossless && is_older_than(kMinChainRestartAge) &&
                          !is_older_than(kMaxChainRestartAge) &&
                          mean_snapshot_bytes_ * kMinChainRestartRate <= link.mean_rate;
    return restarts ? baseline_ : in_flight.back().tick;
  }
  // While ticks are being skipped, two interleaved chains take a third fewer bytes, and one loss
  // stops only every second snapshot.
  if (in_flight.size() >= 2 && tick - in_flight.back().tick > 1 && link.has_low_loss) {
    return in_flight[in_flight.size() - 2].tick;
  }
  return baseline_;
}

double SendPolicy::get_allowance(const LinkState& link, bool is_recovery) const {
  const double cap = context_.max_rate * kCapShare;
  double rate = link.is_budgeted() ? std::min(link.usable_rate, cap) : cap;
  if (link.has_event_backlog) {
    const double byte_count =
        is_recovery && is_recovering() ? recovery_bytes_ : mean_snapshot_bytes_;
    rate = std::min(link.rate, cap) * (can_carry_min_rate(link, byte_count, is_recovery)
                                           ? kSnapshotShare
                                           : kSlowLinkSnapshotShare);
  }
  return rate / context_.tick_rate;
}

bool SendPolicy::is_capped(const LinkState& link) const {
  return context_.max_rate * kCapShare < link.usable_rate;
}

bool SendPolicy::is_idle_for_cap(const LinkState& link) const {
  return is_capped(link) && has_had_baseline_ && chain_.get_entries().empty() && !link.has_queue &&
         !link.has_event_backlog &&
         scheduled_tick_ - sent_scheduled_tick_ >= context_.count_ticks(kMaxSnapshotGap);
}

double SendPolicy::get_max_deficit() const {
  return 2 * std::max(sizes_.get_acknowledged(), is_recovering() ? recovery_bytes_ : 0);
}

bool SendPolicy::is_snapshot_due(const LinkState& link) const {
  if (!sent_tick_) {
    return true;
  }
  return (!context_.is_shedding() ||
          context_.get_slot(sent_scheduled_tick_) != context_.get_slot(scheduled_tick_)) &&
         scheduled_tick_ - sent_scheduled_tick_ >= context_.count_ticks(get_min_interval(link));
}

// True if the previous recovery snapshot has probably arrived, in which case another would only
// delay the deltas. False for a client without a view whose report is past that snapshot's last
// packet.
bool SendPolicy::is_recovery_early(const LinkState& link, const SnapshotPlan& plan) const {
  if (!recovery_tick_ || std::max(baseline_, plan.baseline) >= recovery_tick_ ||
      (!plan.baseline && link.reported_packet > recovery_end_)) {
    return false;
  }
  const Duration interval =
      std::max({kMinRateInterval, 2 * from_seconds(recovery_bytes_ / link.rate),
                plan.baseline ? 0s : 2 * link.silence});
  return context_.match.get_tick() - *recovery_tick_ < context_.count_ticks(interval);
}

bool SendPolicy::is_recovery_slow(double rate) const {
  return is_recovering() && recovery_bytes_ > rate * to_seconds(kMaxRecoveryDuration);
}

bool SendPolicy::is_below_min_rate(const LinkState& link, double byte_count, bool is_recovery) {
  if (link.was_interrupted || !can_carry_min_rate(link, byte_count, is_recovery)) {
    // The minimum does not apply, and what is skipped now is not made up later. A join under the
    // worker's limit is the exception, because the rate that follows it has no slack.
    const bool is_compensated = !has_had_baseline_ && context_.is_shedding();
    window_[0] = !is_compensated &&
                 (scheduled_tick_ + context_.rate_phase) * kMinSnapshotRate % context_.tick_rate <
                     kMinSnapshotRate;
    return false;
  }
  const bool is_gap_long =
      sent_tick_ && link.kind == LinkKind::kSteady && link.flow == LinkFlow::kClear &&
      !link.has_unsent_shards &&
      scheduled_tick_ - sent_scheduled_tick_ >= context_.count_ticks(kMaxSnapshotGap);
  return is_gap_long || (window_ << (kMaxTickRate - context_.tick_rate)).count() < kMinSnapshotRate;
}

bool SendPolicy::can_carry_min_rate(const LinkState& link, double byte_count,
                                    bool is_recovery) const {
  const double min_rate =
      byte_count * kMinSnapshotRate / (link.has_event_backlog ? 1 - SendBudget::kMessageShare : 1);
  // Recovery snapshots leave half of the current rate to the deltas that follow them.
  const double current_rate = std::max(link.rate, link.mean_rate) / (is_recovery ? 2 : 1);
  // A drop in capacity that is shorter than a second does not suspend the minimum.
  return min_rate <= std::max(current_rate, link.long_term_rate);
}

void SendPolicy::record_snapshot(Tick tick, const SnapshotPlan& plan, const SentSnapshot& sent) {
  const auto byte_count = static_cast<double>(sent.byte_count);
  // The cap keeps snapshots that kMinSnapshotRate forces from reducing later allowances.
  deficit_ = std::min(deficit_, get_max_deficit());
  // The secondary link has its own budget, but the match's cap is for both links together.
  if (!sent.uses_secondary_link || context_.match.get_spec().max_downlink_kbit_s != 0) {
    deficit_ += byte_count;
  }
  transfer_tick_ = tick;
  backlog_.reset();
  chain_.add_snapshot({tick, plan.baseline.value_or(0), sent.last_packet});
  if (plan.kind == SnapshotKind::kRecovery) {
    recovery_bytes_ = byte_count;
    recovery_end_ = sent.last_packet;
    return;
  }
  mean_snapshot_bytes_ += (byte_count - mean_snapshot_bytes_) / (mean_snapshot_bytes_ == 0 ? 1 : 8);
  if (plan.kind == SnapshotKind::kAcknowledged) {
    acknowledged_bytes_ = byte_count;
    sizes_.record_acknowledged(sent.payload_size);
  } else {
    sizes_.record_chained(sent.payload_size, tick - *plan.baseline);
  }
}

void SendPolicy::record_message(std::size_t byte_count) {
  deficit_ += static_cast<double>(byte_count);
}

LinkStatus SendPolicy::get_link_status(const LinkState& link) const {
  return {.round_trip_ms = static_cast<std::uint16_t>(link.round_trip_time / 1ms),
          .loss_rate = static_cast<std::uint8_t>(link.loss_rate * 255),
          .is_too_slow = !can_carry_min_rate(link, mean_snapshot_bytes_, false) ||
                         is_recovery_slow(link.rate)};
}

}  // namespace tickwire
