// The members of SendPolicy that start, continue and end a SnapshotBacklog.
#include "node/sessions/send_policy.h"

namespace tickwire {
namespace {

// In bytes per second. A faster link keeps kMinSnapshotRate with chained snapshots of one datagram.
constexpr double kMaxMarginalRate = kMinSnapshotRate * kMaxDatagramBytes;
// A marginal link gets a full snapshot only if its backlog would take longer than this.
constexpr Duration kMaxMarginalBacklog = 3s;

}  // namespace

bool SendPolicy::plan_backlog(const TickHistory& history, const LinkState& link, SendPlan& plan) {
  const Tick tick = context_.match.get_tick();
  if (!backlog_) {
    const bool is_transfer_long =
        link.has_unsent_shards && tick - transfer_tick_ >= SnapshotBacklog::kMaxInterval;
    const std::optional<Tick> start_tick = is_transfer_long ? transfer_tick_
                                           : !link.has_unsent_shards && is_link_marginal(link)
                                               ? baseline_
                                               : std::nullopt;
    if (!start_tick || !history.has_baseline(*start_tick)) {
      return false;
    }
    const double max_byte_count =
        std::max(recovery_bytes_, is_transfer_long ? acknowledged_bytes_
                                                   : link.rate * to_seconds(kMaxMarginalBacklog));
    backlog_ =
        std::make_unique<SnapshotBacklog>(*start_tick, static_cast<std::size_t>(max_byte_count));
  }
  backlog_->handle_report(baseline_, link.reported_packet);
  if (backlog_->is_broken() || !history.has_baseline(backlog_->get_newest_tick())) {
    backlog_.reset();
    return false;
  }
  if (backlog_->get_bytes_per_tick() > 0) {
    // The size that a snapshot against the acknowledged view would have.
    mean_snapshot_bytes_ =
        backlog_->get_bytes_per_tick() *
        static_cast<double>(context_.count_ticks(link.round_trip_time + kAcknowledgementDelay));
  }
  if (!link.has_unsent_shards && backlog_->has_caught_up(tick) && !is_link_marginal(link)) {
    // The link's budget has paced these bytes, so they must not delay the next snapshots.
    reset_sent_tick();
    return false;
  }
  limited_tick_ = tick;
  if (!link.has_queue && link.flow != LinkFlow::kDown && !link.is_window_full) {
    plan.backlog_loss_rate =
        static_cast<float>(get_parity_loss_rate(link, SnapshotKind::kDeferred));
  }
  if (backlog_->plan_delta(tick, !link.has_unsent_shards && plan.backlog_loss_rate)) {
    plan.snapshot = {.kind = SnapshotKind::kDeferred, .baseline = backlog_->get_newest_tick()};
  }
  plan.extends_stream =
      !plan.snapshot && !context_.is_shedding() && !context_.gateway.is_highly_loaded;
  return true;
}

bool SendPolicy::is_link_marginal(const LinkState& link) const {
  if (link.is_lossless || link.long_term_rate == 0 || link.has_event_backlog ||
      link.alternates_paths || is_capped(link)) {
    return false;
  }
  const double rate = std::max(link.rate, link.mean_rate);
  if (rate > kMaxMarginalRate) {
    return false;
  }
  if (backlog_) {
    return backlog_->get_bytes_per_tick() == 0 || mean_snapshot_bytes_ * kMinSnapshotRate > rate;
  }
  // The mean lags behind snapshots that grow with each loss.
  const bool is_stale = context_.match.get_tick() - baseline_.value_or(0) >
                        context_.count_ticks(link.round_trip_time + kStaleBaselineMargin);
  const double byte_count = std::max(mean_snapshot_bytes_, is_stale ? acknowledged_bytes_ : 0);
  // A backlog has a delta in every kMinInterval ticks, which must not be far fewer than now.
  const double max_snapshot_rate =
      std::min<double>(kMinSnapshotRate, 2.0 * context_.tick_rate / SnapshotBacklog::kMinInterval);
  return byte_count * max_snapshot_rate > std::max(rate, link.long_term_rate);
}

}  // namespace tickwire
