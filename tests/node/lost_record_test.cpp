// A store that loses a match's row under running nodes.
#include "node/result_pages.h"
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

using testing::SizeIs;

class LostRecordTest : public VotingTest {
 protected:
  LostRecordTest() { play_match(); }

  void delete_record() { get_store_data().delete_match("m"); }
  SimulatedNode& get_primary() { return get_node(match.primary); }
  void expect_match_to_end(int node_index) {
    call<AppliedTick>(EndMatchRequest{"m"}, node_index);
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  }
  int get_primary_index() { return get_node_index(match.primary); }
};

TEST_F(LostRecordTest, MatchThatEndsAtOnceHasItsResult) {
  delete_record();
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}, get_primary_index()).tick;
  cluster->run_for(1s);
  const MatchResult result = expect_complete_archive();
  EXPECT_EQ(result.phase, MatchPhase::kEnded);
  EXPECT_EQ(result.last_tick, last_tick);
}

TEST_F(LostRecordTest, MatchEndsWhileTheRemovalOfAStandbyIsPending) {
  events.clear();
  cluster->find_node(match.standbys.at(0).worker.node).kill();
  ASSERT_TRUE(cluster->run_until(
      [&] { return !events.empty() && events.back().detail.starts_with("proposing"); }, 1s));
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  delete_record();
  submit_end_request(get_primary_index());
  cluster->get_store().set_member_state(0, StoreMemberState::kRunning);
  cluster->run_for(5s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(LostRecordTest, NoNodeDeniesThatTheMatchExists) {
  delete_record();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    call<AppliedTick>(SendCommandRequest{"m", "emit"}, index);
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, index).summary.phase, MatchPhase::kRunning);
  }
  EXPECT_THAT(get_error(GetMatchRequest{"other"}), is_error(StatusCode::kNotFound, "not exist"));
}

TEST_F(LostRecordTest, RequestWaitsForAPrimaryThatIsPaused) {
  delete_record();
  get_primary().set_conditions({.is_paused = true});
  cluster->get_queue().post(cluster->get_time() + 1s, [&] { get_primary().set_conditions({}); });
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(LostRecordTest, PrimaryRestoresTheRecordAndCanFailOverAgain) {
  delete_record();
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 4s));
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
  cluster->run_for(100ms);
  get_primary().kill();
  cluster->run_for(1s);
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(LostRecordTest, StandbyIsReplacedWhileTheRecordIsMissing) {
  delete_record();
  cluster->find_node(match.standbys.at(0).worker.node).kill();
  cluster->run_for(2s);
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
  EXPECT_THAT(read_record().standbys,
              testing::AllOf(SizeIs(2), testing::Not(testing::Contains(match.standbys[0]))));
}

TEST_F(LostRecordTest, StandbysContinueAMatchThatHasLostItsPrimaryToo) {
  delete_record();
  get_primary().wipe_disk();
  cluster->run_for(3s);
  expect_match_to_end(get_node_index(match.standbys.at(0)));
}

TEST_F(LostRecordTest, ReplacedPrimaryDoesNotRestoreItsTerm) {
  get_primary().set_conditions({.blocks_cluster_input = true, .blocks_cluster_output = true});
  cluster->run_for(1s);
  const MatchConfig successor = read_record();
  ASSERT_GT(successor.term, match.term);
  for (const ReplicaEndpoint& member : get_members(successor)) {
    cluster->find_node(member.worker.node).set_conditions({.is_partitioned = true});
  }
  delete_record();
  get_primary().set_conditions({});
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 5s));
  EXPECT_FALSE(read_record().is_final());

  append_events(call<EventPage>(ReadEventsRequest{"m", live_events.size() + 1},
                                get_node_index(successor.primary)),
                live_events);
  for (const ReplicaEndpoint& member : get_members(successor)) {
    cluster->find_node(member.worker.node).set_conditions({});
  }
  cluster->run_for(15s);
  EXPECT_GE(read_record().term, successor.term);
  expect_match_to_end(get_primary_index());
}

TEST_F(LostRecordTest, RecordThatARestartedStandbyRestoresDoesNotDiscardTheOthers) {
  SimulatedNode& standby = cluster->find_node(match.standbys.at(0).worker.node);
  standby.kill();
  cluster->run_for(1s);
  append_events(read_page(live_events.size() + 1, get_primary_index()), live_events);
  // The live members must not restore the record first.
  const MatchConfig config = read_record();
  for (const ReplicaEndpoint& member : get_members(config)) {
    cluster->find_node(member.worker.node).set_conditions({.is_partitioned = true});
  }
  delete_record();
  standby.restart();
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 7s));
  EXPECT_FALSE(read_record().is_final());
  for (const ReplicaEndpoint& member : get_members(config)) {
    cluster->find_node(member.worker.node).set_conditions({});
  }
  cluster->run_for(5s);
  expect_match_to_end(get_primary_index());
}

TEST_F(LostRecordTest, RestartedStandbyDoesNotAbortAMatchWhosePrimaryRestoresTheRecord) {
  SimulatedNode& standby = cluster->find_node(match.standbys.at(0).worker.node);
  standby.kill();
  cluster->run_for(1s);
  delete_record();
  standby.restart();
  cluster->run_for(10s);
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
}

TEST_F(LostRecordTest, MatchSurvivesAStoreThatIsEmptiedOrRestoredUnderRunningNodes) {
  const Bytes backup = get_store_data().create_backup();
  for (const bool is_emptied : {false, true}) {
    get_node(match.standbys.at(0)).start_drain();
    cluster->run_for(2s);
    if (is_emptied) {
      get_store_data().clear();
    } else {
      get_store_data().restore_backup(backup);
    }
    cluster->run_for(20s);
    expect_match_to_end(get_primary_index());
    live_events.clear();
    play_match();
  }
}

TEST_F(LostRecordTest, MatchWhoseIdIsTakenAgainKeepsItsResult) {
  MatchConfig other = read_record();
  const Incarnation incarnation = other.incarnation++;
  set_all_conditions({.blocks_store = true});
  end_match();
  delete_record();
  ASSERT_TRUE(get_store_data().execute(StoreRegisterMatch{"m", 1, other}).is_ok());
  set_all_conditions({});
  cluster->run_for(5s);
  const MatchResult result = call<MatchResult>(GetResultRequest{"m", incarnation});
  EXPECT_EQ(result.phase, MatchPhase::kEnded);
  EXPECT_GE(get_store_data().execute(StoreGetMatch{"m", incarnation})->result.event_count,
            live_events.size());
}

TEST_F(LostRecordTest, HoldersRestoreTheRecordOfAFinishedMatchWithoutARestart) {
  end_match();
  delete_record();
  cluster->run_for(10s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(LostRecordTest, EventsOutliveAPowerLossThatDestroysTheRowAndThePrimarysDisk) {
  stop_cluster();
  get_primary().wipe_disk();
  delete_record();
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved));
  EXPECT_TRUE(read_page(1, 0).events.at(0).event == live_events.front());
  EXPECT_TRUE(read_result_page(*cluster, live_events.size(), 0).events.at(0).event ==
              live_events.back());
}

}  // namespace
}  // namespace tickwire::test
