#include <set>

#include "node/cluster_fixture.h"
#include "support/seed_limit.h"

namespace tickwire::test {
namespace {

class PlacementTest : public ClusterTest {
 protected:
  std::vector<ControlResponse> create_concurrently(int match_count, std::size_t player_capacity) {
    std::vector<ControlRequest> requests;
    for (int index = 0; index < match_count; ++index) {
      MatchSpec spec = make_test_spec("match-" + std::to_string(index));
      spec.player_capacity = player_capacity;
      requests.emplace_back(CreateMatchRequest{spec});
    }
    return call_concurrently(requests);
  }

  void expect_full_workers() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      EXPECT_THAT(cluster->get_node(index).get_worker_stats().load,
                  testing::AllOf(testing::Gt(0.65), testing::Lt(0.95)))
          << index;
    }
  }

  std::vector<MatchSummary> list_matches() {
    return call<MatchPage>(ListMatchesRequest{.limit = 1000}).matches;
  }
};

TEST_F(PlacementTest, ReplicasAreOnDistinctMachinesAndZones) {
  start_cluster({.cluster = {.node_count = 12, .nodes_per_machine = 2, .zone_count = 3}});
  create_concurrently(12, 8);
  const std::vector<MatchSummary> matches = list_matches();
  ASSERT_EQ(matches.size(), 12U);
  for (const MatchSummary& match : matches) {
    ASSERT_EQ(match.standbys.size(), 2U);
    EXPECT_EQ((std::set{match.primary.worker.zone, match.standbys[0].worker.zone,
                        match.standbys[1].worker.zone})
                  .size(),
              3U);
  }
}

TEST_F(PlacementTest, BurstOfCreatesSpreadsEvenly) {
  start_cluster({.cluster = {.node_count = 5}});
  create_concurrently(40, 64);
  for (int index = 0; index < 5; ++index) {
    EXPECT_NEAR(cluster->get_node(index).get_worker_stats().primary_count, 8, 2);
    EXPECT_NEAR(cluster->get_node(index).get_worker_stats().standby_count, 16, 3);
  }
}

TEST_F(PlacementTest, PreferredNodeGetsPrimariesUntilItIsFull) {
  start_cluster({.cluster = {.node_count = 12, .threads_per_node = 2}});
  const auto create_on = [&](int number, const std::string& node) {
    MatchSpec spec = make_test_spec("match-" + std::to_string(number));
    spec.player_capacity = 64;
    return call<MatchStatus>(CreateMatchRequest{.spec = spec, .preferred_node = node})
        .summary.primary.worker;
  };
  const std::string node = create_on(0, "no-such-node").node;
  std::set<WorkerId> preferred_workers;
  int number = 1;
  for (; number < 100; ++number) {
    const WorkerEndpoint worker = create_on(number, node);
    if (worker.node != node) {
      break;
    }
    preferred_workers.insert(worker.id);
  }
  EXPECT_EQ(preferred_workers.size(), 2U);
  EXPECT_GT(number, 10);
  EXPECT_LT(number, 100);
}

struct FleetShape {
  int nodes_per_machine = 1;
  int threads_per_node = 1;
  Duration creation_interval{};
  int api_node_count = 1;
};

class EvenPlacementTest : public PlacementTest, public testing::WithParamInterface<FleetShape> {};

TEST_P(EvenPlacementTest, EveryMachineIsWithinTwoPrimariesOfTheMeanWhateverItsSpeed) {
  constexpr int kMachineCount = 16;
  constexpr int kMeanPrimaryCount = 10;
  const FleetShape& shape = GetParam();
  const ClusterSection layout{.node_count = kMachineCount * shape.nodes_per_machine,
                              .threads_per_node = shape.threads_per_node,
                              .nodes_per_machine = shape.nodes_per_machine,
                              .link_rtt_ms = 1};
  start_cluster({.cluster = layout});
  for (int index = 0; index < layout.node_count; ++index) {
    cluster->get_node(index).set_conditions(
        {.extra_tick_cost = layout.get_machine_index(index) % 3 * 100us});
  }
  cluster->run_for(1s);
  int created_count = 0;
  for (int index = 0; index < kMachineCount * kMeanPrimaryCount; ++index) {
    MatchSpec spec = make_test_spec("match-" + std::to_string(index));
    spec.tick_rate = 20;
    cluster->submit_request(
        index % shape.api_node_count, CreateMatchRequest{spec},
        [&](const ControlResponse& response) { created_count += response.status.is_ok() ? 1 : 0; });
    cluster->run_for(shape.creation_interval);
  }
  ASSERT_TRUE(
      cluster->run_until([&] { return created_count == kMachineCount * kMeanPrimaryCount; }, 5s));

  std::map<std::string, int> primary_counts;
  for (const MatchSummary& match : list_matches()) {
    ++primary_counts[match.primary.worker.machine];
  }
  EXPECT_EQ(std::ssize(primary_counts), kMachineCount);
  for (const auto& [machine, count] : primary_counts) {
    EXPECT_NEAR(count, kMeanPrimaryCount, 2) << machine;
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, EvenPlacementTest,
                         testing::Values(FleetShape{1, 4, 5ms, 16}, FleetShape{2, 2, 0ms, 16},
                                         FleetShape{4, 1, 5ms, 1}, FleetShape{1, 8, 1ms, 1}));

TEST_F(PlacementTest, MachineThatIsShortOfCpuGetsFewerMatches) {
  start_cluster({.cluster = {.node_count = 6}});
  // Each replica takes 12% of this worker.
  cluster->get_node(0).set_conditions({.extra_tick_cost = 2ms});
  for (int index = 0; index < 24; ++index) {
    create_match("match-" + std::to_string(index));
    cluster->run_for(200ms);
  }
  const WorkerStats stats = cluster->get_node(0).get_worker_stats();
  EXPECT_LE(stats.primary_count + stats.standby_count, 8U);  // The mean is 12.
  EXPECT_LT(stats.load, 0.8);
}

TEST_F(PlacementTest, CreationCostsOneReadAndOneWrite) {
  start_cluster();
  cluster->run_for(5s);
  const std::size_t attempt_count = cluster->get_store().get_attempt_count();
  for (int index = 0; index < 50; ++index) {
    create_match("match-" + std::to_string(index));
  }
  // Each of the four nodes also lists the others, writes a heartbeat and reports its matches.
  EXPECT_LE(cluster->get_store().get_attempt_count() - attempt_count, 2 * 50U + 20);
}

TEST_F(PlacementTest, MatchesOfAFailedMachineLandOnManyOthers) {
  start_cluster({.cluster = {.node_count = 12}});
  create_concurrently(72, 64);
  std::set<std::string> moved_match_ids;
  for (const MatchSummary& match : list_matches()) {
    if (match.primary.worker.node == SimulatedNode::make_name(5)) {
      moved_match_ids.insert(match.match_id);
    }
  }
  cluster->get_node(5).kill();
  cluster->run_for(2s);
  std::set<std::string> new_nodes;
  for (const MatchSummary& match : list_matches()) {
    EXPECT_EQ(match.standbys.size(), 2U);
    if (moved_match_ids.contains(match.match_id)) {
      new_nodes.insert(match.primary.worker.node);
    }
  }
  EXPECT_GE(new_nodes.size(), 3U);
  EXPECT_FALSE(new_nodes.contains(SimulatedNode::make_name(5)));
}

class SeededPlacementTest : public PlacementTest,
                            public testing::WithParamInterface<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SeededPlacementTest,
                         testing::Range<std::uint64_t>(1, 1 + test::limit_seed_count(10)));

TEST_P(SeededPlacementTest, MatchesOfAFailedMachineSpreadEvenly) {
  start_cluster({.seed = GetParam(), .cluster = {.node_count = 5}});
  for (int index = 0; index < 48; ++index) {
    MatchSpec spec = make_test_spec("match-" + std::to_string(index));
    spec.player_capacity = 64;
    call<MatchStatus>(CreateMatchRequest{spec});
    cluster->run_for(100ms);
  }
  cluster->get_node(0).kill();
  cluster->run_for(1s);
  for (int index = 1; index < 5; ++index) {
    EXPECT_NEAR(cluster->get_node(index).get_worker_stats().primary_count, 12, 1);
  }
}

// With bids alone, one survivor got 13 in most seeds.
TEST_P(SeededPlacementTest, AssignedSuccessorsGiveEachSurvivorTheSameLoad) {
  start_cluster({.seed = GetParam(), .cluster = {.node_count = 5}});
  for (int index = 0; index < 48; ++index) {
    MatchSpec spec = make_test_spec("match-" + std::to_string(index));
    spec.player_capacity = 64;
    call<MatchStatus>(CreateMatchRequest{spec});
    cluster->run_for(100ms);
  }
  cluster->run_for(1s);
  cluster->get_node(0).kill();
  cluster->run_for(200ms);
  for (int index = 1; index < 5; ++index) {
    EXPECT_EQ(cluster->get_node(index).get_worker_stats().primary_count, 12U);
  }
}

TEST_F(PlacementTest, BurstOnAColdClusterDoesNotOvershootWithAHeavyGame) {
  // Each match takes 12% of its primary's worker.
  start_cluster({.cluster = {.node_count = 3}, .extra_tick_cost = 2ms});
  std::size_t refusal_count = 0;
  for (const ControlResponse& response : create_concurrently(40, 8)) {
    refusal_count += response.status.get_code() == StatusCode::kResourceExhausted ? 1 : 0;
  }
  cluster->run_for(5s);
  const std::size_t match_count = list_matches().size();
  expect_full_workers();
  EXPECT_EQ(match_count + refusal_count, 40U);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 0);
  EXPECT_EQ(count_events(NodeEventKind::kScheduleReset), 0);
}

TEST_F(PlacementTest, BurstOnAWarmClusterLeavesCapacityForStandbys) {
  // At the minimum rate a full match takes 6% of a worker, a tenth of it for its standbys.
  start_cluster({.cluster = {.node_count = 3}, .extra_tick_cost = 440us});
  create_match("first");
  cluster->run_for(2s);
  create_concurrently(80, 64);
  EXPECT_THAT(list_matches().size(), testing::AllOf(testing::Ge(36U), testing::Le(45U)));
}

TEST_F(PlacementTest, BurstOfSmallMatchesChangesNoPrimary) {
  start_cluster({.cluster = {.node_count = 3}});
  const std::vector<ControlResponse> responses = create_concurrently(700, 2);
  cluster->run_for(2s);
  for (const ControlResponse& response : responses) {
    ASSERT_THAT(response.status.get_code(),
                testing::AnyOf(StatusCode::kOk, StatusCode::kResourceExhausted));
  }
  expect_full_workers();
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 0);
}

TEST_F(PlacementTest, CordonedNodeTakesNoNewMatchAndStopsAfterItsLast) {
  start_cluster();
  const MatchSummary first = create_match("first");
  SimulatedNode& cordoned = cluster->find_node(first.primary.worker.node);
  const int node_index = find_uninvolved_node(first);
  cordoned.start_cordon();
  create_concurrently(8, 8);
  EXPECT_EQ(cordoned.get_worker_stats().primary_count, 1U);
  EXPECT_EQ(cordoned.get_worker_stats().standby_count, 0U);
  call<AppliedTick>(EndMatchRequest{"first"}, node_index);
  EXPECT_TRUE(cluster->run_until([&] { return !cordoned.is_running(); }, 10s));
  EXPECT_EQ(call<WorkerPage>(ListWorkersRequest{}, node_index).workers.size(), 3U);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 0);
}

TEST_F(PlacementTest, CordonedNodeTakesAStandbyOnlyIfNoOtherCan) {
  start_cluster({.cluster = {.node_count = 5}});
  SimulatedNode& cordoned = cluster->find_node(create_match("first").primary.worker.node);
  cordoned.start_cordon();
  create_concurrently(8, 8);
  const MatchSummary match = create_match("last");
  cluster->find_node(match.primary.worker.node).kill();
  cluster->run_for(2s);
  EXPECT_EQ(cordoned.get_worker_stats().standby_count, 0U);
  cluster->find_node(match.standbys[0].worker.node).kill();
  cluster->run_for(2s);
  EXPECT_EQ(cordoned.get_worker_stats().standby_count, 9U);
}

TEST_F(PlacementTest, CreateNamesTheBuildThatNoNodeRuns) {
  start_cluster();
  MatchSpec spec = make_test_spec();
  spec.build = "test-2";
  EXPECT_THAT(get_error(CreateMatchRequest{spec}),
              is_error(StatusCode::kInvalidArgument, "test-2"));
}

}  // namespace
}  // namespace tickwire::test
