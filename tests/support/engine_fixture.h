// Clusters of the stock `tickwire` program that serve a game file.
#pragma once

#include "runtime/game/game_file.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {

inline constexpr const char* kStockProgram = TICKWIRE_BINARY_DIRECTORY "/tickwire";

class EngineTest : public ClusterTest {
 protected:
  void start_game_cluster(const std::filesystem::path& game_file, std::size_t node_count = 3) {
    schema = read_game_file(game_file)->schema;
    // These tests are not about detection, and must pass on a loaded machine.
    cluster = *LocalCluster::start(
        {.executable = kStockProgram,
         .node_count = node_count,
         .node_arguments = {"--game=" + game_file.string(), "--failure-timeout-ms=1000"}});
    api.emplace(cluster->get_api_client_options());
  }

  static MatchSpec make_spec(ParameterValues parameters = {}) {
    MatchSpec spec;
    spec.match_id = "m";
    spec.player_capacity = 4;
    spec.parameters = std::move(parameters);
    return spec;
  }

  // Creates the match "m".
  void start_match(ParameterValues parameters = {}) {
    const CreateMatchRequest request{make_spec(std::move(parameters))};
    api_node = get_node_index(call_api<MatchStatus>(0, request).summary.primary);
  }

  // Later requests go to another node.
  void kill_primary() {
    const MatchSummary summary = call_api<MatchStatus>(api_node, GetMatchRequest{"m"}).summary;
    const std::size_t primary = get_node_index(summary.primary);
    cluster->signal_node(primary, SIGKILL);
    api_node = (primary + 1) % cluster->get_nodes().size();
  }

  std::string send_command(const std::string& command) {
    const std::string command_id = std::to_string(++command_count_);
    return call_api<AppliedTick>(api_node, SendCommandRequest{"m", command, command_id}).reply;
  }

  std::string end_match() {
    call_api<AppliedTick>(api_node, EndMatchRequest{"m"});
    return wait_for_result().result;
  }

  MatchResult wait_for_result() {
    ControlResponse response;
    EXPECT_TRUE(wait_until([&] {
      response = api->call(get_url(api_node), GetResultRequest{"m"});
      return response.status.is_ok();
    }));
    return std::get<MatchResult>(response.body);
  }

  // Lets the programs that this test starts load the shared libraries.
  static void expose_libraries() {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread reads the environment yet.
    setenv("LD_LIBRARY_PATH", TICKWIRE_BINARY_DIRECTORY "/../lib", 1);
  }

  // Two clients of a shooter example score before and after a failover. `client_command` also gets
  // a schema file and a token.
  void play_shooter(const std::string& game_file, const std::vector<std::string>& client_command) {
    ASSERT_THAT(
        run_command({kStockProgram, "--game", game_file, "schema", "--output", get_path("schema")}),
        exits_with(0));
    start_game_cluster(game_file);
    start_match();
    std::map<std::string, std::unique_ptr<ChildProcess>> clients;
    for (const char* const name : {"alice", "bob"}) {
      std::vector<std::string> arguments = client_command;
      arguments.insert(arguments.end(), {get_path("schema"), issue_token(api_node, "m", name)});
      clients[name] = *ChildProcess::start({arguments, get_path(name)});
    }
    const auto read_log = [&](const std::string& name) { return *read_file(get_path(name)); };
    const auto wait_for_kill_after = [&](const char* text) {
      return wait_until([&] {
        const std::string log = read_log("alice");
        return log.find("by player", log.find(text)) != std::string::npos;
      });
    };
    ASSERT_TRUE(wait_for_kill_after("kill 2")) << read_log("alice");
    kill_primary();
    ASSERT_TRUE(wait_for_kill_after("failover to term")) << read_log("alice");
    // The result is the saved count of kills, and each client has counted the events.
    const std::string summary = fmt::format("match_ended: {}, 0 corrections", end_match());
    for (const auto& [name, client] : clients) {
      EXPECT_EQ(client->wait_for_exit(kTestTimeout), 0);
      EXPECT_THAT(read_log(name), testing::HasSubstr(summary));
    }
  }

  // Runs failover.toml of a shooter example that has been copied to the test's directory.
  void run_shooter_scenario() const {
    const CommandResult result = run_command({kStockProgram, "--game", get_path("shooter.toml"),
                                              "scenario", "run", get_path("failover.toml")});
    EXPECT_THAT(result, exits_with(0, " 0 violations"));
  }

  std::shared_ptr<const Schema> schema;
  std::size_t api_node = 0;

 private:
  int command_count_ = 0;
};

}  // namespace tickwire::test
