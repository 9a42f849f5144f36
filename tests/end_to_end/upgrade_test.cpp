// cluster-0.2.0 holds what a real cluster of release 0.2.0 had stored when its three nodes were
// killed, and the answers that its API had given. Never replace it.
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFixture = TICKWIRE_SOURCE_DIRECTORY "/tests/end_to_end/cluster-0.2.0";
constexpr const char* kEndedMatch = "bots-89dca3ccfe3888d8-0";
constexpr const char* kAcknowledgedMatch = "bots-89dca3ccfe3888d8-1";
constexpr const char* kRunningMatch = "bots-32c1efcb6f18745c-0";

Json read_fixture(const std::string& name) {
  return Json::parse(*read_file(fs::path(kFixture) / name));
}

class UpgradeTest : public ClusterTest {
 protected:
  void call_etcd(const std::string& path, const Json& body) {
    const HttpReply reply =
        http.call({.method = "POST",
                   .url = cluster->get_etcd_endpoints().front() + "/v3/kv/" + path,
                   .body = body.dump(),
                   .timeout = kTestTimeout});
    ASSERT_EQ(reply.status_code, 200) << path;
  }

  void start_cluster_on_fixture() {
    start_cluster({.node_count = 3});
    for (std::size_t index = 0; index < 3; ++index) {
      const LocalNode& node = cluster->get_nodes()[index];
      cluster->signal_node(index, SIGKILL);
      fs::remove_all(node.data_directory);
      fs::create_directories(node.journal_directory);
      fs::copy(fs::path(kFixture) / node.name, node.journal_directory);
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
};

TEST_F(UpgradeTest, NodesServeTheResultsAndEventsThatRelease020Stored) {
  start_cluster_on_fixture();

  EXPECT_EQ(read_match("result", kEndedMatch)["result"],
            read_fixture("ended_result.json")["result"]);
  EXPECT_EQ(read_match("events", kEndedMatch)["events"],
            read_fixture("ended_events.json")["events"]);

  EXPECT_EQ(read_match("result", kRunningMatch)["phase"], "aborted");
  const Json delivered_events = read_fixture("running_events.json")["events"];
  const Json events = read_match("events", kRunningMatch)["events"];
  ASSERT_GE(events.size(), delivered_events.size());
  EXPECT_TRUE(std::equal(delivered_events.begin(), delivered_events.end(), events.begin()));

  EXPECT_THAT(run_api_command(1, {"match", "list"}), exits_with(0, kAcknowledgedMatch));
  EXPECT_THAT(run_api_command(1, {"match", "acknowledge", kEndedMatch}), exits_with(0));
}

}  // namespace
}  // namespace tickwire::test
