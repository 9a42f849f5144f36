#include "scenario/runner/external_runner.h"

#include <atomic>
#include <charconv>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/error.h"
#include "common/parallel.h"
#include "local_cluster/child_process.h"
#include "scenario/runner/run_schedule.h"
#include "transport/aead.h"

namespace tickwire {
namespace {

constexpr int kProbeSampleCount = 12;
constexpr std::size_t kProbeThreadCount = 8;

struct NodeProbe {
  std::string name;
  ClockOffset clock_offset;
  Duration round_trip_time = Duration::max();
};

struct ExternalNodes {
  std::vector<std::string> api_urls;
  std::vector<std::string> names;
  std::map<std::string, ClockOffset> clock_offsets;
  // To the nearest node, so that no client's lag is understated.
  Duration round_trip_time = Duration::max();
};

// The node reads its clock between the departure of a request and the arrival of the reply.
Result<NodeProbe> probe_node(ApiClient& api, const std::string& url) {
  NodeProbe probe;
  for (int sample = 0; sample < kProbeSampleCount; ++sample) {
    const TimePoint send_time = read_monotonic_clock();
    const HttpReply reply = api.call_node(url, "GET", "/v1/node");
    const TimePoint receive_time = read_monotonic_clock();
    TICKWIRE_RETURN_IF_ERROR(reply.transport_status);
    auto description = nlohmann::json::parse(reply.body, nullptr, false);
    if (!description.is_object() || !description["node"].is_string() ||
        !description["monotonic_time_s"].is_number()) {
      return make_error(StatusCode::kUnavailable,
                        "GET {}/v1/node returned status {} and no description of a node; check the "
                        "URL and the admin credential",
                        url, reply.status_code);
    }
    const TimePoint node_time(from_seconds(description["monotonic_time_s"].get<double>()));
    probe = {description["node"].get<std::string>(),
             {std::max(probe.clock_offset.min, send_time - node_time),
              std::min(probe.clock_offset.max, receive_time - node_time)},
             std::min(probe.round_trip_time, receive_time - send_time)};
  }
  return probe;
}

// Each shard starts at another node, so that the shards do not queue at the same one.
std::vector<Result<NodeProbe>> probe_in_parallel(const ExternalRunOptions& options) {
  const std::size_t count = options.api_urls.size();
  std::vector<Result<NodeProbe>> probes(count, NodeProbe{});
  std::atomic<std::size_t> probed_count = 0;
  ApiClient api(options.api);
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(count, kProbeThreadCount)) {
    threads.emplace_back([&] {
      for (std::size_t step = probed_count++; step < count; step = probed_count++) {
        const std::size_t index = (step + options.director.shard_index) % count;
        probes[index] = probe_node(api, options.api_urls[index]);
      }
    });
  }
  threads.clear();
  return probes;
}

Result<ExternalNodes> probe_nodes(const ExternalRunOptions& options) {
  const std::vector<Result<NodeProbe>> probes = probe_in_parallel(options);
  ExternalNodes nodes;
  Status last_error(StatusCode::kInvalidArgument, "no API URL is given");
  for (std::size_t index = 0; index < probes.size(); ++index) {
    const Result<NodeProbe>& probe = probes[index];
    if (!probe.is_ok()) {
      last_error = probe.get_status();
      options.observer.report_progress("skipping a node: " + last_error.get_message());
      continue;
    }
    nodes.api_urls.push_back(options.api_urls[index]);
    nodes.names.push_back(probe->name);
    nodes.clock_offsets[probe->name] = probe->clock_offset;
    nodes.round_trip_time = std::min(nodes.round_trip_time, probe->round_trip_time);
  }
  if (nodes.names.empty()) {
    return last_error;
  }
  return nodes;
}

// Returns each node's count of `standby_diverged` events, or nullopt if it does not answer.
std::vector<std::optional<std::uint64_t>> read_divergence_counts(const ExternalNodes& nodes,
                                                                 const ApiClientOptions& options) {
  constexpr std::string_view kSeries = R"(tickwire_events_total{kind="standby_diverged"} )";
  std::vector<std::optional<std::uint64_t>> counts(nodes.api_urls.size());
  ApiClient api(options);
  run_in_parallel(counts.size(), kProbeThreadCount, [&](std::size_t index) {
    const std::string text = api.call_node(nodes.api_urls[index], "GET", "/metrics").body;
    if (const std::size_t offset = text.find(kSeries); offset != std::string::npos) {
      std::from_chars(text.data() + offset + kSeries.size(), text.data() + text.size(),
                      counts[index].emplace());
    }
  });
  return counts;
}

Scenario adapt_scenario(Scenario scenario, const ExternalNodes& nodes,
                        const ExternalRunOptions& options) {
  scenario.cluster.witness_node_count = 0;
  scenario.cluster.node_count = static_cast<int>(nodes.names.size());
  std::erase_if(scenario.faults, [&](const Fault& fault) {
    const bool needs_cluster = has_targets(fault.action) || needs_simulator(fault.action);
    if (needs_cluster) {
      options.observer.report_progress(
          fmt::format("skipping the fault \"{}\" at {} s: the cluster is external",
                      to_string(fault.action), fault.at_s));
    }
    return needs_cluster || (is_game_fault(fault.action) && options.director.shard_index != 0);
  });
  return scenario;
}

class ExternalHost final : public RealTimeHost {
 public:
  ExternalHost(const Scenario& scenario, const Application& application, const ExternalNodes& nodes,
               const ApiClientOptions& api_options)
      : RealTimeHost(scenario, application, nodes.api_urls, api_options), names_(nodes.names) {}

 private:
  [[nodiscard]] std::string get_node_name(int node_index) const override {
    return names_.at(node_index);
  }
  Status poll_cluster(Director& /*director*/) override { return {}; }

  [[noreturn]] static void reject_fault() {
    fail_check("an external cluster takes no faults", std::source_location::current());
  }
  void set_node_conditions(int /*node_index*/, const NodeConditions& /*conditions*/) override {
    reject_fault();
  }
  void stop_node(int /*node_index*/, FaultAction /*action*/) override { reject_fault(); }
  void restart_node(int /*node_index*/, FaultAction /*action*/) override { reject_fault(); }
  int find_store_leader() override { reject_fault(); }
  void set_store_member_state(int /*member_index*/, StoreMemberState /*state*/) override {
    reject_fault();
  }

  std::vector<std::string> names_;
};

}  // namespace

Result<RunRecord> run_scenario_on_external_cluster(const Scenario& scenario,
                                                   const Application& application,
                                                   const ExternalRunOptions& options) {
  const Result<ExternalNodes> nodes = probe_nodes(options);
  TICKWIRE_RETURN_IF_ERROR(nodes);
  const Scenario adapted = adapt_scenario(scenario, *nodes, options);

  DirectorOptions director = options.director;
  // A cluster never reuses a match id.
  director.match_id_prefix = fmt::format("bots-{:016x}", SystemEntropy().draw_id());
  director.is_cluster_external = true;
  director.clock_offsets = nodes->clock_offsets;
  director.path_delay = nodes->round_trip_time / 2;
  const BotThreadOptions bots{
      .thread_count = options.thread_count > 0
                          ? options.thread_count
                          : choose_bot_thread_count(
                                adapted, count_requested_players(adapted) / director.shard_count,
                                get_allowed_cores().size()),
      .bind_address = options.bind_address,
      .players = {.has_external_faults = true}};

  ExternalHost host(adapted, application, *nodes, options.api);
  const auto initial_counts = read_divergence_counts(*nodes, options.api);
  Result<RunRecord> record =
      host.play_scenario(director, bots, options.observer, read_monotonic_clock());
  TICKWIRE_RETURN_IF_ERROR(record);
  record->director.path_round_trip_ms.record(to_milliseconds(nodes->round_trip_time));
  const auto final_counts = read_divergence_counts(*nodes, options.api);
  for (std::size_t index = 0; index < final_counts.size(); ++index) {
    if (final_counts[index] > initial_counts[index].value_or(0)) {
      record->director.failures.push_back(
          fmt::format(R"(standbys diverged on node "{}" during the run; its log has the details)",
                      nodes->names[index]));
    }
  }
  return record;
}

}  // namespace tickwire
