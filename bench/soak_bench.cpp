// Plays small arena matches with fast turnover on a local cluster, kills and pauses two of its five
// nodes, and prints one JSON line of resource use per minute. journal/soak.md has the results.
//
//   soak_bench PATH_OF_TICKWIRE MINUTES [MATCH_DURATION_MS]
#include <csignal>
#include <thread>

#include "arena/game.h"
#include "common/text.h"
#include "local_cluster/local_cluster.h"
#include "local_cluster/local_postgres.h"
#include "runtime/disk/disk_file_system.h"
#include "runtime/http/api_codec.h"
#include "runtime/system/signals.h"
#include "runtime/system/text_encoding.h"
#include "tickwire/udp_client.h"

namespace tickwire {
namespace {

constexpr std::size_t kNodeCount = 5;
constexpr std::size_t kConcurrentMatchCount = 10;
constexpr std::size_t kPlayerCount = 4;
constexpr Duration kDefaultPlayTime = 4s;
constexpr Duration kFaultInterval = 20s;

// Creates a match, plays it, ends it and collects its result, over and over.
class Backend {
 public:
  Backend(const LocalCluster& cluster, Duration play_time)
      : nodes_(cluster.get_nodes()),
        api_(cluster.get_api_client_options()),
        play_time_(play_time) {}

  void run_matches(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::string match_id = fmt::format("match-{}", ++match_count_);
      const Status status = run_match(match_id);
      ++(status.is_ok() ? completed_count_ : failed_count_);
      if (!status.is_ok()) {
        fmt::print(stderr, "{}: {}\n", match_id, status.get_message());
      }
    }
  }

  [[nodiscard]] Json get_counts() const {
    return {{"completed", completed_count_.load()}, {"failed", failed_count_.load()}};
  }

 private:
  // Repeats the request at other nodes while it fails with 503, or with `transient_code`.
  ControlResponse call_api(const ControlRequest& request,
                           StatusCode transient_code = StatusCode::kUnavailable) {
    const TimePoint deadline = read_monotonic_clock() + 30s;
    while (true) {
      ControlResponse response = api_.call(nodes_[++call_count_ % kNodeCount].api_url, request);
      const bool is_transient = response.status.get_code() == transient_code ||
                                encode_control_response(response).status_code == 503;
      if (!is_transient || read_monotonic_clock() > deadline) {
        return response;
      }
      std::this_thread::sleep_for(100ms);
    }
  }

  Status run_match(const std::string& match_id) {
    const MatchSpec spec{
        .match_id = match_id,
        .player_capacity = kPlayerCount,
        .parameters = {
            {"projectile_count", 40.0}, {"bouncing_count", 20.0}, {"steered_count", 10.0}}};
    TICKWIRE_RETURN_IF_ERROR(call_api(CreateMatchRequest{spec}).status);
    std::vector<UdpClient> players;
    while (players.size() < kPlayerCount) {
      const ControlResponse response =
          call_api(IssueTokenRequest{match_id, std::to_string(players.size())});
      TICKWIRE_RETURN_IF_ERROR(response.status);
      players.push_back(
          *UdpClient::connect({.schema = schema_}, std::get<IssuedToken>(response.body).token));
    }
    play_match(players);
    // A repeated request can find that the first one has taken effect.
    call_api(EndMatchRequest{match_id});
    const ControlResponse result =
        call_api(GetResultRequest{match_id}, StatusCode::kFailedPrecondition);
    TICKWIRE_RETURN_IF_ERROR(result.status);
    TICKWIRE_RETURN_IF_ERROR(call_api(AcknowledgeResultRequest{match_id}).status);
    const auto& outcome = std::get<MatchResult>(result.body);
    return outcome.phase == MatchPhase::kEnded ? Status()
                                               : Status(StatusCode::kInternal, outcome.end_reason);
  }

  void play_match(std::vector<UdpClient>& players) const {
    for (const TimePoint end = read_monotonic_clock() + play_time_; read_monotonic_clock() < end;) {
      for (UdpClient& player : players) {
        const TimePoint now = player.receive();
        if (player.get_client().is_input_due(now)) {
          std::ignore = player.get_client().submit_input({}, now);
        }
        player.send();
        while (player.get_client().poll_event()) {
        }
      }
      std::this_thread::sleep_for(15ms);
    }
  }

  std::vector<LocalNode> nodes_;
  ApiClient api_;
  Duration play_time_;
  std::shared_ptr<const Schema> schema_ = arena::make_game_definition().schema;
  std::atomic<std::size_t> call_count_ = 0;
  std::atomic<int> match_count_ = 0;
  std::atomic<int> completed_count_ = 0;
  std::atomic<int> failed_count_ = 0;
};

Json sample_node(const LocalCluster& cluster, std::size_t index) {
  const pid_t pid = cluster.get_node_pid(index);
  std::error_code error;
  const std::filesystem::directory_iterator descriptors(fmt::format("/proc/{}/fd", pid), error);
  const std::vector<FileInfo> files =
      *DiskFileSystem(cluster.get_nodes()[index].journal_directory).list_files();
  std::uint64_t disk_bytes = 0;
  for (const FileInfo& file : files) {
    disk_bytes += file.size;
  }
  return {{"rss_kib", read_process_usage(pid).resident_bytes >> 10},
          {"descriptors", std::distance(begin(descriptors), end(descriptors))},
          {"files", files.size()},
          {"disk_mib", disk_bytes >> 20}};
}

Json sample_store(const LocalCluster& cluster) {
  const Result<std::string> size =
      cluster.get_postgres().query_member(0, "SELECT pg_database_size(current_database())");
  return {{"rss_kib", cluster.get_store_usage().resident_bytes >> 10},
          {"disk_mib", std::stoull(*size) >> 20}};
}

// The first three nodes run without a break, so that a leak shows in them.
void inject_fault(LocalCluster& cluster, std::size_t fault_index) {
  const std::size_t node_index = 3 + fault_index % 2;
  const int signal_number = std::array{SIGKILL, SIGSTOP, SIGTERM}.at(fault_index % 3);
  cluster.signal_node(node_index, signal_number);
  std::this_thread::sleep_for(3s);
  cluster.signal_node(node_index, SIGCONT);
  check(signal_number == SIGSTOP || cluster.restart_node(node_index).is_ok(), "the restart failed");
}

void run_soak(const std::string& executable, int minute_count, Duration play_time) {
  const SignalReceiver signals{SIGINT, SIGTERM};
  // The limits are low enough that the journal and the outbox reach them within ten minutes.
  const auto cluster = *LocalCluster::start(
      {.executable = executable,
       .node_count = kNodeCount,
       .store_member_count = 1,
       .node_arguments = {"--journal-quota-mib=32", "--outbox-retention-s=300"}});
  Backend backend(*cluster, play_time);
  std::vector<std::jthread> threads;
  while (threads.size() < kConcurrentMatchCount) {
    threads.emplace_back([&](const std::stop_token& stop) { backend.run_matches(stop); });
  }
  const TimePoint start_time = read_monotonic_clock();
  for (int step = 1; step * kFaultInterval <= minute_count * 1min; ++step) {
    inject_fault(*cluster, step);
    if (signals.wait_for_signal(start_time + step * kFaultInterval - read_monotonic_clock())) {
      break;
    }
    if (step * kFaultInterval % 1min == Duration::zero()) {
      Json sample{{"minute", step * kFaultInterval / 1min},
                  {"matches", backend.get_counts()},
                  {"store", sample_store(*cluster)}};
      for (std::size_t index = 0; index < kNodeCount; ++index) {
        sample["nodes"].push_back(sample_node(*cluster, index));
      }
      fmt::print("{}\n", format_json(sample));
      std::fflush(stdout);
    }
  }
  std::ranges::for_each(threads, &std::jthread::request_stop);
}

}  // namespace
}  // namespace tickwire

int main(int argc, char** argv) {
  const auto read_argument = [&](int index) {
    return tickwire::parse_integer<int>(argv[index]).value_or(0);
  };
  if (argc < 3 || argc > 4 || read_argument(2) < 1 || (argc == 4 && read_argument(3) < 1)) {
    fmt::print(stderr, "usage: soak_bench PATH_OF_TICKWIRE MINUTES [MATCH_DURATION_MS]\n");
    return 2;
  }
  tickwire::run_soak(
      argv[1], read_argument(2),
      argc == 4 ? std::chrono::milliseconds(read_argument(3)) : tickwire::kDefaultPlayTime);
}
