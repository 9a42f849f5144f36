// Measures the nodes of a local cluster during the measured part of a run.
#pragma once

#include <map>

#include "local_cluster/local_cluster.h"
#include "scenario/runner/run_record.h"

namespace tickwire {

class ServerMeter {
 public:
  // `cluster` must outlive the meter.
  ServerMeter(const LocalCluster& cluster, const TimeInterval& measured_interval,
              Duration sample_interval);

  void record_report(const WorkerReport& report);
  // True once per `sample_interval` of the measured interval, and at both of its ends.
  [[nodiscard]] bool is_sample_due(TimePoint now) const { return now >= next_sample_time_; }
  void sample_usage(std::size_t match_count);
  [[nodiscard]] ServerStatistics finish();

 private:
  struct WorkerTotals {
    TimePoint time;
    WorkerStats stats;
  };

  const LocalCluster& cluster_;
  TimeInterval measured_interval_;
  Duration sample_interval_;
  TimePoint next_sample_time_;
  std::map<WorkerId, WorkerTotals> workers_;
  double match_tick_count_ = 0;
  std::optional<Duration> first_cpu_time_;
  Duration last_cpu_time_{};
  std::uint64_t peak_resident_bytes_ = 0;
  std::size_t peak_match_count_ = 0;
  ServerStatistics statistics_;
};

}  // namespace tickwire
