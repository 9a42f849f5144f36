#include "transport/send_budget.h"

#include <algorithm>
#include <utility>

namespace tickwire {
namespace {

// In bytes per second.
constexpr double kMinRate = 8'000;
constexpr double kMaxRate = 12'500'000;
// On a link without a queue, the rate grows to this unused, so that a burst of events fits.
constexpr double kReserveRate = 500'000;

constexpr Duration kMinQueueThreshold = 10ms;
// A queue is drained at the rate that would empty it within this time.
constexpr Duration kDrainTime = 500ms;
constexpr double kMinDrainShare = 0.4;
// The share of the measured capacity at which the rate settles.
constexpr double kCapacityShare = 0.93;
// The growth per sample starts slowly near the capacity, and accelerates while no queue appears.
constexpr double kMinGrowth = 0.02;
constexpr double kMaxGrowth = 0.25;
constexpr double kGrowthAboveBurstRate = 0.005;
constexpr double kGrowthAcceleration = 1.3;
// Credit that is unused for longer than this is lost.
constexpr Duration kBurstTime = 20ms;

}  // namespace

bool SendBudget::handle_sample(const LinkSample& sample, double snapshot_bytes) {
  const double delivery_rate =
      (sample.delivery_rate + std::exchange(previous_delivery_rate_, sample.delivery_rate)) / 2;
  const bool was_limited = std::exchange(was_limited_, false);
  // The base delay may be that of a tiny datagram, and a full one takes longer on an idle link too.
  const Duration queue_delay = sample.queue_delay - from_seconds(kMaxDatagramBytes / rate_);
  const Duration threshold = kMinQueueThreshold + 2 * sample.jitter;
  if (queue_delay > threshold) {
    if (detect_longer_path(sample)) {
      rate_ = std::exchange(plateau_, std::nullopt)->previous_rate;
      return true;
    }
    drain_queue(queue_delay, delivery_rate, snapshot_bytes * kMinSnapshotRate);
    return false;
  }
  if (std::exchange(plateau_, std::nullopt)) {
    rate_ = std::max(rate_, delivery_rate * kCapacityShare);
  } else if (queue_delay > threshold / 2) {
    growth_ = kMinGrowth;
  } else if (was_limited || rate_ < kReserveRate) {
    raise_rate(delivery_rate, sample.burst_rate);
  }
  rate_ = std::min(rate_, kMaxRate);
  return false;
}

void SendBudget::raise_rate(double delivery_rate, double burst_rate) {
  double rate = std::max(rate_ * (1 + growth_), delivery_rate * kCapacityShare);
  if (burst_rate > 0) {
    rate = std::min(rate, burst_rate * kCapacityShare);
  }
  rate_ = std::max(rate, rate_ * (1 + kGrowthAboveBurstRate));
  growth_ = std::min(growth_ * kGrowthAcceleration, kMaxGrowth);
}

void SendBudget::drain_queue(Duration queue_delay, double capacity, double minimum_demand) {
  const double share = 1 - to_seconds(queue_delay) / to_seconds(kDrainTime);
  rate_ = capacity * std::clamp(share, kMinDrainShare, kCapacityShare);
  if (minimum_demand < capacity * kCapacityShare) {
    rate_ = std::max(rate_, minimum_demand);
  }
  rate_ = std::clamp(rate_, kMinRate, kMaxRate);
  growth_ = kMinGrowth;
}

bool SendBudget::detect_longer_path(const LinkSample& sample) {
  if (!plateau_ || std::chrono::abs(sample.queue_delay - plateau_->first_sample.queue_delay) >
                       kMinQueueThreshold) {
    plateau_ = {sample, rate_};
    return false;
  }
  constexpr double kClearDecrease = 0.7;
  return sample.send_rate < kClearDecrease * plateau_->first_sample.send_rate &&
         sample.delivery_rate < kClearDecrease * plateau_->first_sample.delivery_rate;
}

bool SendBudget::check_credit(TimePoint now) {
  const bool has_credit = paid_time_ <= now;
  was_limited_ = was_limited_ || !has_credit;
  return has_credit;
}

void SendBudget::charge(std::size_t size, TimePoint now) {
  paid_time_ =
      std::max(paid_time_, now - kBurstTime) + from_seconds(static_cast<double>(size) / rate_);
}

}  // namespace tickwire
