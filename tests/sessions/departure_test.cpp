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

}  // namespace
}  // namespace tickwire::test
