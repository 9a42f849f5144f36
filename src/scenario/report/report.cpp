#include "scenario/report/report.h"

#include <fmt/core.h>

#include <cmath>
#include <numeric>

#include "scenario/bots/link_monitor.h"

namespace tickwire {
namespace {

constexpr std::string_view kCpuKey = "server_cpu_us_per_match_tick";
constexpr std::string_view kMemoryKey = "server_rss_mib_per_match";
constexpr std::string_view kBotDelayKey = "bot_send_delay_ms";
constexpr std::array<std::pair<const char*, double>, 3> kPercentiles{
    {{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}}};

double round_to_thousandths(double value) { return std::round(value * 1000) / 1000; }

// The values of an empty distribution are 0, and bounds on them fail.
Report to_json(const Histogram& histogram) {
  Report json{{"count", histogram.get_count()},
              {"min", round_to_thousandths(histogram.get_min())},
              {"mean", round_to_thousandths(histogram.get_mean())}};
  for (const auto& [name, share] : kPercentiles) {
    json[name] = round_to_thousandths(histogram.get_percentile(share));
  }
  json["max"] = round_to_thousandths(histogram.get_max());
  return json;
}

// Snapshot counts are integers, so this removes the histogram's bucket error.
Report to_integer_json(const Histogram& histogram) {
  Report json = to_json(histogram);
  for (const auto& [name, share] : kPercentiles) {
    json[name] = std::round(histogram.get_percentile(share));
  }
  return json;
}

// A ratio without a denominator is null, and bounds on it fail.
Report to_ratio(double numerator, double denominator) {
  return denominator > 0 ? Report(numerator / denominator) : Report();
}

Report to_share(std::uint64_t part, std::uint64_t total) {
  return to_ratio(static_cast<double>(part), static_cast<double>(total));
}

Report to_json(const CheckCounts& counts) {
  return {{"inputs", counts.inputs}, {"events", counts.events}, {"snapshots", counts.snapshots}};
}

Report to_json(const ClientStatistics& statistics) {
  Report excess{{"count", statistics.view_lag_ms.get_count()}};
  for (const auto& [name, share] : kPercentiles) {
    excess[name] = round_to_thousandths(statistics.view_lag_ms.get_percentile(share) -
                                        statistics.view_lag_floor_ms.get_percentile(share));
  }
  const double measured_minutes =
      to_seconds(statistics.client_time - statistics.excluded_time) / 60;
  return {
      {"view_age_ms", to_json(statistics.view_age_ms)},
      {"view_lag_ms", to_json(statistics.view_lag_ms)},
      {"view_lag_without_exclusions_ms", to_json(statistics.view_lag_without_exclusions_ms)},
      {"view_lag_floor_ms", to_json(statistics.view_lag_floor_ms)},
      {"view_lag_excess_ms", excess},
      {"render_age_ms", to_json(statistics.render_age_ms)},
      {"stalls_per_player_minute",
       to_ratio(static_cast<double>(statistics.stall_count), measured_minutes)},
      {"event_lag_ms", to_json(statistics.event_lag_ms)},
      {"input_lag_ms", to_json(statistics.input_lag_ms)},
      {"misprediction_rate", to_share(statistics.correction_count, statistics.view_count)},
      {"predicted_input_share", to_share(statistics.predicted_input_count, statistics.input_count)},
      {"join_time_ms", to_json(statistics.join_time_ms)},
      {"model_bytes_per_join", to_json(statistics.model_bytes_per_join)},
      {"failover_gap_ms", to_json(statistics.failover_gap_ms)},
      {"takeover_gap_ms", to_json(statistics.takeover_gap_ms)},
      {"handover_gap_ms", to_json(statistics.handover_gap_ms)},
      {"input_resume_ms", to_json(statistics.input_resume_ms)},
      {"downlink_kbit_s", to_json(statistics.downlink_kbit_s)},
      {"uplink_kbit_s", to_json(statistics.uplink_kbit_s)},
      {"downlink_datagram_rate_hz", to_integer_json(statistics.downlink_datagram_rate_hz)},
      {"uplink_datagram_rate_hz", to_integer_json(statistics.uplink_datagram_rate_hz)},
      {"snapshot_rate_hz", to_integer_json(statistics.snapshot_rate_hz)},
      {"degraded_client_share",
       to_share(statistics.degraded_second_count, statistics.snapshot_rate_hz.get_count())},
      {"excluded_share",
       to_ratio(to_seconds(statistics.excluded_time), to_seconds(statistics.client_time))},
  };
}

void add_check_result(const CheckResult& result, Report& report) {
  for (std::size_t index = 0; index < kViolationKindCount; ++index) {
    report["violations"][std::string(to_string(static_cast<ViolationKind>(index)))] =
        result.violation_counts.at(index);
  }
  report["checked"] = to_json(result.checked);
  report["unchecked"] = to_json(result.unchecked);
  report["view_completeness"] =
      result.checked.snapshots > 0 ? Report(result.get_view_completeness()) : Report();
  report["moving_object_count"] = to_integer_json(result.moving_object_count);
  report["visible_object_count"] = to_integer_json(result.visible_object_count);
}

void add_director_record(const DirectorRecord& record, Report& report) {
  report["primary_change_count"] = record.primary_change_count;
  report["schedule_reset_count"] = record.schedule_reset_count;
  report["standby_rebuild_ms"] = to_json(record.standby_rebuild_ms);
  Report reasons;
  const auto add_counts = [&](const char* key, const ReasonCounts& counts) {
    report[key] =
        std::accumulate(counts.begin(), counts.end(), std::uint64_t{0},
                        [](std::uint64_t sum, const auto& entry) { return sum + entry.second; });
    reasons[key] = counts;
  };
  add_counts("matches_refused", record.matches_refused);
  add_counts("joins_refused", record.joins_refused);
  add_counts("matches_aborted", record.matches_aborted);
  add_counts("clients_disconnected", record.clients_disconnected);
  report["reasons"] = std::move(reasons);
  report["faults"] = Report::array();
  for (const FaultMark& mark : record.faults) {
    report["faults"].push_back({{"time_s", round_to_thousandths(to_seconds(mark.time))},
                                {"description", mark.description}});
  }
  if (record.clock_error_ms.get_count() > 0) {
    report["clock_error_ms"] = to_json(record.clock_error_ms);
    report["path_round_trip_ms"] = to_json(record.path_round_trip_ms);
  }
}

void add_server_statistics(const ServerStatistics& statistics, Report& report) {
  report["empty_baseline_count"] = statistics.empty_baseline_count;
  report["tick_start_delay_ms"] = to_json(statistics.tick_start_delay_ms);
  if (statistics.server_cpu_us_per_match_tick) {
    report[kCpuKey] = round_to_thousandths(*statistics.server_cpu_us_per_match_tick);
  }
  if (statistics.server_rss_mib_per_match) {
    report[kMemoryKey] = round_to_thousandths(*statistics.server_rss_mib_per_match);
  }
}

void classify_gaps(const RunRecord& record, std::map<std::string, ClientStatistics>& by_link) {
  for (const PrimaryChange& change : record.director.primary_changes) {
    const auto match = record.players.matches.find(change.match_id);
    if (match == record.players.matches.end()) {
      continue;
    }
    for (const ClientTiming& timing : match->second.client_timings) {
      const auto gap = std::ranges::find(timing.gaps, change.term, &FailoverGap::term);
      if (gap != timing.gaps.end()) {
        ClientStatistics& statistics = by_link[timing.link_name];
        (change.is_handover ? statistics.handover_gap_ms : statistics.takeover_gap_ms)
            .record(to_milliseconds(gap->duration));
      }
    }
  }
}

void add_client_statistics(const Scenario& scenario, const RunRecord& record, Report& report) {
  std::map<std::string, ClientStatistics> by_link = record.players.by_link;
  classify_gaps(record, by_link);
  for (const LinkSection& link : scenario.links) {
    by_link.try_emplace(link.name);
  }
  ClientStatistics total;
  Report links;
  for (const auto& [name, statistics] : by_link) {
    total.merge(statistics);
    links[name] = to_json(statistics);
  }
  report.update(to_json(total));
  report["by_link"] = std::move(links);
}

// Collects the numbers under `node` by dotted key. Those of an empty distribution are NaN.
void flatten_numbers(const Report& node, const std::string& prefix,
                     std::map<std::string, double>& numbers) {
  const bool is_empty_distribution = node.contains("p50") && node["count"] == 0;
  for (const auto& [name, child] : node.items()) {
    if (child.is_object()) {
      flatten_numbers(child, prefix + name + ".", numbers);
    } else if (child.is_number() || child.is_null()) {
      numbers[prefix + name] = is_empty_distribution || child.is_null() ? NAN : child.get<double>();
    }
  }
}

std::optional<std::string> check_bound(const Bound& bound,
                                       const std::map<std::string, double>& numbers) {
  const auto entry = numbers.find(bound.key);
  if (entry == numbers.end()) {
    return fmt::format("{} has a bound, but the report has no such number", bound.key);
  }
  const double value = entry->second;
  if (std::isnan(value)) {
    return fmt::format("{} has a bound, but no samples", bound.key);
  }
  if (bound.min && value < *bound.min) {
    return fmt::format("{} is {}, below the minimum of {}", bound.key, value, *bound.min);
  }
  if (bound.max && value > *bound.max) {
    return fmt::format("{} is {}, above the maximum of {}", bound.key, value, *bound.max);
  }
  return std::nullopt;
}

void add_bound_failures(const Scenario& scenario, RunMode mode, Report& report) {
  std::map<std::string, double> numbers;
  flatten_numbers(report, "", numbers);
  for (const Bound& bound : scenario.bounds) {
    if (mode == RunMode::kSimulated &&
        (bound.key == kCpuKey || bound.key == kMemoryKey || bound.key.starts_with(kBotDelayKey))) {
      continue;
    }
    if (const std::optional<std::string> failure = check_bound(bound, numbers)) {
      report["failures"].push_back(*failure);
    }
  }
}

void record_input_lag(const PlayedMatch& match, const MatchCheckResult& result, int tick_rate,
                      std::map<std::string, ClientStatistics>& by_link) {
  const TickClock clock{match.start_time, tick_rate};
  for (std::size_t client = 0; client < result.input_ticks.size(); ++client) {
    const ClientTiming& timing = match.client_timings.at(client);
    const std::vector<InputRecord>& inputs = match.history.clients.at(client).inputs;
    Histogram& histogram = by_link[timing.link_name].input_lag_ms;
    for (std::size_t index = 0; index < result.input_ticks[client].size(); ++index) {
      const Tick tick = result.input_ticks[client][index];
      const TimePoint submit_time = inputs.at(index).submit_time;
      const TimeInterval transit{submit_time, std::max(clock.get_time(tick), submit_time + 1ns)};
      if (tick != 0 && match.measured_interval.contains(submit_time) &&
          !transit.overlaps_any(timing.exclusions)) {
        histogram.record(to_milliseconds(clock.get_time(tick) - submit_time - timing.base_delay));
      }
    }
  }
}

}  // namespace

CheckResult check_run(const Scenario& scenario, const Checker& checker, RunRecord& record) {
  // The checker takes a span, so the histories move into one and back.
  std::vector<MatchHistory> histories;
  for (auto& [match_id, match] : record.players.matches) {
    match.history.is_aborted = std::ranges::count(record.director.aborted_match_ids, match_id) > 0;
    histories.push_back(std::move(match.history));
  }
  const std::vector<MatchCheckResult> results = checker.check_matches(histories);
  std::size_t index = 0;
  for (auto& [match_id, match] : record.players.matches) {
    match.history = std::move(histories[index]);
    match.history.last_acknowledged_tick = results[index].last_acknowledged_tick;
    record_input_lag(match, results[index++], scenario.match.tick_rate, record.players.by_link);
  }
  return checker.summarize(results);
}

Report build_report(const Scenario& scenario, RunMode mode, const RunRecord& record,
                    const CheckResult& check_result) {
  Report report{{"format_version", kReportFormatVersion},
                {"name", scenario.name},
                {"seed", scenario.seed},
                {"mode", mode == RunMode::kReal ? "real" : "simulated"},
                {"passed", false},
                {"failures", check_result.failures}};
  for (const std::string& failure : record.director.failures) {
    report["failures"].push_back(failure);
  }
  add_check_result(check_result, report);
  add_director_record(record.director, report);
  if (record.servers) {
    add_server_statistics(*record.servers, report);
  }
  if (mode == RunMode::kReal) {
    report[kBotDelayKey] = to_json(record.players.bot_send_delay_ms);
  }
  add_client_statistics(scenario, record, report);
  add_bound_failures(scenario, mode, report);
  report["passed"] = report["failures"].empty();
  return report;
}

}  // namespace tickwire
