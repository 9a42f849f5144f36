// A hanging disk and expired tokens, whose effects on a node lack a bound.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using NodeKnownIssueTest = ClusterTest;

TEST_F(NodeKnownIssueTest, RepeatedExpiredTokenDoesNotReadTheStoreEachTime) {
  start_cluster({.cluster = {.node_count = 3}});
  create_match("m");
  const std::string token =
      call<IssuedToken>(IssueTokenRequest{.match_id = "m", .player_id = "alice", .lifetime = 5s})
          .token;
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(2min);
  int read_count = 0;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    read_count += std::holds_alternative<StoreGetMatch>(request) ? 1 : 0;
  });
  cluster->run_for(1s);
  EXPECT_EQ(read_count, 0);
  for (int attempt = 0; attempt < 10; ++attempt) {
    const Client& client =
        players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token).get_client();
    cluster->run_for(500ms);
    EXPECT_EQ(client.get_state(), ConnectionState::kDisconnected);
  }
  cluster->get_store().set_observer(nullptr);
  expect_known_failure([&] { EXPECT_LE(read_count, cluster->get_node_count()); });
}

// Unsaved events would cause a handover, so the match has none.
TEST_F(NodeKnownIssueTest, NodeWhoseDiskHangsHandsOverItsPrimary) {
  start_cluster({.cluster = {.node_count = 4}});
  MatchSpec spec = make_test_spec("m");
  spec.parameters["event_interval_ticks"] = 0.0;
  const std::string node = call<MatchStatus>(CreateMatchRequest{spec}).summary.primary.worker.node;
  join_match({"m", "alice"});
  cluster->run_for(2s);
  cluster->find_node(node).set_conditions({.fsync_delay = 1h});
  cluster->run_for(30s);
  const MatchConfig config = cluster->get_record("m").config;
  ASSERT_EQ(config.phase, MatchPhase::kRunning);
  expect_known_failure([&] { EXPECT_NE(config.primary.worker.node, node); });
}

}  // namespace
}  // namespace tickwire::test
