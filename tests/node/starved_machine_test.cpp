// A machine that stalls, loses datagrams or queues them keeps no standby that a takeover would wait
// for, even if the other workers are busy.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class StarvedMachineTest : public ClusterTest {
 protected:
  // The delay grows slowly, so that the node is never silent for a failure timeout.
  void grow_queue(const std::string& node, Duration max_delay) {
    for (Duration delay{}; delay <= max_delay; delay += 5ms) {
      cluster->find_node(node).set_conditions({.peer_delay = delay});
      cluster->run_for(10ms);
    }
  }

  void stall_first_node(int stall_count) {
    for (int index = 0; index < stall_count; ++index) {
      cluster->get_node(0).set_conditions({.is_paused = true});
      cluster->run_for(300ms);
      cluster->get_node(0).set_conditions({});
      cluster->run_for(700ms);
    }
  }

  [[nodiscard]] bool has_standby_on(const std::string& match_id, const std::string& node) const {
    return std::ranges::any_of(
        cluster->get_record(match_id).config.standbys,
        [&](const ReplicaEndpoint& standby) { return standby.worker.node == node; });
  }

  bool resumes_within(SimulatedClient& player, Duration timeout) {
    const auto count_views = [&] {
      return player.get_client().get_stats(cluster->get_time()).view_count;
    };
    const std::uint64_t view_count = count_views();
    return cluster->run_until([&] { return count_views() > view_count + 10; }, timeout);
  }

  void expect_lasting_slow_mark(const std::function<void(int)>& run_fault_for_seconds) {
    start_cluster({.cluster = {.node_count = 4}});
    for (int index = 0; index < 4; ++index) {
      const std::string match_id = fmt::format("match-{}", index);
      create_match(match_id);
      join_match({match_id, "player"});
    }
    cluster->run_for(2s);
    run_fault_for_seconds(5);
    for (int second = 5; second < 40; ++second) {
      run_fault_for_seconds(1);
      ASSERT_TRUE(cluster->get_node(0).get_worker_stats().is_slow) << second;
    }
    const WorkerStats stats = cluster->get_node(0).get_worker_stats();
    EXPECT_EQ(stats.primary_count + stats.standby_count, 0U);
    cluster->get_node(0).set_conditions({});
    cluster->run_for(16s);
    EXPECT_FALSE(cluster->get_node(0).get_worker_stats().is_slow);
  }
};

TEST_F(StarvedMachineTest, MatchSurvivesItsPrimaryAfterAStandbysQueueHasGrown) {
  start_cluster({.cluster = {.node_count = 5}});
  const MatchSummary match = create_match("m");
  SimulatedClient& player = join_match({"m", "player"});
  const std::string& starved_node = match.standbys.front().worker.node;
  grow_queue(starved_node, 1500ms);
  EXPECT_FALSE(has_standby_on("m", starved_node));
  cluster->find_node(starved_node).set_conditions({.blocks_cluster_output = true});
  cluster->find_node(match.primary.worker.node).kill();
  EXPECT_TRUE(resumes_within(player, 2s));
  cluster->run_for(12s);
  EXPECT_EQ(cluster->get_record("m").config.phase, MatchPhase::kRunning);
}

// No machine can take a replacement.
TEST_F(StarvedMachineTest, KickDoesNotWaitForAStandbyBehindALongQueue) {
  start_cluster({.cluster = {.node_count = 3}});
  const std::string starved_node = create_match("m").standbys.front().worker.node;
  join_match({"m", "player"});
  grow_queue(starved_node, 6s);
  const TimePoint start_time = cluster->get_time();
  call<AppliedTick>(KickPlayerRequest{"m", "player"},
                    starved_node == SimulatedNode::make_name(0) ? 1 : 0);
  EXPECT_LT(cluster->get_time() - start_time, 1s);
}

TEST_F(StarvedMachineTest, StandbyWithAShortDelayStays) {
  start_cluster({.cluster = {.node_count = 5}});
  const std::string node = create_match("m").standbys.front().worker.node;
  grow_queue(node, 400ms);
  cluster->run_for(5s);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyRemoved), 0);
}

// The delay starts while the learner loads. It is too long for a listing, but a listed standby
// would stay.
TEST_F(StarvedMachineTest, LearnerWithAShortDelayIsListedOrReplaced) {
  start_cluster({.cluster = {.node_count = 5}});
  const MatchSummary match = create_match("m");
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.extra_load_cost = 2s});
  }
  cluster->find_node(match.standbys.front().worker.node).kill();
  constexpr std::string_view kPrefix = "seeding a standby on node ";
  const auto find_seeding = [&] {
    return std::ranges::find_if(
        events, [&](const NodeEvent& event) { return event.detail.starts_with(kPrefix); });
  };
  events.clear();
  ASSERT_TRUE(cluster->run_until([&] { return find_seeding() != events.end(); }, 2s));
  grow_queue(find_seeding()->detail.substr(kPrefix.size()), 400ms);
  cluster->run_for(15s);
  EXPECT_EQ(cluster->get_record("m").config.standbys.size(), 2U);
}

TEST_F(StarvedMachineTest, EmptyWorkerCountsAsSlowWhileItKeepsStalling) {
  expect_lasting_slow_mark([&](int seconds) { stall_first_node(seconds); });
}

TEST_F(StarvedMachineTest, EmptyWorkerCountsAsSlowWhileItLosesMostDatagrams) {
  expect_lasting_slow_mark([&](int seconds) {
    cluster->get_node(0).set_conditions({.peer_input_loss = 0.8});
    cluster->run_for(seconds * 1s);
  });
}

// Only the workers of the first node report room for another match.
TEST_F(StarvedMachineTest, FullWorkersGetStandbysBeforeTheEmptyOnesOfAStallingMachine) {
  constexpr int kWorkerCount = 10;
  start_cluster({.cluster = {.node_count = 5, .threads_per_node = kWorkerCount}});
  for (int index = 0; index < 4 * kWorkerCount; ++index) {
    create_match(fmt::format("match-{}", index));
  }
  stall_first_node(2);
  for (int index = 1; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.extra_tick_cost = 7600us});
  }
  stall_first_node(4);
  events.clear();
  cluster->get_node(1).kill();
  cluster->run_for(3s);
  EXPECT_GT(count_events(NodeEventKind::kStandbySetComplete), kWorkerCount);
  EXPECT_EQ(cluster->get_node(0).get_worker_stats().standby_count, 0U);
}

// The only machine for a new standby is 97% busy, which is too much for a second standby.
TEST_F(StarvedMachineTest, SaturatedWorkerAcceptsTheLearnerThatATakeoverWaitsFor) {
  start_cluster({.cluster = {.node_count = 4}});
  const MatchSummary match = create_match("m");
  SimulatedClient& player = join_match({"m", "player"});
  const int spare_index = find_uninvolved_node(match);
  CreateMatchRequest request{make_test_spec("other")};
  request.spec.standby_count = 1;
  request.preferred_node = SimulatedNode::make_name(spare_index);
  call<MatchStatus>(request);
  cluster->get_node(spare_index).set_conditions({.extra_tick_cost = 16ms});
  cluster->run_for(4s);
  cluster->find_node(match.standbys.front().worker.node).kill();
  cluster->run_for(2s);
  ASSERT_EQ(cluster->get_record("m").config.standbys.size(), 1U);
  cluster->find_node(match.primary.worker.node).kill();
  EXPECT_TRUE(resumes_within(player, 2s));
}

}  // namespace
}  // namespace tickwire::test
