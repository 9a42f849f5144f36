#include "scenario/bots/link_monitor.h"

namespace tickwire {
namespace {

constexpr Duration kMinOutage = 250ms;
// How long a sender may need to notice that a link works again.
constexpr Duration kRecoveryTime = 1s;
// A sender cannot fill a bottleneck completely without building a queue.
constexpr double kUsableCapacityShare = 0.75;

}  // namespace

LinkMonitor::LinkMonitor(LinkModel& link, Duration base_delay, TickClock clock, TimePoint now)
    : link_(link),
      base_delay_(base_delay),
      clock_(clock),
      next_tick_(
          static_cast<Tick>(std::max(to_seconds(now - clock.start_time), 0.0) * clock.tick_rate) +
          1),
      newest_send_time_(now) {}

Duration LinkMonitor::advance_to(TimePoint now) {
  for (; clock_.get_time(next_tick_) <= now; ++next_tick_) {
    const TimePoint send_time = clock_.get_time(next_tick_);
    LinkModel& link = second_link_ != nullptr && next_tick_ % 2 == 1 ? *second_link_ : link_;
    if (const std::optional<TimePoint> arrival_time = link.probe_ideal_downlink(send_time)) {
      arrivals_.push_back({*arrival_time, send_time});
    }
  }
  std::erase_if(arrivals_, [&](const Arrival& arrival) {
    if (arrival.arrival_time > now) {
      return false;
    }
    newest_send_time_ = std::max(newest_send_time_, arrival.send_time);
    return true;
  });
  record_outage({newest_send_time_ + base_delay_, now});
  if (oldest_undelivered_uplink_time_) {
    record_outage({*oldest_undelivered_uplink_time_ + base_delay_, now});
  }
  return now - newest_send_time_ - base_delay_;
}

void LinkMonitor::record_uplink_entry(TimePoint now) {
  if (!oldest_undelivered_uplink_time_) {
    oldest_undelivered_uplink_time_ = now;
  }
}

bool LinkMonitor::was_working(const TimeInterval& interval) const {
  return !interval.overlaps_any(outages_);
}

bool LinkMonitor::could_carry(const TimeInterval& second, double bytes_per_second) const {
  const TimePoint start_time = second.start - kRecoveryTime;
  const double capacity = std::min(link_.get_downlink_capacity(start_time, second.start),
                                   link_.get_downlink_capacity(second.start, second.end));
  return was_working({start_time, second.end + base_delay_}) &&
         bytes_per_second <= capacity * kUsableCapacityShare;
}

void LinkMonitor::record_outage(const TimeInterval& outage) {
  if (outage.get_duration() < kMinOutage) {
    return;
  }
  longest_outage_ = std::max(longest_outage_, outage.get_duration());
  if (outages_.empty() || outages_.back().end < outage.start) {
    outages_.push_back(outage);
  }
  outages_.back().end = outage.end;
}

}  // namespace tickwire
