// Matches survive what compute_layout_tolerance says about their cluster.
#include <fmt/ranges.h>

#include "node/voting_fixture.h"
#include "replication/consensus/voter_placement.h"
#include "support/seed_limit.h"

namespace tickwire::test {
namespace {

constexpr int kMaxMachineCount = 7;
constexpr int kZoneCount = 3;

// The last `witness_count` machines are witness_only.
SimulatedClusterOptions make_layout(std::vector<int> zone_indexes, int witness_count) {
  return {.cluster = {.node_count = static_cast<int>(zone_indexes.size()) - witness_count,
                      .witness_node_count = witness_count},
          .zone_indexes = std::move(zone_indexes)};
}

// Up to the order of the zones, with at most two witness nodes.
std::vector<SimulatedClusterOptions> list_layouts() {
  const std::vector<std::vector<int>> witness_zones{{},     {0},    {1},    {2},    {0, 0},
                                                    {0, 1}, {0, 2}, {1, 1}, {1, 2}, {2, 2}};
  std::vector<SimulatedClusterOptions> layouts;
  for (int first = 1; first <= kMaxMachineCount; ++first) {
    for (int second = 0; second <= first; ++second) {
      for (int third = 0; third <= second; ++third) {
        for (const std::vector<int>& witnesses : witness_zones) {
          std::vector<int> zones(first, 0);
          zones.insert(zones.end(), second, 1);
          zones.insert(zones.end(), third, 2);
          zones.insert(zones.end(), witnesses.begin(), witnesses.end());
          if (first + second > 1 && zones.size() <= kMaxMachineCount) {
            layouts.push_back(make_layout(zones, static_cast<int>(witnesses.size())));
          }
        }
      }
    }
  }
  return layouts;
}

ClusterLayout count_machines(const SimulatedClusterOptions& options) {
  ClusterLayout layout;
  for (int index = 0; index < options.cluster.get_total_node_count(); ++index) {
    const std::string zone = std::to_string(options.zone_indexes[index]);
    ++layout.voter_machines[zone];
    if (!options.cluster.is_witness_only(index)) {
      ++layout.replica_machines[zone];
    }
  }
  return layout;
}

class LayoutTest : public VotingTest {
 protected:
  void start_match_on(const SimulatedClusterOptions& options, int standby_count = 2,
                      int failure_tolerance = 1) {
    start_cluster(options);
    cluster->run_for(200ms);
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = standby_count;
    spec.failure_tolerance = failure_tolerance;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    cluster->run_for(300ms);
    voters = read_record().list_voters();
  }

  void kill_zone(int zone_index) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (zone_indexes.at(index) == zone_index) {
        cluster->get_node(index).kill();
      }
    }
  }

  int find_running_node() {
    int index = 0;
    while (!cluster->get_node(index).is_running()) {
      ++index;
    }
    return index;
  }

  bool is_degraded() {
    return call<MatchStatus>(GetMatchRequest{"m"}, find_running_node())
        .progress.value()
        .is_degraded;
  }

  // A command needs a quorum, a new tick and two disks.
  void expect_play_after(Duration delay) {
    cluster->run_for(delay);
    call<AppliedTick>(SendCommandRequest{"m", "emit"}, find_running_node());
  }

  std::vector<int> zone_indexes;
};

// The parameters are the match's standby_count and failure_tolerance.
class EveryLayoutTest : public LayoutTest,
                        public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(EveryLayoutTest, MatchSurvivesEachToleratedFailure) {
  const auto [standby_count, failure_tolerance] = GetParam();
  const std::vector<SimulatedClusterOptions> layouts = list_layouts();
  for (const SimulatedClusterOptions& options :
       std::span(layouts).first(limit_seed_count(static_cast<int>(layouts.size())))) {
    zone_indexes = options.zone_indexes;
    SCOPED_TRACE(fmt::format("zones {}, of which the last {} are witness_only", zone_indexes,
                             options.cluster.witness_node_count));
    const LayoutTolerance tolerance =
        compute_layout_tolerance(count_machines(options), standby_count, failure_tolerance);
    if (failure_tolerance > 1 && tolerance.machine_count < failure_tolerance) {
      continue;
    }
    start_match_on(options, standby_count, failure_tolerance);
    ASSERT_EQ(std::ssize(voters), tolerance.voter_count);
    EXPECT_EQ(is_degraded(), tolerance.machine_count < failure_tolerance);
    for (int first = 0; first < tolerance.voter_count && tolerance.machine_count > 0; ++first) {
      const int end = tolerance.machine_count > 1 ? tolerance.voter_count : first + 1;
      for (int second = first + tolerance.machine_count - 1; second < end; ++second) {
        SCOPED_TRACE(fmt::format("voters {} and {}", first, second));
        start_match_on(options, standby_count, failure_tolerance);
        get_node(voters[first]).kill();
        get_node(voters[second]).kill();
        expect_play_after(500ms);
      }
    }
    for (int zone = 0; zone < kZoneCount && tolerance.tolerates_zone_loss; ++zone) {
      SCOPED_TRACE(fmt::format("zone {}", zone));
      start_match_on(options, standby_count, failure_tolerance);
      kill_zone(zone);
      expect_play_after(500ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Settings, EveryLayoutTest,
                         testing::Values(std::pair(1, 1), std::pair(2, 1), std::pair(2, 2)));

TEST_F(LayoutTest, DistantWitnessLetsEitherZoneFail) {
  zone_indexes = {0, 0, 1, 1, 2};
  for (const int zone : {0, 1}) {
    start_cluster(make_layout(zone_indexes, 1));
    cluster->get_node(4).set_conditions({.peer_delay = 300ms});
    cluster->run_for(2s);
    create_match("m");
    cluster->run_for(5s);
    const MatchConfig record = read_record();
    ASSERT_EQ(record.count_voters(), 5U);
    cluster->run_for(10s);
    EXPECT_EQ(read_record(), record);
    EXPECT_EQ(cluster->get_node(4).get_worker_stats().witness_count, 1U);
    EXPECT_FALSE(is_degraded());
    kill_zone(zone);
    expect_play_after(2s);
  }
}

// Limit A7 of docs/failure-model.md.
TEST_F(LayoutTest, LossOfAllButOneMachineForReplicasStopsPlayOnlyWhileItLasts) {
  zone_indexes = {0, 0, 0, 1, 2};
  const SimulatedClusterOptions options = make_layout(zone_indexes, 1);
  EXPECT_FALSE(compute_layout_tolerance(count_machines(options), 2, 1).tolerates_zone_loss);
  start_match_on(options);
  const Client& client = join_match({"m", "player"}).get_client();
  cluster->run_for(1s);
  const auto pause_first_zone = [&](bool is_paused) {
    for (const int index : {0, 1, 2}) {
      cluster->get_node(index).set_conditions({.is_paused = is_paused});
    }
  };
  pause_first_zone(true);
  cluster->run_for(500ms);
  const Tick tick = client.get_view().get_tick();
  cluster->run_for(4s);
  EXPECT_EQ(client.get_view().get_tick(), tick);
  pause_first_zone(false);
  expect_play_after(2s);
  EXPECT_GT(client.get_view().get_tick(), tick);
}

TEST_F(LayoutTest, MatchIsDegradedWithoutTheWitnessOfTheThirdZone) {
  zone_indexes = {0, 0, 1, 1, 2};
  start_match_on(make_layout(zone_indexes, 1));
  kill_zone(2);
  cluster->run_for(2s);
  EXPECT_TRUE(is_degraded());
}

TEST_F(LayoutTest, ZoneThatHasReturnedIsUsedAgainAtOnce) {
  zone_indexes = {0, 0, 1, 1, 2, 2};
  for (int zone = 0; zone < kZoneCount; ++zone) {
    start_match_on(make_layout(zone_indexes, 0));
    // One machine of the zone has no room, so that only the machine that has failed can serve it.
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (zone_indexes[index] == zone &&
          std::ranges::count(get_replicas(), index, &get_node_index) == 0) {
        cluster->get_node(index).set_conditions({.is_disk_full = true});
      }
    }
    kill_zone(zone);
    cluster->run_for(1s);
    restart_stopped_nodes();
    cluster->run_for(5s);
    EXPECT_FALSE(is_degraded()) << zone;
    MatchConfig record = read_record();
    record.witnesses.clear();
    EXPECT_THAT(count_voters_by_zone(record), testing::SizeIs(kZoneCount)) << zone;
    kill_zone((zone + 1) % kZoneCount);
    expect_play_after(1s);
  }
}

TEST_F(LayoutTest, LongestFailureTimeoutAllowsASlowLoadAndAFailover) {
  start_cluster({.cluster = {.node_count = 5}, .simulation = {.failure_timeout_ms = 10'000}});
  set_all_conditions({.extra_load_cost = 2500ms});
  std::optional<ControlResponse> response;
  cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                          [&](ControlResponse result) { response = std::move(result); });
  ASSERT_TRUE(cluster->run_until([&] { return response.has_value(); }, 10s));
  ASSERT_TRUE(response->status.is_ok()) << response->status.get_message();
  cluster->run_for(1s);
  get_node(read_record().primary).kill();
  expect_play_after(15s);
}

TEST_F(LayoutTest, WitnessOnlyNodeHasNoSpareCapacity) {
  start_match_on(make_layout({0, 0, 0, 0}, 1));
  cluster->run_for(2s);
  EXPECT_GT(cluster->get_node(0).get_worker_stats().spare_capacity, 0);
  EXPECT_EQ(cluster->get_node(3).get_worker_stats().spare_capacity, 0);
}

}  // namespace
}  // namespace tickwire::test
