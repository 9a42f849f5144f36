#include "runtime/process/node_metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include "runtime/system/process_usage.h"

namespace tickwire {
namespace {

template <class Number>
void set_total(prometheus::Counter& counter, Number total) {
  counter.Increment(static_cast<double>(total) - counter.Value());
}

template <class Number>
void set_value(prometheus::Gauge& gauge, Number value) {
  gauge.Set(static_cast<double>(value));
}

void observe_delays(prometheus::Histogram& histogram, std::span<const Duration> delays) {
  for (const Duration delay : delays) {
    histogram.Observe(to_seconds(delay));
  }
}

}  // namespace

// The series that alerts read exist from the start, so that their first increase is visible.
NodeMetrics::NodeMetrics(const std::string& game, const std::string& build)
    : commit_latency_(get_histogram("tickwire_journal_commit_seconds",
                                    "Write and fsync of one batch of journal records")),
      restored_segments_(get_counter("tickwire_journal_restored_segments_total",
                                     "Segments in use that were deleted, and written again")),
      journal_size_(get_gauge("tickwire_journal_bytes", "Size of the journal on disk")) {
  get_gauge("tickwire_build_info", "Always 1", {{"game", game}, {"build", build}}).Set(1);
  for (std::size_t kind = 0; kind < kNodeEventKindCount; ++kind) {
    get_event_counter(static_cast<NodeEventKind>(kind));
  }
  get_store_counter(true);
  get_store_counter(false);
  record_replay_uploads({});
}

void NodeMetrics::record_event(NodeEventKind kind) { get_event_counter(kind).Increment(); }

void NodeMetrics::record_worker_report(std::size_t worker_index, const WorkerReport& report) {
  const std::string worker = std::to_string(worker_index);
  observe_delays(get_histogram("tickwire_tick_start_delay_seconds",
                               "A tick's actual start minus its scheduled time"),
                 report.tick_start_delays);
  observe_delays(get_histogram("tickwire_tick_replication_delay_seconds",
                               "From a tick's scheduled time until a standby has acknowledged it"),
                 report.tick_replication_delays);
  observe_delays(get_histogram("tickwire_tick_release_delay_seconds",
                               "From a tick's scheduled time until its snapshots are released"),
                 report.tick_release_delays);
  set_total(get_counter("tickwire_worker_busy_seconds_total",
                        "Time that the worker spent not waiting", {{"worker", worker}}),
            to_seconds(report.busy_time));
  set_total(get_counter("tickwire_worker_wakeups_total", "Times that the worker waited",
                        {{"worker", worker}}),
            report.wakeup_count);
  record_traffic({{"worker", worker}, {"socket", "client"}}, report.client_traffic);
  record_traffic({{"worker", worker}, {"socket", "peer"}}, report.peer_traffic);
  record_stats(worker, report.stats);
  record_players(report);
}

void NodeMetrics::record_players(const WorkerReport& report) {
  prometheus::Histogram& round_trips = get_histogram(
      "tickwire_player_round_trip_seconds", "Each connected player's round trip, once a second",
      {0.01, 0.02, 0.04, 0.06, 0.08, 0.1, 0.15, 0.2, 0.3, 0.5, 1});
  prometheus::Histogram& losses = get_histogram(
      "tickwire_player_loss_ratio", "The loss towards each connected player, once a second",
      {0.001, 0.01, 0.02, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5});
  for (const PlayerLink& link : report.player_links) {
    round_trips.Observe(to_seconds(link.round_trip_time));
    losses.Observe(link.loss_rate);
  }
  for (const SessionEnd& end : report.session_ends) {
    get_counter("tickwire_ended_sessions_total", "Sessions that a primary here has ended",
                {{"reason", std::string(to_string(end.reason))}})
        .Increment();
  }
}

void NodeMetrics::record_traffic(const prometheus::Labels& labels, const TrafficCounters& traffic) {
  const auto set_counter = [&](const char* name, const char* help, std::uint64_t total) {
    set_total(get_counter(name, help, labels), total);
  };
  set_counter("tickwire_received_datagrams_total", "Datagrams read from the socket",
              traffic.received_datagram_count);
  set_counter("tickwire_sent_datagrams_total", "Datagrams passed to the socket",
              traffic.sent.datagram_count);
  set_counter("tickwire_sent_bytes_total", "UDP payload passed to the socket",
              traffic.sent.byte_count);
  set_counter("tickwire_send_errors_total", "Datagrams that the kernel refused",
              traffic.sent.dropped_datagram_count);
  set_value(get_gauge("tickwire_gso_enabled", "0 once the kernel or the device has refused UDP GSO",
                      labels),
            traffic.is_gso_enabled);
  if (const std::optional<XdpCounters>& xdp = traffic.xdp) {
    set_counter("tickwire_xdp_received_datagrams_total", "Datagrams read through AF_XDP",
                xdp->received_datagram_count);
    set_counter("tickwire_xdp_sent_datagrams_total", "Datagrams sent through AF_XDP",
                xdp->sent_datagram_count);
    set_counter("tickwire_xdp_dropped_datagrams_total", "Datagrams that AF_XDP dropped on arrival",
                xdp->dropped_datagram_count);
    set_value(get_gauge("tickwire_xdp_zero_copy", "1 if the driver uses zero-copy mode", labels),
              xdp->is_zero_copy);
  }
}

void NodeMetrics::record_stats(const std::string& worker, const WorkerStats& stats) {
  const prometheus::Labels labels{{"worker", worker}};
  const auto set_gauge = [&](const char* name, const char* help, auto value) {
    set_value(get_gauge(name, help, labels), value);
  };
  set_gauge("tickwire_primaries", "Matches whose primary is here", stats.primary_count);
  set_gauge("tickwire_standbys", "Matches with a standby here", stats.standby_count);
  set_gauge("tickwire_sessions", "Client sessions", stats.session_count);
  set_gauge("tickwire_unprotected_matches", "Primaries without a promotable standby",
            stats.unprotected_match_count);
  set_gauge("tickwire_witnesses", "Matches with a witness here", stats.witness_count);
  set_gauge("tickwire_matches_missing_voters",
            "Primaries whose match has fewer voters than the cluster allows",
            stats.missing_voter_match_count);
  set_gauge("tickwire_worker_load_ratio", "Busy share of the worker's time", stats.load);
  set_gauge("tickwire_worker_spare_capacity_ratio",
            "Share of the worker's time that is left for new matches", stats.spare_capacity);
  set_gauge("tickwire_snapshot_rate_limit_hertz", "The snapshot rate that the load allows",
            stats.snapshot_rate_limit);
  set_gauge("tickwire_worker_peer_latency_seconds",
            "Mean time from the scheduled start of a probe to the first answer of two machines",
            to_seconds(stats.peer_latency));
  set_gauge("tickwire_worker_slow",
            "1 while the worker is, or has just been, slower than its peers", stats.is_slow);
  set_total(get_counter("tickwire_network_queues_total",
                        "Standing queues that frames met in the machine's network", labels),
            stats.network_queue_count);
  set_total(get_counter("tickwire_primary_ticks_total", "Ticks simulated as primary", labels),
            stats.primary_tick_count);
  set_total(get_counter("tickwire_snapshots_total", "Snapshots encoded", labels),
            stats.snapshot_count);
  set_total(
      get_counter("tickwire_empty_baselines_total",
                  "Snapshots without a baseline after the client's first acknowledgement", labels),
      stats.empty_baseline_count);
  for (const auto& [reason, count] : {std::pair("malformed", stats.malformed_datagram_count),
                                      std::pair("forged", stats.forged_datagram_count),
                                      std::pair("replayed", stats.replayed_datagram_count)}) {
    set_total(get_counter("tickwire_rejected_datagrams_total", "Datagrams dropped without effect",
                          {{"worker", worker}, {"reason", reason}}),
              count);
  }
}

void NodeMetrics::record_journal_commit(const JournalCommit& commit) {
  if (commit.latency) {
    commit_latency_.Observe(to_seconds(*commit.latency));
  }
  set_total(restored_segments_, commit.restored_segment_count);
  set_value(journal_size_, commit.disk_bytes);
}

void NodeMetrics::record_replay_uploads(const ReplayUploadReport& report) {
  set_value(get_gauge("tickwire_replay_pending_objects", "Parts of logs that await their upload"),
            report.pending_object_count);
  set_value(get_gauge("tickwire_replay_upload_lag_seconds", "Age of the oldest such part"),
            to_seconds(report.oldest_pending_age));
  set_total(get_counter("tickwire_replay_uploaded_bytes_total", "Bytes sent to replay.bucket_url"),
            report.uploaded_byte_count);
  get_counter("tickwire_replay_losses_total",
              "Parts of the journal that were deleted or damaged before their upload")
      .Increment(static_cast<double>(report.losses.size()));
}

void NodeMetrics::record_store_request(const Status& status, Duration latency) {
  get_store_counter(status.is_ok()).Increment();
  get_histogram("tickwire_store_request_seconds", "Latency of store requests")
      .Observe(to_seconds(latency));
}

void NodeMetrics::record_api_request(const std::string& route, int status_code, Duration latency) {
  get_counter("tickwire_api_requests_total", "HTTP requests by route and status",
              {{"route", route}, {"status", std::to_string(status_code)}})
      .Increment();
  if (route.find(" /v1/") != std::string::npos) {
    get_histogram("tickwire_api_request_seconds", "Latency of the HTTP requests under /v1")
        .Observe(to_seconds(latency));
  }
}

void NodeMetrics::record_health(const Health& health) {
  set_value(get_gauge("tickwire_ready", "1 while the node takes new matches"), health.is_ready);
  set_value(
      get_gauge("tickwire_free_match_slots", "Further full matches that the node has room for"),
      health.slots.get_free_count());
  for (const auto& [resource, count] : {std::pair("cpu", health.slots.cpu_count),
                                        std::pair("network", health.slots.network_count)}) {
    set_value(get_gauge("tickwire_resource_match_slots", "The same if only one resource counted",
                        {{"resource", resource}}),
              count);
  }
  set_value(get_gauge("tickwire_journal_healthy",
                      "0 while journal writes fail or hang, or the disk is short of space"),
            health.is_journal_healthy);
  set_value(get_gauge("tickwire_outbox_files", "Files of finished matches that this node retains"),
            health.control_plane.outbox_file_count);
  set_value(
      get_gauge("tickwire_outbox_pending_uploads", "Outbox files whose data the store may lack"),
      health.control_plane.pending_upload_count);
  set_value(get_gauge("tickwire_websocket_connections", "Open WebSocket connections of players"),
            health.websocket.connection_count);
  set_total(
      get_counter("tickwire_websocket_refused_connections_total",
                  "WebSocket connections that were closed because of a limit on their number"),
      health.websocket.refused_connection_count);
  set_total(get_counter("tickwire_websocket_dropped_datagrams_total",
                        "Datagrams to players that were dropped behind a TCP backlog"),
            health.websocket.dropped_datagram_count);
}

std::string NodeMetrics::format_text() {
  if (!format_limiter_.try_acquire(read_monotonic_clock())) {
    return last_text_;
  }
  set_value(get_gauge("tickwire_uptime_seconds", "Time since the start of the node"),
            to_seconds(read_monotonic_clock() - start_time_));
  const ProcessUsage usage = read_process_usage(getpid());
  set_total(get_counter("process_cpu_seconds_total", "User and system CPU time"),
            to_seconds(usage.cpu_time));
  set_value(get_gauge("process_resident_memory_bytes", "Resident memory"), usage.resident_bytes);
  std::error_code error;
  const std::filesystem::directory_iterator descriptors("/proc/self/fd", error);
  set_value(get_gauge("process_open_fds", "Open file descriptors"),
            std::distance(begin(descriptors), end(descriptors)));
  last_text_ = prometheus::TextSerializer().Serialize(registry_.Collect());
  return last_text_;
}

prometheus::Counter& NodeMetrics::get_counter(const std::string& name, const std::string& help,
                                              const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry_).Add(labels);
}

prometheus::Gauge& NodeMetrics::get_gauge(const std::string& name, const std::string& help,
                                          const prometheus::Labels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry_).Add(labels);
}

prometheus::Histogram& NodeMetrics::get_histogram(const std::string& name,
                                                  const std::string& help) {
  return get_histogram(
      name, help,
      {0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5});
}

prometheus::Histogram& NodeMetrics::get_histogram(const std::string& name, const std::string& help,
                                                  const std::vector<double>& bounds) {
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry_).Add({}, bounds);
}

prometheus::Counter& NodeMetrics::get_event_counter(NodeEventKind kind) {
  return get_counter("tickwire_events_total", "The events that also appear in the log",
                     {{"kind", std::string(to_string(kind))}});
}

prometheus::Counter& NodeMetrics::get_store_counter(bool is_ok) {
  return get_counter("tickwire_store_requests_total",
                     "Requests, by whether the store executed them",
                     {{"outcome", is_ok ? "answered" : "failed"}});
}

}  // namespace tickwire
