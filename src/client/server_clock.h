// Maps the client's clock to the match's ticks, as seen through the downlink.
#pragma once

#include <array>
#include <optional>

#include "client/clock_rate_estimator.h"

namespace tickwire {

// Follows the earliest recent arrivals, because jitter, queueing and loss only ever add delay.
class ServerClock {
 public:
  explicit ServerClock(int tick_rate) : tick_rate_(tick_rate) { bucket_minima_.fill(kNever); }

  // The server sent the snapshot `send_delay` after the scheduled time of `tick`.
  void record_arrival(Tick tick, TimePoint now, Duration round_trip_time = {},
                      Duration send_delay = {});
  // See ClientConnection::estimate_arriving_tick.
  [[nodiscard]] std::optional<double> estimate_tick(TimePoint now) const;
  [[nodiscard]] const ClockRateEstimator& get_rate_estimator() const { return rate_; }

 private:
  // Returns the estimate, at `now`, of when tick 0 arrived.
  [[nodiscard]] TimePoint get_origin(TimePoint now) const;
  // Returns true once the samples have been late by a constant time, as after the primary has moved
  // its schedule. The delay of a backlog shrinks instead.
  bool detect_moved_schedule(TimePoint sample, TimePoint now);

  int tick_rate_;
  ClockRateEstimator rate_;  // The other members and the private functions use its corrected time.
  // Buckets hold a number of samples and not a time, so that a blackout does not empty them.
  std::array<TimePoint, 4> bucket_minima_{};
  std::size_t sample_count_ = 0;
  // From `update_time_` on, the origin slews from `origin_` to `target_origin_`.
  TimePoint update_time_;
  TimePoint origin_;
  TimePoint target_origin_;
  // The first of the latest samples that were late by about the same time, and its arrival time.
  std::optional<TimePoint> late_sample_;
  TimePoint late_sample_time_;
};

}  // namespace tickwire
