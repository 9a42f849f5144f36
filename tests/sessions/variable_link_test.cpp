// Links whose capacity varies, and that queue what they cannot carry.
#include <numeric>

#include "sessions/session_checks.h"

namespace tickwire::test {
namespace {

constexpr double kRoundTripMs = 100;

struct Phase {
  std::uint32_t duration_ms = 0;
  std::uint32_t packet_interval_ms = 0;  // Per 1,500 bytes. 0 is a stall.
};

// The link repeats `phases`, from a random offset.
LinkOptions make_variable_link(std::initializer_list<Phase> phases, double loss_percent = 0) {
  auto trace = std::make_shared<LinkTrace>();
  std::uint32_t end_ms = 0;
  for (const auto& [duration_ms, interval_ms] : phases) {
    const std::uint32_t start_ms = std::exchange(end_ms, end_ms + duration_ms);
    for (std::uint32_t time_ms = start_ms + interval_ms; interval_ms > 0 && time_ms <= end_ms;
         time_ms += interval_ms) {
      trace->push_back(time_ms);
    }
  }
  return {.rtt_ms = kRoundTripMs,
          .reorder_percent = 0,
          .loss_percent = loss_percent,
          .loss_model = LossModel::kTrace,
          .trace = trace,
          .queue_ms = 2000};
}

// A stall of 1 s in every 3 s, after which the link is slow.
LinkOptions make_stalling_link(double loss_percent) {
  return make_variable_link({{1000, 0}, {1000, 15}, {1000, 3}}, loss_percent);
}

TEST(VariableLinkTest, ViewIsFreshSoonAfterALongStall) {
  SessionCluster cluster(make_spec(3000), 1);
  SessionClient& client = cluster.join_client("alice", make_stalling_link(0));
  cluster.run_for(6s);
  const Histogram ages = measure_view_ages(cluster, client, 6s);
  // The stalls and the path alone take 300 ms.
  EXPECT_LE(ages.get_percentile(0.75), 430);
  EXPECT_EQ(client.undecodable_count, 0);
}

TEST(VariableLinkTest, LossWithinAChainCostsNoEventAndLittleTime) {
  SessionCluster cluster(make_spec(3000), 1);
  SessionClient& client = cluster.join_client("alice", make_stalling_link(4));
  cluster.run_for(6s);
  const Histogram ages = measure_view_ages(cluster, client, 15s);
  EXPECT_LE(ages.get_percentile(0.75), 450);
  EXPECT_LE(ages.get_max(), 1300);
  EXPECT_GT(client.deferred_count, 0);
  LinkOptions clean_link = make_clean_link(kRoundTripMs);
  clean_link.nat = false;
  client.link = LinkModel(clean_link, 1, cluster.now);
  cluster.run_for(11s);
  EXPECT_GE(measure_downlink(cluster, client.address, 1s).snapshot_count, 59);
  expect_complete_history(cluster, client);
}

TEST(VariableLinkTest, LowRateLinkWithAShortQueueRecoversFromEachStall) {
  LinkOptions link = make_variable_link({{600, 0}, {4400, 35}}, 2);
  link.queue_ms = 100;
  SessionCluster cluster(make_spec(6000), 1);
  SessionClient& client = cluster.add_client("alice", link);
  ASSERT_TRUE(cluster.run_until([&] { return client.is_connected(); }, 5s));
  cluster.run_for(5s);
  EXPECT_LE(measure_view_ages(cluster, client, 10s).get_percentile(0.5), 1000);
}

TEST(VariableLinkTest, LongerPathAfterAStallIsNotClassifiedAsABacklog) {
  SessionCluster cluster(make_spec(500), 1);
  SessionClient& client = cluster.join_client("alice", make_stalling_link(0));
  cluster.run_for(6s);
  LinkOptions long_link = make_clean_link(3 * kRoundTripMs);
  long_link.nat = false;
  client.link = LinkModel(long_link, 1, cluster.now);
  cluster.run_for(3s);
  EXPECT_GE(measure_downlink(cluster, client.address, 1s).snapshot_count, 29);
}

// With loss, the baseline is stale after each drop. The large snapshot that follows must not block
// the next ones, and the low rate during the drop must not suspend the minimum.
TEST(VariableLinkTest, ShortDropInCapacityLeavesTwentySnapshotsInEverySecond) {
  for (const auto& [drop_interval_ms, loss_percent] : {std::pair{80U, 0}, {80U, 10}, {40U, 10}}) {
    SessionCluster cluster(make_spec(7000), 1);
    SessionClient& client = cluster.join_client(
        "alice", make_variable_link({{800, drop_interval_ms}, {2200, 1}}, loss_percent));
    cluster.run_for(3s);
    std::vector<std::size_t> counts(100);
    for (std::size_t& count : counts) {
      count = measure_downlink(cluster, client.address, 100ms).snapshot_count;
    }
    for (auto start = counts.begin(); start + 10 <= counts.end(); ++start) {
      ASSERT_GE(std::reduce(start, start + 10), 20)
          << "drop_interval_ms " << drop_interval_ms << ", loss_percent " << loss_percent;
    }
  }
}

}  // namespace
}  // namespace tickwire::test
