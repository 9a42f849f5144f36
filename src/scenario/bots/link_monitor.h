// Follows what a client's link permits, whatever the server and the client do.
#pragma once

#include <optional>
#include <vector>

#include "common/prefetch.h"
#include "scenario/time_interval.h"
#include "tickwire/link_model.h"

namespace tickwire {

// The scheduled times of a match's ticks.
struct TickClock {
  TimePoint start_time;
  int tick_rate = 60;

  [[nodiscard]] TimePoint get_time(Tick tick) const {
    return start_time + get_tick_offset(tick, tick_rate);
  }
};

class LinkMonitor {
 public:
  // `link` must outlive the monitor.
  LinkMonitor(LinkModel& link, Duration base_delay, TickClock clock, TimePoint now);

  // From now on the ideal sender alternates between the links. `link` must outlive the monitor.
  void add_second_link(LinkModel& link) { second_link_ = &link; }

  // Runs the ideal sender up to `now`, and returns the view lag that its client has then.
  Duration advance_to(TimePoint now);
  void prefetch() const { prefetch_elements(arrivals_); }
  void record_uplink_entry(TimePoint now);
  void record_uplink_exit() { oldest_undelivered_uplink_time_.reset(); }

  // True unless a direction passed nothing for a quarter of a second during `interval`.
  [[nodiscard]] bool was_working(const TimeInterval& interval) const;
  // Returns the longest time so far for which a direction passed nothing.
  [[nodiscard]] Duration get_longest_outage() const { return longest_outage_; }
  // True if the link could carry `bytes_per_second` in `second`, and had been able to for long
  // enough that a sender could find that out.
  [[nodiscard]] bool could_carry(const TimeInterval& second, double bytes_per_second) const;

 private:
  struct Arrival {
    TimePoint arrival_time;
    TimePoint send_time;
  };

  void record_outage(const TimeInterval& outage);

  LinkModel& link_;
  LinkModel* second_link_ = nullptr;
  Duration base_delay_;
  TickClock clock_;
  Tick next_tick_;
  std::vector<Arrival> arrivals_;
  TimePoint newest_send_time_;
  std::optional<TimePoint> oldest_undelivered_uplink_time_;
  std::vector<TimeInterval> outages_;
  Duration longest_outage_{};
};

}  // namespace tickwire
