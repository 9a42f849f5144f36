#include "replication/outcome_monitor.h"

#include <algorithm>

#include "replication/detection.h"

namespace tickwire::replication {
namespace {

// Clients also probe the standbys for a moment after an outage of their own.
constexpr Duration kMinBadTime = 400ms;
constexpr int kConfirmedWeight = 8;
constexpr int kMaxBackoffExponent = 5;

}  // namespace

void OutcomeMonitor::record_attribution(Attribution attribution, TimePoint now) {
  // The time of a pause of this replica is no evidence.
  const Duration elapsed = std::min(now - attribution_time_, kMinBadTime / kConfirmedWeight / 2);
  if (sum_ == Duration::zero()) {
    suspect_ = attribution_.suspect;
  }
  if (suspect_ != Suspect::kNone && suspect_ == attribution_.suspect) {
    sum_ += elapsed * (attribution_.is_confirmed ? kConfirmedWeight : 1) / (1 << move_count_);
  } else {
    sum_ -= elapsed;
  }
  sum_ = std::clamp(sum_, Duration::zero(), kMinBadTime);
  is_lasting_ = sum_ == kMinBadTime || (is_lasting_ && sum_ > Duration::zero());
  attribution_ = attribution;
  attribution_time_ = now;
  if (attribution.suspect != Suspect::kNone) {
    record_bad_outcome(now);
  }
}

void OutcomeMonitor::record_bad_outcome(TimePoint now) {
  move_count_ = bad_outcome_time_ < now - 2 * kMaxLag ? 0 : move_count_;
  bad_outcome_time_ = now;
}

void OutcomeMonitor::record_move() {
  move_count_ = std::min(move_count_ + 1, kMaxBackoffExponent);
  reset_sum();
}

void OutcomeMonitor::reset_sum() {
  attribution_ = {};
  sum_ = {};
  is_lasting_ = false;
}

}  // namespace tickwire::replication
