#include "scenario/external_runner.h"

#include <nlohmann/json.hpp>

#include "common/error.h"
#include "runtime/child_process.h"
#include "scenario/run_schedule.h"
#include "transport/aead.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxTimedNodeCount = 8;
constexpr int kRoundTripSampleCount = 8;

struct ExternalNodes {
  std::vector<std::string> api_urls;
  std::vector<std::string> names;
  Duration round_trip_time{};
};

Result<std::string> fetch_node_name(ApiClient& api, const std::string& url) {
  const HttpReply reply = api.call_node(url, "GET", "/v1/node");
  TICKWIRE_RETURN_IF_ERROR(reply.transport_status);
  const auto description = nlohmann::json::parse(reply.body, nullptr, false);
  if (!description.contains("node") || !description["node"].is_string()) {
    return make_error(StatusCode::kUnavailable,
                      "GET {}/v1/node returned status {} and no node name; check the URL and the "
                      "admin credential",
                      url, reply.status_code);
  }
  return description["node"].get<std::string>();
}

// The fastest of several requests waited in no queue.
Duration measure_round_trip(ApiClient& api, const std::string& url) {
  Duration fastest = Duration::max();
  for (int sample = 0; sample < kRoundTripSampleCount; ++sample) {
    const TimePoint send_time = read_monotonic_clock();
    std::ignore = api.call_node(url, "GET", "/healthz");
    fastest = std::min(fastest, read_monotonic_clock() - send_time);
  }
  return fastest;
}

Result<ExternalNodes> probe_nodes(const ExternalRunOptions& options) {
  ApiClient api(options.api);
  ExternalNodes nodes;
  std::vector<Duration> round_trip_times;
  Status last_error(StatusCode::kInvalidArgument, "no API URL is given");
  for (const std::string& url : options.api_urls) {
    const Result<std::string> name = fetch_node_name(api, url);
    if (!name.is_ok()) {
      last_error = name.get_status();
      options.observer.report_progress("skipping a node: " + last_error.get_message());
      continue;
    }
    nodes.api_urls.push_back(url);
    nodes.names.push_back(*name);
    if (round_trip_times.size() < kMaxTimedNodeCount) {
      round_trip_times.push_back(measure_round_trip(api, url));
    }
  }
  if (nodes.names.empty()) {
    return last_error;
  }
  // The nearest node sets the base delay, so that no client's lag is understated.
  nodes.round_trip_time = std::ranges::min(round_trip_times);
  return nodes;
}

Scenario adapt_scenario(Scenario scenario, const ExternalNodes& nodes,
                        const ExternalRunOptions& options) {
  scenario.cluster.node_count = static_cast<int>(nodes.names.size());
  std::erase_if(scenario.faults, [&](const Fault& fault) {
    if (has_targets(fault.action)) {
      options.observer.report_progress(
          fmt::format("skipping the fault \"{}\" at {} s: the cluster is external",
                      to_string(fault.action), fault.at_s));
    }
    return has_targets(fault.action) ||
           (fault.action == FaultAction::kGameCrash && options.director.shard_index != 0);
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
  director.path_delay = nodes->round_trip_time / 2;
  const BotThreadOptions bots{
      .thread_count =
          options.thread_count > 0
              ? options.thread_count
              : choose_bot_thread_count(count_requested_players(adapted) / director.shard_count,
                                        get_allowed_cores().size()),
      .bind_address = options.bind_address,
      .players = {.has_external_faults = true}};

  ExternalHost host(adapted, application, *nodes, options.api);
  Result<RunRecord> record =
      host.play_scenario(director, bots, options.observer, read_monotonic_clock());
  if (record.is_ok()) {
    record->director.path_round_trip_ms.record(to_milliseconds(nodes->round_trip_time));
  }
  return record;
}

}  // namespace tickwire
