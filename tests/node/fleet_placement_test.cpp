// Placement over zones, and in fleets that have more workers than a placement probes.
#include <set>

#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class FleetPlacementTest : public ClusterTest {
 protected:
  void create_matches(int match_count, int node_index = 0, int standby_count = 2) {
    for (int index = 0; index < match_count; ++index) {
      MatchSpec spec = make_test_spec(fmt::format("match-{}", next_match_index_++));
      spec.standby_count = standby_count;
      call<MatchStatus>(CreateMatchRequest{spec}, node_index);
    }
  }

  std::vector<MatchSummary> list_matches(int node_index = 0) {
    return call<MatchPage>(ListMatchesRequest{.limit = 1000}, node_index).matches;
  }

  std::ptrdiff_t count_matches_in_three_zones() {
    return std::ranges::count_if(list_matches(), [](const MatchSummary& match) {
      std::set zones{match.primary.worker.zone};
      for (const ReplicaEndpoint& standby : match.standbys) {
        zones.insert(standby.worker.zone);
      }
      return zones.size() == 3;
    });
  }

  void drain_nodes(const std::function<bool(int node_index)>& is_drained) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (is_drained(index)) {
        cluster->get_node(index).start_drain();
      }
    }
    cluster->run_for(3s);
  }

 private:
  int next_match_index_ = 0;
};

TEST_F(FleetPlacementTest, DistantZoneIsPreferredToANearWorker) {
  start_cluster({.cluster = {.node_count = 6, .zone_count = 3}});
  for (const int index : {2, 5}) {
    cluster->get_node(index).set_conditions({.peer_delay = 12ms});
  }
  create_matches(6);
  EXPECT_EQ(count_matches_in_three_zones(), 6);
}

TEST_F(FleetPlacementTest, NewMatchesUseASmallZone) {
  start_cluster({.cluster = {.node_count = 120, .zone_count = 3}});
  drain_nodes([](int index) { return index % 3 == 2 && index > 2; });
  create_matches(12);
  EXPECT_EQ(count_matches_in_three_zones(), 12);
}

TEST_F(FleetPlacementTest, MatchesMoveAStandbyToAZoneThatReturns) {
  start_cluster({.cluster = {.node_count = 6, .zone_count = 3}});
  drain_nodes([](int index) { return index % 3 == 2; });
  create_matches(4);
  SimulatedClient& player = join_match({"match-0", "player"});
  cluster->get_node(2).restart();
  cluster->run_for(20s);
  EXPECT_EQ(count_matches_in_three_zones(), 4);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyRemoved), 4);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 0);
  EXPECT_EQ(player.get_client().get_state(), ConnectionState::kConnected);
}

class MassFailureTest : public FleetPlacementTest {
 protected:
  static constexpr int kNodeCount = 60;

  // Applies `fault` to five of six zones, except to `spared_nodes`.
  void fail_most_nodes(const auto& fault) {
    events.clear();
    for (int index = 0; index < kNodeCount; ++index) {
      if (index % 6 != 0 && !spared_nodes.contains(SimulatedNode::make_name(index))) {
        fault(cluster->get_node(index));
      }
    }
  }

  // Returns the matches whose primary is in the zone that does not fail.
  std::vector<MatchSummary> start_matches() {
    start_cluster({.cluster = {.node_count = kNodeCount, .zone_count = 6}});
    cluster->run_for(12s);
    create_matches(24, 0, /*standby_count=*/1);
    std::vector<MatchSummary> matches = list_matches();
    std::erase_if(matches,
                  [](const MatchSummary& match) { return match.primary.worker.zone != "zone-0"; });
    EXPECT_GT(matches.size(), 1U);
    return matches;
  }

  std::set<std::string> spared_nodes;
};

TEST_F(MassFailureTest, StandbysAreFoundAfterTheLossOfMostWorkers) {
  const std::vector<MatchSummary> matches = start_matches();
  for (const MatchSummary& match : matches) {
    for (const ReplicaEndpoint& witness : match.witnesses) {
      spared_nodes.insert(witness.worker.node);
    }
  }
  fail_most_nodes([](SimulatedNode& node) { node.kill(); });
  cluster->run_for(1s);
  EXPECT_GE(count_events(NodeEventKind::kStandbyRemoved), std::ssize(matches));
}

TEST_F(MassFailureTest, MatchWithoutAQuorumIsUnresolvedUntilItsNodesRestartAndIsThenAborted) {
  const std::vector<MatchSummary> matches = start_matches();
  fail_most_nodes([](SimulatedNode& node) { node.kill(); });
  const auto expect_phase = [&](MatchPhase phase) {
    for (const MatchSummary& match : matches) {
      EXPECT_EQ(call<MatchStatus>(GetMatchRequest{match.match_id}).summary.phase, phase);
    }
  };
  cluster->run_for(40s);
  expect_phase(MatchPhase::kUnresolved);
  fail_most_nodes([](SimulatedNode& node) { node.restart(); });
  cluster->run_for(5s);
  expect_phase(MatchPhase::kAborted);
}

TEST_F(MassFailureTest, MatchWithoutAQuorumResumesAfterAPauseOfMostWorkers) {
  const std::vector<MatchSummary> matches = start_matches();
  fail_most_nodes([](SimulatedNode& node) { node.set_conditions({.is_paused = true}); });
  cluster->run_for(20s);
  fail_most_nodes([](SimulatedNode& node) { node.set_conditions({}); });
  cluster->run_for(2s);
  for (const MatchSummary& match : matches) {
    const auto get_tick = [&] {
      return call<MatchStatus>(GetMatchRequest{match.match_id}).progress.value().replicated_tick;
    };
    const Tick tick = get_tick();
    cluster->run_for(100ms);
    EXPECT_GT(get_tick(), tick);
  }
}

TEST_F(MassFailureTest, FailoverFindsAStandbyAfterEveryOtherWorkerHasRestarted) {
  start_cluster({.cluster = {.node_count = 34, .threads_per_node = 8}});
  cluster->run_for(1s);
  create_matches(1, 0, /*standby_count=*/1);
  const MatchSummary match = list_matches().at(0);
  spared_nodes = {match.primary.worker.node, match.standbys.at(0).worker.node};
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (!spared_nodes.contains(SimulatedNode::make_name(index))) {
      cluster->get_node(index).kill();
      cluster->get_node(index).restart();
    }
  }
  cluster->run_for(500ms);
  cluster->find_node(match.primary.worker.node).kill();
  EXPECT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kPrimaryChanged) > 0; }, 1s));
}

TEST_F(FleetPlacementTest, CreationFindsTheOnlyWorkersWithRoom) {
  constexpr int kNodeCount = 64;
  constexpr int kFreeNodeCount = 3;
  start_cluster({.cluster = {.node_count = kNodeCount}, .extra_tick_cost = 9ms});
  drain_nodes([](int index) { return index >= kNodeCount - kFreeNodeCount; });
  const auto try_creation = [&](int index) {
    return get_error(CreateMatchRequest{make_test_spec(fmt::format("full-{}", index))});
  };
  int index = 0;
  for (int refusal_count = 0; refusal_count < 10 && index < 500; ++index) {
    refusal_count = try_creation(index).is_ok() ? 0 : refusal_count + 1;
  }
  ASSERT_EQ(try_creation(index++).get_code(), StatusCode::kResourceExhausted);
  for (int node_index = kNodeCount - kFreeNodeCount; node_index < kNodeCount; ++node_index) {
    cluster->get_node(node_index).restart();
  }
  cluster->run_for(5s);
  EXPECT_EQ(try_creation(index).get_message(), "");
}

TEST_F(FleetPlacementTest, CreationFindsCapacityThatAppearsRightAfterARefusal) {
  constexpr int kNodeCount = 64;
  constexpr int kFirstFreeNodeIndex = kNodeCount - 3;
  start_cluster({.cluster = {.node_count = kNodeCount}, .extra_tick_cost = 9ms});
  for (int index = kFirstFreeNodeIndex; index < kNodeCount; ++index) {
    cluster->get_node(index).start_drain();
  }
  cluster->run_for(3s);
  int request_count = 0;
  const auto try_creation = [&] {
    return get_error(CreateMatchRequest{make_test_spec(fmt::format("m-{}", request_count++))});
  };
  for (int refusal_count = 0; refusal_count < 10 && request_count < 500;) {
    refusal_count = try_creation().is_ok() ? 0 : refusal_count + 1;
  }
  ASSERT_EQ(try_creation().get_code(), StatusCode::kResourceExhausted);
  for (int index = kFirstFreeNodeIndex; index < kNodeCount; ++index) {
    cluster->get_node(index).restart();
  }
  cluster->run_for(1s);
  for (int index = kFirstFreeNodeIndex; index < kNodeCount; ++index) {
    ASSERT_TRUE(cluster->get_node(index).is_ready());
  }
  EXPECT_EQ(try_creation().get_message(), "");
}

#ifdef NDEBUG  // This fleet is too costly for the sanitizer presets.
TEST_F(FleetPlacementTest, ConcurrentCreationsFindTheOnlyWorkersWithCapacity) {
  constexpr int kNodeCount = 64;
  constexpr int kFirstFreeNodeIndex = kNodeCount - 3;
  constexpr int kCreationCount = 6;
  start_cluster({.cluster = {.node_count = kNodeCount}});
  for (int index = 0; index < kNodeCount; ++index) {
    if (index < kFirstFreeNodeIndex) {
      cluster->get_node(index).set_conditions({.extra_tick_cost = 9ms});
    } else {
      cluster->get_node(index).start_drain();
    }
  }
  cluster->run_for(3s);
  int request_count = 0;
  const auto make_request = [&] {
    return CreateMatchRequest{make_test_spec(fmt::format("m-{}", request_count++))};
  };
  for (int refusal_count = 0; refusal_count < 10 && request_count < 500;) {
    refusal_count = get_error(make_request()).is_ok() ? 0 : refusal_count + 1;
  }
  ASSERT_EQ(get_error(make_request()).get_code(), StatusCode::kResourceExhausted);
  for (int index = kFirstFreeNodeIndex; index < kNodeCount; ++index) {
    cluster->get_node(index).restart();
  }
  cluster->run_for(6s);
  std::ptrdiff_t refusal_count = 0;
  for (int node_index = 0; node_index < kFirstFreeNodeIndex && refusal_count == 0; ++node_index) {
    std::vector<StatusCode> codes;
    for (int index = 0; index < kCreationCount; ++index) {
      cluster->submit_request(node_index, make_request(), [&](const ControlResponse& response) {
        codes.push_back(response.status.get_code());
      });
    }
    ASSERT_TRUE(cluster->run_until([&] { return std::ssize(codes) == kCreationCount; }, 10s));
    refusal_count = std::ranges::count(codes, StatusCode::kResourceExhausted);
    // The three workers have room for about 115 of the 366 matches at a time.
    for (int index = request_count - kCreationCount; index < request_count; ++index) {
      call<AppliedTick>(EndMatchRequest{fmt::format("m-{}", index)}, node_index);
    }
  }
  EXPECT_EQ(refusal_count, 0);
}
#endif

class ZoneReturnTest : public FleetPlacementTest {
 protected:
  static constexpr int kMatchCount = 4;

  // Stops the third zone for `outage`, and returns the time from its restart until every match uses
  // it.
  Duration measure_repair_time(int node_count, void (SimulatedNode::*stop_node)(), Duration outage,
                               int threads_per_node = 1) {
    start_cluster(
        {.cluster = {
             .node_count = node_count, .threads_per_node = threads_per_node, .zone_count = 3}});
    for (int index = 2; index < node_count; index += 3) {
      (cluster->get_node(index).*stop_node)();
    }
    cluster->run_for(3s);
    create_matches(kMatchCount);
    cluster->run_for(outage);
    for (int index = 2; index < node_count; index += 3) {
      cluster->get_node(index).restart();
    }
    const TimePoint start_time = cluster->get_time();
    while (count_matches_in_three_zones() < kMatchCount &&
           cluster->get_time() - start_time < 5min) {
      cluster->run_for(250ms);
    }
    return cluster->get_time() - start_time;
  }
};

TEST_F(ZoneReturnTest, MatchesUseAZoneSoonAfterALongOutage) {
  for (const int node_count : {6, 60}) {
    EXPECT_LT(to_seconds(measure_repair_time(node_count, &SimulatedNode::kill, 1min)), 5)
        << node_count;
  }
}

TEST_F(ZoneReturnTest, MatchesUseADrainedZoneSoonAfterItsReturn) {
  const Duration repair_time = measure_repair_time(60, &SimulatedNode::start_drain, 1min);
  EXPECT_LT(to_seconds(repair_time), 5);
}

#ifdef NDEBUG  // This fleet is too costly for the sanitizer presets.
TEST_F(ZoneReturnTest, MatchesOfALargeFleetUseAFailedZoneSoonAfterItsReturn) {
  const Duration repair_time =
      measure_repair_time(90, &SimulatedNode::kill, 1min, /*threads_per_node=*/10);
  EXPECT_LT(to_seconds(repair_time), 5);
}
#endif

}  // namespace
}  // namespace tickwire::test
