#include "scenario/simulation/simulated_cluster.h"

#include <algorithm>
#include <optional>

#include "scenario/simulation/random_duration.h"
#include "transport/relay_address.h"

namespace tickwire {
namespace {

constexpr std::uint32_t kFirstClientIp = 0x64400001;  // 100.64.0.1.
constexpr std::uint16_t kClientPort = 40000;
constexpr Duration kMaxClockOffset = 24h;
constexpr Duration kStartTimeout = 10min;
constexpr Duration kCallTimeout = 10s;

class SimulatedPlayerSocket final : public PlayerSocket {
 public:
  SimulatedPlayerSocket(SimulationEnvironment& environment, const Address& address)
      : environment_(environment), socket_(environment.network, address) {}

  void send_datagram(const Address& destination, ByteSpan datagram) override {
    environment_.network.send_datagram(socket_.get_address(), destination,
                                       Bytes(datagram.begin(), datagram.end()),
                                       environment_.queue.get_time(), environment_.client_path);
  }

  void receive_datagrams(const Receiver& receiver) override {
    while (socket_.get_next_arrival_time() <= environment_.queue.get_time()) {
      const SimulatedDatagram datagram = socket_.take_datagram();
      receiver(datagram.source, datagram.payload, datagram.arrival_time);
    }
  }

 private:
  SimulationEnvironment& environment_;
  SimulatedSocket socket_;
};

}  // namespace

SimulatedCluster::SimulatedCluster(const GameDefinition& game,
                                   const SimulatedClusterOptions& options)
    : environment_(game, options) {
  const double max_drift = options.simulation.clock_drift_ppm * 1e-6;
  MachineClock clock;
  for (int index = 0; index < options.cluster.get_total_node_count(); ++index) {
    if (options.cluster.is_witness_only(index) || index % options.cluster.nodes_per_machine == 0) {
      clock = {.offset = draw_duration(environment_.random, {}, kMaxClockOffset),
               .drift = environment_.random.draw_real(-max_drift, max_drift)};
    }
    nodes_.push_back(std::make_unique<SimulatedNode>(environment_, index, clock));
  }
  for (const auto& node : nodes_) {
    check(run_until([&] { return node->is_ready(); }, kStartTimeout),
          "a simulated node has not become ready");
  }
}

void SimulatedCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool SimulatedCluster::run_until(const std::function<bool()>& is_done, Duration timeout) {
  return environment_.queue.run_until(get_time() + timeout, is_done);
}

SimulatedNode& SimulatedCluster::find_node(std::string_view name) {
  // A name ends with the node's index.
  return get_node(std::stoi(std::string(name.substr(name.rfind('-') + 1))));
}

MatchRecord SimulatedCluster::get_record(const std::string& match_id) const {
  return environment_.monitor.get_newest_record(match_id);
}

void SimulatedCluster::submit_request(int node_index, ControlRequest request,
                                      ControlCallback callback) {
  std::string match_id = get_match_id(request);
  get_node(node_index)
      .submit_control_request(
          std::move(request), [this, node_index, match_id = std::move(match_id),
                               callback = std::move(callback)](ControlResponse response) {
            environment_.monitor.handle_control_response(node_index, match_id, response);
            if (auto* status = std::get_if<MatchStatus>(&response.body);
                status != nullptr && status->progress) {
              const MachineClock& clock =
                  find_node(status->summary.primary.worker.node).get_clock();
              status->progress->start_time = clock.to_global(status->progress->start_time);
              status->progress->report_time = clock.to_global(status->progress->report_time);
            }
            callback(response);
          });
}

ControlResponse SimulatedCluster::call_node(int node_index, ControlRequest request) {
  const auto result = std::make_shared<std::optional<ControlResponse>>();
  submit_request(node_index, std::move(request),
                 [result](const ControlResponse& response) { *result = response; });
  run_until([&] { return result->has_value(); }, kCallTimeout);
  return result->value_or(
      ControlResponse{.status = {StatusCode::kUnavailable, "the node has not answered"}});
}

std::unique_ptr<PlayerSocket> SimulatedCluster::open_socket() {
  return std::make_unique<SimulatedPlayerSocket>(
      environment_, Address::from_ipv4(kFirstClientIp + socket_count_++, kClientPort));
}

std::unique_ptr<PlayerSocket> SimulatedCluster::open_relay_socket() {
  return std::make_unique<SimulatedPlayerSocket>(
      environment_, Address::from_ipv4(make_relay_ip(socket_count_++), kClientPort));
}

std::vector<JournalSource> SimulatedCluster::shut_down() {
  std::vector<JournalSource> sources;
  for (const auto& node : nodes_) {
    node->shut_down();
    node->collect_journals(sources);
  }
  return sources;
}

}  // namespace tickwire
