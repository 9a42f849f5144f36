#include "scenario/bots/client_meter.h"

#include "common/prefetch.h"

namespace tickwire {
namespace {

constexpr Duration kCommitDelay = 500ms;
// Samples enter the histograms in batches, whose cache misses overlap.
constexpr Duration kCommitInterval = 250ms;
constexpr double kStallLagMs = 100;
constexpr std::uint64_t kMaxDegradedSnapshotRate = 30;

double to_kilobits(std::uint64_t byte_count) { return static_cast<double>(byte_count) * 8 / 1000; }

}  // namespace

ClientMeter::ClientMeter(const MeterSettings& settings, ClientStatistics& statistics,
                         std::vector<TimelineBin>& timeline, TimePoint now)
    : settings_(settings), statistics_(statistics), timeline_(timeline), connect_time_(now) {}

void ClientMeter::record_downlink(std::size_t packet_size, bool is_snapshot_start,
                                  TimePoint send_time) {
  if (TrafficSecond* const second = find_second(send_time)) {
    second->downlink_byte_count += packet_size;
    ++second->downlink_datagram_count;
    second->snapshot_count += is_snapshot_start ? 1 : 0;
  }
}

void ClientMeter::record_uplink(std::size_t packet_size, TimePoint now) {
  if (TrafficSecond* const second = find_second(now)) {
    second->uplink_byte_count += packet_size;
    ++second->uplink_datagram_count;
  }
}

void ClientMeter::record_primary_change(Term term) {
  term_ = term;
  awaits_first_view_of_primary_ = true;
  awaits_first_acknowledgement_of_primary_ = true;
}

void ClientMeter::record_view(Tick tick, TimePoint now) {
  const bool is_from_new_primary = std::exchange(awaits_first_view_of_primary_, false);
  if (!last_view_time_) {
    statistics_.join_time_ms.record(to_milliseconds(now - connect_time_));
    const TimePoint origin = settings_.measured_interval.start;
    next_second_start_ = origin + std::chrono::ceil<std::chrono::seconds>(now - origin);
  } else if (is_from_new_primary) {
    statistics_.failover_gap_ms.record(to_milliseconds(now - *last_view_time_));
    gaps_.push_back({term_, now - *last_view_time_});
  }
  newest_tick_ = tick;
  last_view_time_ = now;
  if (now >= next_commit_time_) {
    next_commit_time_ = now + kCommitInterval;
    commit_samples_before(now - kCommitDelay);
  }
}

void ClientMeter::record_acknowledgement(TimePoint now) {
  if (std::exchange(awaits_first_acknowledgement_of_primary_, false) &&
      last_acknowledgement_time_) {
    statistics_.input_resume_ms.record(to_milliseconds(now - *last_acknowledgement_time_));
  }
  last_acknowledgement_time_ = now;
}

void ClientMeter::record_event(Tick tick, TimePoint now) {
  pending_events_.push_back({settings_.clock.get_time(tick), now});
}

void ClientMeter::record_frame(double render_tick, Duration floor_lag, TimePoint now) {
  const Duration view_age = now - settings_.clock.get_time(newest_tick_);
  const double render_age_ms = to_milliseconds(now - settings_.clock.start_time) -
                               render_tick * 1000 / settings_.clock.tick_rate;
  if (TimelineBin* const bin = find_timeline_bin(now)) {
    bin->view_lag_ms.record(to_milliseconds(view_age - settings_.base_delay));
  }
  pending_frames_.push_back({now, static_cast<float>(to_milliseconds(view_age)),
                             static_cast<float>(to_milliseconds(floor_lag)),
                             static_cast<float>(render_age_ms)});
}

void ClientMeter::prefetch() const {
  prefetch_end(pending_frames_);
  prefetch_elements(pending_seconds_);
}

std::optional<TrafficSecond> ClientMeter::poll_measured_second() {
  if (measured_seconds_.empty()) {
    return std::nullopt;
  }
  const TrafficSecond second = measured_seconds_.front();
  measured_seconds_.pop_front();
  return second;
}

void ClientMeter::finish(TimePoint now) {
  commit_samples_before(now + 1ns);
  const TimeInterval lifetime = settings_.measured_interval.intersect({connect_time_, now});
  statistics_.client_time += lifetime.get_duration();
  statistics_.excluded_time += get_excluded_time(lifetime);
}

// Adds the seconds up to `time`, so that a second without any traffic counts too.
TrafficSecond* ClientMeter::find_second(TimePoint time) {
  for (; next_second_start_ <= time; next_second_start_ += 1s) {
    pending_seconds_.push_back({.interval = {next_second_start_, next_second_start_ + 1s}});
  }
  const auto second = std::ranges::find_if(
      pending_seconds_, [&](const TrafficSecond& entry) { return entry.interval.contains(time); });
  return second == pending_seconds_.end() ? nullptr : &*second;
}

TimelineBin* ClientMeter::find_timeline_bin(TimePoint time) {
  if (time < settings_.run_start_time || time >= settings_.measured_interval.end) {
    return nullptr;
  }
  const auto index =
      static_cast<std::size_t>((time - settings_.run_start_time) / settings_.timeline_step);
  timeline_.resize(std::max(timeline_.size(), index + 1));
  return &timeline_[index];
}

void ClientMeter::commit_samples_before(TimePoint time) {
  auto frame = pending_frames_.begin();
  for (; frame != pending_frames_.end() && frame->time < time; ++frame) {
    commit_frame(*frame);
  }
  pending_frames_.erase(pending_frames_.begin(), frame);
  for (; !pending_events_.empty() && pending_events_.front().end < time;
       pending_events_.pop_front()) {
    const TimeInterval& event = pending_events_.front();
    if (settings_.measured_interval.contains(event.start) && !event.overlaps_any(exclusions_)) {
      statistics_.event_lag_ms.record(
          to_milliseconds(event.end - event.start - settings_.base_delay));
    }
  }
  find_second(time);
  for (; !pending_seconds_.empty() && pending_seconds_.front().interval.end < time;
       pending_seconds_.erase(pending_seconds_.begin())) {
    commit_second(pending_seconds_.front());
  }
}

void ClientMeter::commit_frame(const FrameSample& sample) {
  const double view_lag_ms = sample.view_age_ms - to_milliseconds(settings_.base_delay);
  const bool was_stalled = std::exchange(is_stalled_, view_lag_ms > kStallLagMs);
  if (!settings_.measured_interval.contains(sample.time)) {
    return;
  }
  statistics_.view_lag_without_exclusions_ms.record(view_lag_ms);
  if (TimeInterval::of_instant(sample.time).overlaps_any(exclusions_)) {
    return;
  }
  statistics_.view_age_ms.record(sample.view_age_ms);
  statistics_.view_lag_ms.record(view_lag_ms);
  statistics_.view_lag_floor_ms.record(sample.floor_lag_ms);
  statistics_.render_age_ms.record(sample.render_age_ms);
  statistics_.stall_count += is_stalled_ && !was_stalled ? 1 : 0;
}

void ClientMeter::commit_second(const TrafficSecond& second) {
  if (second.interval.end > settings_.measured_interval.end) {
    return;
  }
  if (TimelineBin* const bin = find_timeline_bin(second.interval.start)) {
    ++bin->second_count;
    bin->downlink_byte_count += second.downlink_byte_count;
    bin->uplink_byte_count += second.uplink_byte_count;
    bin->snapshot_count += second.snapshot_count;
  }
  if (second.interval.start < settings_.measured_interval.start ||
      second.interval.overlaps_any(exclusions_)) {
    return;
  }
  statistics_.downlink_kbit_s.record(to_kilobits(second.downlink_byte_count));
  statistics_.uplink_kbit_s.record(to_kilobits(second.uplink_byte_count));
  statistics_.downlink_datagram_rate_hz.record(static_cast<double>(second.downlink_datagram_count));
  statistics_.uplink_datagram_rate_hz.record(static_cast<double>(second.uplink_datagram_count));
  statistics_.snapshot_rate_hz.record(static_cast<double>(second.snapshot_count));
  statistics_.degraded_second_count += second.snapshot_count <= kMaxDegradedSnapshotRate ? 1 : 0;
  measured_seconds_.push_back(second);
}

Duration ClientMeter::get_excluded_time(const TimeInterval& interval) const {
  std::vector<TimeInterval> exclusions = exclusions_;
  std::ranges::sort(exclusions, {}, &TimeInterval::start);
  Duration total{};
  TimeInterval remaining = interval;
  for (const TimeInterval& exclusion : exclusions) {
    total += remaining.intersect(exclusion).get_duration();
    remaining.start = std::max(remaining.start, exclusion.end);
  }
  return total;
}

}  // namespace tickwire
