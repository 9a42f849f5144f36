// A result outlives power losses, destroyed disks and restores of the store.
#include "journal/match_export.h"
#include "node/upload_fixture.h"
#include "support/archive_bytes.h"

namespace tickwire::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

using ResultDurabilityTest = UploadTest;

TEST_F(ResultDurabilityTest, EveryNodeAnswersRightAfterTheEnd) {
  play_match();
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}).tick;
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    const auto result = call<MatchResult>(GetResultRequest{"m"}, index);
    EXPECT_EQ(result.phase, MatchPhase::kEnded);
    EXPECT_EQ(result.result, "joins=0 inputs=0");
    EXPECT_EQ(result.last_tick, last_tick);
    EXPECT_EQ(result.saved_tick, last_tick);
  }
  expect_complete_archive();
  const auto page = call<EventPage>(ReadEventsRequest{"m", 3000, 2});
  ASSERT_THAT(page.events, SizeIs(2));
  EXPECT_EQ(page.events[1].event, live_events[3000]);
  EXPECT_FALSE(page.is_last_page);
  EXPECT_TRUE(read_page(1'000'000, 0).is_last_page);
}

TEST_F(ResultDurabilityTest, OnlyThePrimaryUploadsPages) {
  play_match();
  set_store_path({});
  end_match();
  cluster->run_for(10s);
  EXPECT_THAT(sent_bytes, testing::ElementsAre(testing::Key(get_node_index(match.primary))));
  EXPECT_THAT(find_holders(), SizeIs(3));
}

TEST_F(ResultDurabilityTest, EndedMatchSurvivesAPowerLossOfTheCluster) {
  play_match({.cluster = {.node_count = 4, .threads_per_node = 3}});
  end_match();
  restart_cluster_after_power_loss();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  cluster->run_for(20s);
  EXPECT_THAT(find_holders(), SizeIs(3));
}

TEST_F(ResultDurabilityTest, RunningMatchIsRecoveredFromTheJournalsAfterAPowerLoss) {
  play_match();
  restart_cluster_after_power_loss();
  const MatchResult result = expect_complete_archive();
  EXPECT_EQ(result.phase, MatchPhase::kAborted);
  EXPECT_GE(result.last_tick, live_events.back().tick);
}

TEST_F(ResultDurabilityTest, AbortedMatchIsServedFromTheLongestCopy) {
  play_match();
  // This standby's journal ends before the events that follow.
  SimulatedNode& lagging_node = cluster->find_node(match.standbys[0].worker.node);
  lagging_node.set_conditions({.fsync_delay = 10s});
  call<AppliedTick>(SendCommandRequest{"m", "emit"});
  cluster->run_for(50ms);
  append_events(read_page(live_events.size() + 1, 0), live_events);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).lose_power();
    cluster->get_node(index).set_conditions({});
  }
  lagging_node.restart();
  cluster->run_for(500ms);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (!cluster->get_node(index).is_running()) {
      cluster->get_node(index).restart();
    }
  }
  expect_complete_archive();
}

TEST_F(ResultDurabilityTest, SavedTickOfAnAbortedResultDoesNotDependOnTheWatermarksOfItsCopies) {
  play_match();
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  restart_cluster_after_power_loss();
  cluster->run_for(20s);
  const std::vector<SimulatedNode*> holders = find_holders();
  std::ranges::for_each(holders, &SimulatedNode::kill);
  cluster->get_store().set_all_member_states(StoreMemberState::kRunning);
  // A lower and a higher value each arrive after the first.
  for (const auto& [index, saved_tick] : {std::pair(0, 2U), {1, 1U}, {2, 3U}}) {
    SimulatedNode& holder = *holders.at(index);
    MatchExport copy =
        *export_archive(*ArchiveReader::open(holder.get_disk(), get_file_name(holder)));
    copy.summary.saved_tick = saved_tick;
    ASSERT_TRUE(write_outbox_file(holder.get_disk(), copy.summary, copy.events).is_ok());
    holder.restart();
    cluster->run_for(20s);
    const auto result = call<MatchResult>(GetResultRequest{"m"}, find_uninvolved_node(match));
    EXPECT_EQ(result.saved_tick, result.last_tick);
    EXPECT_GE(result.saved_tick, live_events.back().tick);
  }
}

TEST_F(ResultDurabilityTest, AbortedResultNamesTheNodesThatAreStillDown) {
  play_match();
  restart_cluster_after_power_loss();
  SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
  primary.kill();
  cluster->run_for(20s);
  const int node_index = find_uninvolved_node(match);
  EXPECT_THAT(call<MatchResult>(GetResultRequest{"m"}, node_index).missing_nodes,
              testing::ElementsAre(match.primary.worker.node));
  primary.restart();
  cluster->run_for(1s);
  EXPECT_THAT(call<MatchResult>(GetResultRequest{"m"}, node_index).missing_nodes, IsEmpty());
}

TEST_F(ResultDurabilityTest, ResultSurvivesTheDestructionOfOneHolderAfterAnother) {
  play_match();
  end_match();
  for (SimulatedNode* holder : find_holders()) {
    holder->wipe_disk();
    expect_complete_archive();
    cluster->run_for(15s);
  }
  EXPECT_THAT(find_holders(), IsEmpty());
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(ResultDurabilityTest, CorruptFileIsReportedAndNeverServed) {
  play_match();
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  for (SimulatedNode* holder : {holders.at(0), holders.at(1)}) {
    holder->get_disk().corrupt_byte(get_file_name(*holder), 50000);
    holder->kill();
  }
  expect_complete_archive();
  holders.at(2)->wipe_disk();
  get_store_data().delete_match("m");
  holders[0]->restart();
  holders[1]->restart();
  cluster->run_for(15s);
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 2);
  expect_complete_archive();
}

TEST_F(ResultDurabilityTest, RetainedFileIsRepairedWithinAnHour) {
  play_match({.cluster = {.node_count = 3}});
  end_match();
  SimulatedNode& holder = get_node(match.primary);
  holder.get_disk().corrupt_byte(get_file_name(holder), 50000);
  cluster->run_for(61min);
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 1);
  EXPECT_TRUE(verify_archive(holder.get_disk(), get_file_name(holder)).is_ok());
}

TEST_F(ResultDurabilityTest, MissingRowIsRestoredFromTheFiles) {
  play_match();
  end_match();
  get_store_data().delete_match("m");
  restart_cluster_after_power_loss();
  cluster->run_for(1s);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(ResultDurabilityTest, CopyOfAReplacedPrimaryIsNeverTheResult) {
  play_match();
  block_uploads();
  // The primary journals half a second of ticks that no standby receives.
  SimulatedNode& primary = get_node(match.primary);
  primary.set_conditions({.blocks_cluster_input = true, .blocks_cluster_output = true});
  cluster->run_for(150ms);
  submit_end_request(find_uninvolved_node(match));
  cluster->run_for(1s);
  ASSERT_EQ(read_record().phase, MatchPhase::kEnded);
  primary.kill();
  primary.set_conditions({});
  for (SimulatedNode* holder : find_holders()) {
    holder->wipe_disk();
    holder->restart();
  }
  set_store_path({});
  primary.restart();
  cluster->run_for(20s);
  const StoredResult result = get_store_data().execute(StoreGetMatch{"m"})->result;
  EXPECT_TRUE(result.may_lack_events);
  EXPECT_FALSE(result.is_over);
  EXPECT_EQ(result.last_tick, result.saved_tick);
  EXPECT_THAT(get_error(GetResultRequest{"m"}),
              is_error(StatusCode::kUnavailable, "complete copy"));
}

// The cluster has been running for a while, and its nodes retain files for a minute.
class StoreRestoreTest : public UploadTest {
 protected:
  StoreRestoreTest() {
    start_cluster({.cluster = {.node_count = 6}, .outbox_retention = 1min});
    cluster->run_for(30s);
  }

  // Restarts the nodes that had no replica of the match at once, and the others after `delay`.
  void restart_members_late(Duration delay) {
    const std::vector<ReplicaEndpoint> members{match.primary, match.standbys[0], match.standbys[1]};
    for (const bool restarts_members : {false, true}) {
      for (int index = 0; index < cluster->get_node_count(); ++index) {
        const auto is_on_node = [&](const ReplicaEndpoint& member) {
          return member.worker.node == SimulatedNode::make_name(index);
        };
        if (std::ranges::any_of(members, is_on_node) == restarts_members) {
          cluster->get_node(index).restart();
        }
      }
      cluster->run_for(restarts_members ? 5s : delay);
    }
  }

  // Restores a backup that was taken just before the match.
  void lose_match_in_restore(Duration restore_duration) {
    const Bytes backup = get_store_data().create_backup();
    play_match_on_cluster();
    end_match();
    stop_cluster();
    get_store_data().restore_backup(backup);
    cluster->run_for(restore_duration);
  }
};

TEST_F(StoreRestoreTest, ResultSurvivesARestoreSecondsAfterTheBackup) {
  lose_match_in_restore(1s);
  restart_members_late(2min);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(StoreRestoreTest, ResultFromSecondsAfterTheBackupIsRestored) {
  lose_match_in_restore(1min);
  restart_members_late(2min);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(StoreRestoreTest, ResultSurvivesABackupThatListsNoneOfItsHolders) {
  const MatchSummary first_members = create_match("m");
  const Bytes backup = get_store_data().create_backup();
  for (const ReplicaEndpoint& member :
       {first_members.primary, first_members.standbys.at(0), first_members.standbys.at(1)}) {
    SimulatedNode& node = cluster->find_node(member.worker.node);
    node.start_drain();
    ASSERT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 10s));
  }
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(first_members));
  cluster->run_for(1s);
  stop_cluster();
  get_store_data().restore_backup(backup);
  restart_cluster_after_power_loss();
  cluster->run_for(20s);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(StoreRestoreTest, ResultThatABackupLacksIsRestoredEvenAfterTheRetention) {
  const Bytes backup = get_store_data().create_backup();
  cluster->run_for(20s);
  play_match_on_cluster();
  end_match();
  stop_cluster();
  get_store_data().restore_backup(backup);
  cluster->run_for(20s);
  restart_members_late(2min);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(StoreRestoreTest, ResultIsRestoredIntoAnEmptyStoreEvenAfterTheRetention) {
  play_match_on_cluster();
  end_match();
  stop_cluster();
  get_store_data().clear();
  cluster->run_for(20s);
  restart_members_late(2min);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(StoreRestoreTest, RecordRestoredFromAPartialCopyEndsOnceTheCompleteOneReturns) {
  play_match_on_cluster();
  SimulatedNode& primary = get_node(match.primary);
  primary.lose_power();
  cluster->run_for(2s);
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
  cluster->run_for(1s);
  stop_cluster();
  get_store_data().clear();
  primary.restart();
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 5s));
  restart_cluster_after_power_loss();
  cluster->run_for(5s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

}  // namespace
}  // namespace tickwire::test
