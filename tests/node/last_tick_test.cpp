// Failures of replicas between the last tick of a match and the write that records its end.
#include "node/result_fixture.h"
#include "replication/takeover.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class LastTickTest : public ResultTest {
 protected:
  void start_match(int node_count, int standby_count) {
    start_cluster({.cluster = {.node_count = node_count}});
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    cluster->run_for(1s);
  }

  void set_member_conditions(const NodeConditions& conditions) {
    for (const ReplicaEndpoint& member : get_members(read_record())) {
      get_node(member).set_conditions(conditions);
    }
  }

  [[nodiscard]] bool wait_for_phase(MatchPhase phase) {
    return cluster->run_until([&] { return read_record().phase == phase; }, 60s);
  }

  static ArchiveSummary read_summary(SimulatedNode& node) {
    return *ArchiveReader::read_summary(node.get_disk(), make_archive_name("m"));
  }

  // Kills the primary after it has journaled the last frame, and before that frame is saved.
  void kill_primary_with_unsaved_end() {
    get_node(match.standbys.at(0)).set_conditions({.fsync_delay = 500ms});
    submit_end_request(get_node_index(match.primary));
    get_node(match.primary).kill();
    get_node(match.standbys.at(0)).set_conditions({});
  }

  // Saves the last frame while no member reaches etcd, and kills the primary and the first standby.
  void kill_two_replicas_with_saved_end(const NodeConditions& survivor_conditions) {
    set_member_conditions({.blocks_store = true});
    cluster->run_for(1s);
    get_node(match.standbys.at(1)).set_conditions(survivor_conditions);
    submit_end_request(get_node_index(match.primary));
    cluster->run_for(1s);
    get_node(match.primary).kill();
    get_node(match.standbys.at(0)).kill();
    cluster->run_for(50ms);
    set_member_conditions({});
  }

  void restart_two_replicas() {
    get_node(match.primary).restart();
    get_node(match.standbys.at(0)).restart();
    cluster->run_for(5s);
  }

  // Restores `backup` while two replicas' nodes are down, and restarts them after the partitioned
  // second standby has aborted the match.
  void abort_restored_match(const MemoryStore& backup) {
    get_node(match.primary).kill();
    get_node(match.standbys.at(0)).kill();
    get_store_data() = backup;
    get_node(match.standbys.at(1)).set_conditions({});
    ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted));
    ASSERT_TRUE(replication::is_aborted_by_standby(read_record()));
    restart_two_replicas();
  }
};

TEST_F(LastTickTest, CopyOfAFormerPrimaryIsServedIfItHasTheLastFrame) {
  start_match(/*node_count=*/4, /*standby_count=*/1);
  kill_primary_with_unsaved_end();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kEnded));
  const MatchConfig record = read_record();
  for (const ReplicaEndpoint& member : get_members(record)) {
    get_node(member).kill();
  }
  cluster->run_for(1s);
  ASSERT_THAT(read_record().archive_copies, testing::IsEmpty());
  get_node(match.primary).restart();
  cluster->run_for(5s);
  ASSERT_FALSE(read_summary(get_node(match.primary)).has_saved_end());
  EXPECT_EQ(expect_complete_archive().last_tick, record.min_tick);
}

TEST_F(LastTickTest, CopyWithTheSavedEndReplacesOneOfTheSamePosition) {
  start_match(/*node_count=*/2, /*standby_count=*/1);
  kill_primary_with_unsaved_end();
  get_node(match.primary).restart();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kEnded));
  cluster->run_for(1s);
  // The phase of a restored record depends only on the remaining copy.
  get_node(match.standbys.at(0)).kill();
  delete_key(get_match_key("m"));
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 60s));
  EXPECT_EQ(read_record().phase, MatchPhase::kEnded);
}

TEST_F(LastTickTest, LastStandbyEndsTheMatchIfItKnowsThatTheEndIsSaved) {
  start_match(/*node_count=*/3, /*standby_count=*/2);
  const Client& client = join_match({"m", "alice"}).get_client();
  kill_two_replicas_with_saved_end({.blocks_store = true});
  cluster->run_for(15s);
  EXPECT_EQ(read_record().phase, MatchPhase::kEnded);
  EXPECT_EQ(client.get_disconnect_reason(), DisconnectReason::kMatchEnded);
  restart_two_replicas();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(LastTickTest, LastStandbyRestoresADeletedRecordAsEndedIfItKnowsThatTheEndIsSaved) {
  start_match(/*node_count=*/3, /*standby_count=*/2);
  const Client& client = join_match({"m", "alice"}).get_client();
  set_member_conditions({.blocks_store = true});
  submit_end_request(get_node_index(match.primary));
  get_node(match.primary).kill();
  get_node(match.standbys.at(0)).kill();
  set_member_conditions({});
  delete_key(get_match_key("m"));
  cluster->run_for(15s);
  EXPECT_EQ(read_record().phase, MatchPhase::kEnded);
  EXPECT_EQ(client.get_disconnect_reason(), DisconnectReason::kMatchEnded);
}

TEST_F(LastTickTest, AbortByAStandbyWithoutTheLastFrameIsFinal) {
  start_match(/*node_count=*/3, /*standby_count=*/2);
  const Client& client = join_match({"m", "alice"}).get_client();
  kill_two_replicas_with_saved_end({.is_partitioned = true});
  cluster->run_for(15s);
  ASSERT_EQ(client.get_disconnect_reason(), DisconnectReason::kMatchAborted);
  restart_two_replicas();
  const ArchiveSummary summary = read_summary(get_node(match.primary));
  ASSERT_TRUE(summary.has_saved_end());
  const MatchResult result = expect_complete_archive();
  EXPECT_EQ(result.phase, MatchPhase::kAborted);
  EXPECT_EQ(result.saved_tick, summary.position.tick);
  EXPECT_EQ(result.result, summary.result);
}

TEST_F(LastTickTest, RecordedEndReplacesTheAbortByAStandbyAfterARestore) {
  start_match(/*node_count=*/3, /*standby_count=*/2);
  const MemoryStore backup = get_store_data();
  get_node(match.standbys.at(1)).set_conditions({.is_partitioned = true});
  submit_end_request(get_node_index(match.primary));
  cluster->run_for(2s);
  ASSERT_EQ(call<MatchResult>(GetResultRequest{"m"}, get_node_index(match.primary)).phase,
            MatchPhase::kEnded);
  ASSERT_NO_FATAL_FAILURE(abort_restored_match(backup));
  const MatchResult result = expect_complete_archive();
  EXPECT_EQ(result.phase, MatchPhase::kEnded);
  EXPECT_FALSE(result.may_lack_events);
}

using LastTickKnownIssueTest = LastTickTest;

TEST_F(LastTickKnownIssueTest, EndFromRecoveredLogsReplacesTheAbortByAStandbyAfterARestore) {
  start_match(/*node_count=*/3, /*standby_count=*/2);
  const MemoryStore backup = get_store_data();
  kill_two_replicas_with_saved_end({.is_partitioned = true});
  get_node(match.standbys.at(1)).set_conditions({.is_partitioned = true});
  restart_two_replicas();
  ASSERT_EQ(call<MatchResult>(GetResultRequest{"m"}, get_node_index(match.primary)).phase,
            MatchPhase::kEnded);
  ASSERT_NO_FATAL_FAILURE(abort_restored_match(backup));
  const MatchResult result = expect_complete_archive();
  expect_known_failure([&] { EXPECT_EQ(result.phase, MatchPhase::kEnded); });
}

TEST_F(LastTickKnownIssueTest, AbortIsFinalIfAllReplicasFailAtTheLastTick) {
  start_match(/*node_count=*/6, /*standby_count=*/2);
  kill_two_replicas_with_saved_end({.blocks_store = true});
  get_node(match.standbys.at(1)).kill();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted));
  restart_two_replicas();
  const MatchResult result = expect_complete_archive();
  expect_known_failure([&] { EXPECT_EQ(result.phase, MatchPhase::kAborted); });
}

}  // namespace
}  // namespace tickwire::test
