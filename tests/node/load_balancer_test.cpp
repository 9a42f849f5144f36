#include <numeric>

#include "node/capacity/capacity_policy.h"
#include "node/cluster_fixture.h"
#include "support/seed_limit.h"

namespace tickwire::test {
namespace {

// A snapshot takes 1 ms, so a player takes 6% of a worker at the full rate, and 2% at the lowest.
class LoadBalancerTest : public ClusterTest {
 protected:
  void start_matches(const ClusterSection& layout, int match_count, std::size_t player_capacity,
                     Duration extra_tick_cost = {}) {
    start_cluster({.seed = seed,
                   .cluster = layout,
                   .extra_tick_cost = extra_tick_cost,
                   .costs = {.snapshot_encode = 1ms}});
    for (int index = 0; index < match_count; ++index) {
      MatchSpec spec = make_test_spec("match-" + std::to_string(index));
      spec.player_capacity = player_capacity;
      spec.standby_count = layout.standby_count;
      matches.push_back(call<MatchStatus>(CreateMatchRequest{spec}).summary);
      cluster->run_for(100ms);
    }
  }

  // Adds `player_count` players at once to each match whose first primary was on one of the nodes.
  void add_players(const std::vector<int>& node_indexes, int player_count) {
    std::vector<std::string> tokens;
    for (const MatchSummary& match : matches) {
      const auto is_primary_node = [&](int index) {
        return match.primary.worker.node == SimulatedNode::make_name(index);
      };
      for (int index = 0; index < player_count; ++index) {
        if (std::ranges::any_of(node_indexes, is_primary_node)) {
          const std::string player_id = std::to_string(players.size() + tokens.size());
          tokens.push_back(call<IssuedToken>(IssueTokenRequest{match.match_id, player_id}).token);
        }
      }
    }
    for (const std::string& token : tokens) {
      players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token);
    }
  }

  void end_matches(int node_index) {
    for (const MatchSummary& match : matches) {
      if (match.primary.worker.node == SimulatedNode::make_name(node_index)) {
        call<AppliedTick>(EndMatchRequest{match.match_id});
      }
    }
  }

  void set_tick_cost(const std::vector<int>& node_indexes, Duration cost) {
    for (const int index : node_indexes) {
      cluster->get_node(index).set_conditions({.extra_tick_cost = cost});
    }
  }

  WorkerStats get_stats(int node_index) { return cluster->get_node(node_index).get_worker_stats(); }

  std::vector<std::uint64_t> count_snapshots() {
    std::vector<std::uint64_t> counts;
    for (SimulatedClient& player : players) {
      counts.push_back(player.get_client().get_stats(cluster->get_time()).view_count);
    }
    return counts;
  }

  void expect_full_rate_everywhere() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      EXPECT_EQ(get_stats(index).snapshot_rate_limit, kMaxTickRate) << index;
    }
  }

  std::uint64_t seed = 1;
  std::vector<MatchSummary> matches;
};

TEST_F(LoadBalancerTest, OverloadedWorkerHandsOverOnlyAsManyPrimariesAsNeeded) {
  start_matches({.node_count = 4}, 20, 4);
  ASSERT_EQ(get_stats(0).primary_count, 5U);
  add_players({0}, 4);
  cluster->run_for(5s);
  expect_full_rate_everywhere();
  EXPECT_EQ(get_stats(0).session_count, 3 * 4U);
  cluster->run_for(15s);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 2);
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

TEST_F(LoadBalancerTest, OneTimeWorkLowersTheRateBrieflyAndMovesNoPrimary) {
  start_matches({.node_count = 4}, 20, 2);
  add_players({0}, 2);
  cluster->run_for(3s);
  set_tick_cost({0}, 600us);
  cluster->run_for(1s);
  EXPECT_LT(get_stats(0).snapshot_rate_limit, 60);
  set_tick_cost({0}, {});
  cluster->run_for(1s);
  expect_full_rate_everywhere();
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

TEST_F(LoadBalancerTest, EquallyOverloadedWorkersKeepTheirPrimaries) {
  start_matches({.node_count = 3}, 15, 4);
  add_players({0, 1, 2}, 4);
  cluster->run_for(10s);
  EXPECT_LT(get_stats(0).snapshot_rate_limit, 60);
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

TEST_F(LoadBalancerTest, MatchThatFillsAnyWorkerStays) {
  start_matches({.node_count = 3}, 3, 20);
  add_players({0}, 20);
  cluster->run_for(10s);
  EXPECT_LT(get_stats(0).snapshot_rate_limit, 60);
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

TEST_F(LoadBalancerTest, ManyOverloadedWorkersDoNotOverloadTheOnlyIdleOne) {
  start_matches({.node_count = 6}, 24, 6);
  end_matches(0);  // Their empty seats would count as load.
  add_players({1, 2, 3, 4, 5}, 6);
  EXPECT_FALSE(
      cluster->run_until([&] { return get_stats(0).snapshot_rate_limit < kMaxTickRate; }, 8s));
  EXPECT_EQ(get_stats(0).session_count, 2 * 6U);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 2);
}

TEST_F(LoadBalancerTest, OverloadedWorkersUseAMachineThatHasNoStandby) {
  start_matches({.node_count = 4}, 15, 3);
  cluster->get_node(3).set_conditions({.is_paused = true});
  cluster->run_for(2s);
  cluster->get_node(3).set_conditions({});
  cluster->run_for(1s);
  ASSERT_EQ(get_stats(3).primary_count + get_stats(3).standby_count, 0U);
  add_players({0, 1, 2, 3}, 3);
  cluster->run_for(8s);
  EXPECT_EQ(get_stats(3).primary_count, 3U);
  expect_full_rate_everywhere();
}

TEST_F(LoadBalancerTest, WorkerThatHasJustHandedOverTakesAPrimaryFromAnOverloadedOne) {
  start_matches({.node_count = 3}, 12, 4);
  end_matches(0);
  add_players({1, 2}, 4);
  cluster->run_for(5s);
  ASSERT_EQ(get_stats(0).primary_count, 2U);
  ASSERT_EQ(get_stats(1).primary_count, 3U);
  set_tick_cost({0}, 8ms);
  cluster->run_for(2s);
  EXPECT_LT(get_stats(0).primary_count, 2U);
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

TEST_F(LoadBalancerTest, CordonedWorkerTakesNoPrimary) {
  start_matches({.node_count = 2, .standby_count = 1}, 10, 4);
  cluster->get_node(1).start_cordon();
  add_players({0}, 4);
  cluster->run_for(5s);
  EXPECT_LT(get_stats(0).snapshot_rate_limit, 60);
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

TEST_F(LoadBalancerTest, HeavyGameIsBalancedWithoutReplacingAStandby) {
  start_matches({.node_count = 4}, 12, 5, 600us);
  add_players({0}, 5);
  cluster->run_for(5s);
  expect_full_rate_everywhere();
  EXPECT_GE(count_events(NodeEventKind::kPrimaryChanged), 1);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyRemoved), 0);
}

TEST_F(LoadBalancerTest, TwoMachinesKeepNoSlackForATakeover) {
  start_matches({.node_count = 2, .standby_count = 1}, 4, 20);
  for (int round = 0; round < 20; ++round) {
    add_players({0, 1}, 1);
    cluster->run_for(100ms);
  }
  EXPECT_EQ(get_stats(0).session_count, 40U);
  EXPECT_EQ(count_events(NodeEventKind::kJoinRefused), 0);
}

TEST_F(LoadBalancerTest, OneTimeWorkRefusesNoCreation) {
  start_matches({.node_count = 3}, 6, 2);
  add_players({0, 1, 2}, 1);
  cluster->run_for(3s);
  set_tick_cost({0, 1, 2}, 2200us);
  cluster->run_for(1s);
  create_match("new");
  EXPECT_EQ(count_events(NodeEventKind::kMatchRefused), 0);
}

TEST_F(LoadBalancerTest, LoadThatHasJustEndedRefusesNoCreation) {
  start_matches({.node_count = 3}, 6, 2);
  set_tick_cost({0, 1, 2}, 2200us);
  cluster->run_for(3s);
  add_players({0, 1, 2}, 1);
  cluster->run_for(150ms);
  set_tick_cost({0, 1, 2}, {});
  create_match("new");
  EXPECT_EQ(count_events(NodeEventKind::kMatchRefused), 0);
}

TEST_F(LoadBalancerTest, BurstOfCreationsThatFillsAWorkerIsAnsweredGradually) {
  start_matches({.node_count = 3}, 3, 1, 2ms);
  cluster->run_for(1s);
  std::vector<TimePoint> response_times;
  for (int index = 0; index < 12; ++index) {
    MatchSpec spec = make_test_spec("burst-" + std::to_string(index));
    spec.player_capacity = 64;
    cluster->submit_request(index % 3, CreateMatchRequest{spec},
                            [&](const ControlResponse& response) {
                              EXPECT_TRUE(response.status.is_ok()) << response.status.get_message();
                              response_times.push_back(cluster->get_time());
                            });
  }
  const TimePoint start_time = cluster->get_time();
  ASSERT_TRUE(cluster->run_until([&] { return response_times.size() == 12; }, 2s));
  EXPECT_LT(response_times.front() - start_time, 100ms);
  EXPECT_GT(response_times.back() - start_time, 250ms);
}

TEST_F(LoadBalancerTest, RepeatedCreationDoesNotOvertakeTheQueueOfABurst) {
  start_matches({.node_count = 3}, 3, 1, 500us);
  cluster->run_for(1s);
  std::map<std::string, TimePoint> first_response_times;
  const auto request_matches = [&] {
    for (int index = 0; index < 24; ++index) {
      MatchSpec spec = make_test_spec("burst-" + std::to_string(index));
      spec.player_capacity = 64;
      cluster->submit_request(index % 3, CreateMatchRequest{spec},
                              [&, match_id = spec.match_id](const ControlResponse& response) {
                                EXPECT_TRUE(response.status.is_ok())
                                    << response.status.get_message();
                                first_response_times.try_emplace(match_id, cluster->get_time());
                              });
    }
  };
  request_matches();
  cluster->run_for(100ms);
  request_matches();
  cluster->run_for(300ms);
  EXPECT_LT(first_response_times.size(), 20U);
  cluster->run_for(4s);
  EXPECT_EQ(first_response_times.size(), 24U);
  EXPECT_EQ(get_stats(0).primary_count + get_stats(1).primary_count + get_stats(2).primary_count,
            27U);
}

TEST_F(LoadBalancerTest, RateReturnsWithinASecondOfARefusal) {
  start_matches({.node_count = 3}, 9, 4);
  add_players({0, 1, 2}, 4);
  cluster->run_for(3s);
  expect_full_rate_everywhere();
  MatchSpec spec = make_test_spec("large");
  spec.player_capacity = 64;
  const Status refusal = get_error(CreateMatchRequest{spec});
  // The three nodes have equal scores, so any of them can be the one that refuses.
  constexpr std::string_view kNamePrefix = "node-";
  ASSERT_THAT(refusal, is_error(StatusCode::kResourceExhausted, std::string(kNamePrefix)));
  const std::string& message = refusal.get_message();
  const int node_index = std::stoi(message.substr(message.find(kNamePrefix) + kNamePrefix.size()));
  EXPECT_EQ(get_stats(node_index).snapshot_rate_limit, kMinSnapshotRate);
  cluster->run_for(1s);
  expect_full_rate_everywhere();
}

TEST_F(LoadBalancerTest, WorkersThatCannotKeepTheMinimumRateKeepTheirPrimaries) {
  start_matches({.node_count = 3}, 12, 11);
  add_players({0, 1, 2}, 11);
  cluster->run_for(2s);
  set_tick_cost({0}, 400us);
  cluster->run_for(6s);
  EXPECT_GT(get_stats(0).load, kMaxLoad);
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

TEST_F(LoadBalancerTest, WorkerAtTheMinimumRateTakesNoPrimaryFromAnOverloadedOne) {
  start_matches({.node_count = 3}, 24, 4);
  add_players({0, 1, 2}, 4);
  cluster->run_for(2s);
  // A request for new work makes a full worker lower its rate for its reserve too.
  for (const MatchSummary& match : matches) {
    if (match.primary.worker.node == SimulatedNode::make_name(1)) {
      join_match({.match_id = match.match_id, .player_id = "spectator", .is_spectator = true});
      break;
    }
  }
  cluster->run_for(3s);
  ASSERT_EQ(get_stats(1).snapshot_rate_limit, kMinSnapshotRate);
  ASSERT_LT(get_stats(1).load, 0.8);
  set_tick_cost({0}, 600us);
  cluster->run_for(6s);
  EXPECT_GT(get_stats(0).load, kMaxLoad);
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

TEST_F(LoadBalancerTest, RestartedWorkerAdmitsByTheSnapshotCostOfItsPeers) {
  start_matches({.node_count = 4}, 8, 2);
  add_players({0, 1, 2, 3}, 2);
  cluster->run_for(2s);
  cluster->get_node(0).kill();
  cluster->get_node(0).restart();
  cluster->run_for(1s);
  for (int index = 0; index < 40; ++index) {
    MatchSpec spec = make_test_spec("burst-" + std::to_string(index));
    spec.player_capacity = 8;
    cluster->submit_request(index % 4, CreateMatchRequest{spec}, [](const ControlResponse&) {});
  }
  cluster->run_for(5s);
  // The players of each match take 16% of a worker at the lowest rate.
  EXPECT_THAT(get_stats(0).primary_count, testing::AllOf(testing::Ge(2U), testing::Le(5U)));
}

TEST_F(LoadBalancerTest, WorkerBelowTheMinimumRateHandsOverThroughASlowNetworkToo) {
  start_matches({.node_count = 3, .link_rtt_ms = 40}, 6, 16);
  end_matches(1);  // Their empty seats would count as load.
  add_players({0}, 16);
  cluster->run_for(3s);
  ASSERT_EQ(count_events(NodeEventKind::kPrimaryChanged), 0);
  set_tick_cost({0}, 3500us);
  EXPECT_TRUE(cluster->run_until([&] { return get_stats(0).primary_count == 1; }, 4s));
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

TEST_F(LoadBalancerTest, WorkerThatWasFullTakesAPrimaryOnlyAfterALastingSpeedup) {
  start_matches({.node_count = 3}, 12, 1, 500us);
  add_players({0, 1, 2}, 1);
  cluster->run_for(3s);
  set_tick_cost({0, 1, 2}, 2600us);
  cluster->run_for(4s);
  ASSERT_EQ(get_stats(0).snapshot_rate_limit, kMinSnapshotRate);
  set_tick_cost({0}, {});
  cluster->run_for(15s);
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
  cluster->run_for(20s);
  EXPECT_GT(get_stats(0).primary_count, 4U);
}

TEST_F(LoadBalancerTest, RoundOfTicksThatOutlastsTheFailureTimeoutCausesNoTakeover) {
  start_matches({.node_count = 3}, 24, 1, 500us);
  cluster->run_for(3s);
  set_tick_cost({0}, 20ms);
  cluster->run_for(1s);
  set_tick_cost({0}, {});
  cluster->run_for(2s);
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

struct FullCluster {
  ClusterSection layout;
  int match_count = 0;
  Duration extra_tick_cost{};
};

class FullClusterTest : public LoadBalancerTest, public testing::WithParamInterface<FullCluster> {
 protected:
  static constexpr std::uint64_t kMinSnapshotCount = 2 * 20U - 1;

  // Fills the cluster with players, kills a node, and sets `counts`.
  void lose_machine(const FullCluster& shape) {
    const auto& [layout, match_count, extra_tick_cost] = shape;
    const int player_capacity = 50 * layout.node_count / match_count;
    start_matches(layout, match_count, player_capacity, extra_tick_cost);
    std::vector<int> node_indexes(layout.node_count);
    std::iota(node_indexes.begin(), node_indexes.end(), 0);
    for (int round = 0; round < player_capacity; ++round) {
      add_players(node_indexes, 1);
      cluster->run_for(Duration(5s) / player_capacity);
    }
    cluster->run_for(1s);
    ASSERT_GT(count_events(NodeEventKind::kJoinRefused), 0);
    std::erase_if(players, [](SimulatedClient& player) { return !player.get_client().has_view(); });

    cluster->get_node(0).kill();
    cluster->run_for(2s);
    const std::vector<std::uint64_t> start_counts = count_snapshots();
    cluster->run_for(2s);
    counts = count_snapshots();
    std::ranges::transform(counts, start_counts, counts.begin(), std::minus());
  }

  std::vector<std::uint64_t> counts;  // Of each player's snapshots from 2 to 4 s after the kill.
};

TEST_P(FullClusterTest, KeepsTheMinimumRateAfterTheLossOfAMachine) {
  ASSERT_NO_FATAL_FAILURE(lose_machine(GetParam()));
  EXPECT_THAT(counts, testing::Each(testing::Ge(kMinSnapshotCount)));
  double max_load = 0;
  for (int index = 1; index < cluster->get_node_count(); ++index) {
    max_load = std::max(max_load, get_stats(index).load);
  }
  EXPECT_GT(max_load, 0.8) << "more joins were refused than the takeovers required";
}

INSTANTIATE_TEST_SUITE_P(Shapes, FullClusterTest,
                         testing::Values(FullCluster{{.node_count = 4}, 4},
                                         FullCluster{{.node_count = 3}, 12},
                                         FullCluster{{.node_count = 4, .standby_count = 1}, 12},
                                         FullCluster{{.node_count = 4}, 12, 1ms}));

using FullClusterOfLargeMatchesTest = FullClusterTest;

// A survivor that takes over both matches of the lost machine cannot serve them.
TEST_F(FullClusterOfLargeMatchesTest, KeepsTheMinimumRateAfterTheLossOfAMachine) {
  for (; std::cmp_less_equal(seed, limit_seed_count(30)); ++seed) {
    players.clear();
    matches.clear();
    events.clear();
    ASSERT_NO_FATAL_FAILURE(lose_machine({{.node_count = 3}, 6}));
    EXPECT_GE(std::ranges::min(counts), kMinSnapshotCount) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tickwire::test
