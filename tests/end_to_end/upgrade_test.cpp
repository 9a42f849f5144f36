// The upgrade from releases with etcd, with the real commands and nodes.
#include "support/cluster_fixture.h"
#include "support/release_fixture.h"

namespace tickwire::test {
namespace {

namespace fs = std::filesystem;

class UpgradeTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  [[nodiscard]] fs::path copy_fixture(const char* kind = "cluster") const {
    return copy_release_fixture(fmt::format("{}-0.{}.0", kind, GetParam()), get_path());
  }

  Json read_match(const std::string& command, const std::string& match_id) {
    CommandResult result;
    EXPECT_TRUE(wait_until([&] {
      result = run_api_command(0, {"match", command, match_id, "--json"});
      return result.exit_status == 0;
    })) << result.output;
    return result.parse_json();
  }

  void expect_answers(const Json& answers) {
    for (const auto& [match_id, answer] : answers.items()) {
      const Json result = read_match("result", match_id);
      Json expected_result = answer.value("result", Json{{"phase", "aborted"}});
      // Earlier releases answered an aborted match with a watermark that could exclude saved
      // events.
      if (expected_result.contains("saved_tick")) {
        expected_result["saved_tick"] = expected_result.at("last_tick");
      }
      for (const auto& [field, value] : expected_result.items()) {
        EXPECT_EQ(result.at(field), value) << match_id;
      }
      const Json events = read_match("events", match_id)["events"];
      const Json& delivered_events = answer["events"];
      ASSERT_GE(events.size(), delivered_events.size());
      EXPECT_TRUE(std::equal(delivered_events.begin(), delivered_events.end(), events.begin()));
      EXPECT_TRUE(!answer.contains("result") || events == delivered_events);
    }
  }

  // Stops node 0, and leaves only a copy of `journal` in its data directory.
  void install_journal(const fs::path& journal) {
    const LocalNode& node = cluster->get_nodes()[0];
    cluster->signal_node(0, SIGKILL);
    fs::remove_all(node.data_directory);
    fs::create_directories(node.data_directory);
    fs::copy(fs::exists(journal / "journal") ? journal / "journal" : journal,
             node.journal_directory);
  }
};

TEST_P(UpgradeTest, NodesServeTheResultsAndEventsThatTheReleaseStored) {
  const fs::path fixture = copy_fixture();
  const Json answers = read_release_answers(fixture);
  start_cluster({.node_count = 3});
  const auto run_store_command = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), kTestServer);
    arguments.insert(arguments.end(), {"--store-url", cluster->get_store_url(),
                                       "--store-require-synchronous-standby=false"});
    return run_command(arguments);
  };
  const std::string dump = fixture / "etcd.json";
  ASSERT_THAT(run_store_command({"migrate", "--etcd-dump", dump, "--ids-only"}), exits_with(0));
  EXPECT_THAT(run_api_command(1, {"match", "create", answers.begin().key()}),
              exits_with(1, "has only reserved its id"));
  EXPECT_THAT(run_store_command({"migrate", fixture}), exits_with(2, "--etcd-dump"));
  EXPECT_THAT(run_store_command({"migrate", "--etcd-dump", dump, fixture / "node-0"}),
              exits_with(1, "lacks the data of node-"));
  ASSERT_THAT(run_store_command({"migrate", "--etcd-dump", dump, fixture}),
              exits_with(0, "acknowledged: 1,"));
  EXPECT_EQ(call_api<MatchPage>(1, ListMatchesRequest()).matches.size(), answers.size() + 1);

  EXPECT_THAT(run_store_command({"store", "prune", "--older-than-days=1"}), exits_with(0));
  expect_answers(answers);
  for (const auto& [match_id, answer] : answers.items()) {
    EXPECT_THAT(run_api_command(1, {"match", "acknowledge", match_id}), exits_with(0));
    EXPECT_EQ(api->call(get_url(2), GetResultRequest{match_id}).status.get_code(),
              StatusCode::kNotFound);
  }
}

TEST_P(UpgradeTest, ClusterNodeRefusesAnOldJournal) {
  start_cluster({.node_count = 1});
  install_journal(copy_fixture() / "node-0");
  std::ignore = cluster->restart_node(0);
  EXPECT_TRUE(wait_for_log_text(0, "import it with `tickwire migrate`"));
  // TearDown accepts only JSON lines.
  fs::resize_file(cluster->get_nodes()[0].log_file, 0);
}

TEST_P(UpgradeTest, StandaloneNodeImportsItsOldJournalOnce) {
  const bool has_standalone_fixture = GetParam() == 4;
  const fs::path fixture = copy_fixture(has_standalone_fixture ? "standalone" : "cluster");
  Json answers = read_release_answers(fixture);
  start_cluster({.node_count = 1, .node_arguments = {"--standalone"}});
  install_journal(has_standalone_fixture ? fixture : fixture / "node-0");
  ASSERT_TRUE(cluster->restart_node(0).is_ok());
  EXPECT_TRUE(wait_for_log_text(0, "journal_migrated"));
  expect_answers(answers);

  const std::string match_id = answers.begin().key();
  call_api<std::monostate>(0, AcknowledgeResultRequest{match_id});
  ASSERT_TRUE(cluster->restart_node(0).is_ok());
  answers.erase(match_id);
  expect_answers(answers);
  EXPECT_EQ(api->call(get_url(0), GetResultRequest{match_id}).status.get_code(),
            StatusCode::kNotFound);
}

INSTANTIATE_TEST_SUITE_P(All, UpgradeTest, testing::Values(2, 3, 4),
                         [](const auto& test) { return fmt::format("Release0{}0", test.param); });

}  // namespace
}  // namespace tickwire::test
