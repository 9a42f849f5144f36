// Everything that one run measured and recorded, before the journals are checked. Records merge, so
// that threads and machines can each fill their own.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/histogram.h"
#include "scenario/check/history.h"
#include "scenario/time_interval.h"

namespace tickwire {

// The figures of the clients of one link. Distributions have the names of their report keys.
struct ClientStatistics {
  Histogram view_age_ms;
  Histogram view_lag_ms;
  Histogram view_lag_without_exclusions_ms;
  Histogram view_lag_floor_ms;
  Histogram render_age_ms;
  Histogram event_lag_ms;
  Histogram input_lag_ms;  // Filled from the checker's replay.
  Histogram join_time_ms;
  Histogram failover_gap_ms;
  // These two are filled from ClientTiming::gaps and DirectorRecord::primary_changes.
  Histogram takeover_gap_ms;
  Histogram handover_gap_ms;
  Histogram input_resume_ms;
  Histogram downlink_kbit_s;
  Histogram uplink_kbit_s;
  Histogram downlink_datagram_rate_hz;
  Histogram uplink_datagram_rate_hz;
  Histogram snapshot_rate_hz;
  Histogram model_bytes_per_join;
  std::uint64_t stall_count = 0;
  std::uint64_t degraded_second_count = 0;
  std::uint64_t view_count = 0;
  std::uint64_t correction_count = 0;
  std::uint64_t input_count = 0;
  std::uint64_t predicted_input_count = 0;
  Duration client_time{};  // After the warm-up, including `excluded_time`.
  Duration excluded_time{};

  void merge(const ClientStatistics& other);
  TICKWIRE_FIELDS(view_age_ms, view_lag_ms, view_lag_without_exclusions_ms, view_lag_floor_ms,
                  render_age_ms, event_lag_ms, input_lag_ms, join_time_ms, failover_gap_ms,
                  takeover_gap_ms, handover_gap_ms, input_resume_ms, downlink_kbit_s, uplink_kbit_s,
                  downlink_datagram_rate_hz, uplink_datagram_rate_hz, snapshot_rate_hz,
                  model_bytes_per_join, stall_count, degraded_second_count, view_count,
                  correction_count, input_count, predicted_input_count, client_time, excluded_time)
};

// One step of the plots over time. It includes the warm-up and the excluded clients.
struct TimelineBin {
  Histogram view_lag_ms;
  // Sums over the whole seconds of connected clients.
  std::uint64_t second_count = 0;
  std::uint64_t downlink_byte_count = 0;
  std::uint64_t uplink_byte_count = 0;
  std::uint64_t snapshot_count = 0;

  void merge(const TimelineBin& other);
  TICKWIRE_FIELDS(view_lag_ms, second_count, downlink_byte_count, uplink_byte_count, snapshot_count)
};

// The time between a client's last view from one primary and its first from the primary of `term`.
struct FailoverGap {
  Term term = 0;
  Duration duration{};
  TICKWIRE_FIELDS(term, duration)
};

// Raw times, from which statistics are derived together with the replay or the DirectorRecord.
struct ClientTiming {
  std::string link_name;
  Duration base_delay{};
  std::vector<TimeInterval> exclusions;
  std::vector<FailoverGap> gaps{};
  TICKWIRE_FIELDS(link_name, base_delay, exclusions, gaps)
};

struct PlayedMatch {
  MatchHistory history;
  std::vector<ClientTiming> client_timings;  // In the order of `history.clients`.
  TimePoint start_time;                      // The scheduled time of tick 0.
  TimeInterval measured_interval;
  TICKWIRE_FIELDS(history, client_timings, start_time, measured_interval)
};

struct PlayerRecord {
  std::map<std::string, ClientStatistics> by_link;
  std::vector<TimelineBin> timeline;
  // How late uplink datagrams left the link model, and how late frames ran that made a bot
  // skip one: the timing error of overloaded bot threads.
  Histogram bot_send_delay_ms;
  std::map<std::string, PlayedMatch> matches;  // By match id.

  void merge(PlayerRecord other);
  TICKWIRE_FIELDS(by_link, timeline, bot_send_delay_ms, matches)
};

struct FaultMark {
  Duration time{};  // From the start of the warm-up.
  std::string description;
  TICKWIRE_FIELDS(time, description)
};

struct PrimaryChange {
  std::string match_id;
  Term term = 0;
  bool is_handover = false;
  TICKWIRE_FIELDS(match_id, term, is_handover)
};

using ReasonCounts = std::map<std::string, std::uint64_t>;

struct DirectorRecord {
  std::vector<std::string> failures;
  std::vector<FaultMark> faults;
  std::vector<std::string> aborted_match_ids;
  std::vector<PrimaryChange> primary_changes;  // Empty for a cluster that someone else runs.
  std::uint64_t requested_match_count = 0;     // Of MatchSection::count.
  std::uint64_t primary_change_count = 0;
  std::uint64_t schedule_reset_count = 0;
  Histogram standby_rebuild_ms;
  Histogram clock_error_ms;      // Across machines: the uncertainty of each match's start time.
  Histogram path_round_trip_ms;  // Across machines: the real network, per machine of bots.
  ReasonCounts matches_refused;
  ReasonCounts joins_refused;
  ReasonCounts matches_aborted;
  ReasonCounts clients_disconnected;

  void merge(const DirectorRecord& other);
  TICKWIRE_FIELDS(failures, faults, aborted_match_ids, primary_changes, requested_match_count,
                  primary_change_count, schedule_reset_count, standby_rebuild_ms, clock_error_ms,
                  path_round_trip_ms, matches_refused, joins_refused, matches_aborted,
                  clients_disconnected)
};

// Filled by the host.
struct ServerStatistics {
  Histogram tick_start_delay_ms;  // After the warm-up.
  std::uint64_t empty_baseline_count = 0;
  // Real processes only.
  std::optional<double> server_cpu_us_per_match_tick;
  std::optional<double> server_rss_mib_per_match;
  TICKWIRE_FIELDS(tick_start_delay_ms, empty_baseline_count, server_cpu_us_per_match_tick,
                  server_rss_mib_per_match)
};

struct RunRecord {
  DirectorRecord director;
  PlayerRecord players;
  std::optional<ServerStatistics> servers;  // Absent for a cluster that someone else runs.
  TICKWIRE_FIELDS(director, players, servers)
};

}  // namespace tickwire
