#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using NodeDiscoveryTest = ClusterTest;

TEST_F(NodeDiscoveryTest, NodeOfAnotherBuildIssuesTokensWithoutTheStore) {
  start_cluster({.node_count = 2});
  create_match(0, "m");
  ASSERT_TRUE(cluster->add_node(kNextTestServer).is_ok());
  cluster->signal_store_member(0, SIGSTOP);
  issue_token(0, "m", "p");
  const Status status = api->call(get_url(2), IssueTokenRequest{"m", "p"}).status;
  cluster->signal_store_member(0, SIGCONT);

  EXPECT_TRUE(status.is_ok());
}

TEST_F(NodeDiscoveryTest, NodeWithAUsedNameReplacesNoRegistration) {
  start_cluster({.node_count = 1});
  const auto read_worker_id = [&] {
    return call_api<WorkerPage>(0, ListWorkersRequest{}).workers.at(0).endpoint.id;
  };
  const WorkerId original_id = read_worker_id();
  const auto duplicate = *ChildProcess::start(
      {{kTestServer, "node", "--name", cluster->get_nodes()[0].name, "--threads=1", kLowSpaceLimit,
        "--api-bind=127.0.0.1:0", "--client-bind=127.0.0.1:0", "--peer-bind=127.0.0.1:0",
        "--data-directory", get_path("data"), "--key-directory", cluster->get_key_directory(),
        "--store-url", cluster->get_store_url(), "--store-require-synchronous-standby=false"},
       get_path("log")});
  ASSERT_TRUE(wait_until(
      [&] { return read_file(get_path("log"))->find("node_started") != std::string::npos; }));

  EXPECT_TRUE(wait_until([&] {
    return read_file(get_path("log"))->find("duplicate_node_name") != std::string::npos;
  }));
  EXPECT_FALSE(wait_until([&] { return read_worker_id() != original_id; }));
}

}  // namespace
}  // namespace tickwire::test
