#include "sessions/session_checks.h"
#include "support/raw_client.h"

namespace tickwire::test {
namespace {

class HostileClientTest : public testing::Test {
 protected:
  const GatewayStats& get_stats() { return cluster.get_primary().gateway.get_stats(); }

  SessionCluster cluster;
  RawClient client{cluster, cluster.make_claims("mallory")};
};

TEST_F(HostileClientTest, ForgedDatagramDoesNotMoveTheReplayWindow) {
  const Bytes datagram = client.seal_message({});
  Bytes forged = datagram;
  forged[kClientHeaderBytes - 1] = std::byte{0x7f};
  cluster.inject_datagram(client.address, forged);
  EXPECT_EQ(get_stats().forged_datagram_count, 1);
  cluster.inject_datagram(client.address, datagram);
  EXPECT_EQ(get_stats().replayed_datagram_count, 0);
  cluster.inject_datagram(client.address, datagram);
  EXPECT_EQ(get_stats().replayed_datagram_count, 1);
  EXPECT_EQ(get_stats().forged_datagram_count, 1);
}

TEST_F(HostileClientTest, EveryChangedBitAndTruncationIsDroppedAndCounted) {
  const Bytes datagram = client.seal_message({.is_closing = true});
  for (std::size_t bit = 0; bit < datagram.size() * 8; ++bit) {
    Bytes changed = datagram;
    changed[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_THAT(cluster.inject_datagram(client.address, changed), testing::IsEmpty());
    cluster.inject_datagram(client.address, std::span(datagram).first(bit / 8));
  }
  EXPECT_EQ(get_stats().forged_datagram_count + get_stats().malformed_datagram_count,
            datagram.size() * 16);
  cluster.run_for(50ms);
  EXPECT_EQ(cluster.get_match().get_seat_table().count_players(), 1);
}

TEST_F(HostileClientTest, InvalidDatagramsDoNotExtendTheSession) {
  cluster.step = 10ms;
  const Bytes replayed = client.seal_message({});
  cluster.run_until(
      [&] {
        cluster.inject_datagram(client.address, replayed);
        cluster.inject_datagram(client.address, client.seal_body(Bytes{std::byte{0xff}}));
        return false;
      },
      kSessionTimeout + 50ms);
  EXPECT_EQ(cluster.get_match().get_seat_table().get_seat(0).state, SeatState::kDisconnected);
}

TEST_F(HostileClientTest, DatagramForAnotherReplicaIsForged) {
  Bytes datagram = client.seal_message({});
  SessionReplica& standby = cluster.replicas[1];
  const ConnectionId id = make_connection_id(client.keys.token_id, standby.endpoint.id);
  std::memcpy(&datagram[1], &id, sizeof id);
  standby.gateway.handle_datagram(client.address, datagram, cluster.now, cluster.now);
  EXPECT_EQ(standby.gateway.get_stats().forged_datagram_count, 1);
}

TEST_F(HostileClientTest, AcknowledgementsOfWhatWasNeverSentAreMalformed) {
  client.send_message({.next_event = 0x7fffffff});
  client.send_message({.baseline_tick = cluster.get_match().get_tick() + 100});
  client.send_message({.baseline_tick = ~Tick{0}});
  EXPECT_EQ(get_stats().malformed_datagram_count, 3);
  client.send_message({.report = LinkReport{.packet_number = 30000}});
  EXPECT_GT(measure_downlink(cluster, client.address, 200ms).snapshot_count, 0);
}

TEST_F(HostileClientTest, InputFloodGainsNoSpeed) {
  const std::vector<AppliedInput>& applied = cluster.applied_inputs[client.get_player()];
  const Tick join_tick = cluster.get_match().get_seat_table().get_seat(0).session_tick;
  for (int round = 0; round < 2; ++round) {
    cluster.run_until(
        [&] {
          client.send_inputs(applied.size() + 1, kMaxPendingInputCount);
          client.send_inputs(applied.size() + 1 + kMaxPendingInputCount, kMaxPendingInputCount);
          return false;
        },
        1s);
    // A new term recomputes the credit.
    cluster.get_primary().sessions.become_standby();
    cluster.promote(0);
  }
  EXPECT_EQ(applied.size(), cluster.get_match().get_tick() - join_tick);
}

TEST_F(HostileClientTest, CommandFloodIsRateLimited) {
  const std::vector<AppliedInput>& applied = cluster.applied_inputs[client.get_player()];
  cluster.run_until(
      [&] {
        client.send_inputs(applied.size() + 1, 100, {.command = Bytes(4)});
        return false;
      },
      2s);
  EXPECT_THAT(applied.size(), testing::AllOf(testing::Ge(2 * kMaxCommandsPerSecond),
                                             testing::Le(3 * kMaxCommandsPerSecond)));
}

TEST_F(HostileClientTest, DatagramFloodIsDroppedBeforeItIsDecoded) {
  for (int count = 0; count < 2000; ++count) {
    client.send_inputs(1, kMaxPendingInputCount);
  }
  EXPECT_GE(get_stats().rate_limited_datagram_count, 1400);
}

TEST_F(HostileClientTest, InputsAfterAGapAreNotApplied) {
  client.send_inputs(2, 5);
  cluster.run_for(100ms);
  EXPECT_THAT(cluster.applied_inputs, testing::IsEmpty());
}

TEST_F(HostileClientTest, SpectatorInputsAreMalformed) {
  TokenClaims claims = cluster.make_claims("viewer");
  claims.is_spectator = true;
  RawClient(cluster, claims).send_inputs(1, 1);
  cluster.run_for(100ms);
  EXPECT_EQ(get_stats().malformed_datagram_count, 1);
  EXPECT_THAT(cluster.applied_inputs, testing::IsEmpty());
}

// A delta against that tick would reveal the owner-only fields of the seat's previous holder.
TEST_F(HostileClientTest, BaselineFromBeforeTheJoinIsIgnored) {
  const Tick join_tick = cluster.get_match().get_seat_table().get_seat(0).session_tick;
  const auto list_baselines = [&](Tick acknowledged_tick) {
    std::vector<std::optional<Tick>> baselines;
    cluster.observe_downlink = [&](const SessionReplica&, const RecordedDatagram& datagram) {
      if (is_snapshot_start(datagram.bytes)) {
        baselines.push_back(client.read_baseline(datagram.bytes));
      }
    };
    client.send_message({.baseline_tick = acknowledged_tick});
    cluster.run_for(100ms);
    cluster.observe_downlink = nullptr;
    return baselines;
  };
  using testing::AllOf, testing::AnyOf, testing::Contains, testing::Each, testing::Eq, testing::Ge;
  EXPECT_THAT(list_baselines(join_tick - 1),
              AllOf(Contains(std::nullopt), Each(AnyOf(Eq(std::nullopt), Ge(join_tick)))));
  EXPECT_THAT(list_baselines(join_tick), AllOf(testing::SizeIs(Ge(5)), Each(join_tick)));
}

TEST_F(HostileClientTest, ClaimedAddressGetsNoMoreBytesThanItSent) {
  const Address victim = Address::from_ipv4(0x0b000001, 53);
  for (std::uint64_t guess = 0; guess < 10; ++guess) {
    const Bytes datagram = client.seal_message(
        {.path_response = guess % 2 == 0 ? std::nullopt : std::optional(guess)});
    const auto replies = cluster.inject_datagram(victim, datagram);
    ASSERT_EQ(replies.size(), 1);
    EXPECT_LE(replies[0].bytes.size(), datagram.size());
  }
  EXPECT_EQ(measure_downlink(cluster, victim, 500ms).datagram_count, 0);
}

TEST(AddressChangeTest, SessionFollowsAValidatedChangeAndIgnoresALatePacket) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  const Address first_address = client.address;
  Bytes late_datagram;
  client.drops_uplink = [&](const Address& server, ByteSpan datagram) {
    if (!late_datagram.empty() || server != cluster.get_primary().get_address()) {
      return false;
    }
    late_datagram.assign(datagram.begin(), datagram.end());
    return true;
  };
  cluster.run_for(100ms);
  for (const Address& address :
       {Address::from_ipv4(0xc0a80001, 5), *parse_address("[2001:db8::1]:5")}) {
    client.address = address;
    client.link.clear_nat_mappings();
    cluster.run_for(120ms);
    EXPECT_LE(measure_view_ages(cluster, client, 500ms).get_max(), 40);
  }
  EXPECT_THAT(cluster.inject_datagram(first_address, late_datagram), testing::IsEmpty());
  EXPECT_EQ(measure_downlink(cluster, first_address, 200ms).datagram_count, 0);

  // The standbys have followed too.
  client.drops_uplink = drop_all;
  cluster.fail_over(0ms);
  cluster.run_for(50ms);
  EXPECT_EQ(client.views.back().term, 2);
  client.drops_uplink = nullptr;
  expect_complete_history(cluster, client);
}

TEST(HostileNetworkTest, ClientDropsAndCountsChangedAndReplayedDatagrams) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  std::uint64_t injected_count = 0;
  client.drops_downlink = [&](const Address& server, ByteSpan datagram) {
    Bytes changed(datagram.begin(), datagram.end());
    changed[1 + injected_count % (changed.size() - 1)] ^= std::byte{0x40};
    client.receive_datagram(server, changed, cluster.now);
    client.receive_datagram(server, datagram, cluster.now);
    injected_count += 2;
    return false;
  };
  expect_complete_history(cluster, client);
  EXPECT_EQ(client.connection.get_stats().rejected_datagram_count, injected_count);
}

}  // namespace
}  // namespace tickwire::test
