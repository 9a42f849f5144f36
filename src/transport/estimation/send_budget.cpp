#include "transport/estimation/send_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tickwire {
namespace {

// In bytes per second.
constexpr double kMinRate = 8'000;
constexpr double kMaxRate = 12'500'000;
constexpr double kBacklogGrowthAboveBurstRate = 0.05;
// Once events have filled a link, its unused rate grows from that capacity by only this much per
// sample, or to twice what is being sent.
constexpr double kReserveGrowth = 0.01;
// The delivered shares of event blocks below which the rate stops growing, and falls.
constexpr double kMinGrowthDeliveryShare = 0.75;
constexpr double kMinBlockDeliveryShare = 0.55;
constexpr double kMaxBlockLossDecrease = 0.25;
// A longer sample spans a blackout, whose losses say nothing about the rate.
constexpr Duration kMaxOverflowSampleDuration = 300ms;

constexpr Duration kMinQueueThreshold = 10ms;
// The frame intervals of clients at 60 and 30 frames per second.
constexpr Duration kShortFrameInterval = 17ms;
constexpr Duration kLongFrameInterval = 34ms;
constexpr Duration kPollingMargin = 1ms;
constexpr Duration kMaxReorderDelay = 60ms;
constexpr double kMaxOutageDeliveryShare = 0.6;
constexpr double kOverrunFactor = 3;
constexpr double kOverflowDecrease = 0.7;  // Per sample.
// Well below the half of its shards that a long transfer can lose.
constexpr double kMaxTransferLossRate = 0.25;
// The share of the measured capacity at which the rate settles.
constexpr double kCapacityShare = 0.95;
// Snapshots use only this fraction of the capacity, because a queue is detected a round trip late.
constexpr double kUsableShare = 0.9;
// Below this capacity, unused bytes lengthen the tail of the view lag more than a short queue does.
constexpr double kMaxThinCapacity = 65'000;
constexpr double kNearCapacityShare = 0.7;
constexpr double kUnmeasuredCapacityGrowth = 0.002;  // Per sample.
constexpr double kCapacityWeight = 1.0 / 8;
// The growth per sample starts slowly near the capacity, and accelerates while no queue appears.
constexpr double kMinGrowth = 0.02;
constexpr double kMaxGrowth = 0.25;
constexpr double kGrowthAcceleration = 1.4;
constexpr double kGrowthAboveBurstRate = 0.005;
// A rate that stays below this share of the long-term rate for this long replaces it. After a
// smaller drop, that raises the view lag; journal/bugs/marginal-link.md has the figures.
constexpr double kDropShare = 0.4;
constexpr Duration kMaxDropDuration = 1s;

// True if less than `min_share` arrived, and the burst rate does not rule out a full queue.
bool may_overflow(const LinkSample& sample, double min_share) {
  return sample.delivery_rate < min_share * sample.send_rate &&
         sample.burst_rate < sample.send_rate;
}

// A client that polls once per frame reads its newest datagram up to a frame or a send interval
// late, whichever is shorter. If the two are about equal, that delay changes too slowly to count as
// jitter. On a link with spare capacity, a smaller delay than the result is no queue.
Duration get_max_polling_delay(const LinkSample& sample) {
  const Duration send_interval =
      from_seconds(sample.mean_datagram_size / std::max(sample.send_rate, 1.0));
  return std::clamp(send_interval, kShortFrameInterval, kLongFrameInterval) + kPollingMargin;
}

}  // namespace

void SendBudget::assume_rate(double rate) {
  rate_ = mean_rate_ = reserve_rate_ = std::clamp(rate, kMinRate, kInitialRate);
  growth_ = kMinGrowth;
}

void SendBudget::handle_sample(const LinkSample& sample, LinkEstimator& estimator) {
  // The base delay may be that of a tiny datagram, and a full one takes longer on an idle link too.
  const Duration queue_delay = sample.queue_delay - from_seconds(kMaxDatagramBytes / rate_);
  const bool has_spare_capacity = !was_limited_ && !is_near_capacity(sample);
  const Duration threshold = std::max(kMinQueueThreshold + 2 * sample.jitter,
                                      has_spare_capacity ? get_max_polling_delay(sample) : 0ns);
  bool is_congested = queue_delay > threshold;
  if (!is_congested) {
    constant_delay_period_.reset();
    if (queue_delay > threshold / 2 && !has_event_backlog()) {
      // In a backlog, a reported block has waited that long for the others of its tick.
      growth_ = kMinGrowth;
    } else if (event_load_ != EventLoad::kTail && may_overflow(sample, kMinGrowthDeliveryShare)) {
      // The queue may be too short to show a delay.
    } else if (was_limited_ || rate_ < reserve_rate_) {
      raise_rate(sample);
    }
  } else if (is_path_longer(sample)) {
    rate_ = constant_delay_period_->previous_rate;
    constant_delay_period_.reset();
    estimator.rebase();
    is_congested = false;
  } else {
    lower_rate(sample);
  }
  if (event_load_ == EventLoad::kTail) {
    overflow_rate_ = 0;
    reserve_rate_ = std::min(std::max(reserve_rate_ * (1 + kReserveGrowth), 2 * sample.send_rate),
                             kMaxReserveRate);
  } else if (handle_block_loss(sample) || is_congested) {
    reserve_rate_ = std::min(rate_, kMaxReserveRate);
  }
  // Neither shows as delay in time: an overflowing queue, and a link far slower than the first
  // rate.
  const bool is_overrun =
      sample.has_truncation || estimator.get_shard_loss_rate() > kOverflowLossRate ||
      sample.send_rate > kOverrunFactor * std::max(sample.burst_rate, sample.delivery_rate);
  // In a long transfer, the reported shard loss can stay near 20% at twice the link's rate, so a
  // sender that uses its whole budget also checks the delivery rate.
  const double max_loss_rate =
      was_limited_ && sample.delivery_rate < kMinGrowthDeliveryShare * sample.send_rate
          ? kOverflowLossRate
          : kSevereOverflowLossRate;
  if (is_overrun && sample.burst_rate > 0) {
    rate_ = std::min(rate_, sample.burst_rate);
    if (was_limited_ && estimator.get_shard_loss_rate() > kMaxTransferLossRate &&
        sample.delivery_rate < (1 - kMaxTransferLossRate) * sample.send_rate &&
        sample.burst_rate > 2 * sample.delivery_rate && rate_ > kInitialRate / 2) {
      // The queue holds much less than the link carries in a tick.
      rate_ *= kOverflowDecrease;
      growth_ = kMinGrowth;
    }
  } else if (sample.burst_rate == 0 && estimator.get_shard_loss_rate() > max_loss_rate &&
             sample.delivery_rate < (1 - kOverflowLossRate) * sample.send_rate) {
    // No two shards of a burst arrive, so only the loss shows that the rate is too high.
    rate_ *= kOverflowDecrease;
    growth_ = kMinGrowth;
  }
  update_capacity(sample);
  if (event_load_ == EventLoad::kTail && capacity_ > 0 && capacity_ < kInitialRate) {
    // Pacing shards above the capacity would overflow a short queue. This applies only to slow
    // links: on a fast one the measured gaps are mostly jitter, and the cap would delay bursts of
    // events.
    rate_ = std::min(rate_, capacity_);
  }
  estimator.set_capacity(capacity_);
  estimator.set_has_spare_capacity(!std::exchange(was_limited_, false) &&
                                   !is_near_capacity(sample));
  rate_ = std::clamp(rate_, kMinRate, kMaxRate);
  mean_rate_ += (rate_ - mean_rate_) / 6;
  drop_duration_ = rate_ < kDropShare * long_term_rate_ ? drop_duration_ + sample.duration : 0s;
  long_term_rate_ += (rate_ - long_term_rate_) / (drop_duration_ > kMaxDropDuration ? 1 : 24);
  idle_time_ = estimator.predict_idle_time(rate_, is_congested) - kBurstTime;
}

bool SendBudget::is_near_capacity(const LinkSample& sample) const {
  return capacity_ > 0 && sample.send_rate > kNearCapacityShare * capacity_;
}

void SendBudget::update_capacity(const LinkSample& sample) {
  is_capacity_stale_ = capacity_ > 0 && sample.burst_rate == 0 &&
                       2 * to_seconds(sample.queue_delay) * capacity_ < sample.mean_datagram_size;
  if (sample.burst_rate == 0) {
    // Snapshots of one shard give no capacity sample, so let the estimate grow in case the link is
    // faster.
    if (is_near_capacity(sample)) {
      capacity_ *= 1 + kUnmeasuredCapacityGrowth;
    }
  } else if (capacity_ == 0) {
    capacity_ = sample.burst_rate;
  } else {
    // A harmonic mean, because the noise is in the gaps between shards, and not in the rates.
    capacity_ = 1 / std::lerp(1 / capacity_, 1 / sample.burst_rate, kCapacityWeight);
  }
}

void SendBudget::fill_state(LinkState& state, TimePoint now) const {
  state.rate = rate_;
  const double usable_share = capacity_ < kMaxThinCapacity ? kCapacityShare : kUsableShare;
  state.usable_rate = capacity_ == 0 ? rate_ : std::min(rate_, capacity_ * usable_share);
  state.mean_rate = mean_rate_;
  state.long_term_rate = long_term_rate_;
  state.is_capacity_stale = is_capacity_stale_;
  state.has_queue = !has_credit(now);
  state.has_event_backlog = has_event_backlog();
}

void SendBudget::raise_rate(const LinkSample& sample) {
  double rate = std::max(rate_ * (1 + growth_), sample.delivery_rate * kCapacityShare);
  double min_growth = kGrowthAboveBurstRate;
  if (sample.burst_rate > 0) {
    // Where jitter exceeds the gap between two datagrams, the burst rate understates the capacity.
    if (has_event_backlog() && sample.burst_rate * to_seconds(sample.jitter) > kMaxDatagramBytes) {
      min_growth = std::min(growth_, kBacklogGrowthAboveBurstRate);
    }
    // Jitter can raise the delivery rate of one sample above the capacity, but not double it.
    rate = std::min(rate, std::max(sample.burst_rate * kCapacityShare, sample.delivery_rate / 2));
  }
  rate_ = std::max(rate, rate_ * (1 + min_growth));
  growth_ = std::min(growth_ * kGrowthAcceleration, kMaxGrowth);
}

void SendBudget::lower_rate(const LinkSample& sample) {
  // The link may have been idle for a part of the first congested sample.
  double capacity = constant_delay_period_
                        ? (sample.delivery_rate + rate_ / kCapacityShare) / 2
                        : std::max(sample.delivery_rate, std::min(rate_, sample.burst_rate));
  // In an outage, the one datagram that arrives may be a reordered one, whose delay is no queue.
  if (!constant_delay_period_ && sample.queue_delay < kMaxReorderDelay &&
      sample.delivery_rate < kMaxOutageDeliveryShare * sample.send_rate) {
    capacity = std::max(capacity, std::min(rate_, sample.send_rate));
  }
  if (!is_queue_delay_constant(sample)) {
    constant_delay_period_ = {sample, rate_};
  }
  rate_ = capacity * kCapacityShare;
  growth_ = kMinGrowth;
}

// An outage can take most of one sample, but seldom of two in a row.
bool SendBudget::handle_block_loss(const LinkSample& sample) {
  const bool is_overflow = sample.duration < kMaxOverflowSampleDuration &&
                           sample.send_rate > rate_ / 2 &&
                           may_overflow(sample, kMinBlockDeliveryShare);
  const double previous_rate =
      std::exchange(overflow_rate_, is_overflow ? sample.delivery_rate : 0);
  if (!is_overflow || previous_rate == 0) {
    return false;
  }
  rate_ = std::clamp(std::max(sample.delivery_rate, previous_rate), rate_ * kMaxBlockLossDecrease,
                     rate_);
  growth_ = kMinGrowth;
  return true;
}

bool SendBudget::is_queue_delay_constant(const LinkSample& sample) const {
  return constant_delay_period_ &&
         std::chrono::abs(sample.queue_delay - constant_delay_period_->first_sample.queue_delay) <=
             kMinQueueThreshold;
}

bool SendBudget::is_path_longer(const LinkSample& sample) const {
  constexpr double kClearDecrease = 0.7;
  return is_queue_delay_constant(sample) &&
         sample.send_rate < kClearDecrease * constant_delay_period_->first_sample.send_rate &&
         sample.delivery_rate < kClearDecrease * constant_delay_period_->first_sample.delivery_rate;
}

bool SendBudget::check_credit(TimePoint now) {
  was_limited_ = was_limited_ || !has_credit(now);
  return has_credit(now);
}

bool SendBudget::check_credit_after(std::size_t size, TimePoint now, Duration max_queue) {
  const bool has_room = predict_idle_time(size, now) <= now + max_queue;
  was_limited_ = was_limited_ || !has_room;
  return has_room;
}

}  // namespace tickwire
