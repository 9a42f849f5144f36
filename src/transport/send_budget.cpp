#include "transport/send_budget.h"

#include <algorithm>
#include <utility>

namespace tickwire {
namespace {

constexpr double kMinRate = 8'000;
constexpr double kMaxRate = 12'500'000;
constexpr Duration kMinQueueThreshold = 12ms;
// A queue is drained at the rate that would empty it within this time.
constexpr Duration kDrainTime = 600ms;
constexpr double kMinGrowth = 0.02;
constexpr double kMaxGrowth = 0.25;
// Credit that is unused for longer than this is lost.
constexpr Duration kBurstTime = 20ms;

}  // namespace

bool SendBudget::handle_sample(const LinkSample& sample, double snapshot_bytes) {
  const double delivery_rate =
      (sample.delivery_rate + std::exchange(previous_delivery_rate_, sample.delivery_rate)) / 2;
  const bool was_limited = std::exchange(was_limited_, false);
  // The last shard of a snapshot waits for the others even on an idle link.
  const Duration threshold =
      kMinQueueThreshold + 2 * sample.jitter + from_seconds(snapshot_bytes / rate_);
  if (sample.queue_delay <= threshold) {
    plateau_.reset();
    if (was_limited) {
      rate_ = std::min(std::max(rate_ * (1 + growth_), delivery_rate), kMaxRate);
      growth_ = std::min(growth_ * 1.3, kMaxGrowth);
    }
    return false;
  }
  if (detect_longer_path(sample)) {
    rate_ = plateau_->previous_rate;
    plateau_.reset();
    return true;
  }
  const double share = std::max(1 - to_seconds(sample.queue_delay) / to_seconds(kDrainTime), 0.5);
  rate_ = std::clamp(std::max(delivery_rate * share,
                              std::min(delivery_rate * 0.9, snapshot_bytes * kMinSnapshotRate)),
                     kMinRate, kMaxRate);
  growth_ = kMinGrowth;
  return false;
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
