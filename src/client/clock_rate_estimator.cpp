#include "client/clock_rate_estimator.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace tickwire {
namespace {

constexpr Duration kIntervalDuration = 500ms;
// The clock's offset and the input lead absorb a smaller drift, and jitter can imitate it.
constexpr double kMinDrift = 0.01;
// With fewer slopes than the ring holds, from this number on, the minimum is larger in proportion.
constexpr std::size_t kMinSlopeCount = 5;
// In standard errors. On a thin link, the changing size of the snapshots makes the slopes noisy.
constexpr double kMinSignificance = 3;
constexpr double kMaxDrift = 0.15;
// If the round trip changes by this share of the apparent drift, the cause is a queue.
constexpr double kMaxQueueShare = 0.5;

}  // namespace

void ClockRateEstimator::record_arrival(Duration server_time, Duration round_trip_time,
                                        TimePoint now) {
  const TimePoint origin = now - server_time;
  if (interval_ && now - interval_->start_time < kIntervalDuration) {
    interval_->min_origin = std::min(interval_->min_origin, origin);
    return;
  }
  if (previous_interval_) {
    record_slopes(*previous_interval_, *interval_);
    update_rate(now);
  }
  previous_interval_ = std::exchange(interval_, Interval{now, origin, round_trip_time});
}

std::size_t ClockRateEstimator::count_slopes() const {
  return std::min(slope_count_, origin_slopes_.size());
}

ClockRateEstimator::Estimate ClockRateEstimator::find_median(SlopeRing slopes) const {
  const std::size_t count = count_slopes();
  std::ranges::sort(std::span(slopes).first(count));
  const double interquartile_range = slopes[count - 1 - (count - 1) / 4] - slopes[(count - 1) / 4];
  return {(slopes[(count - 1) / 2] + slopes[count / 2]) / 2,
          interquartile_range / std::sqrt(static_cast<double>(count))};
}

void ClockRateEstimator::record_slopes(const Interval& earlier, const Interval& later) {
  const auto get_slope = [&](Duration change) {
    return static_cast<float>(to_seconds(change) /
                              to_seconds(later.start_time - earlier.start_time));
  };
  const std::size_t index = slope_count_++ % origin_slopes_.size();
  origin_slopes_[index] = get_slope(later.min_origin - earlier.min_origin);
  round_trip_slopes_[index] = get_slope(later.round_trip_time - earlier.round_trip_time);
}

void ClockRateEstimator::update_rate(TimePoint now) {
  const auto [drift, standard_error] = find_median(origin_slopes_);
  const double min_drift = std::max(
      kMinDrift * static_cast<double>(origin_slopes_.size()) / static_cast<double>(count_slopes()),
      kMinSignificance * standard_error);
  const bool is_drifting = slope_count_ >= kMinSlopeCount && std::abs(drift) >= min_drift &&
                           find_median(round_trip_slopes_).value / drift < kMaxQueueShare;
  correction_ = correct_time(now) - now;
  rate_change_time_ = now;
  rate_ = is_drifting ? 1 - std::clamp(drift, -kMaxDrift, kMaxDrift) : 1;
}

TimePoint ClockRateEstimator::correct_time(TimePoint now) const {
  return now + correction_ + from_seconds(to_seconds(now - rate_change_time_) * (rate_ - 1));
}

}  // namespace tickwire
