// Real nodes whose keys an operator deletes from etcd.
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

// The parameter is true if every key is deleted, and false if only the record of "m" is.
class DeletedKeysTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  Json call_etcd(const std::string& path, const Json& body) {
    return Json::parse(http.call({.method = "POST",
                                  .url = cluster->get_etcd_endpoints().front() + "/v3/kv/" + path,
                                  .body = body.dump(),
                                  .timeout = kTestTimeout})
                           .body);
  }
};

TEST_P(DeletedKeysTest, MatchKeepsItsIdAndFailsOverAndCreationsResume) {
  start_cluster({.node_count = 5, .threads_per_node = 2});
  const MatchSummary match = create_match(0, "m");
  const TestPlayer player(issue_token(0, "m", "player"));
  ASSERT_TRUE(player.wait_for_progress());

  const Json record = {{"key", encode_standard_base64("/tickwire/" + get_match_key("m"))}};
  const Json all_keys = {{"key", "AA=="}, {"range_end", "AA=="}};
  ASSERT_TRUE(call_etcd("deleterange", GetParam() ? all_keys : record).contains("deleted"));
  for (std::size_t index = 0; index < cluster->get_nodes().size(); ++index) {
    EXPECT_EQ(create_match(index, "m").primary.id, match.primary.id);
  }
  create_match(0, "other");

  ASSERT_TRUE(wait_until([&] { return call_etcd("range", record).contains("kvs"); }));
  cluster->signal_node(get_node_index(match.primary), SIGKILL);
  EXPECT_TRUE(player.wait_for_progress());
}

INSTANTIATE_TEST_SUITE_P(Keys, DeletedKeysTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "All" : "Record"; });

}  // namespace
}  // namespace tickwire::test
