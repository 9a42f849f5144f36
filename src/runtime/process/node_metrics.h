// A node's Prometheus metrics. No label value comes from a match, a player or a request.
#pragma once

#include <prometheus/registry.h>

#include "common/rate_limiter.h"
#include "node/control_plane/control_plane.h"
#include "runtime/disk/journal_thread.h"
#include "runtime/network/websocket_gateway.h"
#include "runtime/process/match_slots.h"
#include "runtime/replays/replay_uploader.h"
#include "runtime/system/system.h"

namespace tickwire {

// Thread-safe. Workers never call it; their figures arrive in reports.
class NodeMetrics {
 public:
  NodeMetrics(const std::string& game, const std::string& build);

  void record_worker_report(std::size_t worker_index, const WorkerReport& report);
  void record_event(NodeEventKind kind);
  void record_journal_commit(const JournalCommit& commit);
  void record_replay_uploads(const ReplayUploadReport& report);
  void record_store_request(const Status& status, Duration latency);
  void record_api_request(const std::string& route, int status_code, Duration latency);
  struct Health {
    bool is_ready = false;
    bool is_journal_healthy = false;
    ControlPlaneStats control_plane;
    MatchSlots slots;
    WebSocketStats websocket{};
  };
  void record_health(const Health& health);

  // Returns Prometheus's text format. Anyone may request it, so above the rate of `format_limiter_`
  // it repeats the last text. One thread at a time may call it.
  [[nodiscard]] std::string format_text();

 private:
  prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                   const prometheus::Labels& labels = {});
  prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                               const prometheus::Labels& labels = {});
  prometheus::Histogram& get_histogram(const std::string& name, const std::string& help);
  prometheus::Histogram& get_histogram(const std::string& name, const std::string& help,
                                       const std::vector<double>& bounds);
  void record_players(const WorkerReport& report);
  prometheus::Counter& get_event_counter(NodeEventKind kind);
  prometheus::Counter& get_store_counter(bool is_ok);
  void record_traffic(const prometheus::Labels& labels, const TrafficCounters& traffic);
  void record_stats(const std::string& worker, const WorkerStats& stats);

  prometheus::Registry registry_;
  prometheus::Histogram& commit_latency_;
  prometheus::Counter& restored_segments_;
  prometheus::Gauge& journal_size_;
  TimePoint start_time_ = read_monotonic_clock();
  RateLimiter</*RatePerSecond=*/20, /*BurstCount=*/20> format_limiter_;
  std::string last_text_;
};

}  // namespace tickwire
