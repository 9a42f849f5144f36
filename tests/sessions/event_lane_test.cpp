#include "client/event_lane.h"

#include "sessions/session_checks.h"

namespace tickwire::test {
namespace {

// Returns the greatest time from an event's tick to its delivery, from the `first_index`-th on.
Duration measure_max_event_delay(const SessionCluster& cluster, const SessionClient& client,
                                 std::size_t first_index) {
  check(first_index < client.events.size(), "no event has arrived");
  Duration delay{};
  for (std::size_t index = first_index; index < client.events.size(); ++index) {
    delay = std::max(delay,
                     client.event_times[index] - cluster.get_tick_time(client.events[index].tick));
  }
  return delay;
}

TEST(EventLaneTest, EachAudienceGetsOnlyItsEvents) {
  SessionCluster cluster(make_spec(20, 1));
  SessionClient& first = cluster.join_client("alice", {});
  SessionClient& second = cluster.join_client("bob", {});
  expect_complete_history(cluster, first);
  expect_complete_history(cluster, second);
  for (const Event& event : second.events) {
    EXPECT_TRUE(event.type != get_test_schema().periodic_event || event.tick % 3 == 0);
  }
  EXPECT_GT(second.events.size(), 50);
}

TEST(EventLaneTest, EventWaitsUntilSavedAndThenLeavesAtOnce) {
  SessionCluster cluster(make_spec(20, 0));
  SessionClient& client = cluster.join_client("alice");
  cluster.is_saving = false;
  cluster.backend_commands = {"emit"};
  cluster.run_for(305ms);
  EXPECT_THAT(client.events, testing::IsEmpty());
  cluster.is_saving = true;
  cluster.run_for(22ms);
  EXPECT_EQ(client.events.size(), 1);
}

TEST(EventLaneTest, HighlyLoadedWorkerSendsAnEventWithTheNextTick) {
  SessionCluster cluster(make_spec(20, 0));
  SessionClient& client = cluster.join_client("alice");
  cluster.backend_commands = {"emit"};
  cluster.run_for(200ms);
  const Duration idle_delay = measure_max_event_delay(cluster, client, 0);

  cluster.get_primary().gateway.set_highly_loaded(true);
  cluster.backend_commands = {"emit"};
  cluster.run_for(200ms);
  const Duration busy_delay = measure_max_event_delay(cluster, client, 1);
  EXPECT_GT(busy_delay, idle_delay + 10ms);
  EXPECT_LE(busy_delay, idle_delay + get_tick_offset(1, 60));
}

// Returns the delay of an event whose tick starts an outage of 55 ms.
Duration measure_event_delay_in_outage() {
  SessionCluster cluster(make_spec(20, 0));
  SessionClient& client = cluster.join_client("alice");
  client.submits_inputs = false;
  cluster.run_for(1s);
  client.link.add_blackout(cluster.now, cluster.now + 150ms);
  cluster.run_for(400ms);
  const TimePoint tick_time = cluster.get_tick_time(cluster.get_match().get_tick() + 1);
  client.link.add_blackout(tick_time, tick_time + 55ms);
  cluster.backend_commands = {"emit"};
  cluster.run_for(200ms);
  return measure_max_event_delay(cluster, client, 0);
}

TEST(EventLaneTest, EventLostInAnOutageArrivesWithTheFirstTickAfterIt) {
  EXPECT_LE(measure_event_delay_in_outage(), 20ms + get_tick_offset(4, 60) + 2ms);
}

TEST(EventLaneTest, EventLostInAnOutageArrivesWithin80Milliseconds) {
  EXPECT_LE(measure_event_delay_in_outage(), 80ms);
}

TEST(EventLaneTest, EventsAreReadableFromTheFirstShardAlone) {
  SessionCluster cluster(make_spec(20000));
  SessionClient& client = cluster.join_client("alice", make_clean_link(100));
  client.drops_downlink = [](const Address& /*server*/, ByteSpan datagram) {
    return !is_snapshot_start(datagram);
  };
  const std::size_t view_count = client.views.size();
  const std::size_t event_count = client.events.size();
  cluster.run_for(200ms);
  ASSERT_EQ(client.views.size(), view_count);
  EXPECT_LE(measure_max_event_delay(cluster, client, event_count), 50ms + 25ms);
}

TEST(EventLaneTest, FirstDatagramsAfterAnOutageDeliverALargeBacklog) {
  SessionCluster cluster(make_spec(20, 0));
  SessionClient& client = cluster.join_client("alice", make_clean_link(200));
  client.link.add_blackout(cluster.now, cluster.now + 60ms);
  cluster.backend_commands = {make_event_storm_command(200)};
  cluster.run_for(500ms);
  ASSERT_EQ(client.events.size(), 200);
  EXPECT_LE(measure_max_event_delay(cluster, client, 0), 100ms + 60ms + 22ms);
}

TEST(EventLaneTest, HugeBacklogArrivesOnALowRateLossyLink) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client(
      "alice", {.loss_model = LossModel::kUniform, .downlink_kbit_s = 600, .queue_ms = 300});
  cluster.backend_commands = {make_event_storm_command(4000)};
  cluster.run_for(6s);
  expect_complete_history(cluster, client);
}

TEST(EventLaneTest, BacklogBeyondTheReorderBufferDrainsOnTheDefaultLink) {
  SessionCluster cluster(make_spec(20, 0));
  SessionClient& client = cluster.join_client("alice", {.rtt_ms = 200});
  for (int count = 0; count < 40; ++count) {
    cluster.backend_commands = {make_event_storm_command(3000)};
    cluster.run_for(20ms);
  }
  cluster.run_for(20s);
  ASSERT_EQ(client.events.size(), 40 * 3000);
  expect_complete_history(cluster, client);
}

TEST(EventLaneTest, EventAfterALongIdleTimeHasNormalDelay) {
  SessionCluster cluster(make_spec(0, 0), 1);
  cluster.step = 8ms;
  SessionClient& client = cluster.join_client("alice");
  for (const Duration idle_time : {1200s, 1s}) {
    cluster.backend_commands = {"emit"};
    cluster.run_for(idle_time);
  }
  ASSERT_GT(client.views.size(), 1 << 16);
  ASSERT_EQ(client.events.size(), 2);
  EXPECT_LE(measure_max_event_delay(cluster, client, 0), 20ms + 3 * cluster.step);
  expect_complete_history(cluster, client);
}

TEST(EventLaneTest, FullReceiverWithholdsAcknowledgementsAndMissesNothing) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  client.reads_events = false;
  for (int count = 0; count < 3; ++count) {
    cluster.backend_commands = {make_event_storm_command(4000)};
    cluster.run_for(1s);
  }
  std::size_t queued_count = 0;
  for (; client.connection.peek_event() != nullptr; ++queued_count) {
    client.events.push_back(*client.connection.poll_event());
  }
  EXPECT_EQ(queued_count, kMaxQueuedEventCount);
  client.reads_events = true;
  cluster.run_for(3s);
  expect_complete_history(cluster, client);
}

TEST(EventLaneTest, ClientTooFarBehindIsDisconnectedWithoutAGap) {
  SessionCluster cluster;
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  SessionClient& other = cluster.join_client("bob");
  client.reads_events = false;
  for (int count = 0; count < 3; ++count) {
    cluster.backend_commands = {make_event_storm_command(4000)};
    cluster.run_for(100ms);
  }
  EXPECT_EQ(wait_for_disconnect(cluster, client, 31s), DisconnectReason::kTooFarBehind);
  EXPECT_EQ(cluster.get_seat(client).state, SeatState::kDisconnected);
  client.reads_events = true;
  expect_complete_history(cluster, other);
  std::vector<Event> expected = cluster.list_expected_events(client);
  expected.resize(client.events.size());
  EXPECT_EQ(client.events, expected);
  EXPECT_TRUE(cluster.join_client("alice").is_connected());
}

TEST(EventLaneTest, ClientThatNeverTakesTheLastEventsOfItsMatchIsTooFarBehind) {
  SessionCluster cluster;
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  client.reads_events = false;
  for (int count = 0; count < 3; ++count) {
    cluster.backend_commands = {make_event_storm_command(4000)};
    cluster.run_for(100ms);
  }
  cluster.close(DisconnectReason::kMatchEnded);
  EXPECT_EQ(wait_for_disconnect(cluster, client, 12s), DisconnectReason::kTooFarBehind);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.get_primary().sessions.is_closed());
}

TEST(EventLaneTest, ClientThatWasSuspendedAtTheEndIsNotNotifiedThatItHasEveryEvent) {
  SessionCluster cluster;
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  client.is_frozen = true;
  cluster.run_for(100ms);
  client.is_running = false;  // Its socket is full.
  cluster.run_for(200ms);
  cluster.close(DisconnectReason::kMatchEnded);
  cluster.run_for(kSessionTimeout);
  client.is_frozen = false;
  client.is_running = true;
  EXPECT_EQ(wait_for_disconnect(cluster, client, 3s), DisconnectReason::kTimedOut);
}

TEST(EventLaneTest, NewlySeededPrimaryOfAnOldMatchFindsNoClientBehind) {
  SessionCluster cluster(make_spec(20, 1), /*replica_count=*/1);
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  cluster.run_for(31s);
  cluster.add_replica(*Match::load(cluster.game, *cluster.get_primary().match->save_checkpoint()));
  cluster.get_primary().sessions.become_standby();
  cluster.promote(1);
  cluster.run_for(3s);
  EXPECT_TRUE(client.is_connected());
  expect_complete_history(cluster, client);
}

TEST(EventLaneTest, EventsAreNotDelayedByTheSnapshotRateLimit) {
  SessionCluster cluster(make_spec(20, 1));
  SessionClient& client = cluster.join_client("alice");
  cluster.get_primary().sessions.set_snapshot_rate_limit(20);
  const std::size_t event_count = client.events.size();
  cluster.run_for(1s);
  EXPECT_LE(measure_max_event_delay(cluster, client, event_count), 24ms);
}

TEST(EventLaneTest, HighlyLoadedWorkerThatSkipsTicksSendsEventsOnlyWithSnapshots) {
  SessionCluster cluster(make_spec(20, 1));
  SessionClient& client = cluster.join_client("alice");
  cluster.get_primary().sessions.set_snapshot_rate_limit(20);
  cluster.get_primary().gateway.set_highly_loaded(true);
  cluster.run_for(1s);
  const std::size_t event_count = client.events.size();
  const DownlinkTraffic traffic = measure_downlink(cluster, client.address, 1s);
  EXPECT_EQ(traffic.datagram_count, traffic.snapshot_count);
  EXPECT_LE(measure_max_event_delay(cluster, client, event_count), 24ms + 50ms);
}

}  // namespace
}  // namespace tickwire::test
