// The members of SendPolicy that choose a snapshot's repeats and parity.
#include <bit>

#include "node/sessions/send_policy.h"
#include "transport/estimation/send_budget.h"

namespace tickwire {
namespace {

// A failed recovery costs far more than a lost delta, and may precede any measurement of loss.
constexpr double kMinRecoveryLossRate = 0.04;
// A loss in a backlog shows only once that has drained. This gives two shards a parity shard.
constexpr double kMinBacklogLossRate = 0.05;
// A snapshot that repairs a long run of losses takes at most this share of a tick's allowance, so
// that the next one need not be skipped.
constexpr double kRepairShare = 0.9;
constexpr Tick kRepairCountAfterShrink = 2;
// On a link that is full, a snapshot repeats the chunks of at most this time, which covers a usual
// outage. If the client has not decoded what it received in the second time, it needs more, and
// gets the third constant's number of datagrams, or of ticks' allowances.
constexpr Duration kFullLinkRepeatDuration = 85ms;
constexpr Duration kMaxUndecodedDuration = 100ms;
constexpr double kFullLinkRepairFactor = 2;
// While the capacity is stale, the snapshots of such ticks have that size too.
constexpr Tick kCapacityProbeInterval = 3;
// What a datagram needs apart from its snapshot.
constexpr std::size_t kUsualMessageAndTailBytes = 56;
// With much loss that is independent, as a small depth shows, some snapshots of one datagram are
// sent twice. At 10% that lowers the view lag's p99.9 by 5 ms, for a quarter more bytes.
constexpr double kMinDuplicateLossRate = 0.07;
constexpr std::uint8_t kMaxIndependentLossDepth = 5;
constexpr Tick kDuplicateInterval = 4;
// A link has bandwidth to spare if no snapshot has been skipped for this long.
constexpr Duration kSpareBandwidthTime = 3s;

}  // namespace

double SendPolicy::get_parity_loss_rate(const LinkState& link, SnapshotKind kind) {
  if (link.kind != LinkKind::kSteady && link.flow != LinkFlow::kClear) {
    return std::max(link.shard_loss_rate, kMinBacklogLossRate);
  }
  if (kind == SnapshotKind::kRecovery) {
    return std::max(link.shard_loss_rate, kMinRecoveryLossRate);
  }
  return link.shard_loss_rate;
}

Redundancy SendPolicy::choose_redundancy(const LinkState& link, const SnapshotPlan& plan,
                                         double allowance) const {
  if (plan.kind != SnapshotKind::kAcknowledged || link.kind != LinkKind::kSteady) {
    return {};
  }
  if (limited_tick_ > *plan.baseline) {
    return choose_full_link_redundancy(link, plan, allowance);
  }
  // The client may have missed more snapshots than the depth covers if its acknowledgement is
  // overdue, or if they were too large for the path.
  const Tick max_age =
      context_.count_ticks(link.round_trip_time + kAcknowledgementDelay) + requested_depth_;
  const bool is_overdue = planned_tick_ - *plan.baseline > max_age ||
                          planned_tick_ - shrink_tick_ < kRepairCountAfterShrink;
  const auto repair_size =
      static_cast<std::uint16_t>(std::min<double>(allowance * kRepairShare, UINT16_MAX));
  const auto target_size =
      static_cast<std::uint16_t>(link.max_shard_size - kUsualMessageAndTailBytes);
  // With long bursts of loss, repeats fill the first datagram. At 10% that lowers the view lag's
  // p99.9 by 2 ms, for 6% more bytes.
  const bool fills_datagram =
      requested_depth_ > kMaxIndependentLossDepth && 2 * target_size < allowance &&
      planned_tick_ - limited_tick_ > context_.count_ticks(kSpareBandwidthTime) &&
      !context_.gateway.is_congested;
  return {.depth = requested_depth_,
          .repair_size = is_overdue       ? repair_size
                         : fills_datagram ? target_size
                                          : std::uint16_t{0},
          .target_size = target_size,
          .may_inherit_baseline = allowance >= SendBudget::kInitialRate / context_.tick_rate};
}

Redundancy SendPolicy::choose_full_link_redundancy(const LinkState& link, const SnapshotPlan& plan,
                                                   double allowance) const {
  // A cap has no queue, so a large snapshot leaves at once, and is the better repair of an outage.
  // Without loss, chained snapshots save more.
  if (is_capped(link) && (link.is_lossless || !link.has_low_loss)) {
    return {};
  }
  // Each chunk is in two snapshots at least, because a large one takes long to solve for.
  const int min_depth = std::countr_zero(attempts_ & (attempts_ - 1)) + 1;
  const auto max_depth = static_cast<int>(context_.count_ticks(kFullLinkRepeatDuration));
  const int depth = requested_depth_ == 0 ? max_depth : std::min<int>(requested_depth_, max_depth);
  const bool needs_repair = planned_tick_ - *plan.baseline >
                            context_.count_ticks(link.flight_time + kMaxUndecodedDuration);
  // Only the gap between two shards can show that the link has become faster.
  const bool measures_capacity =
      link.is_capacity_stale && !is_capped(link) && planned_tick_ % kCapacityProbeInterval == 0;
  const auto datagram_size = static_cast<double>(link.max_shard_size - kUsualMessageAndTailBytes);
  const double size = !plan.is_required && (needs_repair || measures_capacity)
                          ? std::max(datagram_size, allowance) * kFullLinkRepairFactor
                          : allowance * kRepairShare;
  return {.depth = static_cast<std::uint8_t>(std::max(min_depth, depth)),
          .repair_size = static_cast<std::uint16_t>(std::min<double>(size, UINT16_MAX))};
}

bool SendPolicy::needs_duplicate(const LinkState& link, const SnapshotPlan& plan,
                                 double allowance) const {
  return plan.redundancy.depth != 0 && plan.redundancy.depth <= kMaxIndependentLossDepth &&
         link.loss_rate > kMinDuplicateLossRate && !link.alternates_paths &&
         (planned_tick_ + context_.rate_phase) % kDuplicateInterval == 0 &&
         2 * mean_snapshot_bytes_ < allowance && !context_.is_shedding() &&
         !context_.gateway.is_congested;
}

}  // namespace tickwire
