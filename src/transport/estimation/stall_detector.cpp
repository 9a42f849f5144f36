#include "transport/estimation/stall_detector.h"

#include <algorithm>

namespace tickwire {
namespace {

// More than reordering, jitter and a client's frame time add to one datagram's delay.
constexpr Duration kMinStall = 75ms;
constexpr Duration kMaxStallDrainTime = 2s;
constexpr Duration kMinStallSeparation = 500ms;
constexpr Duration kStallMemory = 10s;
// For this long, a link with low loss is still expected to stall again.
constexpr Duration kExtendedStallMemory = 60s;
// A queue of this length also shows that overdue datagrams may be waiting instead of lost.
constexpr Duration kLongQueueDelay = 50ms;
constexpr double kMaxLowLossRate = 0.07;
constexpr double kMaxNegligibleLossRate = 0.008;  // Probes of the path MTU alone lose a few.
constexpr std::size_t kMaxLossSampleSize = 256;
constexpr std::size_t kMinBurstLossCount = 3;
constexpr Duration kBurstLossMemory = 20s;
// Of lost datagrams, the share that is lost in bursts: under 0.1 with 10% independent loss.
constexpr double kMinOutageShare = 0.25;
constexpr double kOutageShareDecay = 1 - 1.0 / 64;  // Per report of a loss.

}  // namespace

// A stall raises the delay in one step, while the client reports that nothing arrives; a client
// that was not running sends no such reports. Unlike that of a longer path, its delay soon falls
// again.
void StallDetector::record_delay(Duration delay, Duration extra_delay, Duration hold_time,
                                 TimePoint send_time) {
  if (extra_delay > kMinStall && hold_time > kMinStall / 2) {
    delay_step_ = {delay, send_time};
  } else if (delay_step_ && delay < delay_step_->delay - kMinStall / 2) {
    if (send_time - delay_step_->time < kMaxStallDrainTime) {
      // The steps of one stall count once.
      if (send_time - kMinStallSeparation > stall_times_.front()) {
        std::shift_right(stall_times_.begin(), stall_times_.end(), 1);
      }
      stall_times_.front() = send_time;
    }
    delay_step_.reset();
  }
}

void StallDetector::record_loss(std::size_t sent_count, std::size_t received_count,
                                TimePoint send_time) {
  const bool is_burst = sent_count >= received_count + std::max(kMinBurstLossCount, received_count);
  if (is_burst) {
    burst_loss_expiry_time_ = send_time + kBurstLossMemory;
  } else if (send_time >= burst_loss_expiry_time_) {
    burst_loss_expiry_time_ = TimePoint::min();
  }
  // A reordered datagram counts as lost, and then as received in excess.
  const auto sent = static_cast<double>(sent_count);
  const double lost_count = sent - static_cast<double>(received_count);
  if (lost_count > 0) {
    lost_count_ = lost_count_ * kOutageShareDecay + lost_count;
    burst_lost_count_ = burst_lost_count_ * kOutageShareDecay + (is_burst ? lost_count : 0);
  }
  loss_sample_size_ = std::min(loss_sample_size_ + sent_count, kMaxLossSampleSize);
  loss_rate_ += (lost_count - loss_rate_ * sent) /
                static_cast<double>(std::max(loss_sample_size_, sent_count));
}

void StallDetector::record_queue_delay(Duration queue_delay, TimePoint send_time) {
  if (queue_delay > kLongQueueDelay) {
    long_queue_time_ = send_time;
  }
}

void StallDetector::reset_delay() {
  delay_step_.reset();
  long_queue_time_ = TimePoint::min();
}

// A delay step counts before it is known to be a stall, because stalls come in series.
bool StallDetector::has_stalled_recently(TimePoint now) const {
  // The rules for stalls make each outage last a round trip longer, so a link with outages must
  // stall regularly.
  if (has_outages()) {
    return now - kStallMemory < stall_times_.front() &&
           now - kExtendedStallMemory < stall_times_.back();
  }
  return now - kStallMemory < stall_times_.front() ||
         (delay_step_ && now - delay_step_->time < kMaxStallDrainTime);
}

LinkKind StallDetector::classify_link(TimePoint now) const {
  if (has_stalled_recently(now)) {
    return LinkKind::kStalling;
  }
  const bool has_queued =
      now - kExtendedStallMemory < stall_times_.front() || now - kStallMemory < long_queue_time_;
  return has_queued && has_low_loss() ? LinkKind::kVariable : LinkKind::kSteady;
}

bool StallDetector::has_outages() const {
  // One short burst can be chance.
  return has_recent_burst_loss() &&
         burst_lost_count_ > kMinOutageShare * lost_count_ + kMinBurstLossCount;
}

bool StallDetector::is_lossless() const { return loss_rate_ < kMaxNegligibleLossRate; }

bool StallDetector::has_low_mean_loss() const { return loss_rate_ <= kMaxLowLossRate; }

}  // namespace tickwire
