#include "scenario/simulation/result_check.h"

#include <gmock/gmock.h>

#include "journal/outbox_file.h"
#include "node/voting/voter_entry.h"
#include "scenario/simulation/deletion_check.h"
#include "scenario/simulation/simulation.h"
#include "support/test_game.h"
#include "test_support/fault_commands.h"

namespace tickwire {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(ResultCheckTest, DeletedRecordAndSilentReplicasLoseNoEvent) {
  const Application application{.game = test::make_test_game(),
                                .create_bot = test::create_test_bot};
  for (const FaultAction action :
       {FaultAction::kDeleteRecord, FaultAction::kPause, FaultAction::kPartition}) {
    const Scenario scenario{.duration_s = 17,
                            .cluster = {.node_count = 5},
                            .match = {.player_count = 2},
                            .faults = {{.at_s = 0,
                                        .action = action,
                                        .targets = {FaultTarget::kPrimary, FaultTarget::kStandby,
                                                    FaultTarget::kStandby},
                                        .duration_s = 16}}};
    const DirectorRecord record = simulate_scenario(scenario, application).record.director;
    EXPECT_THAT(record.failures, testing::IsEmpty()) << to_string(action);
    EXPECT_THAT(record.aborted_match_ids, IsEmpty()) << to_string(action);
  }
}

TEST(ResultCheckTest, ResultThatLacksADeliveredEventFails) {
  const GameDefinition game = test::make_test_game();
  SimulatedCluster cluster(game, {});
  ASSERT_TRUE(cluster.call_node(0, CreateMatchRequest{test::make_test_spec("m")}).status.is_ok());
  PlayerRecord players;
  players.matches["m"].history = {.match_id = "m",
                                  .clients = {{.player_id = "p", .events = {{.sequence = 99}}}}};
  EXPECT_THAT(check_results(cluster, {}, players, {}),
              Contains(HasSubstr("lack event 99, which p received")));
  // The match has ended, so its result claims to be complete.
  EXPECT_THAT(check_results(cluster, {}, players, {.has_lost_two_disks = true}),
              Contains(HasSubstr("lack event 99, which p received")));
}

// A match with saved events, and a replica on each of three nodes.
class FinishedMatchCheckTest : public testing::Test {
 protected:
  void SetUp() override {
    MatchSpec spec = test::make_test_spec("m");
    spec.allows_fault_injection = true;
    ASSERT_TRUE(cluster.call_node(0, CreateMatchRequest{spec}).status.is_ok());
    cluster.call_node(0, SendCommandRequest{"m", make_event_storm_command(5)});
    players.matches["m"].history = {.match_id = "m", .clients = {{.player_id = "p"}}};
  }

  void end_match() {
    cluster.call_node(0, EndMatchRequest{"m"});
    cluster.run_for(1s);
  }

  void remove_copy(int node_index) {
    MemoryFileSystem& disk = cluster.get_node(node_index).get_disk();
    ASSERT_TRUE(disk.remove_file(list_outbox_files(disk)->at(0).get_name()).is_ok());
  }

  GameDefinition game = test::make_test_game();
  SimulatedCluster cluster{game, {.cluster = {.node_count = 3}}};
  SimulatedBackend backend{cluster, 1};
  PlayerRecord players;
};

TEST_F(FinishedMatchCheckTest, OnlyADeletionBeforeTheUploadFails) {
  DeletionCheck deletions(cluster, backend.get_histories());
  cluster.get_store().set_all_member_states(StoreMemberState::kKilled);
  end_match();
  remove_copy(0);
  cluster.get_store().set_all_member_states(StoreMemberState::kRunning);
  cluster.run_for(20s);
  remove_copy(1);
  EXPECT_EQ(deletions.get_deletion_count(), 2U);
  EXPECT_THAT(deletions.list_failures(players), ElementsAre(HasSubstr("node-0/journal")));
}

// The store serves the unsaved events of a deposed primary only after another replica's upload.
TEST_F(FinishedMatchCheckTest, UploadedEventsJustifyADeletionOnceTheyAreServed) {
  DeletionCheck deletions(cluster, backend.get_histories());
  cluster.get_store().set_all_member_states(StoreMemberState::kKilled);
  end_match();
  const MemoryFileSystem& disk = cluster.get_node(0).get_disk();
  const MatchExport file =
      *export_archive(*ArchiveReader::open(disk, list_outbox_files(disk)->at(0).get_name()));
  const EventLog& events = file.events;
  const EventSequence event_count = events.get_next_sequence() - 1;
  const ResultCopy copy{.replica_id = 1,
                        .position = {.term = 0, .tick = 1},
                        .event_count = event_count,
                        .events = {1, event_count + 1}};
  const MatchRecord record = cluster.get_record("m");
  const MatchReport report{
      .match_id = "m", .revision = record.revision, .record = record.config, .copies = {copy}};
  ASSERT_TRUE(cluster.get_store()
                  .get_data()
                  .execute(StoreUploadCopy{report, 1, {{event_count, events.save_all()}}})
                  .is_ok());
  remove_copy(0);
  EXPECT_THAT(deletions.list_failures(players), ElementsAre(HasSubstr("was deleted")));
  cluster.get_store().set_all_member_states(StoreMemberState::kRunning);
  cluster.run_for(20s);
  EXPECT_THAT(deletions.list_failures(players), IsEmpty());
}

TEST_F(FinishedMatchCheckTest, DeletionsAfterTheAcknowledgementPass) {
  end_match();
  DeletionCheck deletions(cluster, backend.get_histories());
  backend.acknowledge_result("m", kNever);
  cluster.run_for(1s);
  for (const int node_index : {0, 1, 2}) {
    remove_copy(node_index);
  }
  EXPECT_EQ(deletions.get_deletion_count(), 3U);
  EXPECT_THAT(deletions.list_failures(players), IsEmpty());
}

TEST_F(FinishedMatchCheckTest, AcknowledgementThatTheStoreLacksJustifiesNoDeletion) {
  const Bytes backup = cluster.get_store().get_data().create_backup();
  end_match();
  DeletionCheck deletions(cluster, backend.get_histories());
  backend.acknowledge_result("m", kNever);
  cluster.run_for(1s);
  cluster.get_store().get_data().restore_backup(backup);
  remove_copy(0);
  EXPECT_THAT(deletions.list_failures(players), ElementsAre(HasSubstr("was deleted")));
}

TEST_F(FinishedMatchCheckTest, SecondFileJustifiesADeletionOnlyIfTheStoreHadItsEvents) {
  const Bytes backup = cluster.get_store().get_data().create_backup();
  end_match();
  MemoryFileSystem& disk = cluster.get_node(0).get_disk();
  OutboxFile file = list_outbox_files(disk)->at(0);
  Bytes bytes;
  ASSERT_TRUE(disk.read_file(file.get_name(), 0, 1 << 20, bytes).is_ok());
  for (int count = 0; count < 2; ++count) {
    ++file.replica_id;
    ASSERT_TRUE((*disk.create_log_file(file.get_name()))->append(bytes).is_ok());
  }
  DeletionCheck deletions(cluster, backend.get_histories());
  deletions.record_stored_events();
  cluster.get_store().get_data().restore_backup(backup);
  remove_copy(0);
  EXPECT_EQ(deletions.get_deletion_count(), 1U);
  EXPECT_THAT(deletions.list_failures(players), IsEmpty());
  // This is the only file of node 1.
  remove_copy(1);
  EXPECT_THAT(deletions.list_failures(players), ElementsAre(HasSubstr("node-1/journal")));

  // For this check the store has never had the events.
  DeletionCheck later_deletions(cluster, backend.get_histories());
  later_deletions.record_stored_events();
  remove_copy(0);
  EXPECT_EQ(list_outbox_files(disk)->size(), 1U);
  EXPECT_THAT(later_deletions.list_failures(players), ElementsAre(HasSubstr("node-0/journal")));
}

TEST_F(FinishedMatchCheckTest, SecondRecordOfARevisionAndChangedOutcomeAreViolations) {
  end_match();
  InvariantMonitor& monitor = cluster.get_monitor();
  EXPECT_THAT(monitor.get_violations(), IsEmpty());
  MatchRecord record = cluster.get_record("m");
  record.config.phase = MatchPhase::kAborted;
  monitor.handle_store_request(
      1, StoreReportMatches{
             {{.match_id = "m", .revision = record.revision, .record = record.config}}});
  EXPECT_THAT(monitor.get_violations(),
              ElementsAre(HasSubstr("a second record"), HasSubstr("from ended to aborted")));
}

TEST(InvariantMonitorTest, RecoveredAbortAfterTheEndIsAViolationWhileAnyCopyIsLeft) {
  MatchConfig ended;
  ended.incarnation = 1;
  ended.term = 1;
  ended.primary.id = 1;
  ended.phase = MatchPhase::kEnded;
  MatchConfig aborted = ended;
  aborted.phase = MatchPhase::kAborted;
  aborted.abort_cause = AbortCause::kQuorumLost;
  const Bytes entry = encode_voter_entry({{"m", 2, ended}});
  for (const bool has_store_end : {false, true}) {
    for (const int lost_disk_count : {1, 2}) {
      InvariantMonitor monitor;
      monitor.set_store_end_finder([&](const std::string& /*match_id*/,
                                       Incarnation /*incarnation*/) { return has_store_end; });
      for (const int node_index : {0, 1}) {
        monitor.handle_journal_record(node_index,
                                      serialize(JournalRecord{1, VoterEntryRecord{entry}}));
      }
      monitor.handle_store_request(0, StoreReportMatches{{{"m", 2, ended}}});
      for (int node_index = 0; node_index < lost_disk_count; ++node_index) {
        monitor.handle_disk_loss(node_index);
      }
      monitor.handle_store_request(0, StoreReportMatches{{{"m", 2, aborted}}});
      EXPECT_EQ(monitor.get_violations().empty(), !has_store_end && lost_disk_count == 2);
    }
  }
}

TEST_F(FinishedMatchCheckTest, DeletionOfAnUnreadEventFails) {
  end_match();
  backend.acknowledge_result("m", kNever);
  BackendHistories histories;
  const ResultRead read{.result = MatchResult{.missing_nodes = {"node-0"}}};
  histories["m"] = {.reads = {read}, .acknowledged_read = read};
  DeletionCheck deletions(cluster, histories);
  cluster.run_for(1s);
  remove_copy(0);
  EXPECT_THAT(deletions.list_failures(players), testing::Not(IsEmpty()));
}

TEST_F(FinishedMatchCheckTest, EarlierRestoreDoesNotExplainARepeatedOffer) {
  end_match();
  const TimePoint acknowledgement_time = cluster.get_time() - 100ms;
  backend.poll_result("m");
  cluster.run_for(1s);
  BackendHistories histories = backend.get_histories();
  BackendHistory& history = histories.at("m");
  history.acknowledgement = {acknowledgement_time, acknowledgement_time};
  history.acknowledged_revision = history.reads.at(0).result->result_revision;
  for (const Duration delay : {-50ms, 50ms}) {
    const TimePoint time = acknowledgement_time + delay;
    const std::vector<std::string> failures =
        check_backend_reads(histories, players, {}, {.store_loss_times = {time}});
    EXPECT_THAT(failures, Contains(HasSubstr("offered again")).Times(delay < 0ms ? 1 : 0));
  }
}

TEST_F(FinishedMatchCheckTest, EachKindOfWrongAnswerFails) {
  end_match();
  backend.poll_result("m");
  cluster.run_for(1s);
  const std::vector<JournalSource> disks = cluster.shut_down();
  const ResultRead correct = backend.get_histories().at("m").reads.at(0);
  ClientHistory& client = players.matches["m"].history.clients.front();
  client.events = {{.sequence = 5, .content_hash = correct.event_hashes.at(4)}};
  client.expects_events_through_tick = ClientHistory::kAllTicks;
  ResultRead read = correct;
  const auto check_read = [&](TimePoint acknowledgement_time = kNever) {
    const BackendHistory history{.reads = {std::exchange(read, correct)},
                                 .acknowledgement = {acknowledgement_time, acknowledgement_time},
                                 .acknowledged_revision = correct.result->result_revision};
    return check_backend_reads({{"m", history}}, players, disks, {});
  };

  EXPECT_THAT(check_read(), IsEmpty());
  EXPECT_THAT(check_read(TimePoint()), ElementsAre(HasSubstr("offered again")));
  read.event_hashes.resize(4);
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("without event 5")));
  ++read.event_hashes.at(4);
  read.result->may_lack_events = true;
  read.result->missing_nodes = {"node-0"};
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("without event 5")));
  read.result->result = "another winner";
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("differs from the saved end")));
  read.result->phase = MatchPhase::kAborted;
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("p was told match_ended")));
  read.status = {StatusCode::kNotFound, "no such match"};
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("is not_found")));
  read.saved_event_count = 4;
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("before event 5, which p received")));
  players.matches["m"].history.last_acknowledged_tick = correct.result->saved_tick;
  --read.result->saved_tick;
  EXPECT_THAT(check_read(), ElementsAre(HasSubstr("before the acknowledged input")));

  ++read.result->saved_tick;
  const BackendHistory history{.reads = {correct, read}, .unsaved_event = 7};
  EXPECT_THAT(
      check_backend_reads({{"m", history}}, players, disks, {}),
      ElementsAre(HasSubstr("unsaved event 7"), HasSubstr("changed within result_revision")));
}

}  // namespace
}  // namespace tickwire
