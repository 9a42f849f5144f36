#include "journal/archive_store.h"
#include "journal/journal_fixture.h"
#include "journal/journal_scan.h"

namespace tickwire::test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class DamagedSegmentTest : public JournalTest {
 protected:
  explicit DamagedSegmentTest(JournalOptions options = {}) : JournalTest(options) {}

  JournalLocation find_frame(Tick tick) {
    return scan_journal(node.get_disk()).logs.at(0).get_location(tick);
  }

  void truncate_first_segment(std::size_t size) {
    MemoryFileSystem& disk = node.get_disk();
    Bytes bytes;
    ASSERT_TRUE(disk.read_file(segment_name, 0, size, bytes).is_ok());
    ASSERT_TRUE(disk.remove_file(segment_name).is_ok());
    ASSERT_TRUE((*disk.create_file(segment_name))->append(bytes).is_ok());
  }

  std::vector<std::string> list_corruptions() { return scan_journal(node.get_disk()).corruptions; }

  std::vector<std::string> recover_match_ids() {
    node.restart();
    ArchiveStore store(node.get_disk(), node.get_writer().get_recovery_range());
    std::vector<std::string> match_ids;
    std::ranges::transform(store.recover_open_logs().files, std::back_inserter(match_ids),
                           &OutboxFile::match_id);
    return match_ids;
  }

  std::string segment_name = make_segment_name(1);
};

TEST_F(DamagedSegmentTest, HeaderThatIsWrittenDuringAScanIsNotCorrupt) {
  commit_ticks(10);
  Bytes bytes;
  ASSERT_TRUE(node.get_disk().read_file(segment_name, 0, 1 << 20, bytes).is_ok());
  MemoryFileSystem disk("disk");
  const std::unique_ptr<WritableFile> file = *disk.create_file(segment_name);

  JournalScan scan(disk, {});
  ASSERT_TRUE(file->append(bytes).is_ok());
  Bytes buffer;
  ASSERT_TRUE(scan.scan_next_segment(buffer));

  const JournalIndex index = scan.take_index();
  EXPECT_THAT(index.corruptions, IsEmpty());
  EXPECT_EQ(index.logs.size(), 1U);
}

TEST_F(DamagedSegmentTest, ClosedLogWithADamagedFrameIsNotRecovered) {
  commit_ticks(10);
  node.append({1, ReplicaCloseRecord{CloseKind::kEnded}});
  ASSERT_TRUE(node.commit());
  node.get_disk().corrupt_byte(segment_name, find_frame(5).offset);
  EXPECT_THAT(recover_match_ids(), IsEmpty());
}

TEST_F(DamagedSegmentTest, CloseRecordAppliesToALogWhoseSuccessorLacksItsHistory) {
  commit_ticks(10);
  const Match& match = primary.get_match();
  const EventSequence first_event = match.get_event_log().get_next_sequence();
  ASSERT_GT(first_event, 1U);
  const Bytes checkpoint = encode_checkpoint(*match.capture_checkpoint(first_event));
  node.append({1, ReplicaStartRecord{.checkpoint = checkpoint}});
  node.append({1, ReplicaCloseRecord{CloseKind::kEnded}});
  ASSERT_TRUE(node.commit());
  EXPECT_THAT(recover_match_ids(), IsEmpty());
}

TEST_F(DamagedSegmentTest, TruncationOfAnEarlierRunsLastSegmentIsReported) {
  commit_ticks(10);
  const JournalLocation frame = find_frame(5);
  node.restart();
  ASSERT_THAT(list_corruptions(), IsEmpty());
  for (const std::size_t size : {frame.offset + frame.size, frame.offset, 0U}) {
    truncate_first_segment(size);
    EXPECT_THAT(list_corruptions(), Contains(HasSubstr(segment_name + ", offset "))) << size;
  }
}

// The writer still runs, so the segment has no marker, as after SIGKILL.
TEST_F(DamagedSegmentTest, FlippedByteInTheLastBatchOfAKilledNodeIsReported) {
  commit_ticks(3);
  const std::uint64_t batch_offset = node.get_writer().get_disk_bytes();
  append_ticks(3);
  ASSERT_TRUE(node.commit());
  for (std::uint64_t offset = batch_offset; offset < node.get_writer().get_disk_bytes(); ++offset) {
    node.get_disk().corrupt_byte(segment_name, offset);
    ASSERT_THAT(list_corruptions(), Contains(HasSubstr(segment_name + ", offset "))) << offset;
    node.get_disk().corrupt_byte(segment_name, offset);
  }
}

TEST_F(DamagedSegmentTest, RepeatedRecoveryAddsNoSecondFile) {
  commit_ticks(10);
  node.restart();
  node.restart();
  node.get_disk().set_unreadable_file(make_segment_name(2));
  ArchiveStore store(node.get_disk(), node.get_writer().get_recovery_range());
  const ArchiveRecovery recovery = store.recover_open_logs();
  EXPECT_TRUE(recovery.has_read_error);
  ASSERT_EQ(recovery.files.size(), 1U);

  node.get_disk().set_unreadable_file({});
  recover_match_ids();
  EXPECT_EQ(*list_outbox_files(node.get_disk()), recovery.files);
}

TEST_F(DamagedSegmentTest, LogWhoseCloseRecordWasTruncatedIsNotRecovered) {
  commit_ticks(10);
  ScriptedMatch other(game, make_test_spec("match-2"));
  node.start_replica(2, other.get_match());
  node.append({1, ReplicaCloseRecord{CloseKind::kEnded}});
  ASSERT_TRUE(node.commit());
  truncate_first_segment(find_frame(5).offset);
  node.get_writer().report_data_loss(1, {StatusCode::kDataLoss, "truncated"});
  node.get_writer().close_segment();
  node.start_replica(2, other.get_match());
  ASSERT_TRUE(node.commit());
  ASSERT_TRUE(node.get_writer().is_healthy());
  EXPECT_THAT(recover_match_ids(), testing::ElementsAre("match-2"));
}

class PendingRecoveryTest : public DamagedSegmentTest {
 protected:
  static constexpr std::uint64_t kQuotaBytes = 20000;
  PendingRecoveryTest() : DamagedSegmentTest({.segment_bytes = 2000, .quota_bytes = kQuotaBytes}) {}
};

TEST_F(PendingRecoveryTest, QuotaDeletesLaterSegmentsAndKeepsThoseOfTheRecovery) {
  commit_ticks(30);
  node.restart();
  node.start_replica(2, primary.get_match());
  for (int tick = 0; tick < 600; ++tick) {
    node.append_frame(2, primary.run_tick());
  }
  ASSERT_TRUE(node.commit());
  EXPECT_TRUE(node.get_writer().needs_trim());
  node.append({2, ReplicaCloseRecord{}});
  ASSERT_TRUE(node.commit());
  EXPECT_LE(node.get_writer().get_disk_bytes(), kQuotaBytes);
  EXPECT_EQ(read_last_tick(), 30U);
  EXPECT_THAT(recover_match_ids(), testing::ElementsAre("match-1"));
}

}  // namespace
}  // namespace tickwire::test
