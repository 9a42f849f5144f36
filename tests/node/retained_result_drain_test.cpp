// After a drain with status 0, no unacknowledged result depends on the node's disk.
#include "node/upload_fixture.h"

namespace tickwire::test {
namespace {

class RetainedResultDrainTest : public UploadTest {
 protected:
  RetainedResultDrainTest() {
    play_match();
    end_match();
    holders = find_holders();
  }

  std::vector<SimulatedNode*> holders;
};

TEST_F(RetainedResultDrainTest, LastHolderOfAnUnacknowledgedResultKeepsItsDisk) {
  EXPECT_THAT(drain_node(*holders.at(0), 3s), is_success());
  EXPECT_THAT(drain_node(*holders.at(1), 3s), is_success());
  EXPECT_THAT(drain_node(*holders.at(2), kDrainTimeout + 1s), requires_disk());
}

TEST_F(RetainedResultDrainTest, HoldersThatStopTogetherWaitForTheAcknowledgement) {
  std::ranges::for_each(holders, &SimulatedNode::start_cordon);
  cluster->run_for(10s);
  EXPECT_TRUE(std::ranges::all_of(holders, &SimulatedNode::is_running));
  call<std::monostate>(AcknowledgeResultRequest{"m"}, get_node_index(match.primary));
  EXPECT_THAT(wait_for_exits(holders, 3s), testing::Each(is_success()));
}

TEST_F(RetainedResultDrainTest, ReplacedDiskDoesNotCountAsAHolder) {
  for (SimulatedNode* const holder : {holders.at(0), holders.at(1)}) {
    holder->wipe_disk();
    holder->restart();
  }
  cluster->run_for(2s);
  EXPECT_THAT(drain_node(*holders.at(2), kDrainTimeout + 1s), requires_disk());
}

TEST_F(UploadTest, HolderOfAnIncompleteResultReliesOnACopyWithTheSameEvents) {
  play_match();
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  ASSERT_TRUE(call<MatchResult>(GetResultRequest{"m"}).may_lack_events);
  EXPECT_THAT(drain_node(get_node(match.standbys.at(0)), 3s), is_success());
}

// The result counts the longest log as saved, and only the primary's disk has its last events.
class LongestLogDrainTest : public UploadTest {
 protected:
  LongestLogDrainTest() {
    start_cluster({.cluster = {.node_count = 3}});
    MatchSpec spec = make_test_spec("m");
    spec.parameters["event_interval_ticks"] = 1.0;
    spec.allows_fault_injection = true;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    for (int index = 0; index < 10; ++index) {  // The file then has several parts.
      call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(1000)});
    }
    cluster->run_for(1s);
    for (const ReplicaEndpoint& standby : match.standbys) {
      get_node(standby).set_conditions({.fsync_delay = 200ms});
    }
    cluster->run_for(500ms);
    restart_cluster_after_power_loss();
    cluster->run_for(10s);
  }
};

TEST_F(LongestLogDrainTest, ResultOutlivesTheDrainedDiskAndTheStore) {
  const auto before = call<MatchResult>(GetResultRequest{"m"});
  ASSERT_THAT(drain_node(get_node(match.primary), 5s), is_success());
  get_node(match.primary).wipe_disk();
  get_store_data().clear();
  restart_cluster_after_power_loss();
  cluster->run_for(20s);
  const auto after = call<MatchResult>(GetResultRequest{"m"});
  EXPECT_EQ(after.last_tick, before.last_tick);
  EXPECT_EQ(after.saved_tick, before.saved_tick);
  EXPECT_EQ(after.missing_event_count, 0U);
}

TEST_F(LongestLogDrainTest, DrainFailsIfNoOtherHolderCanTakeTheCopy) {
  EXPECT_THAT(drain_node(get_node(match.standbys.at(0)), 3s), is_success());
  get_node(match.standbys.at(1)).set_conditions({.is_disk_full = true});
  EXPECT_THAT(drain_node(get_node(match.primary), kDrainTimeout + 1s), requires_disk());
}

TEST_F(LongestLogDrainTest, AcknowledgementFinishesTheDrainOfTheLastHolder) {
  for (const ReplicaEndpoint& standby : match.standbys) {
    EXPECT_THAT(drain_node(get_node(standby), 3s), is_success());
  }
  EXPECT_THAT(drain_node(get_node(match.primary), 5s, /*read_results=*/[] {}), is_success());
}

TEST_F(UploadTest, SlowVerificationsFinishADrain) {
  start_cluster({.cluster = {.node_count = 3}});
  for (int index = 0; index < 20; ++index) {
    create_match(std::to_string(index));
    call<AppliedTick>(EndMatchRequest{std::to_string(index)});
  }
  cluster->run_for(15s);
  for (const int index : {1, 2}) {
    cluster->get_node(index).set_conditions({.fsync_delay = 600ms});
  }
  EXPECT_THAT(drain_node(cluster->get_node(0), 20s), is_success());
}

// The node has a file of the match, and learns its end with a periodic report.
TEST_F(UploadTest, MatchThatEndsDuringTheDeregistrationDoesNotFailTheDrain) {
  bool is_deregistering = false;
  for (Duration delay = 0s; delay < 4s; delay += 1s) {
    start_cluster({.cluster = {.node_count = 6}});
    match = create_match("m");
    cluster->run_for(1s + delay);
    SimulatedNode& node = get_node(match.standbys.at(0));
    is_deregistering = false;
    cluster->get_store().set_interceptor([&](int /*node_index*/, const StoreRequest& request) {
      const bool is_deregistration = std::holds_alternative<StoreDeregisterNode>(request);
      is_deregistering |= is_deregistration;
      return StoreRequestFault{.response_delay = is_deregistration ? 1900ms : 0ms};
    });
    node.start_drain();
    ASSERT_TRUE(cluster->run_until([&] { return is_deregistering; }, 5s));
    submit_end_request(get_node_index(match.primary));
    EXPECT_FALSE(cluster->run_until(
        [&] { return node.is_running() && !check_uploads(node.get_control_plane_stats()).is_ok(); },
        3s));
    EXPECT_FALSE(node.is_running());
  }
}

// As with `api.drain_delay_s`, or with a delayed broadcast.
TEST_F(UploadTest, MatchThatEndsWhileAnEmptyNodeAwaitsItsStopTimeDoesNotFailTheDrain) {
  start_cluster({.cluster = {.node_count = 6}});
  cluster->get_store().set_round_trip_time(20ms);
  match = create_match("m");
  cluster->run_for(1s);
  SimulatedNode& node = get_node(match.standbys.at(0));
  const auto get_local_time = [&] { return node.get_clock().to_local(cluster->get_time()); };
  const TimePoint deadline = get_local_time() + 30s;
  node.post_to_control_plane([](ControlPlane& control_plane, TimePoint now) {
    control_plane.set_min_stop_time(now + 2min);
  });
  node.start_drain();
  cluster->run_for(1min);
  ASSERT_TRUE(node.get_control_plane_stats().is_empty);
  submit_end_request(get_node_index(match.primary));
  bool had_new_work = false;
  EXPECT_FALSE(cluster->run_until(
      [&] {
        const ControlPlaneStats stats = node.get_control_plane_stats();
        had_new_work |= !stats.is_empty;
        return has_drain_timed_out(stats, deadline, get_local_time());
      },
      45s));
  EXPECT_TRUE(had_new_work);
}

}  // namespace
}  // namespace tickwire::test
