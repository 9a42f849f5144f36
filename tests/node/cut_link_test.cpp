// Backend requests at a node that reaches the store, but not every member of a healthy match.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using CutLinkKnownIssueTest = ClusterTest;

TEST_F(CutLinkKnownIssueTest, NodeWithoutALinkToThePrimaryIssuesAToken) {
  start_cluster({.cluster = {.node_count = 5}});
  const MatchSummary match = create_match("m");
  const int node_index = find_uninvolved_node(match);
  call<IssuedToken>(IssueTokenRequest{"m", "first"}, node_index);
  cluster->get_node(node_index).block_output_to(cluster->find_node(match.primary.worker.node));
  const Status status = get_error(IssueTokenRequest{"m", "second"}, node_index);
  expect_known_failure([&] { EXPECT_TRUE(status.is_ok()); });
}

}  // namespace
}  // namespace tickwire::test
