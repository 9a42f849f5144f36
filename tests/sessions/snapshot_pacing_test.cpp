#include <set>

#include "sessions/session_checks.h"
#include "support/known_failure.h"
#include "test_support/fault_commands.h"
#include "transport/datagram_sizes.h"
#include "transport/relay_address.h"

namespace tickwire::test {
namespace {

// Deltas of two to four datagrams.
constexpr double kBallCount = 6000;

double measure_snapshot_rate(SessionCluster& cluster, const SessionClient& client) {
  return static_cast<double>(measure_downlink(cluster, client.address, 3s).snapshot_count) / 3;
}

// Rates in kbit/s that are too low for snapshots which repeat every unacknowledged change of that
// world, at a round trip of 100 ms. The last barely carries each change once.
constexpr double kVeryLowRate = 230;
constexpr double kMarginalRate = kVeryLowRate / 2;

// Returns the kbit/s that a client gets on a fast `link`.
double measure_demand(const LinkOptions& link) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  SessionClient& client = cluster.join_client("alice", link);
  return static_cast<double>(measure_downlink(cluster, client.address, 1s).byte_count) * 8 / 1000;
}

// Returns the kbit/s that a client gets on a fast link with the default loss and a round trip of
// 200 ms, once its requested depth has settled.
double measure_lossy_demand() {
  SessionCluster cluster(make_spec(kBallCount), 1);
  const SessionClient& client = cluster.join_client("alice", {.rtt_ms = 200});
  cluster.run_for(5s);
  return static_cast<double>(measure_downlink(cluster, client.address, 3s).byte_count) * 8 / 3000;
}

TEST(SnapshotPacingTest, RandomLossDoesNotLowerTheRate) {
  for (const LossModel model : {LossModel::kUniform, LossModel::kOutage}) {
    SessionCluster cluster(make_spec(kBallCount), 1);
    SessionClient& client = cluster.join_client("alice", {.loss_model = model});
    EXPECT_GE(measure_snapshot_rate(cluster, client), 59);
    EXPECT_NEAR(client.connection.get_stats().downlink_loss, 0.1, 0.07);
  }
}

TEST(SnapshotPacingTest, WorkerLimitSetsTheRateButNotBelowTwenty) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  for (const auto& [limit, expected_rate] : {std::pair{30, 30}, {5, 20}, {40, 40}, {128, 60}}) {
    cluster.get_primary().sessions.set_snapshot_rate_limit(limit);
    EXPECT_NEAR(measure_snapshot_rate(cluster, client), expected_rate, 0.5);
  }
}

TEST(SnapshotPacingTest, ClientsOfAMatchSkipTheSameTicks) {
  SessionCluster cluster;
  for (const char* const name : {"alice", "bob", "carol"}) {
    cluster.join_client(name);
  }
  cluster.get_primary().sessions.set_snapshot_rate_limit(20);
  cluster.run_for(2s);
  const GatewayStats& stats = cluster.get_primary().gateway.get_stats();
  std::multiset<std::uint64_t> counts;
  for (int tick = 0; tick < 60; ++tick) {
    const std::uint64_t previous_count = stats.snapshot_count;
    cluster.run_for(get_tick_offset(1, 60));
    counts.insert(stats.snapshot_count - previous_count);
  }
  EXPECT_GE(counts.count(3), 20);
  EXPECT_EQ(counts.count(0) + counts.count(3), counts.size());
}

TEST(SnapshotPacingTest, TicksThatAreReplicatedTogetherKeepTheMinimumRate) {
  for (const int rate_limit : {20, 24}) {
    SessionCluster cluster;
    cluster.join_client("alice");
    cluster.get_primary().sessions.set_snapshot_rate_limit(rate_limit);
    cluster.run_for(2s);
    const GatewayStats& stats = cluster.get_primary().gateway.get_stats();
    const std::uint64_t previous_count = stats.snapshot_count;
    for (int index = 0; index < 10; ++index) {
      cluster.is_replicating = index % 2 == 1;
      cluster.run_for(100ms);
    }
    EXPECT_GE(stats.snapshot_count - previous_count, 20U) << rate_limit;
  }
}

TEST(SnapshotPacingTest, LateReplicationKeepsTheMinimumRateAtEveryRateLimit) {
  for (const int rate_limit : {60, 45, 30}) {
    SessionCluster cluster;
    cluster.join_client("alice");
    cluster.get_primary().sessions.set_snapshot_rate_limit(rate_limit);
    cluster.run_for(2s);
    const GatewayStats& stats = cluster.get_primary().gateway.get_stats();
    const std::uint64_t previous_count = stats.snapshot_count;
    for (int index = 0; index < 100; ++index) {
      cluster.is_replicating = index % 20 == 19;
      cluster.run_for(10ms);
    }
    EXPECT_GE(stats.snapshot_count - previous_count, 20U) << rate_limit;
    EXPECT_LE(stats.snapshot_count - previous_count, 35U) << rate_limit;
  }
}

TEST(SnapshotPacingTest, FirstSecondAfterTheFirstViewHasTheMinimumRate) {
  for (int seed = 0; seed < 8; ++seed) {
    SessionCluster cluster(make_spec(kBallCount), 1);
    cluster.get_primary().sessions.set_snapshot_rate_limit(20);
    SessionClient& client = cluster.add_client("alice", make_clean_link(60 + 20 * seed));
    ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 2s));
    EXPECT_GE(measure_downlink(cluster, client.address, 1s).snapshot_count, 20) << seed;
  }
}

TEST(SnapshotPacingTest, SnapshotsThatALatePrimarySkipsAtTheMinimumRateAreMadeUp) {
  SessionCluster cluster;
  cluster.get_primary().sessions.set_snapshot_rate_limit(20);
  SessionClient& client = cluster.join_client("alice");
  cluster.run_for(1s);
  cluster.get_primary().is_running = false;
  cluster.run_for(200ms);
  cluster.get_primary().is_running = true;
  EXPECT_GE(measure_downlink(cluster, client.address, 830ms).snapshot_count, 20);
}

TEST(SnapshotPacingTest, SurplusFromAHigherRateLimitDoesNotDeferCompensation) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  cluster.run_for(2s);
  cluster.get_primary().sessions.set_snapshot_rate_limit(20);
  cluster.run_for(100ms);
  cluster.get_primary().is_running = false;
  cluster.run_for(200ms);
  cluster.get_primary().is_running = true;
  // 20 snapshots/s over the 200 ms stall and the 500 ms measurement, minus one for rounding.
  EXPECT_GE(measure_downlink(cluster, client.address, 500ms).snapshot_count, 13);
}

TEST(SnapshotPacingTest, GapBeforeTheRateLimitFallsToTheMinimumIsCompensated) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  cluster.run_for(2s);
  cluster.get_primary().is_running = false;
  cluster.run_for(200ms);
  cluster.get_primary().sessions.set_snapshot_rate_limit(20);
  cluster.get_primary().is_running = true;
  // 20 snapshots/s over the 200 ms gap and the 800 ms measurement, minus one for rounding.
  EXPECT_GE(measure_downlink(cluster, client.address, 800ms).snapshot_count, 19);
}

// The bytes of 3 s vary with the requested depth, so their bound is for seed 1 and for the sum.
TEST(SnapshotPacingTest, LowRateLinkGetsSmallerSnapshotsAndNoQueueUntilItsRateRises) {
  const double thin_kbit_s = measure_lossy_demand() * 0.8;
  std::size_t thin_byte_count = 0;
  std::size_t wide_byte_count = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    LinkOptions link{.rtt_ms = 200, .queue_ms = 1000, .nat = false};
    link.downlink_kbit_s = thin_kbit_s;
    SessionCluster cluster(make_spec(kBallCount), 1);
    SessionClient& client = cluster.join_client("alice", link);
    cluster.run_for(5s);
    const DownlinkTraffic thin_traffic = measure_downlink(cluster, client.address, 3s);
    EXPECT_GE(thin_traffic.snapshot_count, 3 * 50);
    EXPECT_LE(measure_view_ages(cluster, client, 3s).get_percentile(0.5), 100 + 90);
    EXPECT_FALSE(client.connection.get_stats().is_link_too_slow);
    link.downlink_kbit_s = 10000;
    client.link = LinkModel(link, seed, cluster.now);
    cluster.run_for(1500ms);
    const DownlinkTraffic wide_traffic = measure_downlink(cluster, client.address, 3s);
    EXPECT_GE(wide_traffic.snapshot_count, 3 * 59);
    if (seed == 1) {
      EXPECT_GE(wide_traffic.byte_count, thin_traffic.byte_count * 5 / 4);
    }
    thin_byte_count += thin_traffic.byte_count;
    wide_byte_count += wide_traffic.byte_count;
  }
  EXPECT_GE(wide_byte_count, thin_byte_count * 5 / 4);
}

TEST(SnapshotPacingTest, CapHoldsInEverySecondAndAcrossAFailoverAtTheFullRate) {
  MatchSpec spec = make_spec(kBallCount);
  spec.max_downlink_kbit_s = static_cast<int>(measure_demand(make_clean_link(100)) * 0.6);
  SessionCluster cluster(spec, 2);
  SessionClient& client = cluster.join_client("alice", make_clean_link(100));
  for (int second = 0; second < 6; ++second) {
    if (second == 3) {
      cluster.fail_over();
      cluster.run_for(500ms);
    }
    const DownlinkTraffic traffic = measure_downlink(cluster, client.address, 1s);
    const auto kbit_count =
        static_cast<double>(traffic.byte_count + 28 * traffic.datagram_count) * 8 / 1000;
    EXPECT_THAT(kbit_count / spec.max_downlink_kbit_s,
                testing::AllOf(testing::Ge(0.9), testing::Le(1.01)))
        << second;
    EXPECT_GE(traffic.snapshot_count, 59) << second;
  }
  expect_complete_history(cluster, client);
}

TEST(SnapshotPacingTest, CapCoversABacklogOfEvents) {
  MatchSpec spec = make_spec(300);
  spec.max_downlink_kbit_s = 256;
  SessionCluster cluster(spec, 1);
  SessionClient& client = cluster.join_client("alice");
  cluster.backend_commands = {make_event_storm_command(5000)};
  const DownlinkTraffic traffic = measure_downlink(cluster, client.address, 2s);
  EXPECT_NEAR(static_cast<double>(traffic.byte_count + 28 * traffic.datagram_count), 64'000, 4000);
  cluster.run_for(5s);
  expect_complete_history(cluster, client);
}

TEST(SnapshotPacingTest, CapNeverTakesTheRateBelowTwenty) {
  MatchSpec spec = make_spec(kBallCount);
  spec.max_downlink_kbit_s = kMinDownlinkCapKbitS;
  SessionCluster cluster(spec, 1);
  SessionClient& client = cluster.join_client("alice", make_clean_link(100));
  cluster.run_for(1s);
  const std::size_t view_count = client.views.size();
  EXPECT_NEAR(measure_snapshot_rate(cluster, client), 20, 0.5);
  EXPECT_GE(client.views.size() - view_count, 59);
}

TEST(SnapshotPacingTest, ChainedSnapshotThatArrivesBeforeItsBaselineIsNotLost) {
  MatchSpec spec = make_spec(kBallCount);
  spec.max_downlink_kbit_s = 120;
  SessionCluster cluster(spec, 1);
  SessionClient& client = cluster.join_client("alice", make_clean_link(200));
  cluster.run_for(2s);
  // Every fifth datagram arrives after the next one.
  std::optional<Bytes> delayed;
  int count = 0;
  client.drops_downlink = [&](const Address& source, ByteSpan datagram) {
    if (++count % 5 == 0) {
      delayed.emplace(datagram.begin(), datagram.end());
      return true;
    }
    client.receive_datagram(source, datagram, cluster.now);
    if (delayed) {
      client.receive_datagram(source, *std::exchange(delayed, std::nullopt), cluster.now);
    }
    return true;
  };
  const std::size_t view_count = client.views.size();
  const std::size_t sent_count = measure_downlink(cluster, client.address, 3s).snapshot_count;
  // An acknowledged delta that overtakes a snapshot still replaces it.
  EXPECT_GT(client.views.size() - view_count, sent_count * 17 / 20);
  EXPECT_EQ(client.undecodable_count, 0);
}

TEST(SnapshotPacingTest, SnapshotThatOvertakesTheChunksThatItNeedsIsAppliedWhenTheyArrive) {
  SessionCluster cluster(make_spec(200), 1);
  SessionClient& client = cluster.join_client("alice", make_clean_link(200));
  ASSERT_TRUE(cluster.run_until([&] { return client.decoder->get_requested_depth() == 3; }, 60s));
  cluster.run_for(1s);
  constexpr std::size_t kDelayedCount = 6;  // One snapshot cannot replace so many.
  std::vector<Bytes> delayed;
  const Tick first_tick = client.views.back().tick;
  client.drops_downlink = [&](const Address& source, ByteSpan datagram) {
    if (delayed.size() > kDelayedCount || !is_snapshot_start(datagram)) {
      return false;
    }
    delayed.emplace_back(datagram.begin(), datagram.end());
    if (delayed.size() > kDelayedCount) {
      std::ranges::rotate(delayed, delayed.end() - 1);
      for (const Bytes& bytes : delayed) {
        client.receive_datagram(source, bytes, cluster.now);
      }
    }
    return true;
  };
  ASSERT_TRUE(cluster.run_until([&] { return delayed.size() > kDelayedCount; }, 1s));
  EXPECT_GT(client.deferred_count, 0);
  EXPECT_EQ(client.views.back().tick, first_tick + delayed.size());
}

// Halves the rate of a thin link and adds loss, which the client must be told of. Returns the
// largest view age after that, in milliseconds.
double measure_max_age_after_rate_drop(std::uint64_t seed) {
  SCOPED_TRACE(seed);
  LinkOptions link{
      .loss_percent = 0, .downlink_kbit_s = kVeryLowRate, .queue_ms = 1000, .nat = false};
  SessionCluster cluster(make_spec(kBallCount), 1);
  SessionClient& client = cluster.join_client("alice", link);
  cluster.run_for(10s);
  EXPECT_FALSE(client.connection.get_stats().is_link_too_slow);
  EXPECT_LE(measure_view_ages(cluster, client, 3s).get_max(), 300);
  // Loss breaks the chains, and the acknowledged deltas do not fit.
  link.downlink_kbit_s = kMarginalRate;
  link.loss_percent = 10;
  client.link = LinkModel(link, seed, cluster.now);
  cluster.run_for(5s);
  EXPECT_TRUE(
      cluster.run_until([&] { return client.connection.get_stats().is_link_too_slow; }, 5s));
  return measure_view_ages(cluster, client, 10s).get_max();
}

// The bound on the view's age holds for most seeds. A known issue's test asserts it for all.
TEST(SnapshotPacingTest, LinkTooSlowForTwentySnapshotsIsReportedAndStillGetsViews) {
  constexpr int kExpectedSeedCount = 25;
  int seed_count = 0;
  for (std::uint64_t seed = 1; seed <= 40 && seed_count < kExpectedSeedCount; ++seed) {
    seed_count += measure_max_age_after_rate_drop(seed) <= 1500 ? 1 : 0;
  }
  EXPECT_EQ(seed_count, kExpectedSeedCount);
}

TEST(SnapshotPacingTest, MarginalLinkThatRecoversGetsTheMinimumRateAgain) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SessionCluster cluster(make_spec(kBallCount), 1);
    SessionClient& client = cluster.join_client("alice", {.loss_percent = 0, .nat = false});
    client.link = LinkModel(
        {.loss_percent = 10, .downlink_kbit_s = kMarginalRate, .queue_ms = 1000, .nat = false},
        seed, cluster.now);
    cluster.run_for(20s);
    client.link = LinkModel({.loss_percent = 10, .nat = false}, seed, cluster.now);
    cluster.run_for(5s);
    EXPECT_GE(measure_snapshot_rate(cluster, client), 20) << seed;
  }
}

// The queue stands for the buffers of a proxy, behind which the node's own socket is always empty.
TEST(SnapshotPacingTest, RelayedLinkThatBecomesSlowBuildsNoQueueOfStaleSnapshots) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  LinkOptions link = make_clean_link(4);
  link.queue_ms = 60'000;
  SessionClient& client = cluster.add_client("alice", link);
  client.address = Address::from_ipv4(make_relay_ip(1), client.address.port);
  cluster.run_for(3s);
  ASSERT_TRUE(client.is_connected());
  link.downlink_kbit_s = 100;
  client.link = LinkModel(link, 1, cluster.now);
  EXPECT_LE(measure_view_ages(cluster, client, 15s).get_max(), 2000);
}

TEST(SnapshotPacingKnownIssueTest, ThinLinkThatBecomesTooSlowGetsViews) {
  double max_age_ms = 0;
  for (std::uint64_t seed = 1; seed <= 20 && max_age_ms <= 1500; ++seed) {
    max_age_ms = measure_max_age_after_rate_drop(seed);
  }
  expect_known_failure([&] { EXPECT_LE(max_age_ms, 1500); });
}

// A change of timing can let one seed pass, so the promise is asserted for a range of seeds.
TEST(SnapshotPacingKnownIssueTest, LossyLinkThatBarelyCarriesTheChangesGetsViews) {
  double max_age_ms = 0;
  for (std::uint64_t seed = 1; seed <= 20 && max_age_ms <= 1500; ++seed) {
    SessionCluster cluster(make_spec(kBallCount), 1);
    SessionClient& client = cluster.join_client("alice", {.loss_percent = 0, .nat = false});
    client.link = LinkModel(
        {.loss_percent = 10, .downlink_kbit_s = kMarginalRate, .queue_ms = 1000, .nat = false},
        seed, cluster.now);
    cluster.run_for(10s);
    max_age_ms = measure_view_ages(cluster, client, 10s).get_max();
  }
  expect_known_failure([&] { EXPECT_LE(max_age_ms, 1500); });
}

// A client retains only six views of this world.
TEST(SnapshotPacingTest, ChainedSnapshotsDoNotEvictTheAcknowledgedViews) {
  MatchSpec spec = make_spec(20'000);
  spec.max_downlink_kbit_s = 3000;
  SessionCluster cluster(spec, 1);
  SessionClient& client = cluster.join_client("alice", make_clean_link(200));
  cluster.run_for(2s);
  EXPECT_EQ(client.undecodable_count, 0);
  EXPECT_GE(measure_snapshot_rate(cluster, client), 40);
}

TEST(SnapshotPacingTest, RoundTripOfOver128TicksLeavesEverySnapshotDecodable) {
  MatchSpec spec = make_spec(20);
  spec.tick_rate = kMaxTickRate;
  SessionCluster cluster(spec, 1);
  SessionClient& client = cluster.add_client("alice", make_clean_link(1100));
  cluster.run_for(25s);
  EXPECT_GT(client.views.size(), 2000U);
  EXPECT_EQ(client.undecodable_count, 0U);
}

TEST(SnapshotPacingTest, QueueThatHoldsNoFullDatagramGetsSmallShards) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  SessionClient& client = cluster.add_client("alice", {.downlink_kbit_s = 300, .queue_ms = 30});
  ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 10s));
  std::size_t max_shard_size = 0;
  cluster.observe_downlink = [&](const SessionReplica& /*replica*/, const RecordedDatagram& sent) {
    max_shard_size =
        std::max(max_shard_size, is_snapshot_start(sent.bytes) ? sent.bytes.size() : 0);
  };
  cluster.run_for(2s);
  EXPECT_GT(max_shard_size, 0);
  EXPECT_LE(max_shard_size, kMinDatagramBytes);
}

TEST(SnapshotPacingTest, ShortQueueDoesNotHideCongestion) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  SessionClient& client = cluster.join_client(
      "alice", {.rtt_ms = 200, .downlink_kbit_s = measure_lossy_demand() * 0.8, .queue_ms = 50});
  cluster.run_for(5s);
  EXPECT_LE(measure_view_ages(cluster, client, 3s).get_percentile(0.5), 100 + 90);
}

TEST(SnapshotPacingTest, ClientJoinsThroughAQueueOfOneDatagram) {
  SessionCluster cluster(make_spec(kBallCount / 2), 1);
  SessionClient& client =
      cluster.add_client("alice", {.loss_percent = 0, .downlink_kbit_s = 600, .queue_ms = 30});
  ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 5s));
  EXPECT_LE(measure_view_ages(cluster, client, 5s).get_percentile(0.5), 1000);
}

TEST(SnapshotPacingTest, RepeatsOfEventsLeaveCapacityForSnapshotsOnALowRateLink) {
  SessionCluster cluster(make_spec(300, /*event_interval_ticks=*/1), 1);
  SessionClient& client =
      cluster.join_client("alice", {.rtt_ms = 200, .downlink_kbit_s = 160, .queue_ms = 300});
  cluster.run_for(5s);
  EXPECT_LE(measure_view_ages(cluster, client, 5s).get_percentile(0.5), 100 + 200);
}

TEST(SnapshotPacingTest, QueueDoesNotCreepOnALowRateLinkWithoutLoss) {
  LinkOptions link = make_clean_link(200);
  link.downlink_kbit_s = measure_demand(link) * 0.8;
  link.queue_ms = 2000;
  SessionCluster cluster(make_spec(kBallCount), 1);
  cluster.step = 4ms;
  SessionClient& client = cluster.join_client("alice", link);
  cluster.run_for(40s);
  EXPECT_LE(measure_view_ages(cluster, client, 5s).get_percentile(0.5), 100 + 110);
}

TEST(SnapshotPacingTest, LittleIsQueuedIntoAStallAndEachWorkingSecondHasTwentySnapshots) {
  // 1.2 Mbit/s, with a stall of 150 ms in the second second and one of 1 s in the fifth.
  auto trace = std::make_shared<LinkTrace>();
  for (std::uint32_t time_ms = 10; time_ms <= 6000; time_ms += 10) {
    if ((time_ms <= 1000 || time_ms >= 1150) && (time_ms <= 4000 || time_ms >= 5000)) {
      trace->push_back(time_ms);
    }
  }
  SessionCluster cluster(make_spec(kBallCount / 2), 1);
  cluster.step = 2ms;
  SessionClient& client = cluster.join_client(
      "alice",
      {.loss_percent = 0, .loss_model = LossModel::kTrace, .trace = trace, .queue_ms = 5000});
  cluster.run_for(6s);
  std::vector<std::size_t> counts(6);
  for (std::size_t& count : counts) {
    count = measure_downlink(cluster, client.address, 1s).snapshot_count;
  }
  std::ranges::sort(counts);
  EXPECT_GE(counts[2], 20);
  // An ideal sender has 400 ms.
  EXPECT_LE(measure_view_ages(cluster, client, 6s).get_percentile(0.9), 50 + 600);
}

TEST(SnapshotPacingTest, ClientHitchIsNotClassifiedAsAStallOfTheLink) {
  SessionCluster cluster;
  SessionClient& client = cluster.join_client("alice");
  client.is_frozen = true;
  cluster.run_for(150ms);
  client.is_frozen = false;
  EXPECT_GE(measure_snapshot_rate(cluster, client), 59);
}

TEST(SnapshotPacingTest, ParityIsSentOnlyWhereLossSplitsSnapshots) {
  // Returns the datagrams per tick that the payloads, whose size follows the loss, do not explain.
  const auto count_extra_datagrams = [](const LinkOptions& link) {
    SessionCluster cluster(make_spec(3 * kBallCount), 1);
    SessionClient& client = cluster.join_client("alice", link);
    const std::size_t view_count = client.views.size();
    const DownlinkTraffic traffic = measure_downlink(cluster, client.address, 5s);
    EXPECT_GE(client.views.size() - view_count, 255);
    double payload_bytes = 0;
    for (const ViewRecord& view : std::span(client.views).subspan(view_count)) {
      payload_bytes += static_cast<double>(view.payload_size);
    }
    payload_bytes *= 300 / static_cast<double>(client.views.size() - view_count);
    const double extra_share = 1 - payload_bytes / static_cast<double>(traffic.byte_count);
    return extra_share * static_cast<double>(traffic.datagram_count) / 300;
  };
  const double clean_count = count_extra_datagrams({.loss_percent = 0});
  EXPECT_LT(count_extra_datagrams({.reorder_percent = 0, .loss_model = LossModel::kOutage}),
            clean_count + 0.5);
  EXPECT_GT(count_extra_datagrams({.loss_model = LossModel::kUniform}), clean_count + 0.9);
}

TEST(SnapshotPacingTest, SnapshotsStopWithoutAcknowledgementsAndAnExpiredBaselineRecovers) {
  SessionCluster cluster(make_spec(kBallCount), 1);
  SessionClient& client = cluster.join_client("alice");
  client.drops_uplink = drop_all;
  cluster.run_for(1500ms);
  const DownlinkTraffic traffic = measure_downlink(cluster, client.address, 5s);
  EXPECT_EQ(traffic.snapshot_count, 0);
  EXPECT_LE(traffic.byte_count, 5 * 20'000);
  client.drops_uplink = nullptr;
  cluster.run_for(600ms);
  EXPECT_LE(measure_view_ages(cluster, client, 500ms).get_max(), 20 + 25);
  EXPECT_GE(cluster.get_primary().gateway.get_stats().empty_baseline_count, 1);
  expect_complete_history(cluster, client);
}

TEST(SnapshotPacingTest, LostFirstSnapshotIsNeverABaseline) {
  SessionCluster cluster;
  SessionClient& client = cluster.add_client("alice");
  int dropped_count = 0;
  client.drops_downlink = [&](const Address& /*server*/, ByteSpan datagram) {
    return is_snapshot_start(datagram) && dropped_count++ == 0;
  };
  cluster.run_for(300ms);
  ASSERT_TRUE(client.is_connected());
  EXPECT_FALSE(client.views.front().has_baseline);
  expect_complete_history(cluster, client);
}

TEST(SnapshotPacingTest, LargeWorldJoinsThroughLossAndASmallMtu) {
  SessionCluster cluster(make_spec(20000), 1);
  SessionClient& client =
      cluster.add_client("alice", {.loss_percent = 5, .loss_model = LossModel::kUniform});
  ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 1500ms));
  EXPECT_GT(client.views.front().payload_size, 65'000);
  cluster.run_for(3s);
  EXPECT_LE(measure_view_ages(cluster, client, 1s).get_percentile(0.5), 50 + 70);
}

}  // namespace
}  // namespace tickwire::test
