// The commands that run and operate nodes, as a user types them.
#include "local_cluster/local_postgres.h"
#include "local_cluster/port_reservation.h"
#include "runtime/sql/store_client.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

class CommandLineTest : public ClusterTest {
 protected:
  // Returns the event `node_started` of a node, and the first line of any other command.
  Json start_in_background(std::vector<std::string> arguments) {
    const std::string marker = arguments.front() == "node" ? "\"node_started\"" : "{";
    std::filesystem::remove(get_path("output"));
    arguments.insert(arguments.begin(), kTestServer);
    process = *ChildProcess::start({std::move(arguments), get_path("output")});
    Json line;
    EXPECT_TRUE(wait_until([&] {
      for (const std::string& text : split_text(*read_file(get_path("output")), '\n')) {
        if (text.find(marker) != std::string::npos && Json::accept(text)) {
          line = Json::parse(text);
          return true;
        }
      }
      return false;
    }));
    return line;
  }

  [[nodiscard]] std::vector<std::string> get_standalone_arguments() const {
    return {"node",
            "--standalone",
            kLowSpaceLimit,
            "--data-directory",
            get_path("data"),
            "--api-bind=127.0.0.1:0",
            "--client-bind=127.0.0.1:0",
            "--peer-bind=127.0.0.1:0"};
  }

  // `started` is the node's event `node_started`.
  static ControlResponse call_node(const Json& started, const ControlRequest& request) {
    ApiClient client(
        {.credentials = *load_api_credentials(started["key_directory"]), .timeout = kTestTimeout});
    return client.call("http://" + started["api_address"].get<std::string>(), request);
  }

  // Runs a line of words that contain no space.
  static CommandResult run_line(const std::string& line,
                                const std::vector<std::string>& more = {}) {
    std::vector<std::string> arguments = split_text(line, ' ');
    arguments.insert(arguments.begin(), kTestServer);
    arguments.insert(arguments.end(), more.begin(), more.end());
    return run_command(std::move(arguments));
  }

  std::unique_ptr<ChildProcess> process;
};

TEST_F(CommandLineTest, ClusterUpLeavesNothingRunningAfterCtrlCOrAKill) {
  for (const int signal_number : {SIGINT, SIGKILL}) {
    const Json description =
        start_in_background({"cluster", "up", "--nodes=2", "--store-members=1", "--json"});
    const StoreOptions store{.url = description["store_url"],
                             .requires_synchronous_standby = false};
    EXPECT_TRUE(execute_store_request(store, StoreGetState{}).is_ok());
    std::vector<std::string> urls;
    for (const Json& node : description["nodes"]) {
      urls.push_back(node["api_url"].get<std::string>() + "/readyz");
    }
    for (const std::string& url : urls) {
      EXPECT_EQ(http.call({.url = url}).status_code, 200) << url;
    }

    process->send_signal(signal_number);
    EXPECT_EQ(process->wait_for_exit(kTestTimeout), signal_number == SIGINT ? 0 : 128 + SIGKILL);
    for (const std::string& url : urls) {
      EXPECT_TRUE(wait_until([&] { return !http.call({.url = url}).was_sent; })) << url;
    }
    EXPECT_TRUE(wait_until([&] { return !execute_store_request(store, StoreGetState{}).is_ok(); }));
    const std::string directory = description["directory"];
    EXPECT_EQ(std::filesystem::remove_all(directory) > 0, signal_number == SIGKILL);
  }
}

TEST_F(CommandLineTest, StandaloneNodeHostsAMatchFromCreationToResult) {
  const Json started = start_in_background(get_standalone_arguments());
  const std::vector<std::string> connection{
      "--api-url=http://" + started["api_address"].get<std::string>(), "--key-directory",
      started["key_directory"]};
  const auto run = [&](const std::string& line) { return run_line(line, connection); };
  ASSERT_TRUE(wait_until(
      [&] { return run("match create m --players 2 --set ball_count=3").exit_status == 0; }));
  EXPECT_THAT(run("match create n --set balls=3"), exits_with(2, "balls"));
  EXPECT_THAT(run("status n"), exits_with(1, "n"));

  const TestPlayer player(split_text(run("match token m p").output, '\n')[0]);
  ASSERT_TRUE(player.wait_for_progress());
  EXPECT_EQ(run("status m --json").parse_json()["progress"]["player_count"], 1);
  EXPECT_THAT(run("status"), exits_with(0, "matches: 1 "));
  EXPECT_THAT(run("match list"), exits_with(0, "running"));
  EXPECT_THAT(run("match command m emit"), exits_with(0, "applied at tick"));
  EXPECT_THAT(run("match kick m p"), exits_with(0));
  EXPECT_THAT(run("match end m"), exits_with(0));
  ASSERT_TRUE(wait_until([&] { return run("match result m").exit_status == 0; }));
  EXPECT_THAT(run("match result m"), exits_with(0, "joins=1 "));
  EXPECT_FALSE(run("match events m --json").parse_json()["events"].empty());
  EXPECT_THAT(run("match acknowledge m"), exits_with(0));

  process->send_signal(SIGTERM);
  EXPECT_EQ(process->wait_for_exit(kTestTimeout), 0);
  EXPECT_THAT(*read_file(get_path("output")), HasSubstr("no failover"));
}

TEST_F(CommandLineTest, RestartedStandaloneNodeKnowsEveryResultFromItsFirstAnswer) {
  constexpr int kMatchCount = 60;
  Json started = start_in_background(get_standalone_arguments());
  for (int index = 0; index < kMatchCount; ++index) {
    const std::string match_id = fmt::format("m{}", index);
    ASSERT_TRUE(call_node(started, CreateMatchRequest{{.match_id = match_id, .player_capacity = 1}})
                    .status.is_ok());
    ASSERT_TRUE(call_node(started, EndMatchRequest{match_id}).status.is_ok());
  }
  ASSERT_TRUE(
      call_node(started, GetResultRequest{fmt::format("m{}", kMatchCount - 1)}).status.is_ok());
  process->send_signal(SIGTERM);
  ASSERT_EQ(process->wait_for_exit(kTestTimeout), 0);

  started = start_in_background(get_standalone_arguments());

  const ControlResponse response = call_node(started, ListMatchesRequest{.limit = 1000});
  EXPECT_EQ(std::get<MatchPage>(response.body).matches.size(), kMatchCount);
}

// At kMinTickRate, tick 1 is due 50 to 100 ms after the creation.
TEST_F(CommandLineTest, MatchIsRecoveredAfterAStopBeforeItsFirstTick) {
  Json started = start_in_background(get_standalone_arguments());
  MatchSpec spec{.match_id = "m", .player_capacity = 1};
  spec.tick_rate = kMinTickRate;
  ASSERT_EQ(call_node(started, CreateMatchRequest{spec}).status.get_message(), "");
  process->send_signal(SIGINT);
  ASSERT_EQ(process->wait_for_exit(kTestTimeout), 0);

  started = start_in_background(get_standalone_arguments());

  const ControlResponse response = call_node(started, GetResultRequest{"m"});
  ASSERT_EQ(response.status.get_message(), "");
  EXPECT_EQ(std::get<MatchResult>(response.body).phase, MatchPhase::kAborted);
}

TEST_F(CommandLineTest, KilledStandaloneNodeDoesNotOfferAnAcknowledgedResultAgain) {
  Json started = start_in_background(get_standalone_arguments());
  ASSERT_TRUE(call_node(started, CreateMatchRequest{{.match_id = "m", .player_capacity = 1}})
                  .status.is_ok());
  ASSERT_TRUE(call_node(started, EndMatchRequest{"m"}).status.is_ok());
  ASSERT_TRUE(call_node(started, GetResultRequest{"m"}).status.is_ok());
  ASSERT_TRUE(call_node(started, AcknowledgeResultRequest{"m"}).status.is_ok());
  process->send_signal(SIGKILL);
  ASSERT_EQ(process->wait_for_exit(kTestTimeout), 128 + SIGKILL);

  started = start_in_background(get_standalone_arguments());

  EXPECT_EQ(call_node(started, GetResultRequest{"m"}).status.get_code(), StatusCode::kNotFound);
}

TEST_F(CommandLineTest, StandaloneNodeThatRestartsOnAFullDiskServesItsResults) {
  const std::unique_ptr<FaultFile> faults = *FaultFile::open(get_path("faults"));
  std::vector<std::string> arguments = get_standalone_arguments();
  arguments.insert(arguments.end(),
                   {"--enable-fault-injection", "--fault-file", get_path("faults")});
  Json started = start_in_background(arguments);
  for (const char* const match_id : {"running", "m"}) {
    ASSERT_TRUE(call_node(started, CreateMatchRequest{{.match_id = match_id, .player_capacity = 1}})
                    .status.is_ok());
  }
  ASSERT_TRUE(call_node(started, EndMatchRequest{"m"}).status.is_ok());
  ASSERT_TRUE(call_node(started, GetResultRequest{"m"}).status.is_ok());
  process->send_signal(SIGTERM);
  ASSERT_EQ(process->wait_for_exit(kTestTimeout), 0);

  faults->store({.is_disk_full = true});
  started = start_in_background(arguments);

  ASSERT_FALSE(started.is_null());
  EXPECT_TRUE(wait_until([&] { return call_node(started, GetResultRequest{"m"}).status.is_ok(); }));
}

TEST_F(CommandLineTest, SecondNodeIsRefusedTheDataDirectoryAndThePortOfTheFirst) {
  const std::string api_address = start_in_background(get_standalone_arguments())["api_address"];
  std::vector<std::string> arguments = get_standalone_arguments();
  arguments.insert(arguments.begin(), kTestServer);
  EXPECT_THAT(run_command(arguments), exits_with(1, "another node uses the data_directory"));

  arguments.insert(arguments.end(),
                   {"--data-directory", get_path("other"), "--api-bind", api_address});
  EXPECT_THAT(run_command(arguments), exits_with(1, api_address + ": Address already in use"));
}

TEST_F(CommandLineTest, InvalidSchemaIsRefusedAtTheStart) {
  for (const std::string command : {"node", "doctor"}) {
    EXPECT_THAT(run_command({"env", "TEST_SERVER_HAS_INVALID_SCHEMA=1", kTestServer, command,
                             "--standalone", "--data-directory", get_path("data")}),
                exits_with(2, R"(the schema is invalid: type "ball", field "x": precision (-1))"));
  }
  EXPECT_FALSE(std::filesystem::exists(get_path("data")));
}

TEST_F(CommandLineTest, BadInputExitsWith2AndNamesTheCause) {
  EXPECT_THAT(run_command({kTestServer}), exits_with(2, "Subcommands:"));
  EXPECT_THAT(run_line("keys"), exits_with(2, "generate"));
  EXPECT_THAT(run_line("node --standalone --thread=2"), exits_with(2, "--thread=2"));
  EXPECT_THAT(run_line("node --standalone --threads=-1"), exits_with(2, "--threads must be"));
  EXPECT_THAT(run_line("node --standalone --fault-file=f"),
              exits_with(2, "--enable-fault-injection"));
  EXPECT_THAT(run_line("node --config", {write_file("node.toml", "\ntreads = 1")}),
              exits_with(2, "node.toml:2: unknown key \"treads\""));
  EXPECT_THAT(run_line("cluster up --nodes=0"), exits_with(2, "--nodes"));
  EXPECT_THAT(run_line("match create m --set x"), exits_with(2, "NAME=VALUE"));
  EXPECT_THAT(run_line("status --key-directory", {get_path()}), exits_with(2, "has no credential"));
  EXPECT_THAT(run_command({"env", "-C", get_path(), kTestServer, "status"}),
              exits_with(2, "start `node --standalone` in this directory"));
  EXPECT_THAT(run_line("keys list", {get_path()}), exits_with(2, "keys generate"));
}

TEST_F(CommandLineTest, StatusShowsAWorkerThatDoesNotAnswer) {
  start_cluster({.node_count = 2, .threads_per_node = 2});
  cluster->signal_node(1, SIGSTOP);

  EXPECT_TRUE(wait_until([&] {
    return run_api_command(0, {"status"}).output.find("workers: 4 (2 ready, 2 unreachable)") !=
           std::string::npos;
  }));
  EXPECT_EQ(run_api_command(0, {"status", "--json"}).parse_json()["workers"][3]["health"], nullptr);
}

TEST_F(CommandLineTest, DoctorPassesOnALocalClusterAndFailsWithoutItsStore) {
  start_cluster({.node_count = 1});
  const std::vector<std::string> settings{"--store-url",
                                          cluster->get_store_url(),
                                          "--store-require-synchronous-standby=false",
                                          "--key-directory",
                                          cluster->get_key_directory(),
                                          "--data-directory",
                                          get_path("not/created"),
                                          kLowSpaceLimit};
  const CommandResult healthy = run_line("doctor --json", settings);
  ASSERT_THAT(healthy, exits_with(0));
  std::map<std::string, std::string> severities;
  const Json report = healthy.parse_json();
  for (const Json& finding : report["checks"]) {
    severities[finding["check"]] = finding["severity"];
  }
  for (const char* check : {"store", "store_replication", "store_connections", "keys"}) {
    EXPECT_EQ(severities[check], "ok") << check;
  }
  EXPECT_EQ(severities["cluster_layout"], "warning");
  EXPECT_TRUE(severities.contains("udp_gso") && severities.contains("fsync_latency"));
  EXPECT_FALSE(std::filesystem::exists(get_path("not")));

  cluster->signal_store_member(0, SIGKILL);
  EXPECT_THAT(run_line("doctor", settings), exits_with(1, "the store at 127.0.0.1:"));
}

TEST_F(CommandLineTest, DoctorChecksTheBindAddresses) {
  start_cluster({.node_count = 1});
  const std::vector<std::string> settings{"--store-url",
                                          cluster->get_store_url(),
                                          "--store-require-synchronous-standby=false",
                                          "--key-directory",
                                          cluster->get_key_directory(),
                                          "--data-directory",
                                          get_path(),
                                          kLowSpaceLimit};

  EXPECT_THAT(run_line("doctor --peer-bind=203.0.113.10:7500", settings),
              exits_with(1, "peer.bind is 203.0.113.10:7500, but must be an address of this"));
  EXPECT_THAT(
      run_line("doctor --client-bind=0.0.0.0:7000 --client-advertise=203.0.113.10:7000", settings),
      exits_with(0, "nodes on other machines cannot reach this one"));
}

TEST_F(CommandLineTest, DoctorRefusesAStoreThatIsEmptyUnreplicatedOrOfAnotherCluster) {
  const auto postgres = *LocalPostgres::start({.directory = get_path()});
  ASSERT_THAT(run_line("keys generate", {get_path("keys")}), exits_with(0));
  const std::vector<std::string> settings{"--store-url",    postgres->get_url(), "--key-directory",
                                          get_path("keys"), "--data-directory",  get_path(),
                                          kLowSpaceLimit};
  const std::string doctor = "doctor --store-require-synchronous-standby=false";

  EXPECT_THAT(run_line(doctor, settings), exits_with(1, "tickwire store init"));
  ASSERT_TRUE(initialize_store({.url = postgres->get_url(), .requires_synchronous_standby = false})
                  .is_ok());
  EXPECT_THAT(run_line(doctor, settings), exits_with(0));
  EXPECT_THAT(run_line("doctor", settings), exits_with(1, "synchronous_standby_names is empty"));
  EXPECT_THAT(run_line(doctor + " --store-cluster-name=other-name", settings),
              exits_with(1, "other-name"));
}

TEST_F(CommandLineTest, DoctorChecksAUidAndRefusesAnUnknownUser) {
  ASSERT_THAT(run_line("keys generate", {get_path("keys")}), exits_with(0));
  const std::vector<std::string> settings{"--key-directory", get_path("keys"), "--data-directory",
                                          get_path()};

  EXPECT_THAT(run_line("doctor --standalone --user=no-such-user", settings),
              exits_with(1, "neither an account nor a uid"));
  // Only root can check another user's access.
  EXPECT_THAT(run_line("doctor --standalone --user=54321", settings),
              geteuid() == 0 ? exits_with(1, "as the user 54321") : exits_with(0));
}

TEST_F(CommandLineTest, EtcdFlagNamesTheUpgradeStep) {
  EXPECT_THAT(run_line("node --etcd-endpoints=http://127.0.0.1:1"),
              exits_with(2, "`tickwire migrate`"));
}

}  // namespace
}  // namespace tickwire::test
