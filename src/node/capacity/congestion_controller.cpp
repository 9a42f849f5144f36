#include "node/capacity/congestion_controller.h"

#include <algorithm>
#include <utility>

namespace tickwire {
namespace {

constexpr Duration kShortQueueDelay = 8ms;
constexpr Duration kLongQueueDelay = 18ms;
// The samples that one stall has delayed all arrive at once, and a lost frame delays only one.
constexpr Duration kMinQueueDuration = 30ms;
constexpr int kMinQueueSampleCount = 3;
// A delay that outlasts every measure for this long is no queue of ours: the path is longer, or
// the standbys are slow.
constexpr Duration kMaxQueueDuration = 2s;
// The base round trip rises by the time that passes over this divisor.
constexpr int kBaseRiseDivisor = 4096;

// One queue has little effect. Each that follows within the longest hold makes the hold longer.
constexpr Duration kMinHoldDuration = 1s;
constexpr Duration kMaxHoldDuration = 60s;
constexpr int kHoldGrowthFactor = 4;

constexpr double kDecreaseFactor = 0.7;
constexpr double kMinRateShare = 0.5;
constexpr Duration kDecreaseInterval = 60ms;
constexpr Duration kMinDrainedDelay = 4ms;
constexpr Duration kRecoveryDelay = 150ms;
constexpr double kRecoveryPerSecond = 0.8;

}  // namespace

void CongestionController::SampleRun::add_sample(bool is_above_threshold, TimePoint now) {
  sample_count = is_above_threshold ? sample_count + 1 : 0;
  start_time = sample_count <= 1 ? now : start_time;
  is_standing = sample_count >= kMinQueueSampleCount && now - start_time >= kMinQueueDuration;
}

void CongestionController::record_round_trip(Duration round_trip, TimePoint now) {
  round_trip_ = round_trip;
  const Duration rise = (now - std::exchange(sample_time_, now)) / kBaseRiseDivisor;
  base_round_trip_ = std::min(base_round_trip_, round_trip - rise) + rise;
  if (short_queue_.is_standing && now - short_queue_.start_time > kMaxQueueDuration) {
    base_round_trip_ = round_trip;
  }
  const Duration queue_delay = round_trip - base_round_trip_;
  const bool had_short_queue = short_queue_.is_standing;
  short_queue_.add_sample(queue_delay >= kShortQueueDelay, now);
  long_queue_.add_sample(queue_delay >= kLongQueueDelay, now);
  if (short_queue_.is_standing) {
    record_short_queue(/*is_new=*/!had_short_queue, now);
  }
  if (long_queue_.is_standing) {
    lower_rate(queue_delay, now);
  }
}

void CongestionController::record_short_queue(bool is_new, TimePoint now) {
  if (is_new) {
    ++queue_count_;
    hold_duration_ = queue_time_ > now - kMaxHoldDuration
                         ? std::min(hold_duration_ * kHoldGrowthFactor, kMaxHoldDuration)
                         : kMinHoldDuration;
  }
  queue_time_ = now;
}

void CongestionController::lower_rate(Duration queue_delay, TimePoint now) {
  long_queue_time_ = now;
  const bool is_draining = decrease_time_ >= long_queue_.start_time &&
                           queue_delay < decrease_queue_delay_ - kMinDrainedDelay;
  if (!is_draining && decrease_time_ <= now - kDecreaseInterval) {
    rate_share_ = std::max(rate_share_ * kDecreaseFactor, kMinRateShare);
    decrease_time_ = now;
    decrease_queue_delay_ = queue_delay;
  }
}

void CongestionController::update(TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  if (long_queue_time_ <= now - kRecoveryDelay) {
    rate_share_ = std::min(rate_share_ + kRecoveryPerSecond * to_seconds(elapsed), 1.0);
  }
}

}  // namespace tickwire
