// Healthy replicas while the store refuses writes, or while only the primary cannot reach it.
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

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

TEST_F(StoreTroubleTest, StandbysDoNotSealAPausedPrimaryDuringAnAlarm) {
  cluster->get_store().set_alarm(true);
  get_primary_node().set_conditions({.is_paused = true});
  cluster->run_for(200ms);
  get_primary_node().set_conditions({});
  cluster->run_for(1s);
  EXPECT_GE(measure_view_tick_rate(), 59U);
}

TEST_F(StoreTroubleTest, StandbyTakesOverWhenTheAlarmEnds) {
  cluster->get_store().set_alarm(true);
  get_primary_node().kill();
  ASSERT_FALSE(wait_for_primary_change());
  cluster->get_store().set_alarm(false);
  EXPECT_TRUE(wait_for_primary_change());
}

TEST_F(StoreTroubleTest, DrainingPrimaryPlaysOnUntilTheAlarmEnds) {
  cluster->get_store().set_alarm(true);
  get_primary_node().start_drain();
  cluster->run_for(2s);
  EXPECT_GE(measure_view_tick_rate(), 59U);
  cluster->get_store().set_alarm(false);
  EXPECT_TRUE(wait_for_primary_change());
}

class StoreAlarmKnownIssueTest : public StoreTroubleTest {
 protected:
  void raise_alarm_after(NodeEventKind kind) {
    ASSERT_TRUE(cluster->run_until([&] { return count_events(kind) > 0; }, 2s));
    cluster->get_store().set_alarm(true);
  }

  void expect_known_stall_until_alarm_ends() {
    cluster->run_for(2s);
    expect_known_failure([&] { EXPECT_GT(measure_view_tick_rate(), 0U); });
    cluster->get_store().set_alarm(false);
    cluster->run_for(2s);
    EXPECT_GT(measure_view_tick_rate(), 0U);
  }
};

TEST_F(StoreAlarmKnownIssueTest, PlayResumesIfAnAlarmBeginsDuringAHandover) {
  get_primary_node().start_drain();
  raise_alarm_after(NodeEventKind::kHandoverStarted);
  expect_known_stall_until_alarm_ends();
}

TEST_F(StoreAlarmKnownIssueTest, PlayResumesIfAnAlarmBeginsDuringATakeoverFromAPausedPrimary) {
  get_primary_node().set_conditions({.is_paused = true});
  raise_alarm_after(NodeEventKind::kTakeoverStarted);
  get_primary_node().set_conditions({});
  expect_known_stall_until_alarm_ends();
}

// The read before the handover returns without the alarm, because its status request is late.
TEST_F(StoreAlarmKnownIssueTest, DrainStopsNoPlayIfTheAlarmIsReportedLate) {
  cluster->get_store().set_alarm(true, /*report_delay=*/5s);
  cluster->run_for(3s);
  get_primary_node().start_drain();
  expect_known_stall_until_alarm_ends();
}

// The refused removal stays pending, so the first standby does not count after it has resumed.
TEST_F(StoreAlarmKnownIssueTest, PlayOutlivesAStandbyIfAnAlarmBeginsDuringTheRemovalOfTheOther) {
  SimulatedNode& first_standby = cluster->find_node(match.standbys.at(0).worker.node);
  bool is_removal_proposed = false;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    if (request.kind == StoreRequest::Kind::kCompareAndSwap && request.key == get_match_key("m") &&
        !parse_match_config(request.value)->has_member(match.standbys.at(0).id)) {
      is_removal_proposed = true;
      cluster->get_store().set_alarm(true);
    }
  });
  first_standby.set_conditions({.is_paused = true});
  cluster->run_until([&] { return is_removal_proposed; }, 2s);
  cluster->get_store().set_observer({});
  ASSERT_TRUE(is_removal_proposed);
  first_standby.set_conditions({});
  cluster->run_for(2s);
  ASSERT_GE(measure_view_tick_rate(), 59U);
  cluster->find_node(match.standbys.at(1).worker.node).kill();
  expect_known_stall_until_alarm_ends();
}

TEST_F(StoreTroubleTest, PlayOutlivesAStandbyIfTheOtherWasPausedDuringAnAlarm) {
  SimulatedNode& first_standby = cluster->find_node(match.standbys.at(0).worker.node);
  cluster->get_store().set_alarm(true);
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

// If only the answers are lost, such a write commits, and the healthy standbys discard themselves.
TEST_F(StoreTroubleTest, PrimaryThatHearsNothingFromTheStoreProposesNoReplacementOfItsStandby) {
  MatchSpec spec = make_test_spec("single");
  spec.standby_count = 1;
  const MatchSummary single = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  cluster->run_for(1s);
  events.clear();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions(
        {.is_partitioned = SimulatedNode::make_name(index) != single.standbys[0].worker.node});
  }
  cluster->run_for(1s);
  // Of the events of a reconfiguration, only a proposal names replicas.
  const auto count_replica_events = [&](NodeEventKind kind) {
    return std::ranges::count_if(events, [&](const NodeEvent& event) {
      return event.match_id == "single" && event.kind == kind && !event.replica_ids.empty();
    });
  };
  ASSERT_GT(count_replica_events(NodeEventKind::kStandbySeeded), 0);
  EXPECT_EQ(count_replica_events(NodeEventKind::kReconfigurationStarted), 0);
}

}  // namespace
}  // namespace tickwire::test
