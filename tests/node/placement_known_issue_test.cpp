// Placements that crash more nodes than the documented limit, or miss free capacity.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using GameCrashKnownIssueTest = ClusterTest;
using FleetPlacementKnownIssueTest = ClusterTest;

// The new primary crashes in the load of its reserve instance, which the CrashBudget omits.
TEST_F(GameCrashKnownIssueTest, DrainCostsAtMostTwoNodesIfTheLevelCrashesEverywhere) {
  game.create_match = [create_setup = game.create_match](const MatchInfo& info) {
    Result<MatchSetup> setup = create_setup(info);
    setup->is_deterministic = false;
    return setup;
  };
  start_cluster({.cluster = {.node_count = 8}});
  MatchSpec spec = make_test_spec("m");
  spec.standby_count = 1;
  const MatchSummary match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  cluster->run_for(1s);
  int crash_count = 0;
  cluster->set_observer({.handle_crash = [&](int /*node_index*/) { ++crash_count; }});
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.crashes_game_load = true});
  }
  cluster->find_node(match.primary.worker.node).start_drain();
  cluster->run_for(20s);
  ASSERT_GT(crash_count, 0);
  expect_known_failure([&] { EXPECT_LE(crash_count, 2); });
}

// After a scan has found no capacity, a worker probes only its sample for 5 s.
TEST_F(FleetPlacementKnownIssueTest, CreationFindsCapacityThatAppearsRightAfterARefusal) {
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
  const Status status = try_creation();
  ASSERT_THAT(status.get_code(), testing::AnyOf(StatusCode::kOk, StatusCode::kResourceExhausted));
  expect_known_failure([&] { EXPECT_TRUE(status.is_ok()); });
}

#ifdef NDEBUG  // This fleet is too costly for the sanitizer presets.
// A worker runs at most four scans for capacity at a time.
TEST_F(FleetPlacementKnownIssueTest, ConcurrentCreationsFindTheOnlyWorkersWithCapacity) {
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
  // Only a node whose sample lacks the free workers has to scan.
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
    // Sequential requests show that the capacity exists, and that no scan has failed.
    for (std::ptrdiff_t index = 0; index < refusal_count; ++index) {
      call<MatchStatus>(make_request(), node_index);
    }
  }
  expect_known_failure([&] { EXPECT_EQ(refusal_count, 0); });
}
#endif

}  // namespace
}  // namespace tickwire::test
