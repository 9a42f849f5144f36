// Creates 200 small arena matches per second on a local cluster of at least 3 nodes. Prints the
// latency of a creation, and what an idle node costs. journal/node-scale.md has the results.
//
//   control_bench PATH_OF_TICKWIRE NODES MATCHES [--end-matches]
//
// With --end-matches, each match is ended a second after its creation.
#include <latch>
#include <thread>

#include "common/histogram.h"
#include "runtime/json_mapping.h"
#include "runtime/local_cluster.h"

namespace tickwire {
namespace {

constexpr int kCreationsPerSecond = 200;
constexpr Duration kIdleTime = 3s;

Json measure_idle_cost(const LocalCluster& cluster) {
  const ProcessUsage nodes = cluster.get_node_usage();
  const ProcessUsage etcd = cluster.get_etcd_usage();
  std::this_thread::sleep_for(kIdleTime);
  const auto node_count = static_cast<double>(cluster.get_nodes().size());
  const auto to_percent = [](Duration cpu_time) {
    return 100 * to_seconds(cpu_time) / to_seconds(kIdleTime);
  };
  return {{"cpu_percent_per_node",
           to_percent(cluster.get_node_usage().cpu_time - nodes.cpu_time) / node_count},
          {"rss_mib_per_node", static_cast<double>(nodes.resident_bytes >> 20) / node_count},
          {"etcd_cpu_percent", to_percent(cluster.get_etcd_usage().cpu_time - etcd.cpu_time)}};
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

void run_benchmark(const std::string& executable, std::size_t node_count, int match_count,
                   bool ends_matches) {
  const TimePoint start_time = read_monotonic_clock();
  const auto cluster =
      *LocalCluster::start({.executable = executable, .node_count = node_count, .zone_count = 3});
  Json result{{"node_count", node_count},
              {"start_s", to_seconds(read_monotonic_clock() - start_time)}};
  result["idle"] = measure_idle_cost(*cluster);
  result["create"] = measure_creations(*cluster, match_count, ends_matches);
  fmt::print("{}\n", format_json(result));
}

}  // namespace
}  // namespace tickwire

int main(int argc, char** argv) {
  const bool ends_matches = argc == 5 && std::string_view(argv[4]) == "--end-matches";
  if (argc != (ends_matches ? 5 : 4) || std::atoi(argv[2]) < 3 || std::atoi(argv[3]) < 1) {
    fmt::print(stderr, "usage: control_bench PATH_OF_TICKWIRE NODES MATCHES [--end-matches]\n");
    return 2;
  }
  tickwire::run_benchmark(argv[1], std::atoi(argv[2]), std::atoi(argv[3]), ends_matches);
}
