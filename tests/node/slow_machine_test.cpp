#include "node/cluster_fixture.h"
#include "support/seed_limit.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SlowMachineTest : public ClusterTest {
 protected:
  void create_matches(int match_count) {
    for (int index = 0; index < match_count; ++index) {
      create_match("match-" + std::to_string(++last_match_number_));
    }
  }

  void start_matches(const ClusterSection& section, int match_count) {
    start_cluster({.cluster = section});
    create_matches(match_count);
    cluster->run_for(1s);
  }

  void join_every_match() {
    for (int number = 1; number <= last_match_number_; ++number) {
      join_match({.match_id = "match-" + std::to_string(number), .player_id = "player"});
    }
  }

  WorkerStats get_stats(int node_index) { return cluster->get_node(node_index).get_worker_stats(); }

  std::vector<int> list_slow_nodes() {
    std::vector<int> nodes;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (get_stats(index).is_slow) {
        nodes.push_back(index);
      }
    }
    return nodes;
  }

  // Returns the time for which the primary of a new match keeps it under `conditions`, up to 10 s.
  Duration measure_handover_delay(const NodeConditions& conditions, std::uint64_t seed) {
    players.clear();
    start_cluster({.seed = seed, .cluster = {.node_count = 4}});
    SimulatedNode& primary = cluster->find_node(create_match("m").primary.worker.node);
    for (int index = 0; index < 8; ++index) {
      join_match({.match_id = "m", .player_id = std::to_string(index)});
    }
    cluster->run_for(1s);
    primary.set_conditions(conditions);
    const TimePoint start_time = cluster->get_time();
    cluster->run_until([&] { return primary.get_worker_stats().primary_count == 0; }, 10s);
    return cluster->get_time() - start_time;
  }

 private:
  int last_match_number_ = 0;
};

TEST_F(SlowMachineTest, OnlyMachineWithLongRoundTripIsSlow) {
  start_matches({.node_count = 4}, 8);
  cluster->get_node(2).set_conditions({.peer_delay = 15ms});
  cluster->run_for(2s);
  EXPECT_THAT(list_slow_nodes(), ElementsAre(2));
  EXPECT_GT(get_stats(2).peer_latency, 10ms);
  EXPECT_LT(get_stats(0).peer_latency, 1ms);

  cluster->get_node(2).set_conditions({});
  cluster->run_for(17s);
  EXPECT_THAT(list_slow_nodes(), IsEmpty());
}

TEST_F(SlowMachineTest, SlowMachineHandsItsMatchesToSeveralOthers) {
  start_matches({.node_count = 4}, 16);
  join_every_match();
  ASSERT_EQ(get_stats(2).primary_count, 4U);
  cluster->get_node(2).set_conditions({.peer_delay = 15ms});
  cluster->run_for(5s);
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(get_stats(index).primary_count == 0, index == 2);
    EXPECT_LE(get_stats(index).primary_count, 7U);
  }
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 4);
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

TEST_F(SlowMachineTest, MachineTooSlowForAShortHandoverStillHandsOver) {
  EXPECT_LE(measure_handover_delay({.peer_delay = 50ms}, /*seed=*/1), 2s);
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

// The messages of the handover cross the full link too, so its delay depends on their losses.
TEST_F(SlowMachineTest, ThrottledMachineHandsOver) {
  constexpr int kSeedCount = 20;
  Duration total_delay{};
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const Duration delay = measure_handover_delay({.egress_kbit_s = 300}, seed);
    EXPECT_LE(delay, 2s) << "seed " << seed;
    total_delay += delay;
  }
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
  EXPECT_LE(total_delay / kSeedCount, 1500ms);
}

TEST_F(SlowMachineTest, MachineThatRecoversAfterOneHandoverKeepsTheRest) {
  start_matches({.node_count = 4}, 16);
  join_every_match();
  cluster->get_node(2).set_conditions({.peer_delay = 8ms});
  ASSERT_TRUE(cluster->run_until([&] { return get_stats(2).primary_count == 3; }, 5s));
  cluster->get_node(2).set_conditions({});
  cluster->run_for(3s);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 1);
}

TEST_F(SlowMachineTest, QueueInTheNetworkLowersTheSnapshotRateForItsDuration) {
  start_matches({.node_count = 3}, 3);
  join_every_match();
  cluster->run_for(1s);
  const auto count_snapshots = [&](Duration duration) {
    const std::uint64_t start_count = get_stats(0).snapshot_count;
    cluster->run_for(duration);
    return get_stats(0).snapshot_count - start_count;
  };
  // With every machine delayed alike, none hands its match over.
  const auto set_delay = [&](Duration delay) {
    for (int index = 0; index < 3; ++index) {
      cluster->get_node(index).set_conditions({.peer_delay = delay});
    }
  };
  set_delay(15ms);
  cluster->run_for(500ms);
  EXPECT_NEAR(count_snapshots(1s), 30, 2);
  set_delay(0ms);
  cluster->run_for(1s);
  EXPECT_NEAR(count_snapshots(1s), 60, 1);
  EXPECT_EQ(get_stats(0).network_queue_count, 1U);
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

TEST_F(SlowMachineTest, SlowStandbyDoesNotLowerTheSnapshotRate) {
  for (const int standby_count : {1, 2}) {
    players.clear();
    start_cluster({.cluster = {.node_count = 4, .standby_count = standby_count}});
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = standby_count;
    const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    const Client& client = join_match({.match_id = "m", .player_id = "player"}).get_client();
    cluster->run_for(1s);
    const std::uint64_t start_count = client.get_stats(cluster->get_time()).view_count;
    for (int period = 0; period < 10; ++period) {
      cluster->find_node(match.standbys[0].worker.node)
          .set_conditions({.peer_delay = period % 2 == 0 ? 20ms : 0ms});
      cluster->run_for(500ms);
    }
    // A tick that is released together with the next one has no snapshot, once per recovery.
    EXPECT_GE(client.get_stats(cluster->get_time()).view_count - start_count, 5 * 60U - 6);
  }
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

TEST_F(SlowMachineTest, MachineThatOftenLosesItsCpuIsSlow) {
  start_matches({.node_count = 4}, 8);
  for (int pause = 0; pause < 80; ++pause) {
    cluster->get_node(1).set_conditions({.is_paused = true});
    cluster->run_for(30ms);
    cluster->get_node(1).set_conditions({});
    cluster->run_for(20ms);
  }
  EXPECT_THAT(list_slow_nodes(), ElementsAre(1));
}

class EquallySlowMachinesTest : public SlowMachineTest,
                                public testing::WithParamInterface<ClusterSection> {};

TEST_P(EquallySlowMachinesTest, KeepTheirMatches) {
  start_matches(GetParam(), 4);
  join_every_match();
  cluster->run_for(10s);
  EXPECT_GT(get_stats(0).peer_latency, 2ms);
  EXPECT_THAT(list_slow_nodes(), IsEmpty());
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Links, EquallySlowMachinesTest,
    testing::Values(ClusterSection{.node_count = 4, .link_rtt_ms = 30},
                    ClusterSection{.node_count = 4, .link_rtt_ms = 2, .link_loss_percent = 10}),
    [](const auto& param_info) {
      return param_info.param.link_loss_percent > 0 ? "Loss" : "Delay";
    });

TEST_F(SlowMachineTest, ExpensiveTicksAreNotSlowness) {
  start_cluster({.cluster = {.node_count = 3}});
  SimulatedNode& primary = cluster->find_node(create_match("m").primary.worker.node);
  cluster->run_for(1s);
  primary.set_conditions({.extra_tick_cost = 16ms});
  cluster->run_for(10s);
  EXPECT_GT(primary.get_worker_stats().peer_latency, 4ms);
  EXPECT_THAT(list_slow_nodes(), IsEmpty());
}

TEST_F(SlowMachineTest, PlacementAvoidsSlowMachineUnlessItIsNeeded) {
  for (const auto& [node_count, expected_new_replica_count] : {std::pair(4, 0U), {3, 6U}}) {
    start_matches({.node_count = node_count}, 4);
    cluster->get_node(2).set_conditions({.peer_delay = 5ms});
    ASSERT_TRUE(cluster->run_until([&] { return get_stats(2).is_slow; }, 10s));
    const WorkerStats before = get_stats(2);
    create_matches(6);
    const WorkerStats after = get_stats(2);
    EXPECT_LE(after.primary_count, before.primary_count);
    EXPECT_EQ(after.primary_count + after.standby_count,
              before.primary_count + before.standby_count + expected_new_replica_count);
  }
}

class SlowPeersTest : public SlowMachineTest {
 protected:
  // Applies `peer_delay` to each standby in turn, and then throttles the primary. Returns the
  // number of views that a client gets in the third second of that throttling.
  std::uint64_t count_views_after_throttling(Duration peer_delay, std::uint64_t seed) {
    players.clear();
    start_cluster({.seed = seed, .cluster = {.node_count = 4}});
    const MatchSummary match = create_match("m");
    for (int index = 0; index < 8; ++index) {
      join_match({.match_id = "m", .player_id = std::to_string(index)});
    }
    cluster->run_for(1s);
    for (const ReplicaEndpoint& standby : match.standbys) {
      SimulatedNode& node = cluster->find_node(standby.worker.node);
      node.set_conditions({.peer_delay = peer_delay});
      cluster->run_for(2s);
      node.set_conditions({});
    }
    cluster->run_for(500ms);
    cluster->find_node(match.primary.worker.node).set_conditions({.egress_kbit_s = 350});
    cluster->run_for(2s);
    const Client& client = players.back().get_client();
    const std::uint64_t start_count = client.get_stats(cluster->get_time()).view_count;
    cluster->run_for(1s);
    return client.get_stats(cluster->get_time()).view_count - start_count;
  }
};

TEST_F(SlowPeersTest, PlayContinuesIfAPrimaryIsThrottledAfterItsStandbysWereSlow) {
  for (int seed = 1; seed <= limit_seed_count(40); ++seed) {
    EXPECT_GE(count_views_after_throttling(/*peer_delay=*/15ms, seed), 20U) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tickwire::test
