// Decides whether a link holds overdue datagrams in a queue, as cellular links do, or loses them.
// journal/cellular-links.md has the measurements.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "transport/estimation/link_state.h"

namespace tickwire {

// Each `send_time` is that of the datagram that the client has just reported.
class StallDetector {
 public:
  // `delay` is the datagram's one-way delay plus any constant, and `extra_delay` is the part of its
  // increase that the bytes before it do not explain. For `hold_time` before it arrived, the client
  // has reported that nothing did.
  void record_delay(Duration delay, Duration extra_delay, Duration hold_time, TimePoint send_time);
  // Takes the datagrams between two reports.
  void record_loss(std::size_t sent_count, std::size_t received_count, TimePoint send_time);
  // Takes a time for which datagrams have waited and then arrived.
  void record_queue_delay(Duration queue_delay, TimePoint send_time);
  void set_overflowing(bool is_overflowing) { is_overflowing_ = is_overflowing; }
  // Call when the latest delay has proved to be that of a longer path.
  void reset_delay();

  [[nodiscard]] LinkKind classify_link(TimePoint now) const;
  // True if so few datagrams are lost, and none in bursts, that a snapshot may depend on others in
  // flight.
  [[nodiscard]] bool has_low_loss() const {
    return has_low_mean_loss() && !is_overflowing_ && !has_recent_burst_loss();
  }
  [[nodiscard]] bool has_low_mean_loss() const;
  [[nodiscard]] bool is_lossless() const;

 private:
  struct DelayStep {
    Duration delay{};  // After the step.
    TimePoint time;
  };

  [[nodiscard]] bool has_recent_burst_loss() const {
    return burst_loss_expiry_time_ != TimePoint::min();
  }
  [[nodiscard]] bool has_outages() const;
  // True if the link has held datagrams back in the last 10 s. On a link with outages, that must be
  // the third time in a minute.
  [[nodiscard]] bool has_stalled_recently(TimePoint now) const;

  std::optional<DelayStep> delay_step_;
  // Newest first.
  std::array<TimePoint, 3> stall_times_{TimePoint::min(), TimePoint::min(), TimePoint::min()};
  TimePoint long_queue_time_ = TimePoint::min();
  TimePoint burst_loss_expiry_time_ = TimePoint::min();
  // Over the last `loss_sample_size_` datagrams, which start as some that were not lost.
  double loss_rate_ = 0;
  std::size_t loss_sample_size_ = 32;
  // Decaying sums.
  double lost_count_ = 0;
  double burst_lost_count_ = 0;
  bool is_overflowing_ = false;
};

}  // namespace tickwire
