#include "transport/estimation/path_mtu.h"

#include "sessions/session_checks.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

// At a round trip of 100 ms, its snapshots have about 1,300 bytes.
constexpr double kBallCount = 8000;

LinkOptions make_link(std::size_t mtu, double rtt_ms = 100) {
  LinkOptions link = make_clean_link(rtt_ms);
  link.mtu = mtu;
  return link;
}

std::size_t get_datagram_size(SessionCluster& cluster, const SessionClient& client) {
  // The hints end with one byte per seat, whose low bits are the index of its size.
  Bytes hints;
  cluster.get_primary().sessions.write_hints(hints);
  check(client.get_player() == 0, "the client must have the only seat");
  return kDatagramSizes[std::to_integer<std::size_t>(hints.back()) % kDatagramSizes.size()];
}

// Returns the number of ticks after view `first_index` of which the client has no view.
Tick count_missed_ticks(const SessionClient& client, std::size_t first_index) {
  return client.views.back().tick - client.views[first_index].tick -
         (client.views.size() - 1 - first_index);
}

void limit_downlink(SessionClient& client, std::size_t max_size) {
  client.drops_downlink = [=](const Address& /*server*/, ByteSpan datagram) {
    return datagram.size() > max_size;
  };
}

TEST(PathMtuTest, FindsTheSizeOfEachPathAndLosesNoSnapshot) {
  for (const auto& [mtu, expected_size] : std::map<std::size_t, std::size_t>{
           {1228, 1200}, {1280, 1252}, {1420, 1372}, {1460, 1432}, {1492, 1452}, {9000, 1452}}) {
    SessionCluster cluster(make_spec(kBallCount), 1);
    SessionClient& client = cluster.join_client("alice", make_link(mtu));
    const std::size_t first_index = client.views.size() - 40;
    cluster.run_for(1s);
    EXPECT_EQ(get_datagram_size(cluster, client), expected_size) << mtu;
    EXPECT_EQ(count_missed_ticks(client, first_index), 0) << mtu;
  }
}

TEST(PathMtuTest, ClientWithA1200ByteBufferLosesNoSnapshot) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  SessionClient& client = cluster.add_client("alice", make_link(1500));
  int probe_count = 0;
  client.drops_downlink = [&](const Address& server, ByteSpan datagram) {
    if (datagram.size() > 1200) {
      ++probe_count;
      client.receive_datagram(server, datagram.first(1200), cluster.now);
    }
    return datagram.size() > 1200;
  };
  cluster.run_for(30s);
  EXPECT_EQ(get_datagram_size(cluster, client), 1200);
  EXPECT_EQ(count_missed_ticks(client, 10), 0);
  EXPECT_LE(probe_count, 6);
}

TEST(PathMtuTest, ShrinkingPathCostsOneRoundTripOfSnapshots) {
  // Snapshots of one datagram that exceeds the new limit, at two round trips, and of four.
  for (const auto& [ball_count, rtt_ms] :
       std::map<double, int>{{20'000, 40}, {6500, 200}, {19'000, 200}}) {
    LinkOptions link = make_link(1500, rtt_ms);
    link.downlink_kbit_s = 100'000;
    // No datagram of events reveals the losses.
    SessionCluster cluster(make_spec(ball_count, /*event_interval_ticks=*/1000), 1);
    SessionClient& client = cluster.join_client("alice", link);
    cluster.run_for(2s);
    ASSERT_EQ(get_datagram_size(cluster, client), 1452);
    const std::size_t first_index = client.views.size() - 1;
    limit_downlink(client, 1252);
    cluster.run_for(3s);
    EXPECT_EQ(get_datagram_size(cluster, client), 1252) << ball_count;
    EXPECT_LE(count_missed_ticks(client, first_index), rtt_ms * 60 / 1000 + 5) << ball_count;
    expect_complete_history(cluster, client);
  }
}

TEST(PathMtuKnownIssueTest, ViewStaysWithin100MillisecondsWhenThePathShrinks) {
  SessionCluster cluster(make_spec(6500, /*event_interval_ticks=*/1000), 1);
  SessionClient& client = cluster.join_client("alice", make_link(1500, 200));
  cluster.run_for(2s);
  const std::size_t first_index = client.views.size() - 1;
  limit_downlink(client, 1252);
  cluster.run_for(3s);
  ASSERT_EQ(get_datagram_size(cluster, client), 1252);
  expect_known_failure([&] { EXPECT_LE(count_missed_ticks(client, first_index), 6U); });
}

TEST(PathMtuTest, SmallPayloadsCauseNoProbe) {
  SessionCluster cluster(make_spec(10), 1);
  const SessionClient& client = cluster.join_client("alice", make_link(1500));
  EXPECT_EQ(get_datagram_size(cluster, client), 1200);
}

TEST(PathMtuTest, SizeRisesAgainWhenThePathGrows) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  SessionClient& client = cluster.add_client("alice", make_link(1500));
  limit_downlink(client, 1252);
  cluster.run_for(3s);
  ASSERT_EQ(get_datagram_size(cluster, client), 1252);
  client.drops_downlink = nullptr;
  cluster.run_for(5s);
  EXPECT_EQ(get_datagram_size(cluster, client), 1452);
}

TEST(PathMtuTest, LossKeepsTheSizeAndCausesFewProbes) {
  for (const LossModel model : {LossModel::kOutage, LossModel::kUniform, LossModel::kGilbert}) {
    SessionCluster cluster(make_spec(kBallCount), 1);
    SessionClient& client = cluster.join_client("alice", {.loss_model = model, .mtu = 1500});
    int probe_count = 0;
    cluster.observe_downlink = [&](const SessionReplica& /*replica*/,
                                   const RecordedDatagram& sent) {
      probe_count += get_packet_type(sent.bytes) == PacketType::kPathProbe &&
                     sent.bytes.size() > kServerOverheadBytes;
    };
    int reduced_count = 0;
    for (int sample = 0; sample < 200; ++sample) {
      cluster.run_for(100ms);
      reduced_count += get_datagram_size(cluster, client) < 1452 ? 1 : 0;
    }
    EXPECT_LE(reduced_count, 20);
    EXPECT_LE(probe_count, 15);
  }
}

TEST(PathMtuTest, PlaysOnAPathBelow1200Bytes) {
  for (const auto& [mtu, expected_size] :
       std::map<std::size_t, std::size_t>{{796, 768}, {1100, 1024}}) {
    SessionCluster cluster(make_spec(kBallCount));
    SessionClient& client = cluster.add_client("alice", make_link(mtu));
    ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 2s)) << mtu;
    cluster.backend_commands = {make_event_storm_command(1000)};
    cluster.run_for(3s);
    EXPECT_EQ(get_datagram_size(cluster, client), expected_size);
    cluster.fail_over();
    EXPECT_TRUE(cluster.run_until([&] { return client.views.back().term == 2; }, 200ms));
    expect_complete_history(cluster, client);
  }
}

// The loss of the first view is known after one round trip.
TEST(PathMtuTest, JoinOnASmallPathTakesOneMoreRoundTripWhateverTheCap) {
  for (const int cap_kbit_s : {0, 80}) {
    MatchSpec spec = make_spec(/*ball_count=*/200);
    spec.max_downlink_kbit_s = cap_kbit_s;
    const auto measure_join = [&](std::size_t mtu) {
      SessionCluster cluster(spec, 1);
      const TimePoint start_time = cluster.now;
      const SessionClient& client = cluster.add_client("alice", make_link(mtu, /*rtt_ms=*/200));
      while (client.views.empty() && cluster.now - start_time < 5s) {
        cluster.run_for(10ms);
      }
      return to_milliseconds(cluster.now - start_time);
    };
    const double extra_time_ms = measure_join(800) - measure_join(1500);
    EXPECT_GT(extra_time_ms, 150) << "the first view must exceed the path";
    EXPECT_LT(extra_time_ms, 400) << cap_kbit_s;
  }
}

TEST(PathMtuTest, RejoinKeepsASizeBelow1200BytesUntilAProbeRaisesIt) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  const SessionClient& first_client = cluster.add_client("alice", make_link(796));
  cluster.run_for(3s);
  ASSERT_EQ(get_datagram_size(cluster, first_client), 768);
  const SessionClient& second_client = cluster.add_client("alice", make_link(796));
  EXPECT_TRUE(cluster.run_until([&] { return !second_client.views.empty(); }, 500ms));
  EXPECT_EQ(get_datagram_size(cluster, second_client), 768);
  const SessionClient& third_client = cluster.add_client("alice", make_link(1500));
  cluster.run_for(3s);
  EXPECT_EQ(get_datagram_size(cluster, third_client), 1452);
}

TEST(PathMtuTest, EventBlocksAreSplitWhenThePathShrinks) {
  SessionCluster cluster(make_spec(10), 1);
  SessionClient& client = cluster.join_client("alice", make_link(1500));
  limit_downlink(client, 900);
  cluster.backend_commands = {make_event_storm_command(4000)};
  cluster.run_for(3s);
  expect_complete_history(cluster, client);
}

TEST(PathMtuTest, LastEventsOfAMatchPassASmallPath) {
  for (const int event_count : {55, 1000}) {  // One datagram, and several.
    SessionCluster cluster(make_spec(10), 1);
    SessionClient& client = cluster.join_client("alice", make_link(1500));
    limit_downlink(client, kMinDatagramBytes);
    cluster.backend_commands = {make_event_storm_command(event_count)};
    cluster.run_for(20ms);
    cluster.close(DisconnectReason::kMatchEnded);
    EXPECT_EQ(wait_for_disconnect(cluster, client, 5s), DisconnectReason::kMatchEnded);
    EXPECT_EQ(client.events, cluster.list_expected_events(client));
  }
}

TEST(PathMtuTest, InputBacklogPassesTheSmallestPath) {
  SessionCluster cluster(make_spec(10), 1);
  SessionClient& client = cluster.join_client("alice", make_link(796));
  for (std::size_t count = 0; count < kMaxPendingCommandCount; ++count) {
    ASSERT_TRUE(
        client.connection.submit_command(Bytes(kMaxPlayerCommandBytes), cluster.now).is_ok());
  }
  cluster.run_for(2s);
  expect_complete_history(cluster, client);
}

TEST(PathMtuTest, ClientIsNotifiedOfAPathBelowTheMinimum) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  const SessionClient& client = cluster.add_client("alice", make_link(576));
  EXPECT_EQ(wait_for_disconnect(cluster, client, 10s), DisconnectReason::kPathMtuTooSmall);
}

TEST(PathMtuTest, SevereLossIsNotTakenForASmallPath) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  const SessionClient& client =
      cluster.add_client("alice", {.loss_percent = 60, .loss_model = LossModel::kUniform});
  EXPECT_EQ(wait_for_disconnect(cluster, client, 30s), DisconnectReason::kNone);
}

TEST(PathMtuTest, SizeSurvivesAFailoverWithoutAProbe) {
  SessionCluster cluster(make_spec(kBallCount));
  SessionClient& client = cluster.join_client("alice", make_link(1500));
  cluster.fail_over();
  EXPECT_EQ(get_datagram_size(cluster, client), 1452);
  EXPECT_TRUE(cluster.run_until([&] { return client.views.back().term == 2; }, 150ms));
}

TEST(PathMtuTest, FailoverToASmallerPathFallsBack) {
  SessionCluster cluster(make_spec(kBallCount));
  SessionClient& client = cluster.join_client("alice", make_link(1500));
  limit_downlink(client, 1200);
  cluster.fail_over();
  EXPECT_TRUE(cluster.run_until([&] { return client.views.back().term == 2; }, 400ms));
  cluster.run_for(1s);
  EXPECT_EQ(get_datagram_size(cluster, client), 1200);
  expect_complete_history(cluster, client);
}

TEST(PathMtuTest, NewPortKeepsTheSizeAndNewAddressRestartsTheSearch) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  SessionClient& client = cluster.join_client("alice", make_link(1500));
  ++client.address.port;
  EXPECT_FALSE(cluster.run_until([&] { return get_datagram_size(cluster, client) != 1452; }, 1s));
  ++client.address.ip.back();
  EXPECT_TRUE(cluster.run_until([&] { return get_datagram_size(cluster, client) == 1200; }, 1s));
  EXPECT_TRUE(cluster.run_until([&] { return get_datagram_size(cluster, client) == 1452; }, 1s));
}

}  // namespace
}  // namespace tickwire::test
