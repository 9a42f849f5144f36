// Sends and asks for fewer datagrams while the machine's own network is full.
// journal/machine-congestion.md has the measurements.
#pragma once

#include <cstdint>
#include <optional>

#include "common/time.h"

namespace tickwire {

// A queue at the machine's uplink delays a view twice: as a frame and as a snapshot. The budgets of
// the clients see it a long round trip later, and each alone. The round trips of frames show it at
// once, so this controller watches their minimum, as CoDel does. A short queue starts the measures
// that cost no view lag, and a long one lowers the snapshot rate.
class CongestionController {
 public:
  // Takes the time that a frame of any match needed until its first acknowledgement.
  void record_round_trip(Duration round_trip, TimePoint now);
  // Lets the rate recover. Call regularly.
  void update(TimePoint now);

  // True while events should share the datagrams of snapshots, and clients should send less often.
  [[nodiscard]] bool is_congested(TimePoint now) const {
    return queue_time_ > now - hold_duration_;
  }
  // The share of ticks that may have a snapshot, from 0.5 to 1.
  [[nodiscard]] double get_rate_share() const { return rate_share_; }
  // The latest round trip, while a long queue stands.
  [[nodiscard]] std::optional<Duration> get_queued_round_trip() const {
    return long_queue_.is_standing ? std::optional(round_trip_) : std::nullopt;
  }
  [[nodiscard]] std::uint64_t get_queue_count() const { return queue_count_; }

 private:
  // Consecutive samples whose queueing delay is above a threshold.
  struct SampleRun {
    TimePoint start_time;
    int sample_count = 0;
    bool is_standing = false;  // Long enough to be a queue, and not one stall or one loss.

    void add_sample(bool is_above_threshold, TimePoint now);
  };

  void record_short_queue(bool is_new, TimePoint now);
  void lower_rate(Duration queue_delay, TimePoint now);

  Duration base_round_trip_ = Duration::max();
  Duration round_trip_{};
  TimePoint sample_time_;
  SampleRun short_queue_;
  SampleRun long_queue_;

  TimePoint queue_time_ = TimePoint::min();  // Of the last sample with a standing queue.
  Duration hold_duration_{};
  std::uint64_t queue_count_ = 0;

  double rate_share_ = 1;
  TimePoint update_time_;
  TimePoint long_queue_time_ = TimePoint::min();
  TimePoint decrease_time_ = TimePoint::min();
  Duration decrease_queue_delay_{};
};

}  // namespace tickwire
