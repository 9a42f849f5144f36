// Measures how fast the server's clock runs relative to the client's.
#pragma once

#include <array>
#include <optional>

#include "common/time.h"

namespace tickwire {

// Takes the median drift of the shortest delay per interval, so that neither jitter nor a change of
// the route or a failover counts as drift. A queue that grows steadily also lengthens the round
// trip, which drift does not.
class ClockRateEstimator {
 public:
  // `server_time` is the send time of a snapshot that has arrived at `now`, since tick 0.
  // `round_trip_time` is the server's latest measurement.
  void record_arrival(Duration server_time, Duration round_trip_time, TimePoint now);
  // Returns the server's seconds per second of the client. It is exactly 1 for an ordinary clock.
  [[nodiscard]] double get_rate() const { return rate_; }
  // Returns `now` on a continuous clock that runs at the server's rate.
  [[nodiscard]] TimePoint correct_time(TimePoint now) const;

 private:
  struct Interval {
    TimePoint start_time;
    TimePoint min_origin;  // The earliest arrival time minus server time.
    Duration round_trip_time;
  };
  struct Estimate {
    double value = 0;
    double standard_error = 0;
  };
  using SlopeRing = std::array<float, 21>;

  [[nodiscard]] std::size_t count_slopes() const;
  [[nodiscard]] Estimate find_median(SlopeRing slopes) const;
  void record_slopes(const Interval& earlier, const Interval& later);
  void update_rate(TimePoint now);

  std::optional<Interval> previous_interval_;
  std::optional<Interval> interval_;
  SlopeRing origin_slopes_{};
  SlopeRing round_trip_slopes_{};
  std::size_t slope_count_ = 0;
  double rate_ = 1;
  TimePoint rate_change_time_;
  Duration correction_{};  // At `rate_change_time_`.
};

}  // namespace tickwire
