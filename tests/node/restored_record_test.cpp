// A restore of the store that brings back the record of a primary that has been replaced.
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

class RestoredRecordTest : public VotingTest {
 protected:
  // Cuts the primary off, so that it does not learn of the takeover that follows the backup.
  void depose_primary(int node_count = 6) {
    play_match({.cluster = {.node_count = node_count}});
    backup = get_store_data().create_backup();
    get_node(match.primary).set_conditions({.is_partitioned = true});
    cluster->run_for(2s);
    successor = read_record();
    ASSERT_GT(successor.term, match.term);
  }

  Tick end_match_at_successor() {
    const Tick tick =
        call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(successor.primary)).tick;
    cluster->run_for(1s);
    return tick;
  }

  // Returns true if the deposed primary then replaces its standbys, and so can release ticks.
  bool does_primary_resume_after_restore() {
    get_store_data().restore_backup(backup);
    events.clear();
    get_node(match.primary).set_conditions({});
    cluster->run_for(8s);
    return count_events(NodeEventKind::kStandbyRemoved) > 0;
  }

  void restore_backup_with_dead_standby() {
    play_match();
    backup = get_store_data().create_backup();
    stop_first_standby();
    get_store_data().restore_backup(backup);
  }

  void expect_match_to_end(const ReplicaEndpoint& member) {
    cluster->run_for(5s);
    EXPECT_FALSE(read_record().has_member(match.standbys.at(0).id));
    call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(member));
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  }

  Bytes backup;
  MatchConfig successor;
};

TEST_F(RestoredRecordTest, FormerStandbysStopADeposedPrimary) {
  depose_primary();
  const Tick last_tick = end_match_at_successor();
  EXPECT_FALSE(does_primary_resume_after_restore());
  const MatchResult result = expect_complete_archive();
  EXPECT_EQ(result.phase, MatchPhase::kEnded);
  EXPECT_EQ(result.last_tick, last_tick);
}

TEST_F(RestoredRecordTest, FormerStandbysStopADeposedPrimaryAfterTheAcknowledgement) {
  depose_primary();
  end_match_at_successor();
  call<std::monostate>(AcknowledgeResultRequest{"m"}, get_node_index(successor.primary));
  cluster->run_for(1s);
  EXPECT_FALSE(does_primary_resume_after_restore());
}

TEST_F(RestoredRecordTest, WorkerThatKnowsALaterRecordTakesNoSeed) {
  depose_primary(/*node_count=*/4);
  end_match_at_successor();
  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).kill();
  }
  EXPECT_FALSE(does_primary_resume_after_restore());
}

TEST_F(RestoredRecordTest, PrimaryContinuesIfTheBackupListsADeadStandby) {
  restore_backup_with_dead_standby();
  expect_match_to_end(match.primary);
}

TEST_F(RestoredRecordTest, StandbyContinuesIfTheBackupListsADeadPrimary) {
  restore_backup_with_dead_standby();
  get_node(match.primary).lose_power();
  expect_match_to_end(match.standbys.at(1));
}

TEST_F(RestoredRecordTest, HolderOfALaterTermEndsTheMatchOfAnOlderRecord) {
  depose_primary();
  const Tick last_tick = end_match_at_successor();
  get_store_data().restore_backup(backup);
  ASSERT_TRUE(cluster->run_until([&] { return read_record().phase == MatchPhase::kEnded; }, 10s));
  EXPECT_FALSE(read_record().has_member(match.primary.id));
  EXPECT_EQ(read_record().min_tick, last_tick);
}

TEST_F(RestoredRecordTest, RestartedHolderOfALaterTermAbortsTheMatchOfAnOlderRecord) {
  depose_primary();
  for (const ReplicaEndpoint& member : get_members(successor)) {
    get_node(member).kill();
  }
  get_store_data().restore_backup(backup);
  for (const ReplicaEndpoint& member : get_members(successor)) {
    get_node(member).restart();
  }
  cluster->run_for(1s);
  backup = get_store_data().create_backup();
  EXPECT_FALSE(does_primary_resume_after_restore());
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kAborted);
}

TEST_F(RestoredRecordTest, DeposedPrimaryDoesNotResumeWhileAllLaterReplicasAreDown) {
  depose_primary();
  end_match_at_successor();
  for (const ReplicaEndpoint& member : get_members(successor)) {
    get_node(member).kill();
  }
  const bool has_resumed = does_primary_resume_after_restore();
  EXPECT_FALSE(has_resumed);
}

TEST_F(RestoredRecordTest, AbortIsRecordedIfAllVotersRestart) {
  restore_backup_with_dead_standby();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (SimulatedNode& node = cluster->get_node(index); node.is_running()) {
      node.kill();
      node.restart();
    }
  }
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 5s));
}

TEST_F(RestoredRecordTest, StandbyContinuesIfThePrimaryHasRestarted) {
  restore_backup_with_dead_standby();
  get_node(match.primary).lose_power();
  get_node(match.primary).restart();
  expect_match_to_end(match.standbys.at(1));
}

}  // namespace
}  // namespace tickwire::test
