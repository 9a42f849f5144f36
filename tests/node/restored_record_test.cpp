// A restore of the store that brings back the record of a primary that has been replaced.
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class RestoredRecordTest : public ResultTest {
 protected:
  // Cuts the primary off, so that it does not learn of the takeover that follows the backup.
  void depose_primary(int node_count = 6) {
    play_match({.cluster = {.node_count = node_count}});
    backup = get_store_data();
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
    get_store_data() = backup;
    events.clear();
    get_node(match.primary).set_conditions({});
    cluster->run_for(8s);
    return count_events(NodeEventKind::kStandbyRemoved) > 0;
  }

  void expect_abort_by(const ReplicaEndpoint& member) {
    MemoryFileSystem& disk = get_node(member).get_disk();
    ASSERT_TRUE(cluster->run_until([&] { return !list_archives(disk)->empty(); }, 10s));
    cluster->run_for(3s);
    ASSERT_EQ(read_record().phase, MatchPhase::kAborted);
    expect_complete_archive();
  }

  MemoryStore backup;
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

TEST_F(RestoredRecordTest, PrimaryWritesItsAbortIfTheBackupListsADeadStandby) {
  play_match();
  backup = get_store_data();
  stop_first_standby();
  get_store_data() = backup;
  expect_abort_by(match.primary);
}

TEST_F(RestoredRecordTest, StandbyWritesItsAbortIfTheBackupListsADeadPrimary) {
  play_match();
  backup = get_store_data();
  stop_first_standby();
  get_store_data() = backup;
  get_node(match.primary).lose_power();
  expect_abort_by(match.standbys.at(1));
}

TEST_F(RestoredRecordTest, HolderOfALaterTermEndsTheMatchOfAnOlderRecord) {
  depose_primary();
  const Tick last_tick = end_match_at_successor();
  get_store_data() = backup;
  ASSERT_TRUE(cluster->run_until([&] { return read_record().phase == MatchPhase::kEnded; }, 10s));
  // A listed replica would take its own frames for saved, and release them.
  EXPECT_FALSE(read_record().has_member(match.primary.id));
  EXPECT_EQ(read_record().min_tick, last_tick);
}

TEST_F(RestoredRecordTest, RestartedHolderOfALaterTermAbortsTheMatchOfAnOlderRecord) {
  depose_primary();
  for (const ReplicaEndpoint& member : get_members(successor)) {
    get_node(member).kill();
  }
  get_store_data() = backup;
  for (const ReplicaEndpoint& member : get_members(successor)) {
    get_node(member).restart();
  }
  cluster->run_for(1s);
  backup = get_store_data();
  EXPECT_FALSE(does_primary_resume_after_restore());
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kAborted);
}

using DeposedPrimaryKnownIssueTest = RestoredRecordTest;

TEST_F(DeposedPrimaryKnownIssueTest, DeposedPrimaryDoesNotResumeWhileAllLaterReplicasAreDown) {
  depose_primary();
  end_match_at_successor();
  for (const ReplicaEndpoint& member : get_members(successor)) {
    get_node(member).kill();
  }
  const bool has_resumed = does_primary_resume_after_restore();
  expect_known_failure([&] { EXPECT_FALSE(has_resumed); });
}

// The faults of RestoredRecordTest.*WritesItsAbort*, with a restart before that write.
class DelayedAbortKnownIssueTest : public RestoredRecordTest {
 protected:
  void SetUp() override {
    play_match();
    backup = get_store_data();
    stop_first_standby();
    get_store_data() = backup;
  }

  void wait_for_archive_file(const ReplicaEndpoint& member) {
    MemoryFileSystem& disk = get_node(member).get_disk();
    ASSERT_TRUE(cluster->run_until([&] { return !list_archives(disk)->empty(); }, 10s));
  }

  void expect_delayed_abort() {
    cluster->run_for(5s);
    const MatchPhase phase = read_record().phase;
    expect_known_failure([&] { EXPECT_EQ(phase, MatchPhase::kAborted); });
    // The record scan writes the abort.
    EXPECT_TRUE(
        cluster->run_until([&] { return read_record().phase == MatchPhase::kAborted; }, 60s));
  }
};

TEST_F(DelayedAbortKnownIssueTest, AbortIsRecordedIfItsHoldersRestart) {
  wait_for_archive_file(match.primary);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (SimulatedNode& node = cluster->get_node(index); node.is_running()) {
      node.kill();
      node.restart();
    }
  }
  expect_delayed_abort();
}

TEST_F(DelayedAbortKnownIssueTest, StandbyWritesItsAbortIfThePrimaryHasRestarted) {
  get_node(match.primary).lose_power();
  get_node(match.primary).restart();
  wait_for_archive_file(match.standbys.at(1));
  expect_delayed_abort();
}

}  // namespace
}  // namespace tickwire::test
