// Clusters that upload their logs to a real MinIO.
#include "support/cluster_fixture.h"
#include "support/minio_server.h"

namespace tickwire::test {
namespace {

class ReplayUploadTest : public ClusterTest {
 protected:
  void start_nodes(std::size_t node_count) {
    std::vector<std::string> flags = minio.get_flags();
    flags.insert(flags.end(), {"--api-drain-delay-s=0", "--drain-timeout-s=5"});
    start_cluster({.node_count = node_count, .node_arguments = flags});
  }

  // Returns the node's exit status.
  int stop_node(std::size_t node_index, int signal_number) {
    cluster->signal_node(node_index, signal_number);
    EXPECT_TRUE(wait_until([&] { return !cluster->is_node_running(node_index); }));
    return cluster->get_node_exit_status(node_index).value_or(-1);
  }

  void delete_disk(std::size_t node_index) {
    std::filesystem::remove_all(cluster->get_nodes()[node_index].data_directory);
  }

  CommandResult run_replay(const std::string& match_id) const {
    std::vector<std::string> arguments = minio.get_flags();
    arguments.insert(arguments.begin(), {kTestServer, "replay", match_id, "--json"});
    return run_command(arguments);
  }

  void expect_whole_replay(const std::string& match_id, Tick last_tick) const {
    const CommandResult result = run_replay(match_id);
    ASSERT_THAT(result, exits_with(0));
    const Json output = result.parse_json();
    EXPECT_EQ(output["is_over"], true);
    EXPECT_EQ(output["verified_tick_count"], last_tick);
    EXPECT_EQ(output["saved_tick"], last_tick);
  }

  MatchSummary wait_for_two_standbys(std::size_t node_index, std::size_t excluded_node_index) {
    MatchSummary summary;
    EXPECT_TRUE(wait_until([&] {
      summary = call_api<MatchStatus>(node_index, GetMatchRequest{"m"}).summary;
      return summary.standbys.size() == 2 &&
             get_node_index(summary.primary) != excluded_node_index &&
             std::ranges::none_of(summary.standbys, [&](const ReplicaEndpoint& standby) {
               return get_node_index(standby) == excluded_node_index;
             });
    }));
    return summary;
  }

  MinioServer minio;
};

TEST_F(ReplayUploadTest, MatchesReplayWholeAfterEveryNodeWasDrainedAndReplaced) {
  start_nodes(4);
  create_match(0, "early");
  create_match(0, "m");
  const TestPlayer player(issue_token(0, "m", "p"));
  ASSERT_TRUE(player.wait_for_progress());
  const Tick early_tick = call_api<AppliedTick>(0, EndMatchRequest{"early"}).tick;
  call_api<std::monostate>(0, AcknowledgeResultRequest{"early"});
  Tick last_tick = 0;
  for (std::size_t index = 0; index < 4; ++index) {
    if (index == 3) {
      ASSERT_TRUE(player.wait_for_progress());
      last_tick = call_api<AppliedTick>(0, EndMatchRequest{"m"}).tick;
    }
    ASSERT_EQ(stop_node(index, SIGTERM), 0);
    delete_disk(index);
    ASSERT_TRUE(cluster->restart_node(index).is_ok());
    ASSERT_TRUE(cluster->wait_until_node_ready(index).is_ok());
  }
  expect_whole_replay("early", early_tick);
  expect_whole_replay("m", last_tick);
}

TEST_F(ReplayUploadTest, MatchReplaysWholeAfterEachOfItsFirstReplicasWasDestroyed) {
  start_nodes(6);
  MatchSpec spec = make_test_spec("m");
  spec.build.clear();
  spec.tick_rate = 20;  // No object of frames is full within kTestTimeout.
  const MatchSummary first = call_api<MatchStatus>(0, CreateMatchRequest{spec}).summary;
  const std::array victims{get_node_index(first.primary), get_node_index(first.standbys.at(0)),
                           get_node_index(first.standbys.at(1))};
  std::vector<std::size_t> survivors{0, 1, 2, 3, 4, 5};
  std::erase_if(survivors, [&](std::size_t index) { return std::ranges::count(victims, index); });
  const TestPlayer player(issue_token(0, "m", "p"));
  for (const std::size_t victim : victims) {
    ASSERT_TRUE(player.wait_for_progress());
    const Tick tick =
        call_api<MatchStatus>(survivors[0], GetMatchRequest{"m"}).progress.value().saved_tick;
    stop_node(victim, SIGKILL);
    delete_disk(victim);
    wait_for_two_standbys(survivors[0], victim);
    // The change of its standbys makes the primary upload all ticks so far.
    ASSERT_TRUE(wait_until([&] {
      const CommandResult result = run_replay("m");
      return result.exit_status == 0 && result.parse_json()["verified_tick_count"] >= tick;
    }));
  }
  const Tick last_tick = call_api<AppliedTick>(survivors[0], EndMatchRequest{"m"}).tick;
  ASSERT_EQ(
      stop_node(
          get_node_index(call_api<MatchStatus>(survivors[0], GetMatchRequest{"m"}).summary.primary),
          SIGTERM),
      0);
  expect_whole_replay("m", last_tick);
}

TEST_F(ReplayUploadTest, DrainFailsWhileTheStorageRefusesAndTheNextRunUploads) {
  minio.write_credentials("wrong-secret", "aws_session_token = wrong-token");
  start_nodes(2);
  create_match(0, "m");
  const TestPlayer player(issue_token(0, "m", "p"));
  ASSERT_TRUE(wait_for_log_text(0, "replay_upload_failed"));
  ASSERT_TRUE(player.wait_for_progress());
  EXPECT_THAT(http.call({.url = get_url(0) + "/metrics"}).body,
              testing::ContainsRegex("\ntickwire_replay_pending_objects [1-9]"));
  const Tick last_tick = call_api<AppliedTick>(0, EndMatchRequest{"m"}).tick;
  call_api<std::monostate>(0, AcknowledgeResultRequest{"m"});
  stop_node(1, SIGKILL);
  EXPECT_EQ(stop_node(0, SIGTERM), 3);
  const std::string log = *read_file(cluster->get_nodes()[0].log_file);
  EXPECT_THAT(log, testing::HasSubstr("replay.bucket_url may lack logs of this node"));
  for (const char* secret : {"wrong-secret", "wrong-token", MinioServer::kAccessKeyId}) {
    EXPECT_THAT(log, testing::Not(testing::HasSubstr(secret)));
  }

  minio.write_credentials(MinioServer::kSecretAccessKey);
  ASSERT_TRUE(cluster->restart_node(0).is_ok());
  ASSERT_TRUE(cluster->wait_until_node_ready(0).is_ok());
  EXPECT_EQ(stop_node(0, SIGTERM), 0);
  expect_whole_replay("m", last_tick);
}

}  // namespace
}  // namespace tickwire::test
