#include "transport/send_budget.h"

#include <algorithm>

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

void SendBudget::handle_sample(const LinkSample& sample, Duration jitter, double minimum_demand) {
  if (sample.queue_delay > kMinQueueThreshold + 2 * jitter) {
    const double share =
        std::max(0.95 - to_seconds(sample.queue_delay) / to_seconds(kDrainTime), 0.4);
    rate_ = std::max(sample.delivery_rate * share,
                     std::min(sample.delivery_rate * 0.9, minimum_demand));
    growth_ = kMinGrowth;
  } else if (was_limited_) {
    rate_ = std::max(rate_ * (1 + growth_), sample.delivery_rate * 0.9);
    growth_ = std::min(growth_ * 1.3, kMaxGrowth);
  }
  rate_ = std::clamp(rate_, kMinRate, kMaxRate);
  was_limited_ = false;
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
