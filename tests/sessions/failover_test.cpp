#include <set>

#include "sessions/session_checks.h"
#include "transport/packet_type.h"

namespace tickwire::test {
namespace {

const ViewRecord& find_first_view(const SessionClient& client, Term term) {
  const auto view = std::ranges::find(client.views, term, &ViewRecord::term);
  check(view != client.views.end(), "the client has no view of this term");
  return *view;
}

TEST(FailoverTest, NewPrimarySendsADeltaWithoutWaitingForTheClient) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice", make_clean_link(200));
  cluster.run_for(5s);
  client.drops_uplink = drop_all;
  cluster.fail_over();
  const TimePoint promotion_time = cluster.now;
  cluster.run_for(150ms);
  EXPECT_LE(find_first_view(client, 2).time - promotion_time, 103ms);
  EXPECT_TRUE(find_first_view(client, 2).has_baseline);
  EXPECT_EQ(client.connection.get_stats().primary_address, cluster.get_primary().get_address());
  client.drops_uplink = nullptr;
  expect_complete_history(cluster, client);
  EXPECT_EQ(cluster.get_primary().gateway.get_stats().empty_baseline_count, 0);
}

// The inherited baseline ages by two round trips before the first acknowledgement. If it counted as
// stale, two of three snapshots would be skipped or chained, and a loss would cost several ticks.
TEST(FailoverTest, LossCostsOneTickBeforeANewPrimaryHasMeasuredALongRoundTrip) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice", make_clean_link(250));
  cluster.run_for(5s);
  cluster.fail_over(50ms);
  int snapshot_count = 0;
  client.drops_downlink = [&](const Address& /*server*/, ByteSpan datagram) {
    return is_snapshot_start(datagram) && ++snapshot_count % 2 == 0;
  };
  cluster.run_for(380ms);
  const std::span<const ViewRecord> views(&find_first_view(client, 2), &client.views.back() + 1);
  EXPECT_GE(views.size(), 7);
  for (std::size_t index = 1; index < views.size(); ++index) {
    EXPECT_EQ(views[index].tick, views[index - 1].tick + 2);
  }
}

TEST(FailoverTest, InputsAndEventsSurviveTwoFailoversOnBurstyLinks) {
  SessionCluster cluster(make_spec(200, 2));
  for (int index = 0; index < 4; ++index) {
    cluster.add_client("player" + std::to_string(index), {.rtt_ms = 40.0 + 50 * index});
  }
  for (int count = 0; count < 2; ++count) {
    cluster.run_for(2s);
    cluster.backend_commands = {make_event_storm_command(100)};
    cluster.run_for(20ms);
    cluster.fail_over();
  }
  for (SessionClient& client : cluster.clients) {
    expect_complete_history(cluster, client);
    EXPECT_TRUE(std::ranges::is_sorted(client.views, {}, &ViewRecord::tick));
    EXPECT_EQ(client.views.back().term, 3);
  }
}

TEST(FailoverTest, InputDelayReturnsToNormal) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice", make_clean_link(100));
  cluster.fail_over(800ms);
  cluster.run_for(1s);
  const TimePoint start_time = cluster.now;
  cluster.run_for(1s);
  EXPECT_LE(measure_input_delays(cluster, client, start_time).get_max(), 50 + 35);
}

TEST(FailoverTest, ClientMayBeAheadOfTheNewPrimarysSavedTick) {
  SessionCluster cluster(make_spec(20, 1));
  SessionClient& client = cluster.join_client("alice");
  cluster.fail_over();
  cluster.is_saving = false;
  cluster.saved_tick = 10;
  cluster.run_for(300ms);
  EXPECT_EQ(cluster.get_primary().gateway.get_stats().malformed_datagram_count, 0);
  cluster.is_saving = true;
  expect_complete_history(cluster, client);
}

TEST(FailoverTest, SessionOutlastsAPromotionAfterTheSessionTimeout) {
  SessionCluster cluster;
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  cluster.fail_over(kSessionTimeout + 2s);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_match().get_seat_table().get_change_count(), 1);
  expect_complete_history(cluster, client);
}

TEST(FailoverTest, JoinSurvivesAFailoverAtEachStageOfTheHandshake) {
  for (Duration delay = 0ms; delay <= 260ms; delay += 20ms) {
    SessionCluster cluster;
    cluster.step = 2ms;
    SessionClient& client = cluster.add_client("alice", make_clean_link(100));
    cluster.run_for(delay);
    cluster.fail_over();
    ASSERT_TRUE(cluster.run_until(
        [&] { return client.is_connected() && client.views.back().term == 2; }, 700ms))
        << "failover after " << to_milliseconds(delay) << " ms";
    EXPECT_EQ(cluster.get_match().get_seat_table().get_change_count(), 1);
  }
}

TEST(FailoverTest, JoinSurvivesAFailoverThatLosesTheAdmission) {
  SessionCluster cluster;
  SessionClient& client = cluster.add_client("alice");
  client.drops_downlink = [&](const Address& server, ByteSpan datagram) {
    return server == cluster.replicas[0].get_address() &&
           get_packet_type(datagram) != PacketType::kChallenge;
  };
  cluster.run_for(200ms);
  ASSERT_EQ(cluster.get_match().get_seat_table().count_players(), 1);
  cluster.fail_over();
  cluster.run_for(500ms);
  expect_complete_history(cluster, client);
}

TEST(FailoverTest, JoinThatWaitsAtAStandbyTakesOneRoundTripAfterThePromotion) {
  SessionCluster cluster;
  cluster.get_primary().is_running = false;
  cluster.add_client("waiting");
  cluster.fail_over(600ms);
  cluster.run_for(40ms + get_tick_offset(1, cluster.spec.tick_rate) + 2 * cluster.step);
  EXPECT_EQ(cluster.get_match().get_seat_table().count_players(), 1U);
}

TEST(FailoverTest, WaitingJoinOfAnAbandonedTokenDoesNotReplaceALaterSession) {
  SessionCluster cluster;
  LinkOptions link = make_clean_link();
  link.rtt_ms = 4;
  cluster.get_primary().is_running = false;
  cluster.add_client("player", link);
  cluster.run_for(400ms);
  cluster.clients.clear();
  cluster.run_for(10ms);
  cluster.get_primary().is_running = true;
  const SessionClient& client = cluster.add_client("player", link);
  ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 100ms));
  cluster.fail_over(10ms);
  cluster.run_for(1s);
  EXPECT_TRUE(client.is_connected());
}

TEST(FailoverTest, JoinGoesToTheMostAdvancedReplicaOfAWorker) {
  SessionCluster cluster;
  cluster.run_for(100ms);
  const std::unique_ptr<Match> other_match = *Match::create(cluster.game, cluster.spec);
  const MatchSessions other_sessions(cluster.get_primary().gateway, *other_match, 99, cluster.now);
  const SessionClient& client = cluster.add_client("player");
  EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 1s));
}

TEST(FailoverTest, StandbyMissesAClientUntilItHasValidatedItsAddress) {
  SessionCluster cluster;
  const MatchSessions& standby = cluster.replicas[1].sessions;
  EXPECT_FALSE(standby.is_missing_clients(cluster.now));
  const SessionClient& client = cluster.add_client("player");
  ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 1s));
  EXPECT_TRUE(standby.is_missing_clients(cluster.now));
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.run_until([&] { return standby.is_missing_clients(cluster.now); }, 6s));
  cluster.clients.clear();
  cluster.run_for(3100ms);
  EXPECT_TRUE(standby.is_missing_clients(cluster.now));
}

TEST(FailoverTest, JoiningClientFollowsTheListOfAFormerPrimaryAtOnce) {
  SessionCluster cluster;
  const ConnectToken token = cluster.issue_token(cluster.make_claims("player"));
  cluster.get_primary().sessions.become_standby();
  cluster.promote(1);
  const std::array members{cluster.replicas[1].endpoint, cluster.replicas[0].endpoint};
  cluster.replicas[0].sessions.set_replicas(members);
  LinkOptions link = make_clean_link();
  link.rtt_ms = 20;
  const SessionClient& client = cluster.add_client(token, link);
  EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 150ms));
}

TEST(FailoverTest, ClientRepeatsItsHelloToTheStandbysQuicklyWhileThePrimaryIsSilent) {
  SessionCluster cluster;
  LinkOptions link = make_clean_link();
  link.rtt_ms = 4;
  cluster.add_client("player", link);
  for (SessionReplica& replica : cluster.replicas) {
    replica.is_running = false;
  }
  cluster.run_for(260ms);
  cluster.replicas[1].is_running = true;
  cluster.promote(1);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.clients.back().is_connected(); }, 230ms));
}

TEST(FailoverTest, LateJoinAnswersAStandbysChallengeAtOnce) {
  SessionCluster cluster;
  SessionClient& client = cluster.add_client("player", make_clean_link(20));
  client.link.add_blackout(cluster.now, cluster.now + 300ms);
  cluster.fail_over(0ms);
  // The hello at 320 ms, two round trips and a tick.
  EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 390ms));
}

TEST(FailoverTest, ClientRepeatsItsFirstSearchRequestsQuickly) {
  SessionCluster cluster(make_test_spec(), 1);
  SessionClient& client = cluster.join_client("alice");
  int request_count = 0;
  client.drops_uplink = [&](const Address& /*server*/, ByteSpan datagram) {
    return get_packet_type(datagram) == PacketType::kConnect && ++request_count > 0;
  };
  cluster.is_replicating = false;
  ASSERT_TRUE(cluster.run_until([&] { return request_count > 0; }, 1s));
  cluster.run_for(170ms);
  EXPECT_EQ(request_count, 3);
  cluster.run_for(200ms);
  EXPECT_EQ(request_count, 3);
}

TEST(FailoverTest, SearchHasTheCookieOfAFallbackAddressBeforeItsRequestIsDue) {
  SessionCluster cluster;
  const std::array members{cluster.get_primary().endpoint};
  const Address fallback_address =
      cluster.add_replica(*Match::create(cluster.game, make_test_spec("other"))).get_address();
  for (SessionReplica& replica : cluster.replicas) {
    replica.sessions.set_replicas(members);
  }
  SessionClient& client = cluster.join_client("alice", make_clean_link(100));
  TimePoint search_time = kNever;
  TimePoint request_time = kNever;
  client.drops_uplink = [&](const Address& server, ByteSpan datagram) {
    if (get_packet_type(datagram) == PacketType::kHello) {
      search_time = std::min(search_time, cluster.now);
    }
    if (get_packet_type(datagram) == PacketType::kConnect && server == fallback_address) {
      request_time = cluster.now;
    }
    return false;
  };
  cluster.is_replicating = false;
  ASSERT_TRUE(cluster.run_until([&] { return request_time != kNever; }, 2s));
  EXPECT_EQ(request_time - search_time, 1s);
}

TEST(FailoverTest, SearchAsksAFallbackAddressEarlyIfNoReplicaAnswersItsHello) {
  for (const bool answers_hello : {false, true}) {
    SessionCluster cluster(make_test_spec(), 1);
    const Address fallback_address =
        cluster.add_replica(*Match::create(cluster.game, make_test_spec("other"))).get_address();
    cluster.get_primary().sessions.set_replicas(std::span(&cluster.get_primary().endpoint, 1));
    ConnectToken token = cluster.issue_token(cluster.make_claims("alice"));
    token.addresses.assign(kFirstFallbackAddressIndex, cluster.get_primary().get_address());
    token.addresses.push_back(fallback_address);
    SessionClient& client = cluster.add_client(token, make_clean_link(200));
    cluster.run_for(2s);
    TimePoint search_time = kNever;
    TimePoint request_time = kNever;
    client.drops_uplink = [&](const Address& server, ByteSpan datagram) {
      if (get_packet_type(datagram) == PacketType::kHello) {
        search_time = std::min(search_time, cluster.now);
        return server != fallback_address && !answers_hello;
      }
      if (server == fallback_address) {
        request_time = cluster.now;
      }
      return true;
    };
    ASSERT_TRUE(cluster.run_until([&] { return request_time != kNever; }, 5s));
    EXPECT_EQ(request_time - search_time, answers_hello ? 500ms : 250ms);
  }
}

TEST(FailoverTest, PrimaryThatReplicatesNothingDoesNotRefuseAJoinAsFull) {
  MatchSpec spec = make_test_spec();
  spec.player_capacity = 1;
  SessionCluster cluster(spec);
  cluster.join_client("alice");
  cluster.is_replicating = false;
  SessionClient& client = cluster.add_client("bob");
  EXPECT_EQ(wait_for_disconnect(cluster, client, 500ms), DisconnectReason::kNone);
  cluster.is_replicating = true;
  EXPECT_EQ(wait_for_disconnect(cluster, client, 200ms), DisconnectReason::kMatchFull);
}

TEST(FailoverTest, LostPathResponseNeedsNoFurtherChallenge) {
  SessionCluster cluster(make_test_spec(), 1);
  SessionClient& client = cluster.join_client("alice");
  const SessionReplica& standby =
      cluster.add_replica(*Match::load(cluster.game, *cluster.get_match().save_checkpoint()));
  int challenge_count = 0;
  int response_count = 0;
  client.drops_downlink = [&](const Address& server, ByteSpan /*datagram*/) {
    return server == standby.get_address() && ++challenge_count > 1;
  };
  client.drops_uplink = [&](const Address& server, ByteSpan /*datagram*/) {
    return server == standby.get_address() && challenge_count > 0 && ++response_count == 1;
  };
  cluster.run_for(500ms);
  EXPECT_FALSE(standby.sessions.is_missing_clients(cluster.now));
}

TEST(FailoverTest, ClientIgnoresAnEarlierTerm) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  SessionReplica& old_primary = cluster.get_primary();
  cluster.fail_over();
  cluster.run_for(200ms);
  // The old primary wakes up, and wrongly believes that the match is lost.
  old_primary.is_running = true;
  old_primary.sessions.close(DisconnectReason::kMatchAborted, cluster.now);
  cluster.run_for(500ms);
  EXPECT_EQ(client.connection.get_stats().term, 2);
  expect_complete_history(cluster, client);
}

TEST(FailoverTest, ClientLearnsOfAReplacementStandbyAndKeepsItsNatMapping) {
  SessionCluster cluster(make_test_spec(), 1);
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice");
  cluster.add_replica(*Match::load(cluster.game, *cluster.get_match().save_checkpoint()));
  cluster.run_for(20s);
  client.drops_uplink = drop_all;
  cluster.fail_over(0ms);
  cluster.run_for(50ms);
  EXPECT_TRUE(find_first_view(client, 2).has_baseline);
}

TEST(FailoverTest, StandbyLeadsAClientToAPrimaryThatItNeverKnew) {
  SessionCluster cluster(make_test_spec(), 2);
  SessionClient& client = cluster.join_client("alice");
  cluster.get_primary().is_running = false;
  cluster.add_replica(*Match::load(cluster.game, *cluster.get_match().save_checkpoint()));
  cluster.promote(2);
  cluster.run_for(1s);
  expect_complete_history(cluster, client);
}

TEST(FailoverTest, WorkerWithoutAReplicaRefersPlayingAndJoiningClients) {
  SessionCluster cluster(make_test_spec(), 1);
  SessionClient& client = cluster.join_client("alice");
  const ConnectToken token = cluster.issue_token(cluster.make_claims("bob"));
  cluster.get_primary().is_running = false;
  cluster.add_replica(*Match::load(cluster.game, *cluster.get_match().save_checkpoint()));
  cluster.promote(1);
  // The only worker that the clients know now hosts another match.
  SessionReplica& other =
      cluster.add_replica(*Match::create(cluster.game, make_test_spec("other")));
  other.endpoint.worker = cluster.replicas[0].endpoint.worker;
  cluster.get_primary().sessions.set_replicas(std::span(&cluster.get_primary().endpoint, 1));
  int lookup_count = 0;
  other.gateway.set_location_lookup(
      [&](const std::string& /*match_id*/, Incarnation /*incarnation*/, const auto& respond) {
        ++lookup_count;
        respond(MatchLocation{.replicas = {cluster.get_primary().endpoint}}, cluster.now);
      });

  SessionClient& joining_client = cluster.add_client(token);
  cluster.run_for(1s);
  EXPECT_LE(lookup_count, 5);
  expect_complete_history(cluster, client);
  expect_complete_history(cluster, joining_client);
}

TEST(FailoverTest, ReplicaThatNeverHadTheSessionReportsTheKick) {
  SessionCluster cluster(make_test_spec(), 2);
  SessionClient& client = cluster.join_client("alice");
  client.link.add_blackout(cluster.now, cluster.now + 500ms);
  cluster.backend_commands = {"kick 0"};
  cluster.run_for(100ms);
  cluster.replicas[0].is_running = cluster.replicas[1].is_running = false;
  cluster.add_replica(*Match::load(cluster.game, *cluster.get_match().save_checkpoint()))
      .endpoint.worker = cluster.replicas[1].endpoint.worker;
  cluster.promote(2);
  EXPECT_EQ(wait_for_disconnect(cluster, client, 2s), DisconnectReason::kKicked);
}

TEST(FailoverTest, StandbysSeeThatClientsHaveLostThePrimary) {
  SessionCluster cluster;
  cluster.join_client("alice");
  SessionClient& client = cluster.join_client("bob");
  const MatchSessions& standby = cluster.replicas[1].sessions;
  EXPECT_EQ(standby.get_probing_share(cluster.now), 0);
  client.drops_downlink = [&](const Address& server, ByteSpan /*datagram*/) {
    return server == cluster.get_primary().get_address();
  };
  cluster.run_for(400ms);
  EXPECT_EQ(standby.get_probing_share(cluster.now), 0.5);
  client.drops_downlink = nullptr;
  cluster.run_for(600ms);
  EXPECT_EQ(standby.get_probing_share(cluster.now), 0);
}

TEST(FailoverTest, PlayerWithASessionAndAWaitingJoinCountsAsOneProbingClient) {
  SessionCluster cluster;
  cluster.join_client("alice");
  const auto is_primary = [&](const Address& server, ByteSpan /*datagram*/) {
    return server == cluster.get_primary().get_address();
  };
  cluster.join_client("bob").drops_downlink = is_primary;
  cluster.add_client("bob").drops_uplink = is_primary;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.replicas[1].sessions.get_probing_share(cluster.now), 0.5);
}

TEST(FailoverTest, StandbysSeeThatASeatedClientHasNotReceivedItsAdmission) {
  SessionCluster cluster;
  SessionClient& client = cluster.add_client("alice");
  client.drops_downlink = [&](const Address& server, ByteSpan datagram) {
    return server == cluster.get_primary().get_address() &&
           get_packet_type(datagram) != PacketType::kChallenge;
  };
  const MatchSessions& standby = cluster.replicas[1].sessions;
  cluster.run_for(1s);
  EXPECT_EQ(standby.get_probing_share(cluster.now), 1);
  client.drops_downlink = nullptr;
  cluster.run_for(300ms);
  EXPECT_EQ(standby.get_probing_share(cluster.now), 0);
}

TEST(FailoverTest, ClientProbesWhileSnapshotsArriveButInputsAreNotAcknowledged) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice", make_clean_link(100));
  cluster.run_for(2s);
  const MatchSessions& standby = cluster.replicas[1].sessions;
  client.drops_uplink = [&](const Address& server, ByteSpan /*datagram*/) {
    return server == cluster.get_primary().get_address();
  };
  cluster.run_for(750ms);
  EXPECT_LT(cluster.now - client.views.back().time, 200ms);
  EXPECT_EQ(standby.get_probing_share(cluster.now), 1);
  client.drops_uplink = nullptr;
  cluster.run_for(800ms);
  EXPECT_EQ(standby.get_probing_share(cluster.now), 0);
  expect_complete_history(cluster, client);
}

TEST(FailoverTest, HandoverAndReturnKeepPacketNumbersUnique) {
  SessionCluster cluster;
  std::set<std::pair<ReplicaId, Bytes>> headers;
  cluster.observe_downlink = [&](const SessionReplica& replica, const RecordedDatagram& sent) {
    if (get_packet_type(sent.bytes) >= PacketType::kServerData) {
      const Bytes packet_number(sent.bytes.begin() + 1, sent.bytes.begin() + 3);
      EXPECT_TRUE(headers.emplace(replica.endpoint.id, packet_number).second);
    }
  };
  SessionClient& client = cluster.join_client("alice");
  for (const std::size_t successor : {1, 0}) {
    cluster.get_primary().sessions.become_standby();
    cluster.promote(successor);
    cluster.run_for(500ms);
  }
  expect_complete_history(cluster, client);
  EXPECT_GT(headers.size(), 200);
}

}  // namespace
}  // namespace tickwire::test
