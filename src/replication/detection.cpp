#include "replication/detection.h"

#include <utility>

namespace tickwire::replication {
namespace {

// An observer that is always late is overloaded, not paused, and must still detect failures.
constexpr int kMaxConsecutiveGraceCount = 2;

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

void PrimaryMonitor::record_message(bool is_idle, TimePoint now) {
  // After a silence, the primary may have lacked only this standby's acknowledgements.
  if (is_idle || now - message_time_ >= failure_timeout_) {
    progress_time_ = now;
  }
  message_time_ = now;
}

void PrimaryMonitor::record_progress(Duration advance, Duration backlog, TimePoint now) {
  progress_time_ = std::clamp(progress_time_ + advance, now - backlog, now);
}

TimePoint PrimaryMonitor::get_suspicion_time() const {
  return std::min(message_time_ + failure_timeout_,
                  progress_time_ + kStallTimeoutFactor * failure_timeout_);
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
