#include "replication/detection.h"

#include <utility>

namespace tickwire::replication {
namespace {

// An observer that is always late is overloaded, not paused, and must still detect failures.
constexpr int kMaxConsecutiveGraceCount = 2;

// These three are in percent of the failure timeout. A message is late after the first, which is a
// little more than a tick at 60 Hz.
constexpr int kExpectedIntervalPercent = 20;
constexpr int kMinTimeoutPercent = 40;
// A standby must run for this last part of the adaptive timeout. If its own machine has stalled,
// the primary may have stalled with it.
constexpr int kConfirmationPercent = 10;
constexpr int kLatenessFactor = 4;
constexpr int kLatenessWindow = 50;  // In expected intervals.

}  // namespace

void PauseDetector::observe(TimePoint deadline, TimePoint now) {
  // A shorter interruption cannot explain a silence of a whole timeout.
  const bool is_long = std::exchange(run_time_, now) <= now - failure_timeout_ / 2;
  if (!is_long || now - failure_timeout_ / 10 <= deadline) {
    return;
  }
  if (deadline > grace_end_ + failure_timeout_) {
    consecutive_grace_count_ = 0;
  }
  if (consecutive_grace_count_ < kMaxConsecutiveGraceCount) {
    ++consecutive_grace_count_;
    grace_end_ = now + failure_timeout_ / 2;
  }
}

PrimaryMonitor::PrimaryMonitor(Duration failure_timeout, TimePoint now)
    : failure_timeout_(failure_timeout),
      message_time_(now),
      progress_time_(now),
      mean_lateness_(failure_timeout / kLatenessFactor) {}

void PrimaryMonitor::record_message(bool is_idle, TimePoint now) {
  // The mean decays with time, so that a burst of messages does not erase it.
  const Duration expected_interval = failure_timeout_ * kExpectedIntervalPercent / 100;
  const Duration interval = std::min(now - message_time_, failure_timeout_);
  const Duration punctual_part = std::min(interval, expected_interval);
  mean_lateness_ += (interval - punctual_part -
                     from_seconds(to_seconds(mean_lateness_) * to_seconds(punctual_part) /
                                  to_seconds(expected_interval))) /
                    kLatenessWindow;
  adaptive_suspicion_time_ = kNever;
  // After a silence, the primary may have lacked only this standby's acknowledgements.
  if (is_idle || now - message_time_ >= failure_timeout_) {
    progress_time_ = now;
  }
  message_time_ = now;
}

void PrimaryMonitor::record_progress(Duration advance, Duration backlog, TimePoint now) {
  progress_time_ = std::clamp(progress_time_ + advance, now - backlog, now);
}

Duration PrimaryMonitor::get_adaptive_timeout() const {
  return std::min(failure_timeout_ * kMinTimeoutPercent / 100 + kLatenessFactor * mean_lateness_ +
                      extra_timeout_,
                  failure_timeout_);
}

TimePoint PrimaryMonitor::get_check_time() const {
  return adaptive_suspicion_time_ != kNever ? kNever
                                            : message_time_ + get_adaptive_timeout() -
                                                  failure_timeout_ * kConfirmationPercent / 100;
}

void PrimaryMonitor::check_silence(TimePoint now) {
  if (now >= get_check_time()) {
    adaptive_suspicion_time_ = now + failure_timeout_ * kConfirmationPercent / 100;
  }
}

TimePoint PrimaryMonitor::get_suspicion_time() const {
  return std::min({adaptive_suspicion_time_, message_time_ + failure_timeout_,
                   progress_time_ + kStallTimeoutFactor * failure_timeout_});
}

void EventBacklog::update(Tick last_event_tick, Tick watermark, TimePoint now) {
  if (watermark >= awaited_tick_) {
    awaited_tick_ = last_event_tick > watermark ? last_event_tick : 0;
    start_time_ = now;
  }
}

bool SlowDiskDetector::update(bool is_overdue, TimePoint now) {
  const bool is_recent = overdue_time_ > now - 2 * kMaxLag;
  is_recurring_ = is_recent && (is_recurring_ || (is_overdue && !was_overdue_));
  was_overdue_ = is_overdue;
  overdue_time_ = is_overdue ? now : overdue_time_;
  return is_overdue || is_recurring_;
}

}  // namespace tickwire::replication
