#include "sessions/session_checks.h"
#include "support/raw_client.h"

namespace tickwire::test {
namespace {

TEST(InputAcknowledgementTest, EventBeforeTheFirstTickOfATermAcknowledgesNoInputAtTheWrap) {
  constexpr InputSequence kWrapSequence = 1 << 16;
  MatchSpec spec = make_spec(0, 0);
  spec.tick_rate = 128;
  SessionCluster cluster(spec, 2);
  cluster.step = 16ms;
  SessionClient& client = cluster.join_client("alice");
  ASSERT_TRUE(cluster.run_until([&] { return client.inputs.size() >= kWrapSequence - 8; }, 600s));
  client.drops_uplink = drop_all;
  cluster.is_saving = false;
  cluster.backend_commands = {"emit"};
  cluster.run_for(150ms);
  ASSERT_GT(client.inputs.size(), kWrapSequence);
  ASSERT_LT(cluster.applied_inputs[0].size(), kWrapSequence);

  cluster.get_primary().sessions.become_standby();
  cluster.promote(1);
  cluster.get_primary().sessions.release(cluster.replicated_tick, cluster.replicated_tick,
                                         cluster.now);
  cluster.run_for(100ms);
  EXPECT_EQ(client.events.size(), 1);
  EXPECT_EQ(client.connection.get_acknowledged_input(), cluster.applied_inputs[0].size());
  client.drops_uplink = nullptr;
  cluster.is_saving = true;
  expect_complete_history(cluster, client);
}

TEST(InputAcknowledgementTest, NewPrimaryTellsAReplacedClientItsLastAppliedInput) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  client.drops_downlink = drop_all;
  cluster.run_for(200ms);
  const SessionClient& successor = cluster.join_client("alice");
  cluster.fail_over();
  client.drops_downlink = nullptr;
  EXPECT_EQ(wait_for_disconnect(cluster, client), DisconnectReason::kReplaced);
  EXPECT_EQ(client.connection.get_acknowledged_input(),
            successor.connection.get_admission()->first_input - 1);
}

// A policed link does this while the smaller second datagram of a backlog uses up its rate.
TEST(InputAcknowledgementTest, SessionSurvivesAnUplinkThatDropsOnlyFullDatagrams) {
  SessionCluster cluster(make_spec(0, 0));
  SessionClient& client = cluster.join_client("alice");
  client.drops_uplink = [](const Address& /*server*/, ByteSpan datagram) {
    return datagram.size() > 400;
  };
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(client.connection.submit_command(Bytes(200), cluster.now).is_ok());
  }
  cluster.run_for(1s);
  client.submits_inputs = false;
  cluster.run_for(5s);
  client.drops_uplink = nullptr;
  cluster.run_for(2s);
  expect_complete_history(cluster, client);
}

TEST(InputAcknowledgementTest, PermanentGapInTheInputsEndsTheSessionWithAReason) {
  SessionCluster cluster(make_spec(0, 0));
  RawClient client(cluster, cluster.make_claims("alice"));
  const Seat& seat = cluster.get_match().get_seat_table().get_seat(client.get_player());
  PacketCipher cipher(client.keys, client.reply.sender, PacketCipher::Side::kClient);
  DisconnectReason reason = DisconnectReason::kNone;
  cluster.observe_downlink = [&](const SessionReplica& /*replica*/, const RecordedDatagram& sent) {
    if (get_packet_type(sent.bytes) == PacketType::kServerData) {
      Bytes plaintext(sent.bytes.size());
      ByteReader reader(cipher.open(sent.bytes, plaintext).body);
      reason = read_server_message(reader).disconnect_reason;
    }
  };
  const auto send_blocks = [&](InputSequence first_sequence, int block_count) {
    for (int index = 0; index < block_count; ++index) {
      client.send_inputs(first_sequence, 1);
      cluster.run_for(20ms);
    }
  };
  // The block that fills a gap restarts the count.
  send_blocks(2, 50);
  send_blocks(1, 1);
  send_blocks(3, 50);
  EXPECT_EQ(seat.state, SeatState::kConnected);
  send_blocks(3, 50);
  // A link that drops only the first datagram of each backlog looks the same.
  EXPECT_EQ(reason, DisconnectReason::kTimedOut);
  EXPECT_EQ(seat.state, SeatState::kDisconnected);
  EXPECT_EQ(seat.next_input_sequence, 2);
}

}  // namespace
}  // namespace tickwire::test
