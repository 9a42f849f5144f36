// Plays a full arena match on each of two real clusters, and kills both primaries halfway. One
// match has a broadcast, which viewers follow through nginx. Both clusters share a third of the
// cores, so the viewers and other programs disturb them equally.
//
//   broadcast_bench [VIEWER_COUNT] [SECONDS] [VIEW_RATE]
#include <csignal>

#include "arena/bot.h"
#include "arena/game.h"
#include "support/broadcast_audience.h"
#include "tickwire/udp_client.h"

namespace tickwire {
namespace {

constexpr int kPlayerCount = 64;
constexpr int kDelaySeconds = 10;
constexpr Duration kWarmupTime = 18s;

void play_bots(const std::stop_token& stop, const std::vector<std::string>& tokens) {
  const GameDefinition game = arena::make_game_definition();
  const MatchParameters parameters = *MatchParameters::create(game.parameters, {});
  std::vector<std::pair<UdpClient, std::unique_ptr<Bot>>> players;
  for (const std::string& token : tokens) {
    std::unique_ptr<Bot> bot = arena::create_bot(parameters, players.size());
    const auto predict_input = std::bind_front(&Bot::predict_input, bot.get());
    players.emplace_back(
        *UdpClient::connect({.schema = game.schema, .predict_input = predict_input}, token),
        std::move(bot));
  }
  for (; !stop.stop_requested(); std::this_thread::sleep_for(4ms)) {
    for (auto& [udp_client, bot] : players) {
      Client& client = udp_client.get_client();
      const TimePoint now = udp_client.receive();
      while (client.is_input_due(now) &&
             client.submit_input(bot->choose_input(client), now).is_ok()) {
      }
      udp_client.send();
      while (client.poll_event()) {
      }
    }
  }
}

// Four nodes with one full match.
class MatchCluster {
 public:
  MatchCluster(std::optional<BroadcastSettings> broadcast, const std::vector<int>& node_cores,
               const std::vector<int>& other_cores) {
    set_allowed_cores(node_cores);
    cluster_ = *LocalCluster::start({.executable = TICKWIRE_BINARY_DIRECTORY "/tickwire",
                                     .node_arguments = {"--failure-timeout-ms=500"}});
    set_allowed_cores(other_cores);
    api_.emplace(cluster_->get_api_client_options());
    call_api<MatchStatus>(CreateMatchRequest{{.match_id = "m", .seed = 1, .broadcast = broadcast}});
    std::vector<std::string> tokens(kPlayerCount);
    for (int index = 0; index < kPlayerCount; ++index) {
      tokens[index] = call_api<IssuedToken>(IssueTokenRequest{"m", std::to_string(index)}).token;
    }
    bots_ = std::jthread(play_bots, tokens);
  }

  template <class Body>
  Body call_api(const ControlRequest& request) {
    const ControlResponse response = api_->call(cluster_->get_nodes()[api_node_].api_url, request);
    check(response.status.is_ok(), response.status.get_message());
    return std::get<Body>(response.body);
  }

  void kill_primary() {
    const std::vector<LocalNode>& nodes = cluster_->get_nodes();
    const std::string name =
        call_api<MatchStatus>(GetMatchRequest{"m"}).summary.primary.worker.node;
    const std::size_t index = std::ranges::find(nodes, name, &LocalNode::name) - nodes.begin();
    cluster_->signal_node(index, SIGKILL);
    api_node_ = (index + 1) % nodes.size();
  }

  [[nodiscard]] const LocalCluster& get_cluster() const { return *cluster_; }
  [[nodiscard]] Duration get_cpu_time() const { return cluster_->get_node_usage().cpu_time; }

 private:
  std::unique_ptr<LocalCluster> cluster_;
  std::optional<ApiClient> api_;
  std::size_t api_node_ = 0;
  std::jthread bots_;
};

void run_benchmark(std::size_t viewer_count, Duration duration, int view_rate) {
  raise_descriptor_limit();
  const std::vector<int> cores = get_allowed_cores();
  check(cores.size() >= 3, "the benchmark needs three cores");
  const auto first_other_core = cores.begin() + std::ssize(cores) / 3;
  const std::vector node_cores(cores.begin(), first_other_core);
  const std::vector other_cores(first_other_core, cores.end());
  MatchCluster control(std::nullopt, node_cores, other_cores);
  MatchCluster subject(BroadcastSettings{kDelaySeconds, view_rate}, node_cores, other_cores);
  const test::BroadcastCache cache(subject.get_cluster());
  const test::BroadcastAudience audience(
      cache.get_url() + subject.call_api<BroadcastPath>(IssueBroadcastPathRequest{"m"}).path,
      viewer_count);
  std::this_thread::sleep_for(kWarmupTime);

  const auto read_cpu_times = [&] {
    return std::array{control.get_cpu_time(), subject.get_cpu_time(),
                      cache.get_nginx().get_cpu_time()};
  };
  const std::array start_times = read_cpu_times();
  std::this_thread::sleep_for(duration / 2);
  control.kill_primary();
  subject.kill_primary();
  std::this_thread::sleep_for(duration / 2);
  const std::array end_times = read_cpu_times();
  const auto get_rate = [&](std::size_t index) {
    return to_milliseconds(end_times[index] - start_times[index]) / to_seconds(duration);
  };
  fmt::print(
      "CPU time: nodes {:.1f} ms/s without and {:.1f} ms/s with the broadcast ({:+.1f}%), nginx "
      "{:.0f} ms/s\n",
      get_rate(0), get_rate(1), 100 * (get_rate(1) / get_rate(0) - 1), get_rate(2));
  for (MatchCluster* const cluster : {&control, &subject}) {
    const auto status = cluster->call_api<MatchStatus>(GetMatchRequest{"m"});
    check(status.summary.term > 1 && status.progress->player_count == kPlayerCount,
          "a match has had no failover, or has lost a player");
    cluster->call_api<AppliedTick>(EndMatchRequest{"m"});
  }

  const TimePoint deadline = read_monotonic_clock() + 3 * std::chrono::seconds(kDelaySeconds);
  while (audience.get_report().finished_viewer_count < viewer_count &&
         read_monotonic_clock() < deadline) {
    std::this_thread::sleep_for(100ms);
  }
  const test::AudienceReport report = audience.get_report();
  fmt::print(
      "{} viewers at the end, {} segments, {} deliveries of {} bytes, {} gaps, {} changed, {} "
      "failed requests, longest interval {:.0f} ms\n",
      report.finished_viewer_count, report.segment_hashes.size(), report.received_segment_count,
      report.received_byte_count / std::max<std::size_t>(report.received_segment_count, 1),
      report.gap_count, report.changed_segment_count, report.failed_request_count,
      to_milliseconds(report.max_segment_interval));
}

}  // namespace
}  // namespace tickwire

int main(int argument_count, char** argument_values) {
  using namespace tickwire;
  const auto get_argument = [&](int index, int default_value) {
    return index < argument_count ? std::stoi(argument_values[index]) : default_value;
  };
  run_benchmark(get_argument(1, 5000), std::chrono::seconds(get_argument(2, 40)),
                get_argument(3, BroadcastSettings().view_rate));
}
