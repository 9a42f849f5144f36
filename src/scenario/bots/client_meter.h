// Computes one client's share of the report's figures from what it sent, received and showed.
#pragma once

#include <deque>
#include <optional>

#include "scenario/bots/link_monitor.h"
#include "scenario/runner/run_record.h"

namespace tickwire {

struct MeterSettings {
  TickClock clock;
  Duration base_delay{};
  TimePoint run_start_time;
  TimeInterval measured_interval;
  Duration timeline_step = 1s;
};

// Traffic as sent, before the link loses any of it.
struct TrafficSecond {
  TimeInterval interval;
  std::uint64_t downlink_byte_count = 0;
  std::uint64_t uplink_byte_count = 0;
  std::uint64_t downlink_datagram_count = 0;
  std::uint64_t uplink_datagram_count = 0;
  std::uint64_t snapshot_count = 0;
};

// A sample enters the figures only once a later view has arrived, so an exclusion may begin up to
// half a second before the client's newest view.
class ClientMeter {
 public:
  // `statistics` and `timeline` must outlive the meter. `now` is the time of the connect call.
  ClientMeter(const MeterSettings& settings, ClientStatistics& statistics,
              std::vector<TimelineBin>& timeline, TimePoint now);

  void exclude(const TimeInterval& interval) { exclusions_.push_back(interval); }

  void record_downlink(std::size_t packet_size, bool is_snapshot_start, TimePoint send_time);
  void record_uplink(std::size_t packet_size, TimePoint now);
  // The next view and the next acknowledgement are from the new primary.
  void record_primary_change(Term term);
  void record_view(Tick tick, TimePoint now);
  void record_acknowledgement(TimePoint now);
  void record_event(Tick tick, TimePoint now);
  // Requires an earlier `record_view`.
  void record_frame(double render_tick, Duration floor_lag, TimePoint now);

  // Prefetches what the record functions of one frame use.
  void prefetch() const;

  // Returns the next whole second that has entered the figures.
  std::optional<TrafficSecond> poll_measured_second();
  // Adds the remaining samples to the figures.
  void finish(TimePoint now);

  [[nodiscard]] std::optional<TimePoint> get_last_view_time() const { return last_view_time_; }
  [[nodiscard]] std::optional<TimePoint> get_last_acknowledgement_time() const {
    return last_acknowledgement_time_;
  }
  [[nodiscard]] const std::vector<FailoverGap>& get_gaps() const { return gaps_; }
  [[nodiscard]] const std::vector<TimeInterval>& get_exclusions() const { return exclusions_; }

 private:
  struct FrameSample {
    TimePoint time;
    float view_age_ms;
    float floor_lag_ms;
    float render_age_ms;
  };

  TrafficSecond* find_second(TimePoint time);
  TimelineBin* find_timeline_bin(TimePoint time);
  void commit_samples_before(TimePoint time);
  void commit_frame(const FrameSample& sample);
  void commit_second(const TrafficSecond& second);
  [[nodiscard]] Duration get_excluded_time(const TimeInterval& interval) const;

  MeterSettings settings_;
  ClientStatistics& statistics_;
  std::vector<TimelineBin>& timeline_;
  TimePoint connect_time_;
  std::vector<TimeInterval> exclusions_;

  std::vector<FailoverGap> gaps_;
  Term term_ = 0;
  Tick newest_tick_ = 0;
  std::optional<TimePoint> last_view_time_;
  std::optional<TimePoint> last_acknowledgement_time_;
  bool awaits_first_view_of_primary_ = false;
  bool awaits_first_acknowledgement_of_primary_ = false;
  bool is_stalled_ = false;

  std::vector<FrameSample> pending_frames_;
  std::deque<TimeInterval> pending_events_;  // From the scheduled time to the delivery.
  std::vector<TrafficSecond> pending_seconds_;
  std::deque<TrafficSecond> measured_seconds_;
  TimePoint next_second_start_ = kNever;
  TimePoint next_commit_time_ = TimePoint::min();
};

}  // namespace tickwire
