// The procedures of docs/deployment.md, under live matches.
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

class OperationsTest : public ClusterTest {
 protected:
  Json get_node_status(std::size_t node_index) {
    const Result<Json> status =
        decode_json_reply(api->call_node(get_url(node_index), "GET", "/v1/node"));
    return status.is_ok() ? *status : Json::object();
  }

  Json run_keys_command(const std::string& name, const std::vector<std::string>& arguments = {}) {
    std::vector<std::string> command{kTestServer, "keys", name, "--json",
                                     cluster->get_key_directory()};
    command.insert(command.end(), arguments.begin(), arguments.end());
    return run_command(command).parse_json();
  }

  // Reloads one node at a time, so that `player` plays on nodes whose keys differ.
  void reload_keys(const Json& expected, const TestPlayer& player) {
    for (std::size_t index = 0; index < cluster->get_nodes().size(); ++index) {
      cluster->signal_node(index, SIGHUP);
      ASSERT_TRUE(wait_until([&] {
        Json status = get_node_status(index);
        return status["key_ids"] == expected["key_ids"] &&
               status["current_key_id"] == expected["current_key_id"];
      }));
      ASSERT_TRUE(player.wait_for_progress());
    }
  }

  [[nodiscard]] bool wait_for_exit(std::size_t node_index) const {
    return wait_until([&] { return !cluster->is_node_running(node_index); }) &&
           wait_for_log_text(node_index, R"("event":"node_stopped")");
  }
};

TEST_F(OperationsTest, SigtermMovesTheMatchAndThenExits) {
  start_cluster({.node_count = 4, .threads_per_node = 2});
  const std::size_t primary = get_node_index(create_match(0, "m").primary);
  const TestPlayer player(issue_token(0, "m", "p"));
  ASSERT_TRUE(player.wait_for_progress());

  cluster->signal_node(primary, SIGTERM);
  ASSERT_TRUE(wait_for_exit(primary));

  EXPECT_TRUE(player.wait_for_progress());
  const MatchSummary match = call_api<MatchStatus>((primary + 1) % 4, GetMatchRequest{"m"}).summary;
  EXPECT_NE(get_node_index(match.primary), primary);
}

TEST_F(OperationsTest, NodeWithAStalledWorkerFailsItsHealthCheckAndExitsByItself) {
  allow_abrupt_exit();
  start_cluster({.node_count = 3,
                 .enable_fault_injection = true,
                 .node_arguments = {"--drain-timeout-s=3600"}});
  const std::size_t primary = get_node_index(create_match(0, "m").primary);
  EXPECT_EQ(http.call({.url = get_url(primary) + "/healthz"}).status_code, 200);

  cluster->set_node_conditions(primary, {.extra_tick_cost = 1h});
  // The API does not depend on the stalled worker.
  EXPECT_TRUE(wait_until(
      [&] { return call_api<MatchStatus>(primary, GetMatchRequest{"m"}).summary.term == 2; }));
  EXPECT_TRUE(wait_until(
      [&] { return http.call({.url = get_url(primary) + "/healthz"}).status_code == 503; }));
  EXPECT_TRUE(wait_for_log_text(primary, "worker_stalled"));
  EXPECT_TRUE(wait_until([&] { return !cluster->is_node_running(primary); }));
}

TEST_F(OperationsTest, InputThatBlocksForeverEvictsItsPlayer) {
  start_cluster({.node_count = 3});
  const std::size_t primary = get_node_index(create_match(0, "m").primary);
  const TestPlayer other_player(issue_token(0, "m", "bystander"));
  TestPlayer faulty_player(issue_token(0, "m", "culprit"));
  ASSERT_TRUE(faulty_player.wait_for_progress());

  faulty_player.send_command("block");
  EXPECT_EQ(faulty_player.wait_for_disconnect(), DisconnectReason::kCrashedGame);
  EXPECT_TRUE(other_player.wait_for_progress());
  cluster->signal_node(primary, SIGKILL);
  EXPECT_EQ(call_api<MatchStatus>((primary + 1) % 3, GetMatchRequest{"m"}).summary.term, 2U);
}

TEST_F(OperationsTest, BackendCommandThatLoopsForeverAbortsNoMatch) {
  start_cluster({.node_count = 3});
  const std::size_t primary = get_node_index(create_match(0, "looping").primary);
  create_match(0, "other");
  const TestPlayer player(issue_token(0, "looping", "player"));
  const TestPlayer other_player(issue_token(0, "other", "bystander"));
  ASSERT_TRUE(player.wait_for_progress());

  EXPECT_FALSE(
      api->call(get_url((primary + 1) % 3), SendCommandRequest{"looping", "loop"}).status.is_ok());
  EXPECT_TRUE(wait_for_log_text(primary, "did not return within 1000 ms"));
  EXPECT_TRUE(player.wait_for_progress());
  EXPECT_TRUE(other_player.wait_for_progress());
}

TEST_F(OperationsTest, TickThatLoopsForeverAbortsOnlyItsMatch) {
  start_cluster({.node_count = 3});
  create_match(0, "loops-in-step");
  create_match(0, "other");
  const TestPlayer player(issue_token(0, "loops-in-step", "player"));
  const TestPlayer other_player(issue_token(0, "other", "bystander"));

  EXPECT_EQ(player.wait_for_disconnect(), DisconnectReason::kMatchAborted);
  EXPECT_TRUE(other_player.wait_for_progress());
  EXPECT_EQ(call_api<MatchStatus>(0, GetMatchRequest{"other"}).summary.term, 1U);
}

TEST_F(OperationsTest, NodeReturnsTheMemoryOfEndedMatches) {
#ifndef NDEBUG  // The sanitizer presets.
  GTEST_SKIP() << "the sanitizer replaces the allocator";
#endif
  constexpr int kMatchCount = 60;
  start_cluster({.node_count = 3});
  const auto get_resident_bytes = [&] { return cluster->get_node_usage().resident_bytes; };
  const std::uint64_t idle_bytes = get_resident_bytes();
  for (int index = 0; index < kMatchCount; ++index) {
    create_match(0, std::to_string(index));
  }
  const std::uint64_t peak_bytes = get_resident_bytes();

  // The last match keeps the top of each heap in use.
  for (int index = 0; index < kMatchCount - 1; ++index) {
    call_api<AppliedTick>(0, EndMatchRequest{std::to_string(index)});
  }
  EXPECT_TRUE(wait_until([&] { return get_resident_bytes() < (idle_bytes + peak_bytes) / 2; }))
      << "idle_bytes=" << idle_bytes << " peak_bytes=" << peak_bytes
      << " resident_bytes=" << get_resident_bytes();
}

TEST_F(OperationsTest, KeyRotatesWhileAPlayerPlaysAndFailsOver) {
  start_cluster({.node_count = 3});
  create_match(0, "m");
  const std::string unused_token = issue_token(0, "m", "late");
  const TestPlayer old_player(issue_token(0, "m", "old"));
  ASSERT_TRUE(old_player.wait_for_progress());

  const Json added = run_keys_command("add");
  const Json& old_id = added["current_key_id"];
  const Json& new_id = added["key_ids"][added["key_ids"][0] == old_id ? 1 : 0];
  reload_keys(added, old_player);
  reload_keys(run_keys_command("activate", {new_id.dump()}), old_player);
  const TestPlayer new_player(issue_token(0, "m", "new"));
  ASSERT_TRUE(new_player.wait_for_progress());
  reload_keys(run_keys_command("remove", {old_id.dump()}), new_player);

  EXPECT_EQ(TestPlayer(unused_token).wait_for_disconnect(), DisconnectReason::kInvalidToken);
  cluster->signal_node(
      get_node_index(call_api<MatchStatus>(0, GetMatchRequest{"m"}).summary.primary), SIGKILL);
  EXPECT_TRUE(new_player.wait_for_progress());
}

TEST_F(OperationsTest, NodeWithOtherClusterKeysLogsThemAndIsNotReady) {
  start_cluster({.node_count = 3});
  const auto is_ready = [&] {
    return http.call({.url = get_url(0) + "/readyz"}).status_code == 200;
  };
  const std::filesystem::path key_file = cluster->get_key_directory() / "cluster.keys";
  const std::string keys = *read_file(key_file);
  SeededEntropy entropy(1);
  ASSERT_TRUE(write_private_file(key_file, Keyring::generate(entropy).format()).is_ok());
  cluster->signal_node(0, SIGHUP);
  ASSERT_TRUE(wait_for_log_text(0, "cluster_key_mismatch"));
  EXPECT_TRUE(wait_until([&] { return !is_ready(); }));

  ASSERT_TRUE(write_private_file(key_file, keys).is_ok());
  cluster->signal_node(0, SIGHUP);
  EXPECT_TRUE(wait_until(is_ready));
}

TEST_F(OperationsTest, CredentialRotatesWithOverlapAndABrokenFileChangesNothing) {
  start_cluster({.node_count = 1});
  const auto is_old_credential_accepted = [&] { return !get_node_status(0).empty(); };
  run_keys_command("add-credential", {"admin"});
  EXPECT_THAT(run_api_command(0, {"status"}), exits_with(1, "admin.credentials"));
  cluster->signal_node(0, SIGHUP);
  ASSERT_TRUE(wait_for_log_text(0, "secrets_reloaded"));
  EXPECT_THAT(run_api_command(0, {"status"}), exits_with(0));

  run_keys_command("retire-credentials", {"admin"});
  const std::filesystem::path key_file = cluster->get_key_directory() / "cluster.keys";
  const std::string keys = *read_file(key_file);
  ASSERT_TRUE(write_private_file(key_file, "broken").is_ok());
  cluster->signal_node(0, SIGHUP);
  ASSERT_TRUE(wait_for_log_text(0, "reload_failed"));
  EXPECT_TRUE(is_old_credential_accepted());

  ASSERT_TRUE(write_private_file(key_file, keys).is_ok());
  cluster->signal_node(0, SIGHUP);
  EXPECT_TRUE(wait_until([&] { return !is_old_credential_accepted(); }));
}

TEST_F(OperationsTest, NewBuildRollsOutWhileAMatchOfTheOldBuildPlaysToItsEnd) {
  start_cluster({.node_count = 3});
  create_match(0, "old");
  const TestPlayer old_player(issue_token(0, "old", "p"));
  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(cluster->add_node(kNextTestServer).is_ok());
  }
  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_THAT(run_api_command(index, {"cordon"}), exits_with(0, "is cordoned"));
    EXPECT_EQ(http.call({.url = get_url(index) + "/readyz"}).status_code, 503);
  }

  MatchSummary match = create_match(3, "new");
  ASSERT_TRUE(wait_until([&] {
    match = call_api<MatchStatus>(3, GetMatchRequest{"new"}).summary;
    return match.standbys.size() == 2;
  }));
  for (const ReplicaEndpoint& replica :
       {match.primary, match.standbys.at(0), match.standbys.at(1)}) {
    EXPECT_GE(get_node_index(replica), 3);
  }
  EXPECT_FALSE(api->call(get_url(3), CreateMatchRequest{make_test_spec("refused")}).status.is_ok());
  const TestPlayer new_player(issue_token(3, "new", "p"));
  const TestPlayer late_player(issue_token(4, "old", "late"));
  EXPECT_TRUE(old_player.wait_for_progress() && late_player.wait_for_progress());

  call_api<AppliedTick>(5, EndMatchRequest{"old"});
  EXPECT_EQ(old_player.wait_for_disconnect(), DisconnectReason::kMatchEnded);
  EXPECT_THAT(call_api<MatchResult>(3, GetResultRequest{"old"}).result,
              testing::StartsWith("joins=2 "));
  call_api<std::monostate>(3, AcknowledgeResultRequest{"old"});
  EXPECT_TRUE(wait_for_exit(0) && wait_for_exit(1) && wait_for_exit(2));
  EXPECT_TRUE(new_player.wait_for_progress());
}

}  // namespace
}  // namespace tickwire::test
