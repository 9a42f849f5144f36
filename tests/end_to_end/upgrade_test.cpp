// Each directory cluster-VERSION holds what a real cluster of that release had stored when its
// three nodes were killed, and the answers that its API had given. Never replace them. In
// cluster-0.3.0, node-2 still has its copy of the acknowledged match.
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

namespace fs = std::filesystem;

struct Release {
  const char* name = "";
  const char* directory = "";
  const char* ended_match = "";
  const char* acknowledged_match = "";
  const char* running_match = "";
  WallTime fixture_time;  // Shortly after the nodes were killed.
};

class UpgradeTest : public ClusterTest, public testing::WithParamInterface<Release> {
 protected:
  static fs::path get_fixture_path(const std::string& name) {
    return fs::path(TICKWIRE_SOURCE_DIRECTORY) / "tests/end_to_end" / GetParam().directory / name;
  }
  static Json read_fixture(const std::string& name) {
    return Json::parse(*read_file(get_fixture_path(name)));
  }

  bool has_file_of(const std::string& match_id) {
    return std::ranges::any_of(cluster->get_nodes(), [&](const LocalNode& node) {
      return std::ranges::any_of(
          fs::directory_iterator(node.journal_directory), [&](const auto& entry) {
            return entry.path().filename().string().find(match_id) != std::string::npos;
          });
    });
  }

  void call_etcd(const std::string& path, const Json& body) {
    const HttpReply reply =
        http.call({.method = "POST",
                   .url = cluster->get_etcd_endpoints().front() + "/v3/kv/" + path,
                   .body = body.dump(),
                   .timeout = kTestTimeout});
    ASSERT_EQ(reply.status_code, 200) << path;
  }

  // Records expire, so the nodes' wall clocks start at `fixture_age` after the fixture's time.
  void start_cluster_on_fixture(Duration fixture_age) {
    start_cluster({.node_count = 3, .enable_fault_injection = true});
    const Duration clock_offset = GetParam().fixture_time + fixture_age - read_wall_clock();
    for (std::size_t index = 0; index < 3; ++index) {
      const LocalNode& node = cluster->get_nodes()[index];
      cluster->signal_node(index, SIGKILL);
      cluster->set_node_conditions(index, {.wall_clock_offset = clock_offset});
      fs::remove_all(node.data_directory);
      fs::create_directories(node.journal_directory);
      fs::copy(get_fixture_path(node.name), node.journal_directory);
    }
    call_etcd("deleterange", {{"key", "AA=="}, {"range_end", "AA=="}});
    for (const Json& entry : read_fixture("etcd.json")) {
      call_etcd("put", entry);
    }
    for (std::size_t index = 0; index < 3; ++index) {
      ASSERT_TRUE(cluster->restart_node(index).is_ok());
    }
  }

  Json read_match(const std::string& command, const std::string& match_id) {
    CommandResult result;
    EXPECT_TRUE(wait_until([&] {
      result = run_api_command(0, {"match", command, match_id, "--json"});
      return result.exit_status == 0;
    })) << result.output;
    return result.parse_json();
  }

  void expect_stored_results_and_events() {
    const Release& release = GetParam();
    EXPECT_EQ(read_match("result", release.ended_match)["result"],
              read_fixture("ended_result.json")["result"]);
    EXPECT_EQ(read_match("events", release.ended_match)["events"],
              read_fixture("ended_events.json")["events"]);

    EXPECT_EQ(read_match("result", release.running_match)["phase"], "aborted");
    const Json delivered_events = read_fixture("running_events.json")["events"];
    const Json events = read_match("events", release.running_match)["events"];
    ASSERT_GE(events.size(), delivered_events.size());
    EXPECT_TRUE(std::equal(delivered_events.begin(), delivered_events.end(), events.begin()));
  }

  void expect_deletion_after_acknowledgement() {
    const Release& release = GetParam();
    EXPECT_THAT(run_api_command(1, {"match", "acknowledge", release.ended_match}), exits_with(0));
    EXPECT_TRUE(wait_until([&] {
      return !has_file_of(release.ended_match) && !has_file_of(release.acknowledged_match);
    }));
  }
};

TEST_P(UpgradeTest, NodesServeTheResultsAndEventsThatTheReleaseStored) {
  const Release& release = GetParam();
  start_cluster_on_fixture(/*fixture_age=*/1h);

  expect_stored_results_and_events();
  EXPECT_THAT(run_api_command(1, {"match", "list"}), exits_with(0, release.acknowledged_match));
  expect_deletion_after_acknowledgement();
}

TEST_P(UpgradeTest, UnacknowledgedResultsOutliveTheRecordRetention) {
  start_cluster_on_fixture(/*fixture_age=*/30 * 24h);

  expect_stored_results_and_events();
  EXPECT_TRUE(wait_until([&] {
    const CommandResult list = run_api_command(1, {"match", "list"});
    return list.exit_status == 0 &&
           list.output.find(GetParam().acknowledged_match) == std::string::npos;
  }));
  expect_stored_results_and_events();
  expect_deletion_after_acknowledgement();
}

INSTANTIATE_TEST_SUITE_P(
    All, UpgradeTest,
    testing::Values(Release{"Release020", "cluster-0.2.0", "bots-89dca3ccfe3888d8-0",
                            "bots-89dca3ccfe3888d8-1", "bots-32c1efcb6f18745c-0",
                            WallTime(1'799'406'853s)},
                    Release{"Release030", "cluster-0.3.0", "bots-5f5c8812b69fd6d4-0",
                            "bots-5f5c8812b69fd6d4-1", "bots-aa4d1061427db644-0",
                            WallTime(1'799'437'403s)}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace tickwire::test
