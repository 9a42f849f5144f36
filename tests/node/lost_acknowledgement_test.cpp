// A store that loses an acknowledgement gets it back from a holder, or else offers the whole result
// again, within the outbox retention.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class LostAcknowledgementTest : public ResultTest {
 protected:
  LostAcknowledgementTest() { play_match(); }

  void acknowledge_result() {
    call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
    cluster->run_for(1s);
  }

  // The acknowledging node fails after its commit, and no holder's report shows the commit.
  void acknowledge_result_and_clear_store() {
    cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
      return StoreRequestFault{.drops_request =
                                   std::holds_alternative<StoreReportMatches>(request)};
    });
    cluster->run_for(100ms);
    ASSERT_TRUE(get_store_data().execute(StoreAcknowledge{"m"}).is_ok());
    cluster->run_for(1s);
    get_store_data().clear();
    cluster->get_store().set_interceptor({});
  }

  // Returns a holder that is down.
  SimulatedNode& acknowledge_without_one_holder() {
    SimulatedNode& holder = get_node(match.standbys.at(0));
    holder.kill();
    acknowledge_result();
    return holder;
  }

  // The backend recognizes the repetition by its incarnation.
  void expect_repeated_result() {
    const MatchResult result = expect_complete_archive();
    EXPECT_EQ(result.phase, MatchPhase::kEnded);
    EXPECT_EQ(result.incarnation, match.incarnation);
    EXPECT_FALSE(result.may_lack_events);
    acknowledge_result();
    cluster->run_for(10s);
    expect_acknowledged_result();
  }

  void expect_acknowledged_result() {
    EXPECT_THAT(get_error(GetResultRequest{"m"}, find_uninvolved_node(match)),
                is_error(StatusCode::kNotFound, "acknowledged"));
  }
};

TEST_F(LostAcknowledgementTest, ResultThatWasAcknowledgedAfterTheBackupGetsAFinalAnswer) {
  const Bytes backup = create_backup();
  end_match();
  acknowledge_result();
  get_store_data().restore_backup(backup);
  restart_cluster_after_power_loss();
  cluster->run_for(1s);
  expect_acknowledged_result();
}

TEST_F(LostAcknowledgementTest, AcknowledgementSurvivesARestoreAndAPowerLossRightAfterItsResponse) {
  end_match();
  const Bytes backup = create_backup();
  call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
  get_store_data().restore_backup(backup);
  restart_cluster_after_power_loss();
  cluster->run_for(5s);
  expect_acknowledged_result();
}

TEST_F(LostAcknowledgementTest, HolderThatMissedTheAcknowledgementKeepsItAfterItsNextReport) {
  end_match();
  SimulatedNode& holder = acknowledge_without_one_holder();
  holder.restart();
  cluster->run_for(5s);
  get_node(match.primary).wipe_disk();
  get_node(match.standbys.at(1)).wipe_disk();
  get_store_data().clear();
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  expect_acknowledged_result();
}

TEST_F(LostAcknowledgementTest, ResultInTheBackupIsOfferedAgainWhileItsHoldersAreDown) {
  end_match();
  const Bytes backup = create_backup();
  acknowledge_result();
  std::ranges::for_each(find_holders(), &SimulatedNode::kill);
  get_store_data().restore_backup(backup);
  cluster->run_for(30s);
  expect_repeated_result();
}

TEST_F(LostAcknowledgementTest, RunningHoldersOfferTheResultAgainAfterTheStoreIsEmptied) {
  end_match();
  SimulatedNode& holder = get_node(match.standbys.at(0));
  holder.kill();
  acknowledge_result_and_clear_store();
  cluster->run_for(10s);
  holder.restart();
  cluster->run_for(5s);
  expect_repeated_result();
}

TEST_F(LostAcknowledgementTest, OneHolderOffersTheResultAgainWhileTheOthersAreDown) {
  end_match();
  SimulatedNode& holder = acknowledge_without_one_holder();
  get_node(match.primary).kill();
  get_node(match.standbys.at(1)).kill();
  get_store_data().clear();
  holder.restart();
  cluster->run_for(10s);
  expect_repeated_result();
}

TEST_F(LostAcknowledgementTest, UnfinishedCopyThatIsUploadedFirstDoesNotShortenTheResult) {
  SimulatedNode& standby = stop_first_standby();
  end_match();
  acknowledge_result_and_clear_store();
  standby.restart();
  cluster->run_for(15s);
  expect_repeated_result();
}

TEST_F(LostAcknowledgementTest, LaterMatchWithTheSameIdIsNotAcknowledged) {
  end_match();
  acknowledge_result();
  ASSERT_EQ(get_store_data().execute(StorePrune{500ms})->match_count, 1U);
  live_events.clear();
  play_match_on_cluster();
  end_match();
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  EXPECT_EQ(expect_complete_archive().incarnation, match.incarnation);
}

// The parameter is the number of milliseconds after which the returning holder is paused.
class AcknowledgementRaceTest : public LostAcknowledgementTest,
                                public testing::WithParamInterface<int> {};

TEST_P(AcknowledgementRaceTest, PausedUploadDoesNotUndoALaterAcknowledgement) {
  end_match();
  SimulatedNode& holder = acknowledge_without_one_holder();
  get_node(match.primary).kill();
  get_node(match.standbys.at(1)).kill();
  get_store_data().delete_match("m");
  holder.restart();
  cluster->run_for(GetParam() * 1ms);
  holder.set_conditions({.is_paused = true});
  get_node(match.primary).restart();
  cluster->run_for(300ms);
  acknowledge_result();
  holder.set_conditions({});
  cluster->run_for(10s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

INSTANTIATE_TEST_SUITE_P(PauseTimes, AcknowledgementRaceTest, testing::Range(0, 50));

// The retention is shorter than the age of the backup.
class ExpiredAcknowledgementTest : public ResultTest {
 protected:
  ExpiredAcknowledgementTest() {
    start_cluster({.cluster = {.node_count = 6}, .outbox_retention = 1min});
    play_match_on_cluster();
    running_backup = create_backup();
    end_match();
    backup = create_backup();
    call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
    cluster->run_for(90s);
    EXPECT_EQ(count_files(".twa") + count_files(".twm"), 0);
    EXPECT_EQ(get_store_data().execute(StorePrune{1min})->match_count, 1U);
  }

  // The earlier match owns the id again.
  void expect_later_result() {
    const auto result = call<MatchResult>(GetResultRequest{"m", match.incarnation});
    EXPECT_EQ(result.phase, MatchPhase::kEnded);
    EXPECT_FALSE(result.may_lack_events);
    for (std::size_t count = 0; count < live_events.size();) {
      const auto page = call<EventPage>(ReadEventsRequest{
          .match_id = "m", .first_sequence = count + 1, .incarnation = match.incarnation});
      ASSERT_FALSE(page.events.empty());
      for (const SavedEvent& saved : page.events) {
        ASSERT_TRUE(count >= live_events.size() || saved.event == live_events[count]);
        ++count;
      }
    }
  }

  void restore_backup() {
    stop_cluster();
    get_store_data().restore_backup(backup);
    restart_cluster_after_power_loss();
    cluster->run_for(20s);
  }

  Bytes running_backup;
  Bytes backup;
};

TEST_F(ExpiredAcknowledgementTest, ResultInTheBackupIsOfferedAgain) {
  // Otherwise a power loss can bring the deleted acknowledgement file back.
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    EXPECT_TRUE(cluster->get_node(index).get_disk().sync_directory().is_ok());
  }
  restore_backup();
  EXPECT_EQ(expect_complete_archive().incarnation, match.incarnation);
}

TEST_F(ExpiredAcknowledgementTest, LaterMatchWithTheSameIdIsServedAfterARestore) {
  live_events.clear();
  play_match_on_cluster();
  end_match();
  restore_backup();
  expect_later_result();
}

TEST_F(ExpiredAcknowledgementTest, LaterMatchIsServedIfTheEarlierOneRanAtTheBackup) {
  backup = running_backup;
  live_events.clear();
  play_match_on_cluster();
  end_match();
  restore_backup();
  expect_later_result();
}

TEST_F(ExpiredAcknowledgementTest, LaterMatchIsServedIfTheEarlierHoldersReturnLate) {
  const std::array earlier_members{match.primary, match.standbys.at(0), match.standbys.at(1)};
  const int node_index = find_uninvolved_node(match);
  for (const ReplicaEndpoint& member : earlier_members) {
    get_node(member).set_conditions({.is_partitioned = true});
  }
  live_events.clear();
  match = call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}, node_index).summary;
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  cluster->run_for(1s);
  restore_backup();
  for (const ReplicaEndpoint& member : earlier_members) {
    get_node(member).set_conditions({});
  }
  cluster->run_for(20s);
  expect_later_result();
}

}  // namespace
}  // namespace tickwire::test
