#include "client/server_clock.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr std::size_t kSamplesPerBucket = 30;
constexpr Duration kStepThreshold = 250ms;
// The estimate runs at most 1 / kSlewDivisor faster or slower than the client's clock.
constexpr int kSlewDivisor = 20;
// If the rate falls by this, the samples so far are from a clock that was too fast.
constexpr double kMinRateStep = 0.03;
// A primary moves its schedule only by more than 2 s.
constexpr Duration kMinScheduleMove = 1500ms;
constexpr Duration kMaxLateSampleSpread = 100ms;
constexpr Duration kScheduleMoveDelay = 500ms;

}  // namespace

void ServerClock::record_arrival(Tick tick, TimePoint now, Duration round_trip_time,
                                 Duration send_delay) {
  const double previous_rate = rate_.get_rate();
  rate_.record_arrival(get_tick_offset(tick, tick_rate_) + send_delay, round_trip_time, now);
  now = rate_.correct_time(now);
  const TimePoint sample = now - get_tick_offset(tick, tick_rate_);
  if (rate_.get_rate() < previous_rate - kMinRateStep) {
    // The estimate is ahead of all views, so a step back skips nothing that could be drawn.
    bucket_minima_.fill(kNever);
    sample_count_ = 0;
  }
  const TimePoint origin = sample_count_ == 0 ? sample : get_origin(now);
  if (sample_count_ != 0 && detect_moved_schedule(sample, now)) {
    bucket_minima_.fill(std::min(sample, late_sample_.value_or(sample)));
  }
  TimePoint& minimum = bucket_minima_[sample_count_ / kSamplesPerBucket % bucket_minima_.size()];
  minimum = sample_count_ % kSamplesPerBucket == 0 ? sample : std::min(minimum, sample);
  ++sample_count_;

  target_origin_ = std::ranges::min(bucket_minima_);
  const bool is_step = std::chrono::abs(target_origin_ - origin) > kStepThreshold;
  origin_ = is_step ? target_origin_ : origin;
  update_time_ = now;
}

bool ServerClock::detect_moved_schedule(TimePoint sample, TimePoint now) {
  if (sample - target_origin_ < kMinScheduleMove) {
    late_sample_.reset();
    return false;
  }
  if (!late_sample_ || std::chrono::abs(sample - *late_sample_) > kMaxLateSampleSpread) {
    late_sample_ = sample;
    late_sample_time_ = now;
  }
  return now - late_sample_time_ >= kScheduleMoveDelay;
}

std::optional<double> ServerClock::estimate_tick(TimePoint now) const {
  if (sample_count_ == 0) {
    return std::nullopt;
  }
  now = rate_.correct_time(now);
  return to_seconds(now - get_origin(now)) * tick_rate_;
}

TimePoint ServerClock::get_origin(TimePoint now) const {
  const Duration limit = std::max(now - update_time_, Duration{}) / kSlewDivisor;
  return origin_ + std::clamp(target_origin_ - origin_, -limit, limit);
}

}  // namespace tickwire
