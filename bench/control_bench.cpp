// Creates 200 small arena matches per second on a local cluster of at least 3 nodes. Prints the
// latency of a creation, and what an idle node costs. journal/node-scale.md has the results.
//
//   control_bench PATH_OF_TICKWIRE NODES MATCHES [--end-matches | --waves]
//
// With --end-matches, each match is ended a second after its creation. With --waves, the store
// has three members; after the creations one of three zones fails while the store is down, and then
// all matches end at once.
#include <csignal>
#include <fstream>
#include <latch>
#include <thread>

#include "common/histogram.h"
#include "common/text.h"
#include "local_cluster/local_cluster.h"
#include "runtime/http/json_mapping.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

constexpr int kCreationsPerSecond = 200;
constexpr Duration kIdleTime = 3s;
constexpr std::size_t kZoneCount = 3;
constexpr std::size_t kStoreMemberCount = 3;
constexpr Duration kZoneLossTime = 8s;
constexpr Duration kEndBurstDuration = 8s;

Json measure_idle_cost(const LocalCluster& cluster) {
  const ProcessUsage nodes = cluster.get_node_usage();
  const ProcessUsage store = cluster.get_store_usage();
  std::this_thread::sleep_for(kIdleTime);
  const auto node_count = static_cast<double>(cluster.get_nodes().size());
  const auto to_percent = [](Duration cpu_time) {
    return 100 * to_seconds(cpu_time) / to_seconds(kIdleTime);
  };
  return {{"cpu_percent_per_node",
           to_percent(cluster.get_node_usage().cpu_time - nodes.cpu_time) / node_count},
          {"rss_mib_per_node", static_cast<double>(nodes.resident_bytes >> 20) / node_count},
          {"store_cpu_percent", to_percent(cluster.get_store_usage().cpu_time - store.cpu_time)}};
}

// A request's latency counts from its scheduled time, so a stall cannot hide the requests behind
// it.
Json measure_creations(const LocalCluster& cluster, int match_count, bool ends_matches) {
  Histogram latencies_ms;
  Json errors = Json::object();
  std::latch pending_count(match_count);
  ApiClient api(cluster.get_api_client_options());
  const TimePoint start_time = read_monotonic_clock();
  for (int index = 0; index < match_count; ++index) {
    const TimePoint scheduled_time = start_time + get_tick_offset(index, kCreationsPerSecond);
    std::this_thread::sleep_until(scheduled_time);
    const std::string& url = cluster.get_nodes()[index % cluster.get_nodes().size()].api_url;
    const MatchSpec spec{
        .match_id = std::to_string(index),
        .player_capacity = 2,
        .tick_rate = 20,
        .parameters = {
            {"projectile_count", 20.0}, {"bouncing_count", 10.0}, {"steered_count", 0.0}}};
    api.submit(url, CreateMatchRequest{spec}, [&, scheduled_time](const ControlResponse& response) {
      latencies_ms.record(to_milliseconds(read_monotonic_clock() - scheduled_time));
      if (const std::string code(to_string(response.status.get_code())); !response.status.is_ok()) {
        errors[code] = errors.value(code, 0) + 1;
      }
      pending_count.count_down();
    });
    if (ends_matches && index >= kCreationsPerSecond) {
      api.submit(url, EndMatchRequest{std::to_string(index - kCreationsPerSecond)},
                 [](const ControlResponse&) {});
    }
  }
  pending_count.wait();
  return {{"p50_ms", latencies_ms.get_percentile(0.5)},
          {"p99_ms", latencies_ms.get_percentile(0.99)},
          {"max_ms", latencies_ms.get_max()},
          {"errors", errors}};
}

// Returns the distribution of the times from `start_time` to the nodes' log lines of `event`.
Json summarize_event_times(const LocalCluster& cluster, std::string_view event,
                           TimePoint start_time) {
  Histogram times_ms;
  for (const LocalNode& node : cluster.get_nodes()) {
    std::ifstream log(node.log_file);
    for (std::string line; std::getline(log, line);) {
      const Json fields = Json::parse(line, nullptr, false);
      if (fields.is_object() && fields.value("event", "") == event) {
        const TimePoint time(from_seconds(fields.value("monotonic_time_s", 0.0)));
        if (time >= start_time) {
          times_ms.record(to_milliseconds(time - start_time));
        }
      }
    }
  }
  return {{"count", times_ms.get_count()},
          {"p50_ms", times_ms.get_percentile(0.5)},
          {"max_ms", times_ms.get_max()}};
}

void signal_store(LocalCluster& cluster, int signal_number) {
  for (std::size_t index = 0; index < kStoreMemberCount; ++index) {
    cluster.signal_store_member(index, signal_number);
  }
}

// Stops the nodes of the first zone. Unlike SIGKILL, SIGSTOP does not wait for each process.
Json measure_zone_loss(LocalCluster& cluster) {
  signal_store(cluster, SIGSTOP);
  const TimePoint start_time = read_monotonic_clock();
  for (std::size_t index = 0; index < cluster.get_nodes().size(); index += kZoneCount) {
    cluster.signal_node(index, SIGSTOP);
  }
  std::this_thread::sleep_until(start_time + kZoneLossTime);
  for (std::size_t index = 0; index < cluster.get_nodes().size(); index += kZoneCount) {
    cluster.signal_node(index, SIGKILL);
  }
  signal_store(cluster, SIGCONT);
  return {{"takeovers", summarize_event_times(cluster, "primary_changed", start_time)},
          {"complete_sets", summarize_event_times(cluster, "standby_set_complete", start_time)},
          {"aborts", summarize_event_times(cluster, "match_aborted", start_time)}};
}

Json measure_end_burst(const LocalCluster& cluster, int match_count) {
  const Duration store_cpu_time = cluster.get_store_usage().cpu_time;
  const TimePoint start_time = read_monotonic_clock();
  ApiClient api(cluster.get_api_client_options());
  for (std::size_t index = 0, node_index = 0; std::cmp_less(index, match_count); ++index) {
    do {
      node_index = (node_index + 1) % cluster.get_nodes().size();
    } while (!cluster.is_node_running(node_index));
    api.submit(cluster.get_nodes()[node_index].api_url, EndMatchRequest{std::to_string(index)},
               [](const ControlResponse&) {});
  }
  std::this_thread::sleep_until(start_time + kEndBurstDuration);
  return {{"ends", summarize_event_times(cluster, "match_ended", start_time)},
          {"store_cpu_s", to_seconds(cluster.get_store_usage().cpu_time - store_cpu_time)}};
}

void run_benchmark(const std::string& executable, std::size_t node_count, int match_count,
                   std::string_view option) {
  const bool has_request_bursts = option == "--waves";
  const TimePoint start_time = read_monotonic_clock();
  const auto cluster =
      *LocalCluster::start({.executable = executable,
                            .node_count = node_count,
                            .zone_count = kZoneCount,
                            .store_member_count = has_request_bursts ? kStoreMemberCount : 1});
  Json result{{"node_count", node_count},
              {"start_s", to_seconds(read_monotonic_clock() - start_time)}};
  result["idle"] = measure_idle_cost(*cluster);
  result["create"] = measure_creations(*cluster, match_count, option == "--end-matches");
  if (has_request_bursts) {
    result["zone_loss"] = measure_zone_loss(*cluster);
    result["end_wave"] = measure_end_burst(*cluster, match_count);
  }
  fmt::print("{}\n", format_json(result));
}

}  // namespace
}  // namespace tickwire

int main(int argc, char** argv) {
  const std::string_view option = argc == 5 ? argv[4] : "";
  const bool has_option = option == "--end-matches" || option == "--waves";
  const auto read_argument = [&](int index) {
    return tickwire::parse_integer<int>(argv[index]).value_or(0);
  };
  if (argc != (has_option ? 5 : 4) || read_argument(2) < 3 || read_argument(3) < 1) {
    fmt::print(stderr,
               "usage: control_bench PATH_OF_TICKWIRE NODES MATCHES [--end-matches | --waves]\n");
    return 2;
  }
  tickwire::run_benchmark(argv[1], read_argument(2), read_argument(3), option);
}
