#include "sessions/session_checks.h"

namespace tickwire::test {
namespace {

using Reason = DisconnectReason;

TEST(SeatTest, ClosingFreesTheSeat) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  client.connection.close();
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.get_seat(client).state, SeatState::kFree);
  EXPECT_EQ(cluster.get_seat(client).leave_reason, LeaveReason::kQuit);
  EXPECT_EQ(cluster.get_primary().sessions.get_session_count(), 0);
  EXPECT_EQ(client.connection.get_next_deadline(), kNever);
}

TEST(SeatTest, SilentClientIsDisconnectedAndThenLosesItsSeat) {
  SessionCluster cluster;
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  client.drops_uplink = client.drops_downlink = drop_all;
  cluster.run_for(kSessionTimeout - 100ms);
  EXPECT_EQ(cluster.get_seat(client).state, SeatState::kConnected);
  EXPECT_EQ(client.connection.get_state(), ConnectionState::kReconnecting);
  cluster.run_for(200ms);
  EXPECT_EQ(cluster.get_seat(client).state, SeatState::kDisconnected);
  EXPECT_EQ(client.connection.get_disconnect_reason(), Reason::kTimedOut);
  cluster.run_for(kSeatGracePeriod - 200ms);
  EXPECT_EQ(cluster.get_seat(client).state, SeatState::kDisconnected);
  cluster.run_for(300ms);
  EXPECT_EQ(cluster.get_seat(client).state, SeatState::kFree);
  EXPECT_EQ(cluster.get_seat(client).leave_reason, LeaveReason::kTimedOut);
}

TEST(SeatTest, SessionResumesWithinTheGracePeriod) {
  SessionCluster cluster;
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  client.drops_uplink = client.drops_downlink = [&](const Address& server, ByteSpan /*datagram*/) {
    return server == cluster.get_primary().get_address();
  };
  cluster.run_for(kSessionTimeout + 2s);
  ASSERT_EQ(cluster.get_seat(client).state, SeatState::kDisconnected);
  client.drops_uplink = client.drops_downlink = nullptr;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_seat(client).state, SeatState::kConnected);
  expect_complete_history(cluster, client);
}

TEST(SeatTest, NewerTokenTakesOverTheSeatFromEitherPort) {
  for (const bool keeps_port : {true, false}) {
    SessionCluster cluster;
    cluster.step = 4ms;
    SessionClient& old_client = cluster.join_client("alice");
    old_client.is_running = false;
    cluster.run_for(200ms);
    SessionClient& client = cluster.add_client("alice");
    client.address = keeps_port ? old_client.address : client.address;
    ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 150ms));
    EXPECT_EQ(client.get_player(), old_client.get_player());
    EXPECT_EQ(client.connection.get_admission()->first_input, old_client.inputs.size() + 1);
    cluster.run_for(kSessionTimeout + 1s);
    EXPECT_EQ(cluster.get_match().get_seat_table().get_change_count(), 2);
    expect_complete_history(cluster, client);
  }
}

TEST(SeatTest, ReplacedClientIsNotifiedAndDoesNotEvictItsSuccessor) {
  SessionCluster cluster;
  SessionClient& old_client = cluster.join_client("alice");
  SessionClient& client = cluster.join_client("alice");
  EXPECT_EQ(old_client.connection.get_disconnect_reason(), Reason::kReplaced);
  expect_complete_history(cluster, client);
}

TEST(SeatTest, KickIsReleasedAfterReplicationAndAfterTheEvents) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  cluster.is_replicating = cluster.is_saving = false;
  cluster.backend_commands = {"emit", "kick 0"};
  EXPECT_EQ(wait_for_disconnect(cluster, client, 200ms), Reason::kNone);
  cluster.is_replicating = true;
  EXPECT_EQ(wait_for_disconnect(cluster, client, 200ms), Reason::kNone);
  cluster.is_saving = true;
  EXPECT_EQ(wait_for_disconnect(cluster, client), Reason::kKicked);
  EXPECT_THAT(client.events,
              testing::Contains(testing::Field(&Event::type, get_test_schema().echo_event)));
  EXPECT_EQ(client.connection.get_acknowledged_input(), cluster.applied_inputs[0].size());
}

TEST(SeatTest, KickInTheTickOfARejoinGoesOnlyToTheNewClient) {
  class KickOnReconnectGame : public TestGame {
   public:
    using TestGame::TestGame;
    void handle_reconnect(TickContext& context, PlayerIndex player) override {
      context.kick(player);
    }
  };
  SessionCluster cluster(make_spec(0, 0), 3, make_test_game<KickOnReconnectGame>());
  SessionClient& first_client = cluster.join_client("alice");
  SessionClient& second_client = cluster.add_client("alice");
  EXPECT_EQ(wait_for_disconnect(cluster, first_client), Reason::kReplaced);
  EXPECT_EQ(wait_for_disconnect(cluster, second_client), Reason::kKicked);
}

TEST(SeatTest, KickReachesTheClientAcrossAFailover) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  cluster.is_replicating = false;
  cluster.backend_commands = {"kick 0"};
  cluster.run_for(50ms);
  cluster.fail_over();
  cluster.is_replicating = true;
  EXPECT_EQ(wait_for_disconnect(cluster, client), Reason::kKicked);
}

TEST(SeatTest, ClientThatMissedItsEndLearnsTheReasonAfterItsSeatIsReused) {
  for (const Reason reason : {Reason::kKicked, Reason::kReplaced}) {
    // A client that lacks an event is not told kKicked.
    SessionCluster cluster(reason == Reason::kKicked ? make_spec(20, 0) : make_test_spec());
    cluster.step = 4ms;
    SessionClient& client = cluster.join_client("alice");
    client.is_frozen = true;
    cluster.run_for(100ms);
    client.is_running = false;  // Its socket is full.
    if (reason == Reason::kKicked) {
      cluster.backend_commands = {"kick 0"};
    }
    ASSERT_EQ(cluster.join_client(reason == Reason::kKicked ? "bob" : "alice").get_player(), 0);
    cluster.run_for(kSessionTimeout);
    client.is_frozen = false;
    client.is_running = true;
    EXPECT_EQ(wait_for_disconnect(cluster, client, 2s), reason);
  }
}

TEST(SeatTest, SpectatorGetsViewsAndEventsButSubmitsNothing) {
  SessionCluster cluster;
  TokenClaims claims = cluster.make_claims("viewer");
  claims.is_spectator = true;
  SessionClient& client = cluster.add_client(cluster.issue_token(claims));
  cluster.run_for(2s);
  EXPECT_GE(client.get_player(), cluster.spec.player_capacity);
  EXPECT_GT(client.views.size(), 105);
  EXPECT_EQ(client.connection.submit_input({}, {}, cluster.now).get_status().get_code(),
            StatusCode::kFailedPrecondition);
  expect_complete_history(cluster, client);
}

TEST(SeatTest, MatchEndDeliversTheLastViewAndAllEventsThroughAnOutage) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  client.link.add_blackout(cluster.now, cluster.now + 100ms);
  cluster.backend_commands = {make_event_storm_command(500), "finish"};
  cluster.run_for(30ms);
  cluster.close(Reason::kMatchEnded);
  EXPECT_EQ(wait_for_disconnect(cluster, client), Reason::kMatchEnded);
  EXPECT_EQ(client.views.back().tick, cluster.get_match().get_tick());
  EXPECT_EQ(client.events, cluster.list_expected_events(client));
  EXPECT_EQ(client.connection.get_acknowledged_input(), cluster.applied_inputs[0].size());
  cluster.run_for(200ms);
  for (const SessionReplica& replica : cluster.replicas) {
    EXPECT_TRUE(replica.sessions.is_closed());
  }
  EXPECT_EQ(wait_for_disconnect(cluster, cluster.add_client("bob")), Reason::kMatchEnded);
}

TEST(SeatTest, StandbyReportsAnAbortWithTheSavedEventsOnly) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  client.link.add_blackout(cluster.now, cluster.now + 500ms);
  cluster.run_for(300ms);
  cluster.is_saving = false;
  cluster.run_for(200ms);
  cluster.get_primary().is_running = false;
  cluster.close(Reason::kMatchAborted);
  EXPECT_EQ(wait_for_disconnect(cluster, client), Reason::kMatchAborted);
  EXPECT_EQ(client.events, cluster.list_expected_events(client));
}

TEST(SeatTest, CloseDoesNotWaitForeverForASilentClient) {
  SessionCluster cluster;
  cluster.step = 10ms;
  cluster.join_client("alice").is_running = false;
  cluster.close(Reason::kMatchAborted);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_primary().sessions.is_closed(); },
                                kSessionTimeout + 200ms));
}

}  // namespace
}  // namespace tickwire::test
