#include "scenario/runner/server_meter.h"

namespace tickwire {

ServerMeter::ServerMeter(const LocalCluster& cluster, const TimeInterval& measured_interval,
                         Duration sample_interval)
    : cluster_(cluster),
      measured_interval_(measured_interval),
      sample_interval_(sample_interval),
      next_sample_time_(measured_interval.start) {}

void ServerMeter::record_report(const WorkerReport& report) {
  WorkerTotals& previous =
      workers_.try_emplace(report.worker_id, WorkerTotals{report.time - 1ns, {}}).first->second;
  // A report that spans an end of the measured interval counts in proportion.
  const TimeInterval span{previous.time, std::max(report.time, previous.time + 1ns)};
  const double measured_share = to_seconds(span.intersect(measured_interval_).get_duration()) /
                                to_seconds(span.get_duration());
  match_tick_count_ += measured_share * static_cast<double>(report.stats.primary_tick_count -
                                                            previous.stats.primary_tick_count);
  if (measured_share > 0) {
    for (const Duration delay : report.tick_start_delays) {
      statistics_.tick_start_delay_ms.record(to_milliseconds(delay));
    }
  }
  statistics_.empty_baseline_count +=
      report.stats.empty_baseline_count - previous.stats.empty_baseline_count;
  previous = {report.time, report.stats};
}

void ServerMeter::sample_usage(std::size_t match_count) {
  const ProcessUsage nodes = cluster_.get_node_usage();
  last_cpu_time_ = nodes.cpu_time + cluster_.get_store_usage().cpu_time;
  first_cpu_time_ = first_cpu_time_.value_or(last_cpu_time_);
  peak_resident_bytes_ = std::max(peak_resident_bytes_, nodes.resident_bytes);
  peak_match_count_ = std::max(peak_match_count_, match_count);
  next_sample_time_ = next_sample_time_ == measured_interval_.end
                          ? kNever
                          : std::min(next_sample_time_ + sample_interval_, measured_interval_.end);
}

ServerStatistics ServerMeter::finish() {
  if (first_cpu_time_ && match_tick_count_ > 0) {
    statistics_.server_cpu_us_per_match_tick =
        to_seconds(last_cpu_time_ - *first_cpu_time_) * 1e6 / match_tick_count_;
  }
  if (peak_match_count_ > 0) {
    statistics_.server_rss_mib_per_match = static_cast<double>(peak_resident_bytes_) / (1 << 20) /
                                           static_cast<double>(peak_match_count_);
  }
  return std::move(statistics_);
}

}  // namespace tickwire
