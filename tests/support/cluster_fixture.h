// Runs the test game's command line, local clusters and players as real processes and sockets.
#pragma once

#include <fmt/format.h>

#include <csignal>

#include "local_cluster/child_process.h"
#include "local_cluster/local_cluster.h"
#include "runtime/http/api_codec.h"
#include "runtime/system/text_encoding.h"
#include "support/runtime_fixture.h"
#include "support/test_game.h"
#include "tickwire/udp_client.h"

namespace tickwire::test {

// Two builds of the test game: "test-1" and "test-2".
inline constexpr const char* kTestServer = TICKWIRE_BINARY_DIRECTORY "/test_server_1";
inline constexpr const char* kNextTestServer = TICKWIRE_BINARY_DIRECTORY "/test_server_2";

// For a node or `doctor` in a test that is not about free disk space.
inline constexpr const char* kLowSpaceLimit = "--journal-min-free-mib=1";

struct CommandResult {
  int exit_status = -1;
  std::string output;  // Standard output and standard error.

  [[nodiscard]] Json parse_json() const { return Json::parse(output); }
};

inline void PrintTo(const CommandResult& result, std::ostream* stream) {
  *stream << "exit status " << result.exit_status << ", output:\n" << result.output;
}

// Matches a CommandResult.
inline auto exits_with(int exit_status, const std::string& output_part = "") {
  return testing::FieldsAre(exit_status, testing::HasSubstr(output_part));
}

inline CommandResult run_command(std::vector<std::string> arguments) {
  const auto directory = *TemporaryDirectory::create();
  const std::filesystem::path log_file = directory->get_path() / "output";
  const auto process = *ChildProcess::start({std::move(arguments), log_file});
  return {process->wait_for_exit(kTestTimeout).value_or(-1), *read_file(log_file)};
}

// Plays on a thread of its own.
class TestPlayer {
 public:
  explicit TestPlayer(const std::string& token, std::string second_interface = {})
      : second_interface_(std::move(second_interface)),
        thread_([this, token](const std::stop_token& stop) { play(token, stop); }) {}

  // Returns true once the server has acknowledged 30 more inputs, and false after a disconnect.
  [[nodiscard]] bool wait_for_progress() const {
    const InputSequence target = acknowledged_sequence_ + 30;
    return wait_until([&] { return acknowledged_sequence_ >= target || has_disconnected(); }) &&
           !has_disconnected();
  }

  [[nodiscard]] bool is_using_websocket() const { return is_using_websocket_; }

  // `command` is a literal.
  void send_command(const char* command) { pending_command_ = command; }

  [[nodiscard]] DisconnectReason wait_for_disconnect() const {
    std::ignore = wait_until([&] { return has_disconnected(); });
    return disconnect_reason_;
  }

 private:
  [[nodiscard]] bool has_disconnected() const {
    return disconnect_reason_ != DisconnectReason::kNone;
  }

  void play(const std::string& token, const std::stop_token& stop) {
    UdpClient udp_client = *UdpClient::connect({.schema = get_test_schema().schema}, token);
    EXPECT_TRUE(udp_client.set_second_interface(second_interface_).is_ok());
    Client& client = udp_client.get_client();
    Random random(1);
    while (!stop.stop_requested() && client.get_state() != ConnectionState::kDisconnected) {
      udp_client.wait(10ms);
      const TimePoint now = udp_client.receive();
      if (client.is_input_due(now)) {
        std::ignore = client.submit_input(draw_test_input(random), now);
      }
      if (const char* const command = pending_command_.exchange(nullptr)) {
        EXPECT_TRUE(client.submit_command(to_byte_span(std::string_view(command)), now).is_ok());
      }
      udp_client.send();
      while (client.poll_event()) {
      }
      is_using_websocket_ = udp_client.is_using_websocket();
      acknowledged_sequence_ = client.get_acknowledged_sequence();
    }
    disconnect_reason_ = client.get_disconnect_reason();
  }

  std::string second_interface_;
  std::atomic<const char*> pending_command_ = nullptr;
  std::atomic<bool> is_using_websocket_ = false;
  std::atomic<InputSequence> acknowledged_sequence_ = 0;
  std::atomic<DisconnectReason> disconnect_reason_ = DisconnectReason::kNone;
  std::jthread thread_;
};

class ClusterTest : public DirectoryTest {
 protected:
  void start_cluster(LocalClusterOptions options) {
    options.executable = kTestServer;
    options.store_member_count = std::max<std::size_t>(options.store_member_count, 1);
    // These tests are not about detection, and must pass on a loaded machine.
    options.node_arguments.emplace_back("--failure-timeout-ms=1000");
    cluster = *LocalCluster::start(options);
    api.emplace(cluster->get_api_client_options());
  }

  // Call before `start_cluster` if a node is to exit while it is stalled. It then joins no
  // thread. ThreadSanitizer still reports data races.
  static void allow_abrupt_exit() {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread reads the environment yet.
    setenv("TSAN_OPTIONS", "report_thread_leaks=0:report_signal_unsafe=0", 1);
  }

  // A node must write nothing but JSON lines, so this also catches a sanitizer's report.
  void TearDown() override {
    if (!cluster) {
      return;
    }
    cluster->stop();
    for (const LocalNode& node : cluster->get_nodes()) {
      const std::string log = *read_file(node.log_file);
      for (const std::string& line : split_text(log, '\n')) {
        EXPECT_TRUE(line.empty() || Json::accept(line)) << node.name << ": " << line;
      }
      if (HasFailure()) {
        fmt::print("{}", log);
      }
    }
  }

  [[nodiscard]] const std::string& get_url(std::size_t node_index) const {
    return cluster->get_nodes().at(node_index).api_url;
  }

  [[nodiscard]] std::size_t get_node_index(const ReplicaEndpoint& replica) const {
    const auto& nodes = cluster->get_nodes();
    return std::ranges::find(nodes, replica.worker.node, &LocalNode::name) - nodes.begin();
  }

  // Repeats the request after a 503, as a backend does. Throws after any other error.
  template <class Body>
  Body call_api(std::size_t node_index, const ControlRequest& request) {
    ControlResponse response;
    std::ignore = wait_until([&] {
      response = api->call(get_url(node_index), request);
      return encode_control_response(response).status_code != 503;
    });
    if (!response.status.is_ok()) {
      throw std::runtime_error(response.status.get_message());
    }
    return std::get<Body>(response.body);
  }

  MatchSummary create_match(std::size_t node_index, const std::string& match_id) {
    MatchSpec spec = make_test_spec(match_id);
    spec.build.clear();
    return call_api<MatchStatus>(node_index, CreateMatchRequest{spec}).summary;
  }

  std::string issue_token(std::size_t node_index, const std::string& match_id,
                          const std::string& player_id) {
    return call_api<IssuedToken>(node_index, IssueTokenRequest{match_id, player_id}).token;
  }

  // Runs a command of the test server against one node's API.
  CommandResult run_api_command(std::size_t node_index, std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), kTestServer);
    arguments.insert(arguments.end(), {"--api-url", get_url(node_index), "--key-directory",
                                       cluster->get_key_directory()});
    return run_command(std::move(arguments));
  }

  [[nodiscard]] bool wait_for_log_text(std::size_t node_index, const std::string& text) const {
    return wait_until([&] {
      return read_file(cluster->get_nodes()[node_index].log_file)->find(text) != std::string::npos;
    });
  }

  std::unique_ptr<LocalCluster> cluster;
  std::optional<ApiClient> api;
  HttpClient http;
};

}  // namespace tickwire::test
