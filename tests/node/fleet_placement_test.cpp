// Placement over zones, and in fleets that have more workers than one sample.
#include <set>

#include "node/cluster_fixture.h"
#include "node/control/worker_record.h"
#include "support/known_failure.h"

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

  std::vector<StoreEntry> list_keys(const std::string& directory) {
    return cluster->get_store()
        .get_data()
        .execute({.kind = StoreRequest::Kind::kList,
                  .key = directory + '/',
                  .range_end = directory + '0',
                  .limit = 1000})
        .entries;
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

TEST_F(FleetPlacementTest, StandbysAreFoundAfterTheLossOfMostWorkers) {
  constexpr int kNodeCount = 60;
  start_cluster({.cluster = {.node_count = kNodeCount, .zone_count = 6}});
  cluster->run_for(12s);
  create_matches(24, 0, /*standby_count=*/1);
  std::ptrdiff_t survivor_count = 0;
  for (const MatchSummary& match : list_matches()) {
    survivor_count += match.primary.worker.zone == "zone-0" ? 1 : 0;
  }
  ASSERT_GT(survivor_count, 1);
  events.clear();
  for (int index = 0; index < kNodeCount; ++index) {
    if (index % 6 != 0) {
      cluster->get_node(index).kill();
    }
  }
  cluster->run_for(1s);
  EXPECT_GE(count_events(NodeEventKind::kStandbyRemoved), survivor_count);
}

TEST_F(FleetPlacementTest, FailoverFindsAStandbyAfterEveryOtherWorkerHasRestarted) {
  start_cluster({.cluster = {.node_count = 34, .threads_per_node = 8}});
  cluster->run_for(1s);
  create_matches(1, 0, /*standby_count=*/1);
  const MatchSummary match = list_matches().at(0);
  SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
  SimulatedNode& standby = cluster->find_node(match.standbys.at(0).worker.node);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (SimulatedNode& node = cluster->get_node(index); &node != &primary && &node != &standby) {
      node.kill();
      node.restart();
    }
  }
  cluster->run_for(500ms);
  primary.kill();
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

TEST_F(FleetPlacementTest, NodeThatMovesToAnotherMachineDeletesItsPreviousKey) {
  start_cluster({.cluster = {.node_count = 2}});
  SimulatedNode& node = cluster->get_node(1);
  node.kill();
  MemoryStore& store = cluster->get_store().get_data();
  const std::uint64_t position = compute_worker_position("node-1", 0);
  const std::string record =
      format_worker_record({{.id = 1, .node = "node-1", .machine = "previous"}, game.build});
  for (const WorkerKeyRange& range :
       {WorkerKeyRange::of_build(game.build), WorkerKeyRange::of_machine("previous")}) {
    const std::string key = range.make_key(position);
    store.execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                   .key = key,
                   .value = record,
                   .expected_revision = store.execute({.key = key}).get_revision()});
  }
  node.restart();
  cluster->run_for(1s);
  EXPECT_TRUE(node.is_ready());
  EXPECT_THAT(list_keys("machines"),
              testing::Each(testing::Field(&StoreEntry::value, testing::Ne(record))));
}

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

using ZoneReturnKnownIssueTest = ZoneReturnTest;

// Drained nodes have no registration to probe, so only the next sample of workers shows the zone.
TEST_F(ZoneReturnKnownIssueTest, MatchesUseADrainedZoneSoonAfterItsReturn) {
  const Duration repair_time = measure_repair_time(60, &SimulatedNode::start_drain, 1min);
  ASSERT_LT(repair_time, 5min);
  expect_known_failure([&] { EXPECT_LT(to_seconds(repair_time), 5); });
}

#ifdef NDEBUG  // This fleet is too costly for the sanitizer presets.
// The interval between searches for an unused zone grows by 10 ms per worker.
TEST_F(ZoneReturnKnownIssueTest, MatchesOfALargeFleetUseAFailedZoneSoonAfterItsReturn) {
  const Duration repair_time =
      measure_repair_time(90, &SimulatedNode::kill, 1min, /*threads_per_node=*/10);
  ASSERT_LT(repair_time, 5min);
  expect_known_failure([&] { EXPECT_LT(to_seconds(repair_time), 5); });
}
#endif

}  // namespace
}  // namespace tickwire::test
