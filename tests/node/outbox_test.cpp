// The reconciliation loop: what it reports, in how many requests, and how soon after a restore.
#include "journal/journal_scan.h"
#include "node/upload_fixture.h"
#include "store/sqlite_connection.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using OutboxTest = UploadTest;

TEST_F(OutboxTest, ReplicaWhoseLogIsUnusableIsReportedAsLost) {
  play_match();
  SimulatedNode& standby = get_node(match.standbys.at(0));
  stop_cluster();
  Bytes bytes;
  MemoryFileSystem& disk = standby.get_disk();
  ASSERT_TRUE(read_segment_bytes(disk, 1, bytes).is_ok());
  const SegmentContent content = parse_segment(bytes, read_segment_header(disk, 1)->salt, 0);
  for (const SegmentRecord& record : content.records) {
    if (std::holds_alternative<ReplicaStartRecord>(decode_record(record.payload)->body)) {
      disk.corrupt_byte(make_segment_name(1), record.payload_offset);
    }
  }
  restart_stopped_nodes();
  cluster->run_for(30s);
  ASSERT_THAT(*list_outbox_files(disk), IsEmpty());

  const auto expect_lost_standby = [&] {
    const MatchResult result = expect_complete_archive();
    EXPECT_EQ(result.phase, MatchPhase::kAborted);
    EXPECT_THAT(result.missing_nodes, IsEmpty());
    EXPECT_THAT(result.lost_nodes, ElementsAre(match.standbys.at(0).worker.node));
  };
  expect_lost_standby();
  // The voters have been released, so only the outcome file still names the replica.
  stop_cluster();
  get_store_data().clear();
  restart_stopped_nodes();
  cluster->run_for(30s);
  expect_lost_standby();
}

TEST_F(OutboxTest, ReplicaWhoseLogIsUnreadableStaysMissing) {
  play_match();
  SimulatedNode& standby = get_node(match.standbys.at(0));
  stop_cluster();
  standby.get_disk().set_bad_sector(make_segment_name(1), 2000);
  restart_stopped_nodes();
  cluster->run_for(30s);
  EXPECT_THAT(call<MatchResult>(GetResultRequest{"m"}).lost_nodes, IsEmpty());
}

TEST_F(OutboxTest, FileOfAFormerPrimaryOutlivesTheRetentionWhileTheResultIsIncomplete) {
  play_match({.cluster = {.node_count = 6}, .outbox_retention = 0s});
  SimulatedNode& primary = get_node(match.primary);
  primary.kill();
  primary.restart();
  cluster->run_for(3s);
  end_match_without_upload();
  cluster->run_for(30s);
  EXPECT_THAT(find_holders(), testing::Contains(&primary));
  cluster->get_store().set_interceptor({});
  cluster->run_for(15s);
  EXPECT_THAT(find_holders(), IsEmpty());
  expect_complete_archive();
}

// The journal recovers from the full disk before the outcome file's write is repeated.
TEST_F(OutboxTest, VotersKeepTheFinalRecordUntilTheOutcomeFileIsWritten) {
  for (Duration crash_delay = 0s; crash_delay < 4s; crash_delay += 250ms) {
    SCOPED_TRACE(to_milliseconds(crash_delay));
    live_events.clear();
    play_match({.cluster = {.node_count = 3}});
    const Bytes backup = create_backup();
    end_match_without_upload();
    const std::vector<SimulatedNode*> holders = find_holders();
    for (SimulatedNode* holder : holders) {
      holder->set_conditions({.is_disk_full = true});
    }
    cluster->get_store().set_interceptor({});
    cluster->run_for(1min);
    ASSERT_TRUE(has_complete_result("m"));
    ASSERT_EQ(count_files(".twm"), 0);
    for (SimulatedNode* holder : holders) {
      holder->set_conditions({});
    }
    cluster->run_for(crash_delay);
    stop_cluster();
    get_store_data().restore_backup(backup);
    restart_stopped_nodes();
    cluster->run_for(30s);
    EXPECT_EQ(read_record().phase, MatchPhase::kEnded);
  }
}

// Each of the two nodes retains kMatchCount results, whose reports have backed off to about 100 s.
class RetainedResultsTest : public UploadTest {
 protected:
  static constexpr int kMatchCount = 1000;

  RetainedResultsTest() {
    start_cluster({.cluster = {.node_count = 2}});
    for (int index = 0; index < kMatchCount; ++index) {
      if (index == kMatchCount / 2) {
        backup = create_backup();
      }
      MatchSpec spec = make_test_spec(make_id(index));
      spec.standby_count = 1;
      call<MatchStatus>(CreateMatchRequest{spec});
      call<AppliedTick>(EndMatchRequest{spec.match_id});
    }
    cluster->run_for(5min);
  }

  static std::string make_id(int index) { return fmt::format("m{}", index); }

  int count_complete_results() {
    int count = 0;
    for (int index = 0; index < kMatchCount; ++index) {
      count += has_complete_result(make_id(index)) ? 1 : 0;
    }
    return count;
  }

  Bytes backup;
};

TEST_F(RetainedResultsTest, ReportsAreRareAndShareRequests) {
  std::size_t request_count = 0;
  std::size_t report_count = 0;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    if (const auto* const batch = std::get_if<StoreReportMatches>(&request)) {
      ++request_count;
      report_count += batch->reports.size();
    }
  });
  cluster->run_for(200s);
  cluster->get_store().set_observer({});
  EXPECT_GE(report_count, 2U * kMatchCount);
  EXPECT_LE(report_count, 2U * 200 * 13);
  EXPECT_LE(request_count, 2U * 200 / 3);
}

TEST_F(RetainedResultsTest, UnannouncedRestoreIsRepairedLongBeforeThePeriodicReports) {
  get_store_data().restore_backup(backup);
  ASSERT_LE(count_complete_results(), kMatchCount / 2);
  cluster->run_for(15s);
  EXPECT_EQ(count_complete_results(), kMatchCount);
}

TEST_F(RetainedResultsTest, PeriodicReportRestoresOneOldRow) {
  get_store_data().delete_match(make_id(0));
  cluster->run_for(105s);
  EXPECT_TRUE(has_complete_result(make_id(0)));
}

TEST_F(RetainedResultsTest, NodesReconcileSoonAfterRecoveryModeBegins) {
  get_store_data().delete_match(make_id(0));
  ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{true}).is_ok());
  EXPECT_TRUE(cluster->run_until(
      [&] { return get_store_data().execute(StoreGetState())->unreconciled_nodes.empty(); }, 15s));
  EXPECT_TRUE(has_complete_result(make_id(0)));
}

TEST_F(OutboxTest, MalformedRowDelaysNoOtherMatch) {
  start_cluster({.cluster = {.node_count = 3}});
  for (const char* const match_id : {"a", "bad", "c"}) {
    create_match(match_id);
  }
  cluster->run_for(5s);
  const auto database = *SqliteConnection::open(":memory:", [] { return WallTime(); });
  database->deserialize_database(create_backup());
  ASSERT_TRUE(
      database->execute("UPDATE tickwire_matches SET record = x'ff' WHERE match_id = 'bad'", {})
          .is_ok());
  get_store_data().restore_backup(database->serialize_database());
  get_store_data().delete_match("a");
  cluster->run_for(5s);
  EXPECT_TRUE(get_store_data().execute(StoreGetMatch{"a"})->match);
  call<AppliedTick>(EndMatchRequest{"c"});
  cluster->run_for(1s);
  EXPECT_TRUE(has_complete_result("c"));
  EXPECT_THAT(events,
              testing::Contains(testing::Field(
                  &NodeEvent::detail, testing::HasSubstr(R"(malformed record of match "bad")"))));

  get_store_data().delete_match("bad");
  cluster->run_for(11s);
  EXPECT_TRUE(get_store_data().execute(StoreGetMatch{"bad"})->match);
}

}  // namespace
}  // namespace tickwire::test
