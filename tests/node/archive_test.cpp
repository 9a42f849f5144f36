#include <set>

#include "journal/archive_file.h"
#include "match/envelope.h"
#include "node/archive/expiry_ledger.h"
#include "node/archive/store_continuity.h"
#include "node/archive_fixture.h"
#include "support/archive_bytes.h"

namespace tickwire::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

TEST_F(ArchiveTest, EveryNodeAnswersRightAfterTheEnd) {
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

TEST_F(ArchiveTest, OneWriteToTheStoreListsAllThreeCopies) {
  play_match();
  std::set<Revision> revisions;
  const auto collect_revision = [&] {
    revisions.insert(get_store_data().execute({.key = get_match_key("m")}).get_revision());
    return false;
  };
  cluster->submit_request(0, EndMatchRequest{"m"}, [](const ControlResponse&) {});
  cluster->run_until(collect_revision, 11s);
  EXPECT_THAT(revisions, SizeIs(3));  // Running, the end, and the copies.
  EXPECT_THAT(read_record().archive_copies, SizeIs(3));
}

TEST_F(ArchiveTest, AcknowledgementDeletesEveryCopyEvenOnANodeThatWasDown) {
  play_match();
  end_match();
  SimulatedNode* const stopped_holder = find_holders().at(0);
  EXPECT_EQ(stopped_holder->get_worker_stats().archive_copy_count, 1U);
  stopped_holder->kill();
  const int node_index = find_uninvolved_node(match);
  const auto is_listed_as_acknowledged = [&] {
    return call<MatchPage>(ListMatchesRequest{}, node_index).matches.at(0).is_result_acknowledged;
  };
  EXPECT_FALSE(is_listed_as_acknowledged());
  call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
  EXPECT_TRUE(is_listed_as_acknowledged());
  stopped_holder->restart();
  cluster->run_for(1s);
  EXPECT_THAT(find_holders(), IsEmpty());
  EXPECT_THAT(get_error(GetResultRequest{"m"}), is_error(StatusCode::kNotFound, "acknowledged"));
}

TEST_F(ArchiveTest, EndedMatchSurvivesAPowerLossOfTheCluster) {
  play_match({.cluster = {.node_count = 4, .threads_per_node = 3}});
  end_match();
  restart_cluster_after_power_loss();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  cluster->run_for(20s);
  EXPECT_THAT(find_holders(), SizeIs(3));
}

TEST_F(ArchiveTest, RunningMatchIsRecoveredFromTheJournalsAfterAPowerLoss) {
  play_match();
  restart_cluster_after_power_loss();
  const MatchResult result = expect_complete_archive();
  EXPECT_EQ(result.phase, MatchPhase::kAborted);
  EXPECT_GE(result.last_tick, live_events.back().tick);
}

TEST_F(ArchiveTest, AbortedMatchIsServedFromTheLongestCopy) {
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

TEST_F(ArchiveTest, AbortedResultHasTheHighestSavedTickOfItsCopies) {
  play_match();
  std::ignore = get_error(SendCommandRequest{"m", "throw"});
  cluster->run_for(1s);
  // Whichever copy is read first, one round has it below another.
  for (const Tick saved_tick : {1, 2, 3}) {
    MemoryFileSystem& disk = find_holders().at(saved_tick - 1)->get_disk();
    ArchiveSummary summary = ArchiveReader::open(disk, make_archive_name("m"))->get_summary();
    summary.saved_tick = 1000 + saved_tick;
    ASSERT_TRUE(disk.remove_file(make_archive_name("m")).is_ok());
    ArchiveStore archive_store(disk, {});
    ASSERT_TRUE(write_copy(archive_store, "m", encode_archive(summary, {})).is_ok());
    EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}).saved_tick, summary.saved_tick);
  }
}

TEST_F(ArchiveTest, AbortedResultNamesTheNodesThatAreStillDown) {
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

TEST_F(ArchiveTest, SurvivesTheDestructionOfOneHolderAfterAnother) {
  play_match();
  end_match();
  for (int round = 0; round < 4; ++round) {
    find_holders().at(0)->wipe_disk();
    expect_complete_archive();
    cluster->run_for(15s);
    EXPECT_THAT(find_holders(), SizeIs(2));
  }
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(ArchiveTest, SecondCopyGoesToAnotherMachine) {
  play_match({.cluster = {.node_count = 8, .nodes_per_machine = 2}});
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  holders.at(0)->wipe_disk();
  holders.at(1)->wipe_disk();
  cluster->run_for(15s);
  const std::string record =
      cluster->get_store().get_data().execute({.key = get_match_key("m")}).entries.at(0).value;
  const std::vector<ArchiveCopy> copies = parse_match_config(record)->archive_copies;
  ASSERT_THAT(copies, SizeIs(2));
  EXPECT_NE(copies[0].worker.machine, copies[1].worker.machine);
}

TEST_F(ArchiveTest, DrainedHoldersHandTheirCopiesOver) {
  play_match();
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  for (SimulatedNode* holder : holders) {
    holder->start_drain();
  }
  EXPECT_TRUE(cluster->run_until(
      [&] { return std::ranges::none_of(holders, &SimulatedNode::is_running); }, 3s));
  EXPECT_GE(find_holders().size(), 2U);
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  expect_complete_archive();
}

TEST_F(ArchiveTest, HolderThatCannotHandItsCopyOverReportsItWhenItStops) {
  play_match({.cluster = {.node_count = 3}});
  end_match();
  cluster->get_node(1).kill();
  cluster->get_node(0).start_drain();
  ASSERT_TRUE(cluster->run_until([&] { return !cluster->get_node(0).is_running(); }, 15s));
  cluster->run_for(1ms);
  ASSERT_EQ(count_events(NodeEventKind::kArchiveError), 1);
  EXPECT_THAT(events.back().detail, testing::HasSubstr("1 unacknowledged results"));
}

TEST_F(ArchiveTest, CorruptCopyIsReportedAndNeverServed) {
  play_match();
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  holders.at(0)->get_disk().corrupt_byte(make_archive_name("m"), 50000);
  holders.at(1)->get_disk().corrupt_byte(make_archive_name("m"), 50000);
  expect_complete_archive();
  for (SimulatedNode* holder : {holders[0], holders[1]}) {
    holder->kill();
    holder->restart();
  }
  cluster->run_for(15s);
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 2);
  EXPECT_THAT(find_holders(), SizeIs(2));
  holders.at(2)->wipe_disk();
  expect_complete_archive();
}

TEST_F(ArchiveTest, MissingRecordIsRestoredFromTheCopies) {
  play_match();
  end_match();
  MemoryStore& store = cluster->get_store().get_data();
  const StoreEntry entry = store.execute({.key = get_match_key("m")}).entries.at(0);
  store.execute({.kind = StoreRequest::Kind::kCompareAndDelete,
                 .key = entry.key,
                 .expected_revision = entry.revision});
  restart_cluster_after_power_loss();
  cluster->run_for(1s);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(ArchiveTest, CopyOfAReplacedPrimaryIsNeverTheResult) {
  play_match();
  // The primary journals half a second of ticks that no standby receives.
  SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
  primary.set_conditions({.blocks_cluster_input = true, .blocks_cluster_output = true});
  cluster->run_for(150ms);
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
  cluster->run_for(1s);
  primary.kill();
  primary.set_conditions({});
  for (SimulatedNode* holder : find_holders()) {
    holder->wipe_disk();
    holder->restart();
  }
  primary.restart();
  cluster->run_for(20s);
  EXPECT_THAT(get_error(GetResultRequest{"m"}),
              is_error(StatusCode::kUnavailable, "complete copy"));
}

// The records are kept for a minute, and the cluster has been running for a while.
class ExpiredRecordTest : public ArchiveTest {
 protected:
  ExpiredRecordTest() {
    start_cluster({.cluster = {.node_count = 6}, .record_retention = 1min});
    cluster->run_for(30s);
  }

  // Returns the node of that primary, which stays down.
  SimulatedNode& end_match_without_its_first_primary() {
    play_match_on_cluster();
    SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
    primary.lose_power();
    cluster->run_for(2s);
    call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
    cluster->run_for(1s);
    return primary;
  }

  void acknowledge_and_wait_for_deletion() {
    call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
    ASSERT_TRUE(cluster->run_until([&] { return !has_record(); }, 90s));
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

  void wait_for_continuity_write() {
    const auto read_revision = [&] {
      return get_store_data().execute({.key = std::string(kContinuityKey)}).get_revision();
    };
    const Revision revision = read_revision();
    ASSERT_TRUE(cluster->run_until([&] { return read_revision() != revision; }, 10s));
  }

  bool has_ledger_entry() {
    return !get_store_data().execute({.key = get_ledger_key("m")}).entries.empty();
  }

  // Restores a backup that was taken just before the match, and whose continuity record is fresh.
  void lose_match_in_restore(Duration restore_duration) {
    wait_for_continuity_write();
    const MemoryStore backup = get_store_data();
    play_match_on_cluster();
    end_match();
    stop_cluster();
    get_store_data() = backup;
    cluster->run_for(restore_duration);
  }

  // Earlier releases wrote no trailer.
  static void remove_creation_time(SimulatedNode& holder) {
    MemoryFileSystem& disk = holder.get_disk();
    const std::string name = make_archive_name("m");
    const ArchiveSummary summary = ArchiveReader::open(disk, name)->get_summary();
    Bytes bytes;
    ASSERT_TRUE(disk.read_file(name, 0, 1 << 24, bytes).is_ok());
    bytes.resize(bytes.size() -
                 wrap_content(kArchiveFormatVersion, serialize(summary.creation_time)).size());
    ASSERT_TRUE(disk.remove_file(name).is_ok());
    ArchiveStore archive_store(disk, {});
    ASSERT_TRUE(write_copy(archive_store, "m", bytes).is_ok());
    ASSERT_EQ(ArchiveReader::open(disk, name)->get_summary().creation_time, WallTime());
  }

  // Leaves a holder stopped with a file of an earlier release, whose record has no incarnation.
  SimulatedNode& end_match_of_earlier_release() {
    play_match_on_cluster();
    end_match();
    SimulatedNode& holder = *find_holders().at(0);
    holder.shut_down();
    remove_creation_time(holder);
    const StoreEntry entry = get_store_data().execute({.key = get_match_key("m")}).entries.at(0);
    MatchConfig config = *parse_match_config(entry.value);
    config.build = "earlier";
    config.incarnation = 0;
    get_store_data().execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                              .key = entry.key,
                              .value = format_match_config(config),
                              .expected_revision = entry.revision});
    return holder;
  }

  void expect_no_match() {
    EXPECT_THAT(get_error(GetResultRequest{"m"}), is_error(StatusCode::kNotFound, "not exist"));
    EXPECT_FALSE(has_record());
  }
};

TEST_F(ExpiredRecordTest, HolderThatReturnsAfterTheRetentionDeletesItsCopy) {
  play_match_on_cluster();
  end_match();
  SimulatedNode* const holder = find_holders().at(0);
  holder->kill();
  acknowledge_and_wait_for_deletion();
  EXPECT_THAT(get_store_data().execute({.key = "tombstones/m"}).entries, IsEmpty());
  holder->restart();
  cluster->run_for(5s);
  expect_no_match();
  EXPECT_THAT(find_holders(), IsEmpty());
}

TEST_F(ExpiredRecordTest, PrimaryThatReturnsAfterTheRetentionDoesNotReportAnAbort) {
  SimulatedNode& primary = end_match_without_its_first_primary();
  acknowledge_and_wait_for_deletion();
  primary.restart();
  cluster->run_for(5s);
  expect_no_match();
  EXPECT_THAT(find_holders(), IsEmpty());
}

TEST_F(ExpiredRecordTest, CopyFromJustBeforeAnOutageIsDeleted) {
  wait_for_continuity_write();
  play_match_on_cluster();
  stop_cluster();
  cluster->run_for(1min);
  restart_cluster_after_power_loss();
  SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
  primary.kill();
  cluster->run_for(20s);
  acknowledge_and_wait_for_deletion();
  primary.restart();
  cluster->run_for(5s);
  expect_no_match();
  EXPECT_THAT(find_holders(), IsEmpty());
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
}

TEST_F(ExpiredRecordTest, CopyOfAnEarlierReleaseIsDeleted) {
  SimulatedNode& holder = end_match_of_earlier_release();
  acknowledge_and_wait_for_deletion();
  holder.restart();
  cluster->run_for(5s);
  expect_no_match();
  EXPECT_THAT(find_holders(), IsEmpty());
}

TEST_F(ExpiredRecordTest, LedgerEntryDoesNotApplyToALaterMatchWithTheSameId) {
  SimulatedNode& holder = end_match_of_earlier_release();
  acknowledge_and_wait_for_deletion();
  ASSERT_TRUE(has_ledger_entry());
  holder.restart();
  live_events.clear();
  lose_match_in_restore(20s);
  SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
  remove_creation_time(primary);
  restart_members_late(2min);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
  EXPECT_THAT(find_holders(), testing::Contains(&primary));
}

TEST_F(ExpiredRecordTest, CopyIsNotListedForALaterMatchWithTheSameId) {
  play_match_on_cluster();
  end_match();
  SimulatedNode* const holder = find_holders().back();
  holder->kill();
  acknowledge_and_wait_for_deletion();
  create_match("m");
  end_match();
  holder->restart();
  cluster->run_for(5s);
  EXPECT_THAT(find_holders(), testing::AllOf(SizeIs(3), testing::Not(testing::Contains(holder))));
}

TEST_F(ExpiredRecordTest, ResultSurvivesARestoreSecondsAfterTheBackup) {
  lose_match_in_restore(1s);
  restart_members_late(2min);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(ExpiredRecordTest, ResultFromSecondsAfterTheBackupIsRestored) {
  lose_match_in_restore(1min);
  restart_members_late(2min);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(ExpiredRecordTest, ResultSurvivesABackupThatListsNoneOfItsHolders) {
  const MatchSummary first_members = create_match("m");
  const MemoryStore backup = get_store_data();
  for (const ReplicaEndpoint& member :
       {first_members.primary, first_members.standbys.at(0), first_members.standbys.at(1)}) {
    SimulatedNode& node = cluster->find_node(member.worker.node);
    node.start_drain();
    ASSERT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 10s));
  }
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(first_members));
  cluster->run_for(1s);
  stop_cluster();
  get_store_data() = backup;
  restart_cluster_after_power_loss();
  cluster->run_for(20s);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(ExpiredRecordTest, ResultThatABackupLacksIsRestoredEvenAfterTheRetention) {
  const MemoryStore backup = get_store_data();
  cluster->run_for(20s);
  play_match_on_cluster();
  end_match();
  stop_cluster();
  get_store_data() = backup;
  cluster->run_for(20s);
  restart_members_late(2min);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(ExpiredRecordTest, ResultIsRestoredIntoAnEmptyStoreEvenAfterTheRetention) {
  play_match_on_cluster();
  end_match();
  stop_cluster();
  get_store_data() = {};
  cluster->run_for(20s);
  restart_members_late(2min);
  EXPECT_EQ(expect_complete_archive().result, "joins=0 inputs=0");
}

TEST_F(ExpiredRecordTest, RecordRestoredFromAPartialCopyEndsOnceTheCompleteOneReturns) {
  SimulatedNode& primary = end_match_without_its_first_primary();
  stop_cluster();
  get_store_data() = {};
  primary.restart();
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 5s));
  restart_cluster_after_power_loss();
  cluster->run_for(5s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(ArchiveTest, CopyOfAMatchThatContinuedWithoutTheNodeIsDeleted) {
  play_match();
  SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
  primary.kill();
  primary.restart();
  cluster->run_for(3s);
  EXPECT_THAT(find_holders(), IsEmpty());
  end_match();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

}  // namespace
}  // namespace tickwire::test
