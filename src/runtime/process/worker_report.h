// What a worker thread tells its node's logs and metrics, and a scenario through the report file.
#pragma once

#include <vector>

#include "node/worker/worker.h"
#include "runtime/network/traffic_counters.h"

namespace tickwire {

// A worker reports after each NodeEvent, every kWorkerReportInterval, and when it stops.
// SIGKILL loses the tick start delays and counter increments of at most two intervals.
inline constexpr Duration kWorkerReportInterval = 250ms;

struct WorkerReport {
  WorkerId worker_id = 0;         // New after a restart, when the counters start again from 0.
  bool is_control_plane = false;  // Such a report has only events and `peer_traffic`.
  TimePoint time;
  // Since this worker's previous report.
  std::vector<NodeEvent> events;
  std::vector<Duration> tick_start_delays;
  std::vector<Duration> tick_replication_delays;
  std::vector<Duration> tick_release_delays;
  std::vector<PlayerLink> player_links;
  std::vector<SessionEnd> session_ends;
  // Since this worker's start.
  WorkerStats stats;
  TrafficCounters client_traffic;
  TrafficCounters peer_traffic;
  Duration busy_time{};
  std::uint64_t wakeup_count = 0;

  TICKWIRE_FIELDS(worker_id, is_control_plane, time, events, tick_start_delays,
                  tick_replication_delays, tick_release_delays, player_links, session_ends, stats,
                  stats.peer_latency, stats.is_slow, stats.cpu_slot_count,
                  stats.network_queue_count, client_traffic, peer_traffic, busy_time, wakeup_count)
};

}  // namespace tickwire
