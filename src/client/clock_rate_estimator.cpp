#include "client/clock_rate_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tickwire {
namespace {

constexpr Duration kIntervalDuration = 500ms;
// The clock's offset and the input lead absorb a smaller drift, and jitter can imitate it.
constexpr double kMinDrift = 0.01;
constexpr double kMaxDrift = 0.15;

}  // namespace

void ClockRateEstimator::record_arrival(Duration server_time, TimePoint now) {
  const TimePoint origin = now - server_time;
  if (interval_ && now - interval_->start_time < kIntervalDuration) {
    interval_->min_origin = std::min(interval_->min_origin, origin);
    return;
  }
  if (previous_interval_) {
    record_drift(to_seconds(interval_->min_origin - previous_interval_->min_origin) /
                     to_seconds(interval_->start_time - previous_interval_->start_time),
                 now);
  }
  previous_interval_ = std::exchange(interval_, Interval{now, origin});
}

void ClockRateEstimator::record_drift(double drift, TimePoint now) {
  drifts_[drift_count_++ % drifts_.size()] = static_cast<float>(drift);
  auto sorted_drifts = drifts_;
  std::ranges::sort(sorted_drifts);
  const double median = sorted_drifts[sorted_drifts.size() / 2];
  correction_ = correct_time(now) - now;
  rate_change_time_ = now;
  rate_ = std::abs(median) < kMinDrift ? 1 : 1 - std::clamp(median, -kMaxDrift, kMaxDrift);
}

TimePoint ClockRateEstimator::correct_time(TimePoint now) const {
  return now + correction_ + from_seconds(to_seconds(now - rate_change_time_) * (rate_ - 1));
}

}  // namespace tickwire
