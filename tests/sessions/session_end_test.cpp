// The reason that a client gets at the end of its session, and the events that it has by then.
#include "client/event_lane.h"
#include "node/sessions/event_sender.h"
#include "sessions/session_checks.h"
#include "tickwire/client.h"

namespace tickwire::test {
namespace {

using Reason = DisconnectReason;

// Emits an event and kicks the player, like a game with a ban list.
class BanningGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_join(TickContext& context, const JoinInfo& join) override {
    TestGame::handle_join(context, join);
    context.emit_event(get_test_schema().echo_event, to_byte_span("banned"), {});
    context.kick(join.player);
  }
};

class SessionEndTest : public testing::Test {
 protected:
  SessionEndTest() { cluster.step = 4ms; }

  // Emits more events than a client queues.
  void emit_backlog() {
    for (int count = 0; count < 3; ++count) {
      cluster.backend_commands = {make_event_storm_command(4000)};
      cluster.run_for(100ms);
    }
  }

  SessionCluster cluster{make_spec(0, 0)};
};

TEST_F(SessionEndTest, NewPrimaryDoesNotAssumeThatADroppedClientHasEveryEvent) {
  SessionClient& client = cluster.join_client("alice");
  client.reads_events = false;
  emit_backlog();
  cluster.run_for(29s);
  client.drops_uplink = client.drops_downlink = drop_all;
  cluster.run_for(2s);
  ASSERT_EQ(cluster.get_seat(client).state, SeatState::kDisconnected);
  cluster.fail_over();
  cluster.run_for(100ms);
  cluster.close(Reason::kMatchEnded);
  client.drops_downlink = nullptr;
  cluster.run_for(500ms);
  EXPECT_EQ(client.connection.get_disconnect_reason(), Reason::kNone);
  client.reads_events = true;
  client.drops_uplink = nullptr;
  EXPECT_EQ(wait_for_disconnect(cluster, client, 10s), Reason::kMatchEnded);
  EXPECT_EQ(client.events.size(), cluster.list_expected_events(client).size());
}

// The replicas close their sessions only when the voters have decided the end.
TEST_F(SessionEndTest, LastEventsArriveBeforeTheEndIsRecorded) {
  SessionClient& client = cluster.join_client("alice");
  client.drops_downlink = drop_all;
  cluster.backend_commands = {make_event_storm_command(1000), "finish"};
  cluster.run_for(500ms);
  client.drops_downlink = nullptr;
  cluster.run_for(2s);
  ASSERT_GE(cluster.list_expected_events(client).size(), 1000);
  EXPECT_EQ(client.events.size(), cluster.list_expected_events(client).size());
  EXPECT_EQ(wait_for_disconnect(cluster, client, 15s), Reason::kNone);
  cluster.close(Reason::kMatchEnded);
  EXPECT_EQ(wait_for_disconnect(cluster, client), Reason::kMatchEnded);
}

TEST_F(SessionEndTest, LastSnapshotAndKickAreRepeatedBeforeTheEndIsRecorded) {
  SessionClient& kicked_client = cluster.join_client("alice");
  SessionClient& client = cluster.join_client("bob");
  client.drops_downlink = kicked_client.drops_downlink = drop_all;
  cluster.backend_commands = {"kick 0", "finish"};
  cluster.run_for(80ms);
  client.drops_downlink = kicked_client.drops_downlink = nullptr;
  EXPECT_EQ(wait_for_disconnect(cluster, kicked_client), Reason::kKicked);
  cluster.run_for(1s);
  EXPECT_EQ(client.views.back().tick, cluster.get_match().get_tick());
}

TEST_F(SessionEndTest, KickedClientGetsItsLastEventsAfterAnOutageAndAFailover) {
  SessionClient& client = cluster.join_client("alice");
  cluster.run_for(1200ms);  // The standbys' last keep-alive is now about 2 s old.
  client.drops_uplink = client.drops_downlink = drop_all;
  cluster.backend_commands = {"emit", "kick 0"};
  cluster.run_for(500ms);
  cluster.fail_over();
  cluster.run_for(8500ms);
  client.drops_uplink = client.drops_downlink = nullptr;
  EXPECT_EQ(wait_for_disconnect(cluster, client), Reason::kKicked);
  EXPECT_EQ(client.events.size(), 1);
}

// The audience of the periodic event has a cycle of three ticks, and includes player 1 in one.
TEST(DroppedEventsTest, EventsAfterAKickDoNotChangeItsReason) {
  for (int tick_offset = 0; tick_offset < 3; ++tick_offset) {
    SessionCluster cluster(make_spec(0, 1));
    cluster.join_client("alice");
    SessionClient& client = cluster.join_client("bob");
    cluster.run_for(100ms + tick_offset * 17ms);
    client.link.add_blackout(cluster.now, cluster.now + 500ms);
    cluster.backend_commands = {"emit", "kick 1"};
    for (const TimePoint end_time = cluster.now + 2s; cluster.now < end_time;) {
      cluster.run_for(cluster.step);
      for (SessionReplica& replica : cluster.replicas) {
        replica.match->get_event_log().drop_before(replica.sessions.find_acknowledged_end());
      }
    }
    EXPECT_EQ(wait_for_disconnect(cluster, client, 12s), Reason::kKicked) << tick_offset;
    EXPECT_EQ(std::ranges::count(client.events, get_test_schema().echo_event, &Event::type), 1);
  }
}

TEST_F(SessionEndTest, KickedClientThatNeverTakesItsLastEventsIsTooFarBehind) {
  SessionClient& client = cluster.join_client("alice");
  client.reads_events = false;
  emit_backlog();
  cluster.backend_commands = {"kick 0"};
  EXPECT_EQ(wait_for_disconnect(cluster, client, 12s), Reason::kTooFarBehind);
}

TEST_F(SessionEndTest, ClientThatNeverTakesTheLastEventsOfAnAbortedMatchIsTooFarBehind) {
  SessionClient& client = cluster.join_client("alice");
  client.reads_events = false;
  emit_backlog();
  cluster.close(Reason::kMatchAborted);
  EXPECT_EQ(wait_for_disconnect(cluster, client, 12s), Reason::kTooFarBehind);
}

TEST_F(SessionEndTest, SlowAcknowledgementsDoNotPostponeTheEndBeyondTheBacklogTimeout) {
  SessionClient& client = cluster.join_client("alice");
  client.reads_events = false;
  emit_backlog();
  cluster.backend_commands = {"finish"};
  cluster.run_for(100ms);
  cluster.close(Reason::kMatchEnded);
  for (Duration elapsed{}; elapsed <= kMaxEventBacklogAge; elapsed += 4s) {
    for (int count = 0; count < 100; ++count) {
      std::ignore = client.connection.poll_event();
    }
    cluster.run_for(4s);
  }
  EXPECT_EQ(client.connection.get_disconnect_reason(), Reason::kTooFarBehind);
}

TEST(PacedSnapshotEndTest, ClientThatIsKickedDuringALargeSnapshotGetsItsLastEvents) {
  SessionCluster cluster(make_spec(20000, 0), 1);
  SessionClient& client = cluster.add_client("alice", {.loss_percent = 0, .downlink_kbit_s = 1000});
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_match().get_seat_table().count_players() > 0; }, 1s));
  cluster.run_for(150ms);
  ASSERT_TRUE(client.views.empty());
  cluster.backend_commands = {make_event_storm_command(200), "kick 0"};
  EXPECT_EQ(wait_for_disconnect(cluster, client, 12s), Reason::kKicked);
  EXPECT_EQ(client.events.size(), 200U);
}

TEST_F(SessionEndTest, KickedClientThatOutlivesItsSessionWithoutItsLastEventIsTimedOut) {
  SessionClient& client = cluster.join_client("alice");
  client.is_frozen = true;
  cluster.run_for(100ms);
  client.is_running = false;  // Its socket is full.
  cluster.backend_commands = {"emit", "kick 0"};
  cluster.run_for(kSessionTimeout + 1s);
  client.is_frozen = false;
  client.is_running = true;
  EXPECT_EQ(wait_for_disconnect(cluster, client, 2s), Reason::kTimedOut);
}

TEST_F(SessionEndTest, KickWaitsForEventsThatAreSavedAfterTheSessionTimeout) {
  SessionClient& client = cluster.join_client("alice");
  cluster.is_saving = false;
  cluster.backend_commands = {"emit", "kick 0"};
  cluster.run_for(kSessionTimeout + 2s);
  cluster.is_saving = true;
  EXPECT_EQ(wait_for_disconnect(cluster, client), Reason::kKicked);
  EXPECT_EQ(client.events.size(), 1);
}

TEST_F(SessionEndTest, AbortReplacesAKickWhoseEventsAreNeverSaved) {
  SessionClient& client = cluster.join_client("alice");
  cluster.is_saving = false;
  cluster.backend_commands = {"emit", "kick 0"};
  cluster.run_for(100ms);
  cluster.close(Reason::kMatchAborted);
  EXPECT_EQ(wait_for_disconnect(cluster, client), Reason::kMatchAborted);
}

TEST_F(SessionEndTest, StandbyReportsNoAbortWhileThePrimaryDeliversSavedEvents) {
  SessionClient& client = cluster.join_client("alice", {.downlink_kbit_s = 100});
  cluster.backend_commands = {make_event_storm_command(2000)};
  cluster.run_for(40ms);
  // Only the primary knows that these events are saved.
  cluster.is_closed = true;
  for (SessionReplica& replica : cluster.replicas) {
    replica.sessions.close(Reason::kMatchAborted, cluster.now);
  }
  ASSERT_GE(cluster.list_expected_events(client).size(), 2000U);
  EXPECT_EQ(wait_for_disconnect(cluster, client, 20s), Reason::kMatchAborted);
  EXPECT_EQ(client.events.size(), cluster.list_expected_events(client).size());
}

TEST_F(SessionEndTest, ReplicaThatIsSeededAfterAKickSendsTheLastEvents) {
  SessionClient& client = cluster.join_client("alice");
  client.link.add_blackout(cluster.now, cluster.now + 500ms);
  cluster.backend_commands = {"emit", "kick 0"};
  cluster.run_for(100ms);
  for (SessionReplica& replica : cluster.replicas) {
    replica.is_running = false;
  }
  cluster.add_replica(*Match::load(cluster.game, *cluster.get_match().save_checkpoint()))
      .endpoint.worker = cluster.replicas[1].endpoint.worker;
  cluster.promote(3);
  EXPECT_EQ(wait_for_disconnect(cluster, client, 2s), Reason::kKicked);
  EXPECT_EQ(client.events.size(), 1);
}

TEST_F(SessionEndTest, TimeUntilAnEventIsSavedDoesNotCountAsBacklog) {
  SessionClient& client = cluster.join_client("alice");
  cluster.is_saving = false;
  cluster.backend_commands = {"emit"};
  cluster.run_for(33s);
  cluster.is_saving = true;
  expect_complete_history(cluster, client);
}

TEST_F(SessionEndTest, DroppedClientKeepsItsSeatThroughAFailover) {
  SessionClient& client = cluster.join_client("alice");
  client.reads_events = false;
  emit_backlog();
  ASSERT_EQ(wait_for_disconnect(cluster, client, 31s), Reason::kTooFarBehind);
  cluster.run_for(1s);
  cluster.fail_over();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_seat(client).state, SeatState::kDisconnected);
}

TEST_F(SessionEndTest, SessionThatEndsBeforeItsAdmissionArrivesGetsItsReason) {
  for (const Reason reason : {Reason::kKicked, Reason::kReplaced, Reason::kMatchEnded}) {
    SessionClient& client = cluster.add_client("alice");
    client.drops_downlink = [](const Address& /*server*/, ByteSpan datagram) {
      return get_packet_type(datagram) != PacketType::kChallenge;
    };
    cluster.run_for(200ms);
    cluster.backend_commands = {"emit"};
    cluster.run_for(100ms);
    if (reason == Reason::kKicked) {
      cluster.backend_commands = {"kick 0"};
    } else if (reason == Reason::kReplaced) {
      cluster.join_client("alice");
    } else {
      cluster.close(reason);
    }
    cluster.run_for(300ms);
    client.drops_downlink = nullptr;
    EXPECT_EQ(wait_for_disconnect(cluster, client), reason);
    EXPECT_EQ(client.events.size(), 1) << to_string(reason);
  }
}

TEST(KickInJoinTest, ClientGetsTheEventsOfItsJoinAndThenTheReason) {
  for (const bool has_failover : {false, true}) {
    SessionCluster cluster(make_spec(0, 0), 3, make_test_game<BanningGame>());
    SessionClient& client = cluster.add_client("alice");
    if (has_failover) {
      ASSERT_TRUE(cluster.run_until(
          [&] { return cluster.get_match().get_seat_table().get_change_count() > 0; }, 1s));
      cluster.fail_over();
    }
    EXPECT_EQ(wait_for_disconnect(cluster, client, 2s), Reason::kKicked);
    EXPECT_EQ(client.events.size(), 1);
  }
}

TEST(HeldEventTest, ClientWithoutTheLastViewPollsMoreEventsThanItsQueueHolds) {
  for (const EventTiming timing : {EventTiming::kAfterView, EventTiming::kAfterRender}) {
    SessionCluster cluster(make_spec(0, 0), 1);
    const Address server = cluster.get_primary().get_address();
    const Result<std::string> token = issue_connect_token(
        *cluster.keyring, cluster.make_claims("alice"), std::span(&server, 1), cluster.entropy);
    Result<Client> client =
        Client::connect({.schema = cluster.game.schema, .event_timing = timing, .entropy_seed = 1},
                        *token, cluster.now);
    ASSERT_TRUE(client.is_ok());
    bool is_downlink_up = true;
    cluster.observe_downlink = [&](const SessionReplica& /*replica*/,
                                   const RecordedDatagram& sent) {
      if (is_downlink_up) {
        client->handle_datagram(server, sent.bytes, cluster.now);
      }
    };
    std::size_t event_count = 0;
    const auto run_frame = [&] {
      std::ignore = client->interpolate(cluster.now);
      while (client->poll_event()) {
        ++event_count;
      }
      while (const auto datagram = client->poll_datagram(cluster.now)) {
        Bytes copy(datagram->payload.begin(), datagram->payload.end());
        cluster.get_primary().gateway.handle_datagram(Address::from_ipv4(0xc0a80001, 1), copy,
                                                      cluster.now, cluster.now);
      }
      return client->get_state() == ConnectionState::kDisconnected;
    };
    cluster.run_until(run_frame, 1s);
    is_downlink_up = false;
    for (int count = 0; count < 3; ++count) {
      cluster.backend_commands = {make_event_storm_command(4000)};
      cluster.run_until(run_frame, 20ms);
    }
    cluster.backend_commands = {"finish"};
    cluster.run_until(run_frame, 50ms);
    cluster.close(Reason::kMatchEnded);
    cluster.run_until(run_frame, 500ms);
    is_downlink_up = true;
    cluster.run_until(run_frame, 15s);
    EXPECT_EQ(client->get_disconnect_reason(), Reason::kMatchEnded);
    EXPECT_GT(event_count, kMaxQueuedEventCount);
    EXPECT_EQ(event_count, cluster.get_match().get_event_log().get_next_sequence() - 1);
  }
}

}  // namespace
}  // namespace tickwire::test
