// Real nodes, PostgreSQL, sockets and disks. These tests assert safety and no timing, so that they
// hold under the sanitizers on a loaded machine.
#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "arena/bot.h"
#include "arena/game.h"
#include "local_cluster/child_process.h"
#include "local_cluster/local_cluster.h"
#include "runtime/system/temporary_directory.h"
#include "scenario/check/history_check.h"
#include "scenario/runner/external_runner.h"
#include "scenario/runner/process_runner.h"
#include "support/private_network.h"
#include "support/test_game.h"

namespace tickwire {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kSmallScenario = R"(
warmup_s = 0
duration_s = 9
match = { player_count = 4, tick_rate = 30, relevance_radius_m = 24 }
world = { size_m = 64, projectile_count = 12, bouncing_count = 4, steered_count = 2, pickup_count = 6 }
players = { frame_rate = 60 }
)";
constexpr std::string_view kStormsAndKill = R"(
[[fault]]
at_s = 0.98
action = "event_storm"
count = 20
repeat_every_s = 1
[[fault]]
at_s = 5
action = "kill"
)";
constexpr const char* kExecutable = TICKWIRE_BINARY_DIRECTORY "/tickwire";
// A sanitized node can be descheduled for longer than the default of 100 ms.
constexpr const char* kFailureTimeoutArgument = "--failure-timeout-ms=500";

class ScenarioRunTest : public testing::Test {
 protected:
  Scenario parse_small_scenario(std::string_view faults,
                                const std::vector<std::string>& overrides = {}) {
    return *parse_scenario(std::string(kSmallScenario).append(faults), "small.toml",
                           application.game.parameters, overrides);
  }

  CheckedRun run_on_processes(const Scenario& scenario,
                              ClientNetwork network = ClientNetwork::kLoopback) {
    return *run_scenario_on_processes(scenario, application,
                                      {.node_executable = kExecutable,
                                       .node_arguments = {kFailureTimeoutArgument},
                                       .client_network = network});
  }

  static void expect_safe_failover(const RunRecord& record, const CheckResult& result) {
    EXPECT_THAT(result.failures, IsEmpty());
    EXPECT_THAT(result.violation_counts, Each(0));
    EXPECT_GT(result.checked.inputs, 100);
    EXPECT_GT(result.checked.events, 20);
    EXPECT_GT(result.checked.snapshots, 100);
    EXPECT_EQ(result.get_view_completeness(), 1);
    EXPECT_THAT(record.director.matches_aborted, IsEmpty());
    EXPECT_THAT(record.director.clients_disconnected, IsEmpty());
    EXPECT_GE(record.director.primary_change_count, 1);
    EXPECT_GE(record.players.by_link.at("default").failover_gap_ms.get_count(), 1);
  }

  // Returns the exit status and the output of the tickwire command.
  std::pair<int, std::string> run_command(std::vector<std::string> arguments) {
    const std::filesystem::path log_file = directory->get_path() / "output";
    std::filesystem::remove(log_file);
    arguments.insert(arguments.begin(), kExecutable);
    const auto child = *ChildProcess::start({.arguments = arguments, .log_file = log_file});
    const int exit_status = child->wait_for_exit(300s).value_or(-1);
    return {exit_status, *read_file(log_file)};
  }

  Application application{.game = arena::make_game_definition(), .create_bot = arena::create_bot};
  std::unique_ptr<TemporaryDirectory> directory = *TemporaryDirectory::create();
};

TEST_F(ScenarioRunTest, PlayContinuesWithACleanHistoryAfterThePrimaryIsKilled) {
  const CheckedRun run = run_on_processes(parse_small_scenario(kStormsAndKill));

  expect_safe_failover(run.record, run.check_result);
  for (const ClientHistory& client : run.record.players.matches.at("match-0").history.clients) {
    EXPECT_TRUE(client.expects_all_inputs);
    EXPECT_EQ(client.get_acknowledged_sequence(), client.replicated_sequence);
    EXPECT_EQ(client.expects_events_through_tick, ClientHistory::kAllTicks);
  }
}

TEST_F(ScenarioRunTest, PlayContinuesOverVethLinksAfterThePrimaryIsKilled) {
  if (const Status status = test::check_veth_support(); !status.is_ok()) {
    GTEST_SKIP() << status.get_message();
  }
  const CheckedRun run =
      run_on_processes(parse_small_scenario(kStormsAndKill), ClientNetwork::kVeth);

  expect_safe_failover(run.record, run.check_result);
}

TEST_F(ScenarioRunTest, PlayContinuesOverAfXdpAfterThePrimaryIsKilledAndRestarts) {
  if (const Status status = test::check_af_xdp_support(); !status.is_ok()) {
    GTEST_SKIP() << status.get_message();
  }
  const CheckedRun run =
      run_on_processes(parse_small_scenario(kStormsAndKill, {"fault.1.duration_s=1"}),
                       ClientNetwork::kVethWithAfXdp);

  expect_safe_failover(run.record, run.check_result);
}

TEST_F(ScenarioRunTest, PrimaryThatReturnsWithAnOldDiskChangesNoAnswer) {
  const CheckedRun run = run_on_processes(
      parse_small_scenario(kStormsAndKill, {"fault.1.action=kill_stale", "fault.1.duration_s=1"}));

  expect_safe_failover(run.record, run.check_result);
}

TEST_F(ScenarioRunTest, HtmlOptionWritesThePlotsAndTheFaultsOfTheRun) {
  const std::string scenario_file = directory->get_path() / "small.toml";
  const std::string page_file = directory->get_path() / "report.html";
  ASSERT_TRUE(
      write_file(scenario_file, std::string(kSmallScenario).append(kStormsAndKill)).is_ok());
  const auto [exit_status, output] =
      run_command({"scenario", "sim", scenario_file, "--html", page_file});

  ASSERT_EQ(exit_status, 0) << output;
  EXPECT_THAT(*read_file(page_file),
              AllOf(HasSubstr(R"(<span class="passed">)"), HasSubstr("<title>p99 from 8 s: "),
                    HasSubstr("<title>downlink from 8 s: "), HasSubstr("<li>5.00 s, kill: node-"),
                    HasSubstr("<th>failover_gap_ms</th>"), testing::EndsWith("</html>\n")));
  EXPECT_THAT(run_command({"scenario", "sim", scenario_file, "--html", page_file + "/page.html"}),
              testing::Pair(2, HasSubstr("--html is")));
}

TEST_F(ScenarioRunTest, ShardsOfBotsSurviveAnExternalKillAndMergeIntoOneCheck) {
  const Scenario scenario = parse_small_scenario(kStormsAndKill, {"match.count=2"});
  const std::unique_ptr<LocalCluster> cluster =
      *LocalCluster::start({.executable = kExecutable,
                            .enable_fault_injection = true,
                            .node_arguments = {kFailureTimeoutArgument}});
  ExternalRunOptions options;
  options.api = cluster->get_api_client_options();
  options.bind_address = Address::from_ipv4(0x7f000001, 0);
  HistoryCheckOptions check;
  for (const LocalNode& node : cluster->get_nodes()) {
    options.api_urls.push_back(node.api_url);
    check.journals.push_back({node.journal_directory, node.machine});
  }
  std::atomic<bool> has_printed_change = false;
  options.observer.print_progress = [&](std::string_view line) {
    if (line.find("primary changes 1") != std::string_view::npos) {
      has_printed_change = true;
    }
  };
  std::vector<std::future<Result<RunRecord>>> shards;
  for (std::size_t index = 0; index < 2; ++index) {
    options.director.shard_index = index;
    options.director.shard_count = 2;
    shards.push_back(std::async(std::launch::async, [&, options] {
      return run_scenario_on_external_cluster(scenario, application, options);
    }));
  }
  shards[0].wait_for(5s);
  const ControlResponse listing =
      ApiClient(options.api).call(options.api_urls[0], ListMatchesRequest{});
  const std::string primary = std::get<MatchPage>(listing.body).matches.at(0).primary.worker.node;
  const std::vector<LocalNode>& nodes = cluster->get_nodes();
  cluster->signal_node(std::ranges::find(nodes, primary, &LocalNode::name) - nodes.begin(),
                       SIGKILL);
  for (std::future<Result<RunRecord>>& shard : shards) {
    check.inputs.push_back(directory->get_path() / std::to_string(check.inputs.size()));
    ASSERT_TRUE(prepare_run_directory(check.inputs.back()).is_ok());
    ASSERT_TRUE(write_run_directory(check.inputs.back(), scenario, *shard.get()).is_ok());
  }
  cluster->stop();

  const RunFile merged = *check_histories(application.game, check);
  expect_safe_failover(merged.record, *merged.check_result);
  EXPECT_TRUE(has_printed_change);
  EXPECT_EQ(merged.record.players.matches.size(), 2);
  EXPECT_GT(to_seconds(merged.record.players.by_link.at("default").excluded_time), 1);
}

TEST_F(ScenarioRunTest, BotsReportDivergedStandbysOfAnExternalCluster) {
  Application test_application{test::make_test_game(), test::create_test_bot};
  const Scenario scenario = *parse_scenario("warmup_s = 0\nduration_s = 1\nmatch.player_count = 1",
                                            "small.toml", test_application.game.parameters);
  setenv("TEST_SERVER_DIVERGES", "1", 1);  // NOLINT(concurrency-mt-unsafe)
  const std::unique_ptr<LocalCluster> cluster =
      *LocalCluster::start({.executable = TICKWIRE_BINARY_DIRECTORY "/test_server_1",
                            .node_arguments = {kFailureTimeoutArgument}});
  unsetenv("TEST_SERVER_DIVERGES");  // NOLINT(concurrency-mt-unsafe)
  ExternalRunOptions options;
  options.api = cluster->get_api_client_options();
  options.bind_address = Address::from_ipv4(0x7f000001, 0);
  for (const LocalNode& node : cluster->get_nodes()) {
    options.api_urls.push_back(node.api_url);
  }
  EXPECT_THAT(
      run_scenario_on_external_cluster(scenario, test_application, options)->director.failures,
      testing::Contains(HasSubstr("standbys diverged on node")));
}

TEST_F(ScenarioRunTest, ExitStatusDistinguishesBadInputFromAFailedCheck) {
  const std::string file = directory->get_path() / "small.toml";
  ASSERT_TRUE(write_private_file(file, kSmallScenario).is_ok());
  const auto run_with = [&](const std::string& flag) {
    return run_command({"scenario", "run", file, "--set=duration_s=1", flag});
  };

  EXPECT_THAT(run_with("--set=match.cuont=1"), testing::Pair(2, HasSubstr("match.cuont")));
  EXPECT_THAT(run_with("--set=fault.action=power_loss"), testing::Pair(2, HasSubstr("sim")));
  EXPECT_THAT(run_with("--set=cluster.node_count=1"), testing::Pair(2, HasSubstr("two or more")));
  EXPECT_THAT(run_with("--set=fault.at_s=2").second, HasSubstr("never starts"));
  EXPECT_THAT(run_with("--report=/nonexistent/a.json"), testing::Pair(2, HasSubstr("--report")));
  EXPECT_THAT(run_with("--set=expect.matches_aborted.min=9"),
              testing::Pair(1, HasSubstr("below the minimum of 9")));
}

}  // namespace
}  // namespace tickwire
