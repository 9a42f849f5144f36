// Restores of the store from backups that are older than a match, or of another cluster.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class AcknowledgementRecoveryTest : public ResultTest {
 protected:
  AcknowledgementRecoveryTest() {
    start_cluster({.cluster = {.node_count = 6}, .outbox_retention = 1min});
    cluster->run_for(10s);
    backup = create_backup();
  }

  void acknowledge_result() {
    call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
    cluster->run_for(1s);
  }

  // Restarts all nodes except `stopped_nodes` on `backup`.
  void restore_backup(const std::vector<SimulatedNode*>& stopped_nodes = {}) {
    stop_cluster();
    get_store_data().restore_backup(backup);
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (SimulatedNode& node = cluster->get_node(index);
          std::ranges::count(stopped_nodes, &node) == 0) {
        node.restart();
      }
    }
    cluster->run_for(20s);
  }

  Bytes backup;
};

TEST_F(AcknowledgementRecoveryTest, MatchOfAnotherClusterWithTheSameIdIsNotAcknowledged) {
  play_match_on_cluster();
  end_match();
  backup = create_backup();
  const MatchConfig expected_record = read_record();
  live_events.clear();
  SimulatedClusterOptions options{.cluster = {.node_count = 6}};
  options.seed = 2;
  play_match(options);
  end_match();
  acknowledge_result();
  restore_backup();
  EXPECT_EQ(read_record(), expected_record);
  EXPECT_FALSE(read_row()->is_acknowledged);
}

TEST_F(AcknowledgementRecoveryTest, IdOfAMatchThatIsNewerThanTheBackupStaysTaken) {
  play_match_on_cluster();
  end_match();
  acknowledge_result();
  restore_backup();
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  const MatchPhase phase = call<MatchStatus>(CreateMatchRequest{spec}).summary.phase;
  EXPECT_EQ(phase, MatchPhase::kEnded);
}

TEST_F(AcknowledgementRecoveryTest, EarlierMatchDoesNotHideALaterOneWhoseHoldersWereDown) {
  play_match_on_cluster();
  end_match();
  acknowledge_result();
  get_node(match.standbys.at(get_node_index(match.standbys.at(0)) == 0 ? 1 : 0)).kill();
  cluster->run_for(2s);
  ASSERT_EQ(get_store_data().execute(StorePrune{1s})->match_count, 1U);
  cluster->run_for(5s);
  live_events.clear();
  play_match_on_cluster();
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  restore_backup(holders);
  std::ranges::for_each(holders, [](SimulatedNode* holder) { holder->restart(); });
  cluster->run_for(10s);
  const auto result = call<MatchResult>(GetResultRequest{"m", match.incarnation});
  EXPECT_EQ(result.phase, MatchPhase::kEnded);
  EXPECT_FALSE(result.may_lack_events);
}

TEST_F(AcknowledgementRecoveryTest, ResultOfAnInterimStoreIsServedAfterTheRestore) {
  stop_cluster();
  get_store_data().clear();
  restart_stopped_nodes();
  cluster->run_for(20s);
  play_match_on_cluster();
  end_match();
  restore_backup();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(AcknowledgementRecoveryTest, ResultIsServedAfterTwoRestoresOfWhichItsHoldersMissedOne) {
  play_match_on_cluster();
  end_match();
  restore_backup(find_holders());
  backup = create_backup();
  restore_backup();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

}  // namespace
}  // namespace tickwire::test
