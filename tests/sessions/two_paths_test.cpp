// Clients with a second path.
#include <set>

#include "sessions/session_checks.h"
#include "transport/packet_cipher.h"

namespace tickwire::test {
namespace {

class TwoPathsTest : public testing::Test {
 protected:
  explicit TwoPathsTest(MatchSpec spec = make_spec(300)) : cluster(std::move(spec)) {}

  SessionClient& join_client(const LinkOptions& first_link = make_clean_link(),
                             const LinkOptions& second_link = make_clean_link()) {
    SessionClient& client = cluster.add_client("alice", first_link);
    client.second_link.emplace(second_link, 2, cluster.now);
    EXPECT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 5s));
    cluster.run_for(2s);
    return client;
  }

  // Runs for a second, and returns what each path was sent.
  std::array<DownlinkTraffic, 2> measure_paths(const SessionClient& client) {
    std::array<DownlinkTraffic, 2> traffic;
    cluster.observe_downlink = [&](const auto& /*replica*/, const RecordedDatagram& sent) {
      DownlinkTraffic& path = traffic.at(sent.destination == client.address ? 0 : 1);
      path.snapshot_count += is_snapshot_start(sent.bytes) ? 1 : 0;
      ++path.datagram_count;
      path.byte_count += sent.bytes.size() + 28;
    };
    cluster.run_for(1s);
    cluster.observe_downlink = nullptr;
    return traffic;
  }

  void expect_snapshot_counts(const SessionClient& client, double first_count,
                              double second_count) {
    const auto [first, second] = measure_paths(client);
    EXPECT_NEAR(static_cast<double>(first.snapshot_count), first_count, 1);
    EXPECT_NEAR(static_cast<double>(second.snapshot_count), second_count, 1);
  }

  SessionCluster cluster;
};

TEST_F(TwoPathsTest, SnapshotsAlternateAlsoAfterAFailover) {
  SessionClient& client = join_client();
  expect_snapshot_counts(client, 30, 30);
  cluster.fail_over();
  cluster.run_for(200ms);
  expect_snapshot_counts(client, 30, 30);
  expect_complete_history(cluster, client);
  EXPECT_EQ(client.connection.get_stats().rejected_datagram_count, 0);
}

TEST_F(TwoPathsTest, ViewsContinueWhileEitherPathIsDownAndThePathIsUsedAgain) {
  SessionClient& client = join_client();
  for (const bool is_first_down : {true, false, true}) {
    (is_first_down ? client.link : *client.second_link).add_blackout(cluster.now, cluster.now + 2s);
    // The delay of 20 ms, and two ticks.
    EXPECT_LE(measure_view_ages(cluster, client, 1s).get_max(), 20 + 36);
    expect_snapshot_counts(client, is_first_down ? 0 : 60, is_first_down ? 60 : 0);
    cluster.run_for(4s);
    expect_snapshot_counts(client, 30, 30);
  }
  expect_complete_history(cluster, client);
}

TEST_F(TwoPathsTest, ViewsContinueThroughAFailoverIfOnlyTheFirstDownlinkFails) {
  SessionClient& client = join_client();
  client.drops_downlink = drop_all;
  EXPECT_LE(measure_view_ages(cluster, client, 1s).get_max(), 20 + 36);
  cluster.fail_over();
  cluster.run_for(100ms);
  EXPECT_LE(measure_view_ages(cluster, client, 1s).get_max(), 20 + 36);
  expect_snapshot_counts(client, 0, 60);
  expect_complete_history(cluster, client);
}

TEST_F(TwoPathsTest, ClientJoinsFailsOverAndLeavesWithoutItsFirstPath) {
  SessionClient& client = join_client({.loss_percent = 100, .loss_model = LossModel::kUniform});
  cluster.fail_over();
  cluster.run_for(300ms);
  EXPECT_LE(measure_view_ages(cluster, client, 1s).get_max(), 20 + 20);
  expect_complete_history(cluster, client);
  cluster.run_for(20ms);  // Saves the remaining events.
  cluster.close(DisconnectReason::kMatchEnded);
  EXPECT_EQ(wait_for_disconnect(cluster, client), DisconnectReason::kMatchEnded);
}

TEST_F(TwoPathsTest, MuchSlowerFirstPathGetsNoSnapshot) {
  SessionClient& client = join_client(make_clean_link(200), make_clean_link(40));
  expect_snapshot_counts(client, 0, 60);
  expect_complete_history(cluster, client);
}

TEST_F(TwoPathsTest, MuchSlowerSecondPathGetsNoSnapshotUntilTheFirstFails) {
  SessionClient& client = join_client(make_clean_link(40), make_clean_link(200));
  expect_snapshot_counts(client, 60, 0);
  client.link.add_blackout(cluster.now, kNever);
  EXPECT_LE(measure_view_ages(cluster, client, 1s).get_max(), 450);
  expect_snapshot_counts(client, 0, 60);
  expect_complete_history(cluster, client);
}

TEST_F(TwoPathsTest, UnvalidatedSecondPathGetsOnlyChallenges) {
  SessionClient& client = cluster.join_client("alice");
  client.second_link.emplace(make_clean_link(), 2, cluster.now);
  std::size_t challenge_count = 0;
  cluster.observe_downlink = [&](const auto& /*replica*/, const RecordedDatagram& sent) {
    if (sent.destination == client.second_address) {
      client.second_link->clear_nat_mappings();  // Drops this datagram.
      EXPECT_EQ(get_packet_type(sent.bytes), PacketType::kServerData);
      EXPECT_LE(sent.bytes.size(), kClientHeaderBytes + kAeadTagBytes + 4);
      ++challenge_count;
    }
  };
  EXPECT_LE(measure_view_ages(cluster, client, 1s).get_max(), 20 + 20);
  EXPECT_GT(challenge_count, 0);
}

TEST_F(TwoPathsTest, PathFlagIsAuthenticated) {
  SessionClient& client = cluster.join_client("alice");
  Bytes datagram;
  client.drops_uplink = [&](const Address& /*server*/, ByteSpan bytes) {
    datagram.assign(bytes.begin(), bytes.end());
    return true;
  };
  ASSERT_TRUE(cluster.run_until([&] { return !datagram.empty(); }, 1s));
  datagram[0] |= kSecondPathFlag;
  EXPECT_THAT(cluster.inject_datagram(client.second_address, datagram), testing::IsEmpty());
  EXPECT_EQ(cluster.get_primary().gateway.get_stats().forged_datagram_count, 1);
}

TEST_F(TwoPathsTest, DisabledSecondPathIsSentNothing) {
  SessionClient& client = join_client();
  client.second_link.reset();
  EXPECT_LE(measure_view_ages(cluster, client, 4s).get_max(), 20 + 36);
  EXPECT_EQ(measure_paths(client)[1].datagram_count, 0);
  expect_complete_history(cluster, client);
}

TEST_F(TwoPathsTest, EventBacklogSurvivesChangesOfTheMainPathUnderLoss) {
  SessionClient& client = join_client({.downlink_kbit_s = 1000}, {.downlink_kbit_s = 1000});
  for (LinkModel* const link : {&client.link, &*client.second_link, &client.link}) {
    cluster.backend_commands = {make_event_storm_command(3000)};
    cluster.run_for(100ms);
    link->add_blackout(cluster.now, cluster.now + 1s);
    cluster.run_for(1500ms);
  }
  expect_complete_history(cluster, client);
}

TEST(LargeWorldTwoPathsTest, PathWithATooSmallMtuEndsNoSession) {
  SessionCluster cluster(make_spec(6000));
  LinkOptions small_link = make_clean_link(40);
  small_link.mtu = 700;
  SessionClient& client = cluster.add_client("alice", make_clean_link(120));
  client.second_link.emplace(small_link, 2, cluster.now);
  ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 5s));
  cluster.run_for(2s);
  for (int second = 0; second < 20; ++second) {
    cluster.backend_commands = {make_event_storm_command(50)};
    cluster.run_for(1s);
  }
  ASSERT_TRUE(client.is_connected());
  expect_complete_history(cluster, client);
}

TEST(LargeWorldTwoPathsTest, SlowSnapshotIsCompletedOnItsPath) {
  SessionCluster cluster(make_spec(20000));
  const LinkOptions link{.rtt_ms = 60, .loss_percent = 0, .downlink_kbit_s = 250};
  SessionClient& client = cluster.add_client("alice", link);
  client.second_link.emplace(link, 2, cluster.now);
  cluster.run_for(1s);  // Until then, the session overestimates the rate and sends no paced shards.
  std::set<Address> destinations;
  cluster.observe_downlink = [&](const auto& /*replica*/, const RecordedDatagram& sent) {
    const PacketType type = get_packet_type(sent.bytes);
    if (type != PacketType::kServerData && type != PacketType::kPathProbe) {
      destinations.insert(sent.destination);
    }
  };
  EXPECT_TRUE(cluster.run_until([&] { return !client.views.empty(); }, 20s));
  EXPECT_EQ(destinations.size(), 1);
}

class CappedTwoPathsTest : public TwoPathsTest {
 protected:
  static constexpr int kCapKbitS = 400;

  CappedTwoPathsTest()
      : TwoPathsTest([] {
          MatchSpec spec = make_spec(6000);
          spec.max_downlink_kbit_s = kCapKbitS;
          return spec;
        }()) {}
};

TEST_F(CappedTwoPathsTest, CapIsForBothPathsTogether) {
  const SessionClient& client = join_client(make_clean_link(100), make_clean_link(100));
  const auto [first, second] = measure_paths(client);
  EXPECT_GT(second.snapshot_count, 0);
  EXPECT_NEAR(static_cast<double>(first.byte_count + second.byte_count) * 8 / 1000 / kCapKbitS,
              0.96, 0.06);
}

}  // namespace
}  // namespace tickwire::test
