// Failures of replicas between the last tick of a match and the upload of its result.
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

class LastTickTest : public VotingTest {
 protected:
  // Kills the primary after it has journaled the last frame, and before that frame is saved.
  void kill_primary_with_unsaved_end(bool blocks_store) {
    set_all_conditions({.blocks_store = blocks_store});
    get_node(match.standbys.at(0))
        .set_conditions({.blocks_store = blocks_store, .fsync_delay = 500ms});
    submit_end_request(get_node_index(match.primary));
    get_node(match.primary).kill();
    set_all_conditions({.blocks_store = blocks_store});
  }

  // Saves the last frame while no replica reaches the store, and kills the first two replicas.
  void kill_two_replicas_with_saved_end(const NodeConditions& survivor_conditions) {
    set_conditions(get_replicas(), {.blocks_store = true});
    cluster->run_for(1s);
    get_node(match.standbys.at(1)).set_conditions(survivor_conditions);
    submit_end_request(get_node_index(match.primary));
    cluster->run_for(1s);
    apply_to_nodes(get_replicas().first(2), &SimulatedNode::kill);
    cluster->run_for(50ms);
    set_all_conditions({});
  }

  void restart_two_replicas() {
    apply_to_nodes(get_replicas().first(2), &SimulatedNode::restart);
    cluster->run_for(5s);
  }

  // Restores `backup` while only the standby that has missed the end is running.
  void expect_end_to_outlive_restore(const Bytes& backup) {
    ASSERT_EQ(call<MatchResult>(GetResultRequest{"m"}, get_node_index(match.primary)).phase,
              MatchPhase::kEnded);
    apply_to_nodes(get_replicas().first(2), &SimulatedNode::kill);
    get_store_data().restore_backup(backup);
    set_all_conditions({});
    ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved));
    restart_two_replicas();
    const MatchResult result = expect_complete_archive();
    EXPECT_EQ(result.phase, MatchPhase::kEnded);
    EXPECT_FALSE(result.may_lack_events);
  }
};

TEST_F(LastTickTest, CopyOfAFormerPrimaryIsServedIfItHasTheLastFrame) {
  start_match(/*node_count=*/4, /*standby_count=*/1);
  kill_primary_with_unsaved_end(/*blocks_store=*/true);
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kMatchEnded) > 0; }, 60s));
  cluster->run_for(100ms);
  // Only a witness can then report the end.
  const MatchSummary ended =
      call<MatchStatus>(GetMatchRequest{"m"}, get_node_index(match.standbys.at(0))).summary;
  get_node(ended.primary).kill();
  apply_to_nodes(ended.standbys, &SimulatedNode::kill);
  set_all_conditions({});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kEnded));
  get_node(match.primary).restart();
  cluster->run_for(5s);
  EXPECT_EQ(expect_complete_archive().last_tick, read_record().min_tick);
}

TEST_F(LastTickTest, RestartedPrimaryRestoresTheEndOfItsUnsavedLastFrame) {
  start_match(/*node_count=*/2, /*standby_count=*/1);
  kill_primary_with_unsaved_end(/*blocks_store=*/false);
  get_node(match.primary).restart();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kEnded));
  cluster->run_for(1s);
  get_node(match.standbys.at(0)).kill();
  get_store_data().delete_match("m");
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 60s));
  EXPECT_EQ(read_phase(), MatchPhase::kEnded);
}

TEST_F(LastTickTest, LastStandbyReportsTheEnd) {
  for (const bool is_row_deleted : {false, true}) {
    start_match(/*node_count=*/3);
    const Client& client = join_match({"m", "alice"}).get_client();
    kill_two_replicas_with_saved_end({.blocks_store = true});
    if (is_row_deleted) {
      get_store_data().delete_match("m");
    }
    cluster->run_for(15s);
    EXPECT_EQ(read_phase(), MatchPhase::kEnded);
    EXPECT_EQ(client.get_disconnect_reason(), DisconnectReason::kMatchEnded);
    restart_two_replicas();
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  }
}

TEST_F(LastTickTest, StandbyWithoutTheLastFrameDoesNotAbortTheEndedMatch) {
  start_match(/*node_count=*/3);
  const Client& client = join_match({"m", "alice"}).get_client();
  kill_two_replicas_with_saved_end({.is_partitioned = true});
  cluster->run_for(15s);
  EXPECT_EQ(client.get_disconnect_reason(), DisconnectReason::kMatchEnded);
  EXPECT_FALSE(read_record().is_final());
  restart_two_replicas();
  const MatchResult result = expect_complete_archive();
  EXPECT_EQ(result.phase, MatchPhase::kEnded);
  EXPECT_EQ(result.saved_tick, read_record().min_tick);
}

TEST_F(LastTickTest, EndOutlivesARestore) {
  start_match(/*node_count=*/3);
  const Bytes backup = get_store_data().create_backup();
  get_node(match.standbys.at(1)).set_conditions({.is_partitioned = true});
  submit_end_request(get_node_index(match.primary));
  cluster->run_for(2s);
  expect_end_to_outlive_restore(backup);
}

TEST_F(LastTickTest, EndFromRecoveredLogsOutlivesARestore) {
  start_match(/*node_count=*/3);
  const Bytes backup = get_store_data().create_backup();
  kill_two_replicas_with_saved_end({.is_partitioned = true});
  get_node(match.standbys.at(1)).set_conditions({.is_partitioned = true});
  restart_two_replicas();
  expect_end_to_outlive_restore(backup);
}

TEST_F(LastTickTest, OutcomeIsFinalIfAllReplicasFailAtTheLastTick) {
  start_match(/*node_count=*/6);
  kill_two_replicas_with_saved_end({.blocks_store = true});
  get_node(match.standbys.at(1)).kill();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kEnded));
  restart_two_replicas();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  EXPECT_EQ(count_events(NodeEventKind::kMatchAborted), 0);
}

}  // namespace
}  // namespace tickwire::test
