// A client whose event queue is full.
#include "client/event_lane.h"
#include "sessions/session_checks.h"
#include "tickwire/client.h"

namespace tickwire::test {
namespace {

// Together, these storms emit more than kMaxQueuedEventCount events.
constexpr int kStormCount = 3;
constexpr int kEventsPerStorm = 4000;

TEST(EventBacklogTest, FailoverDoesNotRestartTheEventBacklogTimeout) {
  SessionCluster cluster(make_spec(0, 0));
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  client.reads_events = false;
  for (int index = 0; index < kStormCount; ++index) {
    cluster.backend_commands = {make_event_storm_command(kEventsPerStorm)};
    cluster.run_for(100ms);
  }
  cluster.run_for(20s);
  ASSERT_TRUE(client.is_connected());
  cluster.fail_over();
  const DisconnectReason reason_after_32_s = wait_for_disconnect(cluster, client, 12s);
  ASSERT_EQ(wait_for_disconnect(cluster, client, 20s), DisconnectReason::kTooFarBehind);
  EXPECT_EQ(reason_after_32_s, DisconnectReason::kTooFarBehind);
}

TEST(HeldEventTest, FullQueueReleasesNoEventBeforeItsViewDuringAStall) {
  SessionCluster cluster(make_spec(0, 0), 1);
  const Address server = cluster.get_primary().get_address();
  const Result<std::string> token = issue_connect_token(
      *cluster.keyring, cluster.make_claims("alice"), std::span(&server, 1), cluster.entropy);
  Result<Client> client = Client::connect(
      {.schema = cluster.game.schema, .event_timing = EventTiming::kAfterView, .entropy_seed = 1},
      *token, cluster.now);
  ASSERT_TRUE(client.is_ok());
  bool drops_snapshots = false;
  cluster.observe_downlink = [&](const SessionReplica& /*replica*/, const RecordedDatagram& sent) {
    if (!drops_snapshots || !is_snapshot_start(sent.bytes)) {
      client->handle_datagram(server, sent.bytes, cluster.now);
    }
  };
  std::size_t event_count = 0;
  std::size_t early_event_count = 0;
  const auto run_frame = [&] {
    while (const std::optional<Event> event = client->poll_event()) {
      ++event_count;
      early_event_count += event->tick > client->get_view().get_tick() ? 1 : 0;
    }
    while (const auto datagram = client->poll_datagram(cluster.now)) {
      Bytes copy(datagram->payload.begin(), datagram->payload.end());
      cluster.get_primary().gateway.handle_datagram(Address::from_ipv4(0xc0a80001, 1), copy,
                                                    cluster.now, cluster.now);
    }
    return client->get_state() == ConnectionState::kDisconnected;
  };
  cluster.run_until(run_frame, 1s);
  drops_snapshots = true;
  for (int index = 0; index < kStormCount; ++index) {
    cluster.backend_commands = {make_event_storm_command(kEventsPerStorm)};
    cluster.run_until(run_frame, 20ms);
  }
  cluster.run_until(run_frame, 5s);
  drops_snapshots = false;
  cluster.run_until(run_frame, 5s);
  ASSERT_EQ(client->get_state(), ConnectionState::kConnected);
  ASSERT_GT(event_count, kMaxQueuedEventCount);
  ASSERT_EQ(event_count, cluster.get_match().get_event_log().get_next_sequence() - 1);
  EXPECT_EQ(early_event_count, 0U);
}

}  // namespace
}  // namespace tickwire::test
