#include "sessions/session_checks.h"
#include "transport/handshake.h"

namespace tickwire::test {
namespace {

TEST(JoinRefusalTest, RefusedPlayerGetsNoSeatAfterAFailover) {
  MatchSpec spec = make_test_spec();
  spec.player_capacity = 1;
  SessionCluster cluster(spec);
  SessionClient& first = cluster.join_client("alice");
  SessionClient& refused = cluster.add_client("bob");
  // Without the primary's replies, the client also asks the standbys.
  refused.drops_downlink = [&](const Address& server, ByteSpan datagram) {
    return server == cluster.replicas[0].get_address() &&
           get_packet_type(datagram) == PacketType::kConnectReply;
  };
  cluster.run_for(300ms);
  refused.drops_downlink = nullptr;
  refused.drops_uplink = drop_all;
  ASSERT_EQ(wait_for_disconnect(cluster, refused), DisconnectReason::kMatchFull);
  first.connection.close();
  cluster.run_for(50ms);
  cluster.fail_over();
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.get_match().get_seat_table().count_players(), 0U);
}

// Without a cookie, their source may be spoofed.
TEST(JoinRefusalTest, CancellationsWithoutACookieGetNoReplyAndDelayNoJoin) {
  SessionCluster cluster;
  const ConnectToken token = cluster.issue_token(cluster.make_claims("bob"));
  Aead valid_cipher(derive_handshake_key(token.session_secret, 1));
  Aead invalid_cipher(Secret{});
  const SessionClient& client = cluster.add_client("alice");
  for (std::uint32_t attempt = 1; attempt <= 1000; ++attempt) {
    RecordingSink sink;
    send_connect_request({.nonce = 1,
                          .attempt = attempt,
                          .sealed_token = token.sealed,
                          .is_search = attempt % 3 == 0,
                          .is_cancellation = true},
                         attempt % 2 == 0 ? valid_cipher : invalid_cipher, client.address, sink);
    ASSERT_TRUE(
        cluster.inject_datagram(client.address, sink.take_datagrams().front().bytes).empty());
  }
  EXPECT_EQ(cluster.get_primary().gateway.get_stats().rate_limited_datagram_count, 1000U - 256);
  EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 120ms));
}

// Each of 2,000 ports of one IP address has a cookie, and sends 50 requests per second.
TEST(JoinRefusalTest, RequestsWithoutAValidTokenDelayNoOtherAddress) {
  for (const bool names_known_key : {false, true}) {
    SessionCluster cluster;
    ConnectToken token = cluster.issue_token(cluster.make_claims("forger"));
    token.sealed.back() ^= std::byte{1};
    Aead cipher(Secret{});
    std::vector<std::pair<Address, Bytes>> requests;
    for (std::uint16_t port = 1; port <= 2000; ++port) {
      const Address source = Address::from_ipv4(0xc0a80063, port);
      RecordingSink sink;
      send_hello({.nonce = 1}, source, sink);
      const auto replies = cluster.inject_datagram(source, sink.take_datagrams().front().bytes);
      send_connect_request({.nonce = 1,
                            .cookie = parse_challenge(replies.front().bytes)->cookie,
                            .sealed_token = names_known_key ? ByteSpan(token.sealed) : ByteSpan()},
                           cipher, source, sink);
      requests.emplace_back(source, sink.take_datagrams().front().bytes);
    }
    const SessionClient& client = cluster.add_client("alice");
    std::size_t index = 0;
    const auto send_requests = [&] {
      for (int count = 0; count < 100; ++count) {
        auto [source, bytes] = requests[index++ % requests.size()];
        // These precede the client's datagrams of the next step.
        const TimePoint time = cluster.now + cluster.step;
        cluster.get_primary().gateway.handle_datagram(source, bytes, time, time);
      }
      return client.is_connected();
    };
    EXPECT_TRUE(cluster.run_until(send_requests, 120ms)) << names_known_key;
  }
}

}  // namespace
}  // namespace tickwire::test
