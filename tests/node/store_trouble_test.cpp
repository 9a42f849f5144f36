// Healthy replicas while the store refuses writes, or while only the primary cannot reach it.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class StoreTroubleTest : public ClusterTest {
 protected:
  StoreTroubleTest() {
    start_cluster({.cluster = {.node_count = 4}});
    match = create_match("m");
    join_match({"m", "alice"});
    cluster->run_for(1s);
  }

  SimulatedNode& get_primary_node() { return cluster->find_node(match.primary.worker.node); }
  [[nodiscard]] const Client& get_client() { return players.back().get_client(); }

  // Runs for one second, and returns by how many ticks the player's view has advanced.
  Tick measure_view_tick_rate() {
    const Tick start_tick = get_client().get_view().get_tick();
    cluster->run_for(1s);
    return get_client().get_view().get_tick() - start_tick;
  }

  void delay_all_fsyncs(Duration delay) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.fsync_delay = delay});
    }
  }

  bool wait_for_primary_change() {
    return cluster->run_until([&] { return count_events(NodeEventKind::kPrimaryChanged) > 0; }, 1s);
  }

  MatchSummary match;
};

TEST_F(StoreTroubleTest, PlayOutlivesAPauseOfThePrimaryWhileTheStoreIsFull) {
  cluster->get_store().get_data().set_full(true);
  get_primary_node().set_conditions({.is_paused = true});
  cluster->run_for(200ms);
  get_primary_node().set_conditions({});
  cluster->run_for(1s);
  EXPECT_GE(measure_view_tick_rate(), 59U);
}

TEST_F(StoreTroubleTest, StandbyTakesOverWhileTheStoreIsFull) {
  cluster->get_store().get_data().set_full(true);
  get_primary_node().kill();
  EXPECT_TRUE(wait_for_primary_change());
}

TEST_F(StoreTroubleTest, DrainingPrimaryHandsOverWhileTheStoreIsFull) {
  cluster->get_store().get_data().set_full(true);
  get_primary_node().start_drain();
  cluster->run_for(2s);
  EXPECT_GE(measure_view_tick_rate(), 59U);
  EXPECT_TRUE(wait_for_primary_change());
}

class FullStoreTest : public StoreTroubleTest {
 protected:
  void fill_store_after(NodeEventKind kind) {
    ASSERT_TRUE(cluster->run_until([&] { return count_events(kind) > 0; }, 2s));
    cluster->get_store().get_data().set_full(true);
  }

  void expect_play_to_resume() {
    cluster->run_for(2s);
    EXPECT_GT(measure_view_tick_rate(), 0U);
  }
};

TEST_F(FullStoreTest, PlayResumesIfTheStoreFillsDuringAHandover) {
  get_primary_node().start_drain();
  fill_store_after(NodeEventKind::kHandoverStarted);
  expect_play_to_resume();
}

TEST_F(FullStoreTest, PlayResumesIfTheStoreFillsDuringATakeoverFromAPausedPrimary) {
  get_primary_node().set_conditions({.is_paused = true});
  fill_store_after(NodeEventKind::kTakeoverStarted);
  get_primary_node().set_conditions({});
  expect_play_to_resume();
}

TEST_F(FullStoreTest, PlayOutlivesAStandbyIfTheStoreFillsDuringTheRemovalOfTheOther) {
  SimulatedNode& first_standby = cluster->find_node(match.standbys.at(0).worker.node);
  events.clear();
  first_standby.set_conditions({.is_paused = true});
  fill_store_after(NodeEventKind::kReconfigurationStarted);
  first_standby.set_conditions({});
  cluster->run_for(2s);
  ASSERT_GE(measure_view_tick_rate(), 59U);
  cluster->find_node(match.standbys.at(1).worker.node).kill();
  expect_play_to_resume();
}

TEST_F(StoreTroubleTest, PlayOutlivesAStandbyIfTheOtherWasPausedWhileTheStoreIsFull) {
  SimulatedNode& first_standby = cluster->find_node(match.standbys.at(0).worker.node);
  cluster->get_store().get_data().set_full(true);
  first_standby.set_conditions({.is_paused = true});
  cluster->run_for(300ms);
  first_standby.set_conditions({});
  cluster->run_for(3s);
  cluster->find_node(match.standbys.at(1).worker.node).kill();
  cluster->run_for(2s);
  EXPECT_GE(measure_view_tick_rate(), 59U);
}

TEST_F(StoreTroubleTest, StandbyRecordsTheEndIfOnlyThePrimaryHasLostTheStore) {
  const int api_node = find_uninvolved_node(match);
  get_primary_node().set_conditions({.blocks_store = true});
  submit_end_request(api_node);
  cluster->run_for(3s);
  EXPECT_EQ(get_client().get_disconnect_reason(), DisconnectReason::kMatchEnded);
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}, api_node).phase, MatchPhase::kEnded);
}

TEST_F(StoreTroubleTest, StandbyTakesOverFromAPrimaryWithoutClientsAndStore) {
  get_primary_node().set_conditions(
      {.blocks_client_input = true, .blocks_client_output = true, .blocks_store = true});
  cluster->run_for(100ms);
  const Tick tick = get_client().get_view().get_tick();
  EXPECT_TRUE(
      cluster->run_until([&] { return get_client().get_view().get_tick() > tick; }, 1900ms));
}

TEST_F(StoreTroubleTest, StandbyEndsTheMatchIfThePrimaryStopsReceivingBeforeTheEndIsSaved) {
  const int api_node = find_uninvolved_node(match);
  delay_all_fsyncs(400ms);
  submit_end_request(api_node);
  get_primary_node().set_conditions({.blocks_cluster_input = true});
  cluster->run_for(2s);
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, api_node).summary.phase, MatchPhase::kEnded);
}

TEST_F(StoreTroubleTest, SlowFsyncOfTheLastFrameCausesNoTakeover) {
  delay_all_fsyncs(400ms);
  submit_end_request(find_uninvolved_node(match));
  cluster->run_for(2s);
  EXPECT_EQ(count_events(NodeEventKind::kMatchEnded), 1);
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

}  // namespace
}  // namespace tickwire::test
