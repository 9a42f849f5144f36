// What a backend is offered between a restore of the store and the reports of a result's holders.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class RestoredResultTest : public ResultTest {
 protected:
  RestoredResultTest() {
    play_match();
    reader_index = find_uninvolved_node(match);
  }

  // Returns a backup that has the aborted record, and none of its copies.
  Bytes abort_match_with_backup_before_uploads() {
    cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
      return StoreRequestFault{.drops_request = std::holds_alternative<StoreUploadCopies>(request)};
    });
    EXPECT_TRUE(get_error(AbortMatchRequest{"m"}).is_ok());
    cluster->run_for(1s);
    EXPECT_EQ(read_record().phase, MatchPhase::kAborted);
    EXPECT_FALSE(get_store_data().execute(StoreGetMatch{"m"})->result.has_copy);
    Bytes backup = create_backup();
    cluster->get_store().set_interceptor({});
    cluster->run_for(10s);
    return backup;
  }

  MatchResult read_and_acknowledge_result() {
    const auto result = call<MatchResult>(GetResultRequest{"m"}, reader_index);
    call<std::monostate>(AcknowledgeResultRequest{"m", std::nullopt, result.result_revision},
                         reader_index);
    return result;
  }

  void restore_in_recovery_mode(const Bytes& backup) {
    get_store_data().restore_backup(backup);
    set_recovery_mode(true);
  }

  void set_recovery_mode(bool is_recovering) {
    ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{is_recovering}).is_ok());
  }

  void expect_withheld_result() {
    EXPECT_THAT(get_error(ReadCompletionsRequest{}, reader_index),
                is_error(StatusCode::kUnavailable, "reconciled"));
    EXPECT_THAT(get_error(GetResultRequest{"m"}, reader_index),
                is_error(StatusCode::kUnavailable, "reconciled"));
  }

  void expect_acknowledged_result() {
    EXPECT_THAT(call<CompletionPage>(ReadCompletionsRequest{}, reader_index).completions,
                testing::IsEmpty());
    EXPECT_THAT(get_error(GetResultRequest{"m"}, reader_index),
                is_error(StatusCode::kNotFound, "acknowledged"));
  }

  int reader_index = 0;
};

TEST_F(RestoredResultTest, AcknowledgedResultIsNotOfferedEmptyBeforeItsHoldersReport) {
  const Bytes backup = abort_match_with_backup_before_uploads();
  ASSERT_FALSE(read_and_acknowledge_result().may_lack_events);
  set_member_conditions({.blocks_store = true});
  restore_in_recovery_mode(backup);
  cluster->run_for(20s);
  expect_withheld_result();
  EXPECT_THAT(get_error(ReadEventsRequest{.match_id = "m", .result_revision = 0}, reader_index),
              is_error(StatusCode::kUnavailable, "reconciled"));
  set_member_conditions({});
  cluster->run_for(10s);
  expect_acknowledged_result();
}

TEST_F(RestoredResultTest, WholeResultFollowsAnEmptyOneThatWasReadAfterTheRecovery) {
  const Bytes backup = abort_match_with_backup_before_uploads();
  const MatchResult whole_result = read_and_acknowledge_result();
  set_member_conditions({.blocks_store = true});
  restore_in_recovery_mode(backup);
  cluster->run_for(20s);
  set_recovery_mode(false);
  ASSERT_EQ(read_and_acknowledge_result().result_revision, 0U);
  set_member_conditions({});
  cluster->run_for(30s);
  EXPECT_THAT(call<CompletionPage>(ReadCompletionsRequest{}, reader_index).completions,
              testing::SizeIs(1));
  EXPECT_EQ(expect_complete_archive().last_tick, whole_result.last_tick);
  read_and_acknowledge_result();
  cluster->run_for(30s);
  expect_acknowledged_result();
}

TEST_F(RestoredResultTest, UnannouncedRestoreDoesNotOfferAnAcknowledgedResultAtOnce) {
  end_match();
  const Bytes backup = create_backup();
  cluster->run_for(10s);
  read_and_acknowledge_result();
  set_member_conditions({.blocks_store = true});
  get_store_data().restore_backup(backup);
  expect_withheld_result();
  set_member_conditions({});
  cluster->run_for(10s);
  expect_acknowledged_result();
}

TEST_F(RestoredResultTest, UnacknowledgedResultIsOfferedInRecoveryModeOnceItsHoldersReconcile) {
  restore_in_recovery_mode(abort_match_with_backup_before_uploads());
  cluster->run_for(10s);
  EXPECT_THAT(call<CompletionPage>(ReadCompletionsRequest{}, reader_index).completions,
              testing::SizeIs(1));
  EXPECT_FALSE(expect_complete_archive().may_lack_events);
}

// The result of a power loss keeps may_lack_events.
class RestoredIncompleteResultTest : public RestoredResultTest {
 protected:
  RestoredIncompleteResultTest() {
    running_backup = create_backup();
    restart_cluster_after_power_loss();
    cluster->run_for(15s);
  }

  Bytes running_backup;
};

TEST_F(RestoredIncompleteResultTest, AcknowledgementSurvivesARestoreAndAPowerLoss) {
  const Bytes backup = create_backup();
  ASSERT_TRUE(read_and_acknowledge_result().may_lack_events);
  restore_in_recovery_mode(backup);
  restart_cluster_after_power_loss();
  cluster->run_for(15s);
  expect_acknowledged_result();
}

TEST_F(RestoredIncompleteResultTest, AcknowledgementSurvivesTheLossOfAllUploads) {
  ASSERT_TRUE(read_and_acknowledge_result().may_lack_events);
  restore_in_recovery_mode(running_backup);
  cluster->run_for(15s);
  expect_acknowledged_result();
}

TEST_F(RestoredIncompleteResultTest, AcknowledgementFilesAreDeletedAfterTheRetention) {
  live_events.clear();
  play_match({.cluster = {.node_count = 6}, .outbox_retention = 1min});
  restart_cluster_after_power_loss();
  cluster->run_for(15s);
  const std::ptrdiff_t outcome_file_count = count_files(".twm");
  ASSERT_TRUE(read_and_acknowledge_result().may_lack_events);
  cluster->run_for(1s);
  EXPECT_EQ(count_files(".twm"), 2 * outcome_file_count);
  restart_cluster_after_power_loss();
  cluster->run_for(90s);
  EXPECT_EQ(count_files(".twa") + count_files(".twm"), 0);
}

}  // namespace
}  // namespace tickwire::test
