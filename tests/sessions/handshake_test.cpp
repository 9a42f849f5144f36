#include "transport/handshake.h"

#include "sessions/session_checks.h"

namespace tickwire::test {
namespace {

using Reason = DisconnectReason;

Reason connect_with(SessionCluster& cluster, const TokenClaims& claims) {
  return wait_for_disconnect(cluster, cluster.add_client(cluster.issue_token(claims)));
}

TEST(HandshakeTest, FirstViewArrivesAfterTwoRoundTripsAndATick) {
  SessionCluster cluster;
  SessionClient& client = cluster.add_client("alice", make_clean_link(200));
  EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 430ms));
  EXPECT_EQ(cluster.get_seat(client).player_id, "alice");
  EXPECT_EQ(client.connection.get_admission()->tick_rate, 60);
}

TEST(HandshakeTest, LossyHandshakeTakesOneSeat) {
  SessionCluster cluster;
  const LinkOptions link{
      .duplicate_percent = 30, .loss_percent = 40, .loss_model = LossModel::kUniform};
  for (int index = 0; index < 8; ++index) {
    cluster.add_client("player" + std::to_string(index), link);
  }
  cluster.run_for(3s);
  EXPECT_THAT(cluster.clients,
              testing::Each(testing::Property(&SessionClient::is_connected, true)));
  EXPECT_EQ(cluster.get_match().get_seat_table().get_change_count(), 8);
}

TEST(HandshakeTest, AdmissionWaitsForReplication) {
  SessionCluster cluster;
  cluster.is_replicating = false;
  SessionClient& client = cluster.add_client("alice");
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.get_match().get_seat_table().count_players(), 1);
  EXPECT_EQ(client.connection.get_state(), ConnectionState::kConnecting);
  cluster.is_replicating = true;
  EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 300ms));
}

TEST(HandshakeTest, TokenWithOnlyAStandbyAddressReachesThePrimary) {
  SessionCluster cluster;
  ConnectToken token = cluster.issue_token(cluster.make_claims("alice"));
  token.addresses = {cluster.replicas[2].get_address()};
  SessionClient& client = cluster.add_client(token);
  EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 1s));
}

TEST(HandshakeTest, ClientKeepsTheAddressThatItDialled) {
  SessionCluster cluster(make_test_spec(), 1);
  ReplicaEndpoint advertised = cluster.get_primary().endpoint;
  advertised.worker.client_address.port = 17000;
  cluster.get_primary().sessions.set_replicas(std::span(&advertised, 1));
  expect_complete_history(cluster, cluster.join_client("alice"));
}

TEST(HandshakeTest, EachBadTokenHasItsOwnReason) {
  SessionCluster cluster;
  const auto connect_with_changed = [&](auto change) {
    TokenClaims claims = cluster.make_claims("alice");
    change(claims);
    return connect_with(cluster, claims);
  };
  EXPECT_EQ(connect_with_changed([](TokenClaims& claims) { claims.match_id = "other"; }),
            Reason::kMatchNotFound);
  EXPECT_EQ(connect_with_changed([](TokenClaims& claims) { ++claims.incarnation; }),
            Reason::kMatchNotFound);
  EXPECT_EQ(connect_with_changed([](TokenClaims& claims) { claims.build = "other"; }),
            Reason::kBuildMismatch);
  EXPECT_EQ(connect_with_changed([](TokenClaims& claims) { ++claims.schema_hash; }),
            Reason::kSchemaMismatch);
  EXPECT_EQ(connect_with_changed([](TokenClaims& claims) {
              claims.issue_time -= 1h;
              claims.expiry_time -= 1h;
            }),
            Reason::kTokenExpired);
  EXPECT_EQ(connect_with_changed([](TokenClaims& claims) {
              claims.issue_time += 1h;
              claims.expiry_time += 1h;
            }),
            Reason::kTokenIssuedInFuture);
  EXPECT_EQ(cluster.get_match().get_seat_table().get_change_count(), 0);
}

TEST(HandshakeTest, KickInvalidatesATokenFromATickThatAFailoverHasUndone) {
  SessionCluster cluster;
  cluster.join_client("alice");
  TokenClaims claims = cluster.make_claims("alice");
  claims.issue_tick += 1000;
  cluster.get_primary().is_running = false;
  cluster.promote(1);
  cluster.backend_commands = {"kick 0"};
  cluster.run_for(200ms);
  EXPECT_EQ(connect_with(cluster, claims), Reason::kKicked);
}

TEST(HandshakeTest, ClientOfAnotherBuildOrSchemaIsRefused) {
  SessionCluster cluster;
  cluster.client_config.build = "other";
  EXPECT_EQ(connect_with(cluster, cluster.make_claims("alice")), Reason::kBuildMismatch);
  TestSchema other;
  other.schema->add_input("jump", 0, 1);
  cluster.client_config = {.schema = other.schema};
  EXPECT_EQ(connect_with(cluster, cluster.make_claims("alice")), Reason::kSchemaMismatch);
}

TEST(HandshakeTest, DamagedTokenOrWrongSecretIsRefused) {
  SessionCluster cluster;
  ConnectToken damaged = cluster.issue_token(cluster.make_claims("alice"));
  ConnectToken without_secret = damaged;
  damaged.sealed.back() ^= std::byte{1};
  without_secret.session_secret = {};
  EXPECT_EQ(wait_for_disconnect(cluster, cluster.add_client(damaged)), Reason::kInvalidToken);
  EXPECT_EQ(wait_for_disconnect(cluster, cluster.add_client(without_secret)),
            Reason::kInvalidToken);
}

TEST(HandshakeTest, SkewWithinTheToleranceIsAccepted) {
  SessionCluster cluster;
  TokenClaims claims = cluster.make_claims("alice");
  claims.expiry_time = claims.issue_time + 10s;
  cluster.get_primary().io.wall_time += 20s;
  cluster.replicas[1].io.wall_time += 1h;
  EXPECT_EQ(connect_with(cluster, claims), Reason::kNone);
  EXPECT_TRUE(cluster.clients.back().is_connected());
}

TEST(HandshakeTest, TokenStartsOnlyOneSession) {
  SessionCluster cluster;
  const ConnectToken token = cluster.issue_token(cluster.make_claims("alice"));
  SessionClient& first = cluster.add_client(token);
  cluster.run_for(500ms);
  EXPECT_EQ(wait_for_disconnect(cluster, cluster.add_client(token)), Reason::kTokenAlreadyUsed);
  EXPECT_TRUE(first.is_connected());
  first.connection.close();
  cluster.run_for(200ms);
  cluster.fail_over();
  EXPECT_EQ(wait_for_disconnect(cluster, cluster.add_client(token)), Reason::kTokenAlreadyUsed);
}

TEST(HandshakeTest, RaceForTheLastSeatHasOneWinnerAndOneReportPerLoser) {
  MatchSpec spec = make_test_spec();
  spec.player_capacity = 1;
  SessionCluster cluster(spec);
  for (int index = 0; index < 10; ++index) {
    cluster.add_client("player" + std::to_string(index), make_clean_link(200));
  }
  cluster.run_for(1s);
  EXPECT_EQ(std::ranges::count(cluster.clients, true, &SessionClient::is_connected), 1);
  EXPECT_EQ(std::ranges::count_if(cluster.clients,
                                  [](const SessionClient& client) {
                                    return client.connection.get_disconnect_reason() ==
                                           Reason::kMatchFull;
                                  }),
            9);
  EXPECT_THAT(cluster.get_primary().io.events,
              testing::AllOf(testing::SizeIs(9),
                             testing::Each(testing::Field(&NodeEvent::detail, "match_full"))));
}

TEST(HandshakeTest, JoinFilterRefusesNewPlayersButNotReturningOnes) {
  SessionCluster cluster;
  cluster.join_client("alice").is_running = false;
  cluster.get_primary().gateway.set_join_filter([](bool) { return Reason::kOverloaded; });
  EXPECT_EQ(connect_with(cluster, cluster.make_claims("bob")), Reason::kOverloaded);
  EXPECT_TRUE(cluster.join_client("alice").is_connected());
}

TEST(HandshakeTest, PlayerCannotReturnAsSpectator) {
  SessionCluster cluster;
  cluster.join_client("alice");
  TokenClaims claims = cluster.make_claims("alice");
  claims.is_spectator = true;
  EXPECT_EQ(connect_with(cluster, claims), Reason::kRoleMismatch);
}

TEST(HandshakeTest, SilentServersCauseAConnectTimeout) {
  SessionCluster cluster;
  cluster.client_config.connect_timeout = 2s;
  SessionClient& client = cluster.add_client("alice");
  client.drops_uplink = drop_all;
  EXPECT_EQ(wait_for_disconnect(cluster, client, 1990ms), Reason::kNone);
  EXPECT_EQ(wait_for_disconnect(cluster, client, 20ms), Reason::kConnectTimedOut);
}

TEST(HandshakeTest, OtherProtocolVersionIsRejected) {
  SessionCluster cluster;
  for (int version = kProtocolVersion - 1; version <= kProtocolVersion + 1; ++version) {
    RecordingSink sink;
    send_hello({.version = static_cast<std::uint8_t>(version), .nonce = 5}, {}, sink);
    const auto replies = cluster.inject_datagram({}, sink.take_datagrams().front().bytes);
    ASSERT_EQ(replies.size(), 1);
    if (version == kProtocolVersion) {
      EXPECT_EQ(get_packet_type(replies[0].bytes), PacketType::kChallenge);
    } else {
      EXPECT_EQ(parse_rejection(replies[0].bytes)->reason, Reason::kProtocolMismatch);
    }
  }
}

TEST(HandshakeTest, UnvalidatedAddressesGetNoAmplificationAndNoSeat) {
  SessionCluster cluster;
  std::vector<Bytes> requests;
  SessionClient& client = cluster.add_client("alice");
  client.drops_uplink = [&](const Address& /*server*/, ByteSpan datagram) {
    requests.emplace_back(datagram.begin(), datagram.end());
    return get_packet_type(datagram) == PacketType::kConnect;
  };
  cluster.run_for(60ms);
  ASSERT_EQ(get_packet_type(requests.back()), PacketType::kConnect);
  for (std::uint16_t port = 0; port < 1000; ++port) {
    const Bytes& request = requests[port % 2 == 0 ? 0 : requests.size() - 1];
    const ByteSpan datagram = std::span(request).first(
        port % 4 < 2 ? request.size() : std::min<std::size_t>(port / 4, request.size()));
    std::size_t reply_bytes = 0;
    for (const auto& reply : cluster.inject_datagram(Address::from_ipv4(1, port), datagram)) {
      reply_bytes += reply.bytes.size();
    }
    ASSERT_LE(reply_bytes, datagram.size());
  }
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_match().get_seat_table().count_players(), 0);
  client.drops_uplink = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 200ms));
}

TEST(HandshakeTest, RequestFloodFromOneAddressDoesNotBlockOthers) {
  SessionCluster cluster;
  Bytes request;
  SessionClient& flooder = cluster.add_client("flooder");
  flooder.drops_uplink = [&](const Address& server, ByteSpan datagram) {
    if (server == cluster.get_primary().get_address()) {
      request.assign(datagram.begin(), datagram.end());
    }
    return false;
  };
  cluster.run_for(50ms);
  flooder.is_running = false;
  SessionClient& client = cluster.add_client("alice");
  EXPECT_TRUE(cluster.run_until(
      [&] {
        for (int count = 0; count < 50; ++count) {
          cluster.inject_datagram(flooder.address, request);
        }
        return client.is_connected();
      },
      120ms));
  EXPECT_GT(cluster.get_primary().gateway.get_stats().rate_limited_datagram_count, 3000);
}

}  // namespace
}  // namespace tickwire::test
