// An acknowledgement covers only the copy that the backend was served.
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class ServedRangeTest : public ResultTest {
 protected:
  // Reads the result of an aborted match from a stale copy, and then restarts its last primary.
  void SetUp() override {
    play_match();
    SimulatedNode& stale_node = stop_first_standby();
    const MatchConfig config = read_record();
    for (const ReplicaEndpoint& member : get_members(config)) {
      get_node(member).lose_power();
    }
    stale_node.restart();
    cluster->run_for(40s);
    stale_node_index = get_node_index(match.standbys.at(0));
    ASSERT_LT(read_last_tick(), live_events.back().tick);
    get_node(config.primary).restart();
    cluster->run_for(1s);
  }

  Tick read_last_tick() {
    return call<MatchResult>(GetResultRequest{"m"}, stale_node_index).last_tick;
  }

  void acknowledge_result() {
    call<std::monostate>(AcknowledgeResultRequest{"m"}, stale_node_index);
    cluster->run_for(10s);
  }

  int stale_node_index = 0;
};

TEST_F(ServedRangeTest, CopyThatReturnsBetweenTheReadAndTheAcknowledgementIsKept) {
  acknowledge_result();
  EXPECT_GT(count_files(".orphaned"), 0);
}

TEST_F(ServedRangeTest, ReturnedCopyIsKeptIfOnlyItsResultWasRead) {
  ASSERT_GE(read_last_tick(), live_events.back().tick);
  acknowledge_result();
  EXPECT_GT(count_files(".orphaned"), 0);
}

TEST_F(ServedRangeTest, ReturnedCopyIsDeletedIfItsEventsWereRead) {
  expect_complete_archive();
  acknowledge_result();
  EXPECT_EQ(count_files(".orphaned"), 0);
  EXPECT_THAT(find_holders(), testing::IsEmpty());
}

// The parameter is true if etcd has an alarm during the first read.
class ServedRangeAfterRestoreTest : public ResultTest, public testing::WithParamInterface<bool> {
 protected:
  // Reads the result from the members of a backup, and then restarts the last members.
  void SetUp() override {
    play_match();
    const MatchConfig backup = read_record();
    // The primary is last, so that none of these copies has a later term than the backup.
    for (const ReplicaEndpoint& member : {backup.standbys[0], backup.standbys[1], backup.primary}) {
      get_node(member).kill();
      cluster->run_for(5s);
    }
    const MatchConfig last = read_record();
    call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(last.primary));
    cluster->run_for(1s);
    stop_cluster();
    write_record(backup);
    const auto restart_members = [&](const MatchConfig& config) {
      for (const ReplicaEndpoint& member : get_members(config)) {
        get_node(member).restart();
      }
    };
    restart_members(backup);
    cluster->run_for(20s);
    node_index = get_node_index(backup.primary);
    cluster->get_store().set_alarm(GetParam());
    const auto result = call<MatchResult>(GetResultRequest{"m"}, node_index);
    cluster->get_store().set_alarm(false);
    ASSERT_EQ(result.phase, MatchPhase::kAborted);
    ASSERT_THAT(result.missing_nodes, testing::IsEmpty());

    restart_members(last);
    cluster->run_for(3s);
  }

  void acknowledge_result() {
    call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
    cluster->run_for(10s);
  }

  int node_index = 0;
};

TEST_P(ServedRangeAfterRestoreTest, CopyOfMembersThatTheBackupDoesNotNameIsKept) {
  acknowledge_result();
  EXPECT_GT(count_files(".orphaned"), 0);
}

TEST_P(ServedRangeAfterRestoreTest, CopyWithTheEndIsKeptIfOnlyItsEventsWereRead) {
  ASSERT_TRUE(read_page(live_events.size(), node_index).is_last_page);
  acknowledge_result();
  EXPECT_GT(count_files(".orphaned"), 0);
}

TEST_P(ServedRangeAfterRestoreTest, CopyWithTheEndIsDeletedIfItsEventsAndResultWereRead) {
  ASSERT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  acknowledge_result();
  EXPECT_EQ(count_files(""), 0);
}

INSTANTIATE_TEST_SUITE_P(AlarmStates, ServedRangeAfterRestoreTest, testing::Bool());

using ServedRangeAlarmTest = ResultTest;

TEST_F(ServedRangeAlarmTest, ResultThatMayLackEventsIsReadableDuringAnAlarm) {
  play_match();
  restart_cluster_after_power_loss();
  cluster->run_for(20s);
  cluster->get_store().set_alarm(true);
  EXPECT_TRUE(expect_complete_archive().may_lack_events);
  cluster->get_store().set_alarm(false);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(10s);
  EXPECT_EQ(count_files(""), 0);
}

using ServedRangeKnownIssueTest = ResultTest;

TEST_F(ServedRangeKnownIssueTest, ResultWithMissingNodesIsReadableDuringAnAlarm) {
  play_match();
  restart_cluster_after_power_loss();
  get_node(match.primary).kill();
  cluster->run_for(40s);
  const int node_index = find_uninvolved_node(match);
  cluster->get_store().set_alarm(true);
  expect_known_failure([&] { EXPECT_TRUE(get_error(GetResultRequest{"m"}, node_index).is_ok()); });
  cluster->get_store().set_alarm(false);
  EXPECT_THAT(call<MatchResult>(GetResultRequest{"m"}, node_index).missing_nodes,
              testing::SizeIs(1));
}

}  // namespace
}  // namespace tickwire::test
