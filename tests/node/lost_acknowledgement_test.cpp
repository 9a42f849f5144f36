// A store that loses the acknowledgement of a result.
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class LostAcknowledgementTest : public ResultTest {
 protected:
  LostAcknowledgementTest() { play_match(); }

  void acknowledge_result() {
    call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
    cluster->run_for(1s);
  }

  // Returns a node that is down, and has the only remaining copy.
  SimulatedNode& acknowledge_without_one_holder() {
    SimulatedNode& holder = get_node(match.standbys.at(0));
    holder.kill();
    acknowledge_result();
    EXPECT_EQ(count_files(""), 1);
    return holder;
  }

  StatusCode get_result_code() {
    return get_error(GetResultRequest{"m"}, find_uninvolved_node(match)).get_code();
  }
};

TEST_F(LostAcknowledgementTest, ResultThatWasAcknowledgedAfterTheBackupGetsAFinalAnswer) {
  const MemoryStore backup = get_store_data();
  end_match();
  acknowledge_result();
  ASSERT_EQ(count_files(""), 0);
  get_store_data() = backup;
  restart_cluster_after_power_loss();
  cluster->run_for(1s);
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  EXPECT_EQ(read_record().phase, MatchPhase::kEnded);
  EXPECT_TRUE(read_record().is_result_acknowledged);
  EXPECT_THAT(list_keys(get_claim_key("m")), testing::IsEmpty());
}

TEST_F(LostAcknowledgementTest, RunningNodesRepeatItAfterARestore) {
  end_match();
  const MemoryStore backup = get_store_data();
  SimulatedNode& holder = acknowledge_without_one_holder();
  get_store_data() = backup;
  cluster->run_for(8s);
  holder.restart();
  cluster->run_for(1s);
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  EXPECT_EQ(count_files(""), 0);
}

TEST_F(LostAcknowledgementTest, HolderThatReturnsAfterAllKeysAreDeletedDoesNotOfferItsCopy) {
  end_match();
  SimulatedNode& holder = acknowledge_without_one_holder();
  delete_all_keys();
  cluster->run_for(10s);
  holder.restart();
  cluster->run_for(5s);
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  EXPECT_EQ(count_files(""), 0);
}

TEST_F(LostAcknowledgementTest, RecordThatAHolderRestoresFirstIsAcknowledgedAgain) {
  end_match();
  SimulatedNode& holder = acknowledge_without_one_holder();
  delete_all_keys();
  holder.restart();
  cluster->run_for(10s);
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  EXPECT_EQ(count_files(""), 0);
}

TEST_F(LostAcknowledgementTest, ClaimOfAnUnfinishedCopyIsReleased) {
  SimulatedNode& standby = stop_first_standby();
  end_match();
  acknowledge_result();
  delete_all_keys();
  standby.restart();
  ASSERT_TRUE(cluster->run_until([&] { return !list_keys(get_claim_key("m")).empty(); }, 2s));
  cluster->run_for(15s);
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
  EXPECT_EQ(count_files(""), 0);
}

TEST_F(LostAcknowledgementTest, LaterMatchWithTheSameIdIsNotAcknowledged) {
  end_match();
  acknowledge_result();
  delete_key(get_match_key("m"));
  live_events.clear();
  play_match_on_cluster();
  end_match();
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(LostAcknowledgementTest, UnacknowledgedRecordAtTheLoggedRevisionIsReplaced) {
  end_match();
  const MemoryStore backup = get_store_data();
  const MatchConfig unacknowledged_record = read_record();
  acknowledge_result();
  const auto read_revision = [&] { return list_keys(get_match_key("m")).at(0).revision; };
  const Revision logged_revision = read_revision();
  stop_cluster();
  get_store_data() = backup;
  while (read_revision() < logged_revision) {
    write_record(unacknowledged_record);
  }
  ASSERT_EQ(read_revision(), logged_revision);
  restart_cluster_after_power_loss();
  cluster->run_for(3s);
  EXPECT_TRUE(read_record().is_result_acknowledged);
}

// The parameter is the number of milliseconds after which the returning holder is paused.
class AcknowledgementRaceTest : public LostAcknowledgementTest,
                                public testing::WithParamInterface<int> {};

TEST_P(AcknowledgementRaceTest, HolderRestoresNoRecordAfterTheLedgerHasGainedItsEntry) {
  end_match();
  SimulatedNode& holder = acknowledge_without_one_holder();
  get_node(match.primary).kill();
  get_node(match.standbys.at(1)).kill();
  delete_key(get_match_key("m"));
  holder.restart();
  cluster->run_for(GetParam() * 1ms);
  holder.set_conditions({.is_paused = true});
  get_node(match.primary).restart();
  cluster->run_for(300ms);
  holder.set_conditions({});
  cluster->run_for(10s);
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
}

INSTANTIATE_TEST_SUITE_P(PauseTimes, AcknowledgementRaceTest, testing::Range(0, 50));

// The retention is shorter than the age of the backup.
class ExpiredAcknowledgementTest : public ResultTest {
 protected:
  ExpiredAcknowledgementTest() {
    start_cluster({.cluster = {.node_count = 6}, .record_retention = 1min});
    play_match_on_cluster();
    running_backup = get_store_data();
    end_match();
    backup = get_store_data();
    call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
    EXPECT_TRUE(cluster->run_until([&] { return !has_record(); }, 120s));
  }

  void restore_backup() {
    stop_cluster();
    get_store_data() = backup;
    restart_cluster_after_power_loss();
    cluster->run_for(20s);
  }

  MemoryStore running_backup;
  MemoryStore backup;
};

TEST_F(ExpiredAcknowledgementTest, AcknowledgementIsRepeatedAfterARestore) {
  restore_backup();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

TEST_F(ExpiredAcknowledgementTest, LaterMatchWithTheSameIdIsServedAfterARestore) {
  live_events.clear();
  play_match_on_cluster();
  end_match();
  const Incarnation incarnation = read_record().incarnation;
  restore_backup();
  ASSERT_EQ(count_files(kOrphanedSuffix), 0);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  EXPECT_EQ(read_record().incarnation, incarnation);
}

using ExpiredAcknowledgementKnownIssueTest = ExpiredAcknowledgementTest;

TEST_F(ExpiredAcknowledgementKnownIssueTest, LaterMatchIsServedIfTheEarlierOneRanAtTheBackup) {
  backup = running_backup;
  live_events.clear();
  play_match_on_cluster();
  end_match();
  restore_backup();
  ASSERT_GE(count_files(""), 2);
  const StatusCode code = get_error(GetResultRequest{"m"}).get_code();
  expect_known_failure([&] { EXPECT_EQ(code, StatusCode::kOk); });
}

TEST_F(ExpiredAcknowledgementKnownIssueTest, NoCopyIsOrphanedIfTheEarlierMatchIsOfAnOlderRelease) {
  std::swap(get_store_data(), backup);
  MatchConfig config = read_record();
  config.build = "old";
  config.incarnation = 0;
  write_record(config);
  std::swap(get_store_data(), backup);
  live_events.clear();
  play_match_on_cluster();
  end_match();
  restore_backup();
  ASSERT_GE(count_files(""), 2);
  expect_known_failure([&] { EXPECT_EQ(count_files(kOrphanedSuffix), 0); });
}

TEST_F(ExpiredAcknowledgementKnownIssueTest, NoCopyIsOrphanedIfTheAcknowledgementIsRepeatedLate) {
  const std::array earlier_members{match.primary, match.standbys.at(0), match.standbys.at(1)};
  const int node_index = find_uninvolved_node(match);
  for (const ReplicaEndpoint& member : earlier_members) {
    get_node(member).set_conditions({.is_partitioned = true});
  }
  call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}, node_index);
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  cluster->run_for(1s);
  restore_backup();
  for (const ReplicaEndpoint& member : earlier_members) {
    get_node(member).set_conditions({});
  }
  cluster->run_for(20s);
  ASSERT_GE(count_files(""), 2);
  expect_known_failure([&] { EXPECT_EQ(count_files(kOrphanedSuffix), 0); });
}

using LostAcknowledgementKnownIssueTest = LostAcknowledgementTest;

TEST_F(LostAcknowledgementKnownIssueTest, ResultIsNotOfferedWhileTheOtherHoldersAreDown) {
  end_match();
  SimulatedNode& holder = acknowledge_without_one_holder();
  get_node(match.primary).kill();
  get_node(match.standbys.at(1)).kill();
  delete_all_keys();
  holder.restart();
  cluster->run_for(10s);
  const StatusCode code = get_result_code();
  expect_known_failure([&] { EXPECT_NE(code, StatusCode::kOk); });
}

TEST_F(LostAcknowledgementKnownIssueTest, DeletedResultGetsAFinalAnswerWhileItsHoldersAreDown) {
  end_match();
  const MemoryStore backup = get_store_data();
  const std::vector<SimulatedNode*> holders = find_holders();
  acknowledge_result();
  ASSERT_EQ(count_files(""), 0);
  std::ranges::for_each(holders, &SimulatedNode::kill);
  get_store_data() = backup;
  cluster->run_for(30s);
  const StatusCode code = get_result_code();
  ASSERT_THAT(code, testing::AnyOf(StatusCode::kNotFound, StatusCode::kUnavailable));
  expect_known_failure([&] { EXPECT_EQ(code, StatusCode::kNotFound); });
  holders.front()->restart();
  cluster->run_for(10s);
  EXPECT_EQ(get_result_code(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace tickwire::test
