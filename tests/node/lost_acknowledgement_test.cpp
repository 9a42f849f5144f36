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

}  // namespace
}  // namespace tickwire::test
