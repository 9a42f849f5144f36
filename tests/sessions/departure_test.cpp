#include "match/checkpoint.h"
#include "sessions/session_checks.h"

namespace tickwire::test {
namespace {

TEST(DepartureTest, PlayerWhoQuitsCanReturnAsASpectatorWithinTheSameTick) {
  MatchSpec spec = make_test_spec();
  spec.tick_rate = 20;
  SessionCluster cluster(spec);
  SessionClient& player = cluster.join_client("alice", make_clean_link(4));
  const Tick tick = cluster.get_match().get_tick();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_match().get_tick() > tick; }, 1s));
  player.connection.close();
  TokenClaims claims = cluster.make_claims("alice");
  claims.is_spectator = true;
  const SessionClient& spectator =
      cluster.add_client(cluster.issue_token(claims), make_clean_link(4));
  EXPECT_TRUE(cluster.run_until([&] { return spectator.is_connected(); }, 1s));
}

TEST(DepartureTest, EventsAfterTheLastTickStayWithinTheDownlinkCap) {
  MatchSpec spec = make_spec(0, 0);
  spec.max_downlink_kbit_s = 64;
  SessionCluster cluster(spec);
  SessionClient& client = cluster.join_client("alice", make_clean_link(100));
  cluster.backend_commands = {make_event_storm_command(3000), "finish"};
  cluster.run_for(30ms);
  cluster.close(DisconnectReason::kMatchEnded);
  cluster.run_for(1s);
  constexpr std::size_t kHeaderBytes = 28;
  const DownlinkTraffic traffic = measure_downlink(cluster, client.address, 4s);
  EXPECT_LE((traffic.byte_count + kHeaderBytes * traffic.datagram_count) * 8 / 4, 64'000 * 1.05);
  EXPECT_EQ(wait_for_disconnect(cluster, client, 10s), DisconnectReason::kMatchEnded);
  EXPECT_EQ(client.events.size(), 3000U);
}

TEST(DepartureTest, ClientThatHearsOnlyTheStandbysOfARunningMatchTimesOut) {
  SessionCluster cluster(make_spec(0, 0));
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  client.drops_downlink = [&](const Address& server, ByteSpan /*datagram*/) {
    return server == cluster.get_primary().get_address();
  };
  EXPECT_EQ(wait_for_disconnect(cluster, client, 2 * kSessionTimeout + 1s),
            DisconnectReason::kTimedOut);
}

// Stops both replicas, and promotes a new one at the standby's address.
SessionReplica& move_match(SessionCluster& cluster, EventSequence first_event) {
  cluster.replicas[0].is_running = cluster.replicas[1].is_running = false;
  const Bytes checkpoint = encode_checkpoint(*cluster.get_match().capture_checkpoint(first_event));
  SessionReplica& replica = cluster.add_replica(*Match::load(cluster.game, checkpoint));
  replica.endpoint.worker = cluster.replicas[1].endpoint.worker;
  cluster.promote(2);
  return replica;
}

TEST(DepartureTest, ReplicaThatIsSeededAfterARejoinTellsTheReplacedClient) {
  SessionCluster cluster(make_spec(0, 0), 2);
  SessionClient& client = cluster.join_client("alice");
  client.link.add_blackout(cluster.now, cluster.now + 1500ms);
  cluster.join_client("alice");
  move_match(cluster, 1);
  EXPECT_EQ(wait_for_disconnect(cluster, client, 2s), DisconnectReason::kReplaced);
}

TEST(DepartureTest, KickedClientGetsNoLaterEventFromAFetchedHistory) {
  SessionCluster cluster(make_spec(0, 0), 2);
  SessionClient& client = cluster.join_client("alice");
  client.link.add_blackout(cluster.now, cluster.now + 500ms);
  cluster.backend_commands = {"emit", "kick 0"};
  cluster.run_for(100ms);
  cluster.backend_commands = {"emit"};
  cluster.run_for(100ms);
  SessionReplica& replica = move_match(cluster, 3);
  cluster.run_for(1s);
  replica.match->get_event_log().prepend(cluster.replicas[0].match->get_event_log().slice(1, 3));
  EXPECT_EQ(wait_for_disconnect(cluster, client, 2s), DisconnectReason::kKicked);
  EXPECT_EQ(client.events.size(), 1U);
}

}  // namespace
}  // namespace tickwire::test
