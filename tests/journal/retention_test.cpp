#include "journal/archive_store.h"
#include "journal/journal_fixture.h"
#include "journal/match_export.h"
#include "support/archive_bytes.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kQuotaBytes = 10000;

class RetentionTest : public JournalTest {
 protected:
  RetentionTest()
      : JournalTest({.segment_bytes = 2000, .quota_bytes = kQuotaBytes, .min_free_bytes = 5000}) {}

  void close_replica(ReplicaId id) {
    node.append({id, ReplicaCloseRecord{}});
    ASSERT_TRUE(node.commit());
  }
  ArchiveStore open_store() { return {node.get_disk(), node.get_writer().get_recovery_range()}; }
  std::vector<OutboxFile> recover_files() { return open_store().recover_open_logs().files; }
  Bytes encode_copy() {
    const Match& match = primary.get_match();
    return encode_archive({.match_id = "match-1", .position = {1, match.get_tick()}},
                          match.get_event_log());
  }
};

TEST_F(RetentionTest, LiveMatchStaysReplayablePastTheQuotaAndTheJournalStaysHealthy) {
  commit_ticks(400);
  EXPECT_GT(node.get_writer().get_disk_bytes(), 2 * kQuotaBytes);
  EXPECT_TRUE(node.get_writer().is_healthy());
  EXPECT_EQ(read_last_tick(), 400U);

  close_replica(1);
  EXPECT_LE(node.get_writer().get_disk_bytes(), kQuotaBytes);
  EXPECT_TRUE(node.get_writer().is_healthy());
  const JournalIndex index = scan_journal(node.get_disk());
  EXPECT_THAT(index.logs, IsEmpty());
  EXPECT_THAT(index.corruptions, IsEmpty());
}

TEST_F(RetentionTest, FinishedMatchIsKeptUntilTheQuotaIsReached) {
  commit_ticks(50);
  close_replica(1);
  EXPECT_EQ(read_last_tick(), 50U);

  node.start_replica(2, primary.get_match());
  for (int tick = 0; tick < 300; ++tick) {
    node.append_frame(2, primary.run_tick());
  }
  ASSERT_TRUE(node.commit());
  const JournalIndex index = scan_journal(node.get_disk());
  ASSERT_EQ(index.logs.size(), 1U);
  EXPECT_EQ(index.logs[0].initial_checkpoint.tick, 50U);
  EXPECT_EQ(index.logs[0].last_tick, 350U);
}

TEST_F(RetentionTest, LowDiskDeletesReplayDataButNeverAnArchiveFile) {
  commit_ticks(80);
  ArchiveStore archive_store = open_store();
  ASSERT_TRUE(
      archive_store.replace_file(OutboxFile{"match-1", 1, 1}.get_name(), encode_copy()).is_ok());
  node.get_disk().set_capacity(node.get_writer().get_disk_bytes() + 2000);
  ASSERT_TRUE(node.commit());
  EXPECT_FALSE(node.get_writer().is_healthy());
  EXPECT_THAT(node.get_writer().get_health().get_message(), HasSubstr("journal.min_free_mib"));
  close_replica(1);
  EXPECT_TRUE(node.get_writer().is_healthy());
  EXPECT_THAT(scan_journal(node.get_disk()).logs, IsEmpty());

  std::vector<std::string> corruptions;
  const std::array<const FileSystem*, 1> directories{&node.get_disk()};
  const Result<MatchExport> output = export_match("match-1", {}, directories, corruptions);
  EXPECT_EQ(output->events.get_next_sequence(),
            primary.get_match().get_event_log().get_next_sequence());
}

TEST_F(RetentionTest, LogsOfACrashedRunAreKeptUntilTheirEventsAreArchived) {
  commit_ticks(400);
  // The second restart stands for a crash during the recovery.
  node.restart();
  node.restart();
  ASSERT_TRUE(node.commit());
  EXPECT_EQ(read_last_tick(), 400U);

  node.get_disk().set_full(true);
  EXPECT_TRUE(open_store().recover_open_logs().has_write_error);
  node.get_disk().set_full(false);
  const std::string name = recover_files().at(0).get_name();
  close_replica(kEarlierRunsId);
  EXPECT_LE(node.get_writer().get_disk_bytes(), kQuotaBytes);
  EXPECT_EQ(ArchiveReader::open(node.get_disk(), name)->get_event_count() + 1,
            primary.get_match().get_event_log().get_next_sequence());
}

TEST_F(RetentionTest, RecoveryRangeDoesNotGrowOverShortRuns) {
  commit_ticks(5);
  node.restart();
  for (int run = 0; run < 5; ++run) {
    const SegmentIndex last_recovered_index = node.get_writer().get_recovery_range().last;
    close_replica(kEarlierRunsId);
    node.restart();
    EXPECT_GT(node.get_writer().get_recovery_range().first, last_recovered_index);
  }
}

TEST_F(RetentionTest, ReplicaThatStartedDuringTheRecoveryIsRecoveredByTheNextRun) {
  node.restart();
  node.start_replica(2, primary.get_match());
  close_replica(kEarlierRunsId);
  node.append_frame(2, primary.run_tick());
  ASSERT_TRUE(node.commit());
  node.restart();
  const OutboxFile file = recover_files().back();
  EXPECT_EQ(file.replica_id, 2U);
  EXPECT_EQ(verify_archive(node.get_disk(), file.get_name())->position.tick, 1U);
}

TEST_F(RetentionTest, CommitThatNeedNotReadTheFreeSpaceStillNoticesItsOwnWrites) {
  JournalWriter& writer = node.get_writer();
  node.get_disk().set_capacity(writer.get_disk_bytes() + 30000);
  ASSERT_TRUE(node.commit());
  while (*node.get_disk().get_free_bytes() >= 5000) {
    ASSERT_TRUE(writer.is_healthy());
    node.append_frame(1, primary.run_tick());
    ASSERT_TRUE(writer.commit(/*reads_free_space=*/false).is_ok());
  }
  EXPECT_FALSE(writer.is_healthy());
  node.get_disk().set_capacity(writer.get_disk_bytes() + 30000);
  ASSERT_TRUE(writer.commit(/*reads_free_space=*/false).is_ok());
  EXPECT_TRUE(writer.is_healthy());
}

TEST_F(RetentionTest, ClosedLogIsNotRecovered) {
  commit_ticks(5);
  close_replica(1);
  node.restart();
  EXPECT_THAT(recover_files(), IsEmpty());
}

TEST_F(RetentionTest, RecoveredFileIsDurable) {
  commit_ticks(20);
  node.restart();
  const std::string name = recover_files().at(0).get_name();
  node.stop();
  Random random(1);
  node.get_disk().lose_power(random);
  EXPECT_EQ(verify_archive(node.get_disk(), name)->position.tick, 20U);
}

TEST_F(RetentionTest, EveryFlippedByteOfAnArchiveFileIsDetected) {
  commit_ticks(20);
  const Bytes bytes = encode_copy();
  ArchiveStore store = open_store();
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    ASSERT_TRUE(store.replace_file("archive-match-1.twa", bytes).is_ok());
    node.get_disk().corrupt_byte("archive-match-1.twa", offset);
    ASSERT_THAT(verify_archive(node.get_disk(), "archive-match-1.twa").get_status().get_message(),
                HasSubstr("node/archive-match-1.twa, offset "));
  }
}

}  // namespace
}  // namespace tickwire::test
