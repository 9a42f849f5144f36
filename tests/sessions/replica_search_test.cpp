#include "sessions/session_checks.h"

namespace tickwire::test {
namespace {

// Moves the match to a replica that no client knows, and stops the only one that they do know.
void replace_only_replica(SessionCluster& cluster) {
  cluster.get_primary().is_running = false;
  cluster.add_replica(*Match::load(cluster.game, *cluster.get_match().save_checkpoint()));
  cluster.promote(cluster.replicas.size() - 1);
  cluster.get_primary().sessions.set_replicas(std::span(&cluster.get_primary().endpoint, 1));
}

TEST(ReplicaSearchTest, ClientWhoseReplicasWereAllReplacedResumesWithinTwoSeconds) {
  SessionCluster cluster(make_test_spec(), 1);
  cluster.step = 2ms;
  // The token's first three addresses are the replica's, and its fourth refers to the match.
  SessionReplica& referrer =
      cluster.add_replica(*Match::create(cluster.game, make_test_spec("other")));
  referrer.gateway.set_location_lookup(
      [&](const std::string& /*match_id*/, Incarnation /*incarnation*/, const auto& respond) {
        respond(MatchLocation{.replicas = {cluster.get_primary().endpoint}}, cluster.now);
      });
  cluster.get_primary().sessions.set_replicas(std::span(&cluster.get_primary().endpoint, 1));
  for (int index = 0; index < 8; ++index) {
    ConnectToken token = cluster.issue_token(cluster.make_claims(std::to_string(index)));
    token.addresses.assign(kFirstFallbackAddressIndex, cluster.get_primary().get_address());
    token.addresses.push_back(referrer.get_address());
    cluster.add_client(token, {.rtt_ms = 200, .loss_percent = 10});
  }
  cluster.run_for(5s);
  replace_only_replica(cluster);
  const TimePoint failure_time = cluster.now;
  cluster.run_for(5s);
  Duration max_gap{};
  for (const SessionClient& client : cluster.clients) {
    const auto view = std::ranges::find(client.views, cluster.term, &ViewRecord::term);
    ASSERT_NE(view, client.views.end());
    max_gap = std::max(max_gap, view->time - failure_time);
  }
  EXPECT_LE(max_gap, 2s);
}

// Limit A11 of docs/failure-model.md.
TEST(ReplicaSearchTest, ClientTimesOutAndNeedsANewTokenAfterEveryMachineThatItKnowsHasFailed) {
  SessionCluster cluster(make_test_spec(), 1);
  cluster.step = 4ms;
  const SessionClient& client = cluster.join_client("alice");
  replace_only_replica(cluster);
  const Tick failure_tick = cluster.get_match().get_tick();
  cluster.run_for(kSessionTimeout + 1s);
  ASSERT_GT(cluster.get_match().get_tick(), failure_tick);
  EXPECT_EQ(client.connection.get_disconnect_reason(), DisconnectReason::kTimedOut);
  ConnectToken token = cluster.issue_token(cluster.make_claims("alice"));
  token.addresses = {cluster.get_primary().get_address()};
  const SessionClient& successor = cluster.add_client(token);
  ASSERT_TRUE(cluster.run_until([&] { return successor.is_connected(); }, 1s));
  EXPECT_EQ(successor.connection.get_admission()->player,
            client.connection.get_admission()->player);
}

}  // namespace
}  // namespace tickwire::test
