#include "runtime/disk/journal_thread.h"

#include <fstream>

#include "journal/journal_reader.h"
#include "journal/record.h"
#include "local_cluster/fault_file.h"
#include "runtime/disk/disk_file_system.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

constexpr std::size_t kSegmentBytes = 1 << 18;

class JournalThreadTest : public DirectoryTest {
 protected:
  JournalThreadTest() {
    SeededEntropy entropy(1);
    journal.emplace(
        *JournalWriter::open(files, {.segment_bytes = kSegmentBytes, .min_free_bytes = 0}, entropy),
        guard, 2,
        [this](const JournalCommit& commit) { failure_count += commit.status.is_ok() ? 0 : 1; });
  }

  void append_record(std::size_t worker_index, bool is_urgent, const std::string& reason = "") {
    Bytes record;
    encode_record({worker_index + 1, ReplicaCloseRecord{.reason = reason}}, record);
    journal->get_queue(worker_index).append_record(record, is_urgent);
    if (is_urgent) {
      journal->get_queue(worker_index).start_commit();
    }
  }

  // Returns when the record is durable.
  void commit_record(const JournalRecord& record) {
    const std::uint64_t durable_count = get_progress(0).durable_record_count;
    Bytes bytes;
    encode_record(record, bytes);
    journal->get_queue(0).append_record(bytes, /*is_urgent=*/true);
    journal->get_queue(0).start_commit();
    ASSERT_TRUE(wait_until([&] { return get_progress(0).durable_record_count > durable_count; }));
  }

  // Leaves replica 7 open, with "first" in segment 1 and "second" in segment 2.
  void write_two_segments() {
    commit_record({7, ReplicaStartRecord{.checkpoint = to_byte_span("first")}});
    commit_record({7, FrameRecord{Bytes(kSegmentBytes, std::byte{1})}});
    commit_record({7, FrameRecord{to_byte_span("second")}});
  }

  std::string read_segment(SegmentIndex index) {
    const Result<std::string> content = read_file(files.get_path(make_segment_name(index)));
    return content.is_ok() ? *content : "";
  }

  JournalProgress get_progress(std::size_t worker_index) {
    return journal->get_queue(worker_index).get_progress(read_monotonic_clock());
  }

  bool wait_for_notification(std::size_t worker_index, Duration timeout = kTestTimeout) {
    return journal->get_queue(worker_index)
        .get_worker_wakeup()
        .wait_until(read_monotonic_clock() + timeout);
  }

  std::unique_ptr<FaultFile> faults = *FaultFile::open(get_path("faults"));
  JournalGuard guard = *JournalGuard::open(get_path(), get_path("journal"));
  DiskFileSystem files{get_path("journal"), faults.get()};
  std::atomic<int> failure_count = 0;
  std::optional<JournalThread> journal;
};

TEST_F(JournalThreadTest, UrgentRecordCommitsEarlierOnesAndWakesOnlyItsWorker) {
  append_record(0, false);
  append_record(1, false);
  append_record(0, true);

  ASSERT_TRUE(wait_for_notification(0));
  EXPECT_EQ(get_progress(0).durable_record_count, 2);
  EXPECT_TRUE(wait_until([&] { return get_progress(1).durable_record_count == 1; }));
  EXPECT_FALSE(wait_for_notification(1, 10ms));
}

TEST_F(JournalThreadTest, LargeRecordIsJoinedAndKeepsItsPosition) {
  const Bytes record = serialize(JournalRecord{1, ReplicaCloseRecord{.reason = "the second"}});
  const auto middle = record.end() - 6;
  append_record(0, false, "the first");
  journal->get_queue(0).append_large_record(Bytes(record.begin(), middle),
                                            Bytes(middle, record.end()));
  append_record(0, true, "the third");

  ASSERT_TRUE(wait_until([&] { return get_progress(0).durable_record_count == 3; }));
  const std::string segment = read_segment(1);
  ASSERT_NE(segment.find("the third"), std::string::npos);
  EXPECT_LT(segment.find("the first"), segment.find("the second"));
  EXPECT_LT(segment.find("the second"), segment.find("the third"));
}

TEST_F(JournalThreadTest, RecordsThatAreNotUrgentBecomeDurableToo) {
  append_record(1, false);

  EXPECT_TRUE(wait_until([&] { return get_progress(1).durable_record_count == 1; }));
}

TEST_F(JournalThreadTest, FailedWriteIsNotDurableAndIsRetried) {
  faults->store({.is_disk_full = true});
  append_record(0, true);
  ASSERT_TRUE(wait_for_notification(1));
  ASSERT_TRUE(wait_until([&] { return failure_count >= 2; }));
  EXPECT_FALSE(get_progress(1).is_healthy);
  EXPECT_EQ(get_progress(0).durable_record_count, 0);

  faults->store({});
  EXPECT_TRUE(wait_until([&] { return get_progress(0).durable_record_count == 1; }));
  EXPECT_TRUE(wait_until([&] { return get_progress(1).is_healthy; }));
}

TEST_F(JournalThreadTest, StalledFsyncDoesNotBlockTheWorker) {
  faults->store({.fsync_delay = 1h});
  for (int index = 0; index < 1000; ++index) {
    append_record(0, true, std::string(1000, 'x'));
  }
  EXPECT_FALSE(wait_for_notification(0, 50ms));
  EXPECT_EQ(get_progress(0).durable_record_count, 0);

  faults->store({});
  EXPECT_TRUE(wait_until([&] { return get_progress(0).durable_record_count == 1000; }));
}

TEST_F(JournalThreadTest, JournalIsUnhealthyWhileACommitHangs) {
  const auto is_healthy_later = [&] {
    return journal->get_queue(1).get_progress(read_monotonic_clock() + kMaxCommitTime).is_healthy;
  };
  faults->store({.fsync_delay = 1h});
  append_record(0, true);
  EXPECT_TRUE(wait_until([&] { return !is_healthy_later(); }));
  faults->store({});
  EXPECT_TRUE(wait_until(is_healthy_later));
}

TEST_F(JournalThreadTest, DestructorCommitsTheQueuedRecords) {
  append_record(0, false, "the last record");
  journal.reset();

  EXPECT_THAT(read_segment(1), testing::HasSubstr("the last record"));
}

TEST_F(JournalThreadTest, TruncationOfTheLastRecordsIsReportedAfterAStop) {
  append_record(0, false, "the last record");
  journal.reset();
  ASSERT_THAT(scan_journal(files).corruptions, testing::IsEmpty());

  const std::string segment_name = make_segment_name(1);
  for (const std::size_t size :
       {read_segment(1).find("the last record"), kSegmentHeaderBytes, std::size_t{0}}) {
    std::filesystem::resize_file(files.get_path(segment_name), size);
    EXPECT_THAT(scan_journal(files).corruptions,
                testing::ElementsAre(testing::HasSubstr(segment_name)))
        << size;
  }
}

// An idle journal has the files that a kill would leave.
TEST_F(JournalThreadTest, DamageToTheLastBatchIsReportedWithoutAStop) {
  constexpr std::size_t kSectorBytes = 512;
  const std::string payload(4 * kSectorBytes, 'x');
  commit_record({7, ReplicaCloseRecord{.reason = payload}});
  ASSERT_THAT(scan_journal(files).corruptions, testing::IsEmpty());

  const std::string segment_name = make_segment_name(1);
  const std::string path = files.get_path(segment_name);
  const std::size_t padded_size = std::filesystem::file_size(path);
  // The second size zeroes the batch's last sectors, and the third removes the whole batch.
  for (const std::size_t size : {2 * kSectorBytes, padded_size, kSegmentHeaderBytes}) {
    std::filesystem::resize_file(path, size);
    EXPECT_THAT(scan_journal(files).corruptions,
                testing::ElementsAre(testing::HasSubstr(segment_name)))
        << size;
  }
}

TEST_F(JournalThreadTest, CopyOfARunningJournalIsNotCorruptIfItsSegmentWasCopiedFirst) {
  commit_record({7, ReplicaCloseRecord{}});
  std::filesystem::copy(get_path("journal"), get_path("copy"));
  commit_record({8, ReplicaCloseRecord{}});
  std::filesystem::copy_file(get_path("journal/synced-size"), get_path("copy/synced-size"),
                             std::filesystem::copy_options::overwrite_existing);
  EXPECT_THAT(scan_journal(DiskFileSystem(get_path("copy"))).corruptions, testing::IsEmpty());
}

TEST_F(JournalThreadTest, TornHeaderOfTheFinalSegmentIsNotReported) {
  append_record(0, false);
  journal.reset();
  ASSERT_THAT(*list_segments(files), testing::SizeIs(2));

  // The last size fills the file with zeros.
  for (const std::size_t size :
       {kSegmentHeaderBytes, kSegmentHeaderBytes / 2, std::size_t{0}, kSegmentHeaderBytes}) {
    std::filesystem::resize_file(files.get_path(make_segment_name(2)), size);
    EXPECT_THAT(scan_journal(files).corruptions, testing::IsEmpty()) << size;
  }
}

TEST_F(JournalThreadTest, MovedDirectoryIsRestoredAndLockedBeforeTheNextRecordIsDurable) {
  write_two_segments();
  std::filesystem::rename(get_path("journal"), get_path("moved"));
  commit_record({7, FrameRecord{to_byte_span("third")}});

  EXPECT_NE(read_segment(1).find("first"), std::string::npos);
  EXPECT_NE(read_segment(2).find("second"), std::string::npos);
  EXPECT_NE(read_segment(3).find("third"), std::string::npos);
  EXPECT_THAT(JournalGuard::open(get_path("other"), get_path("journal")).get_status(),
              is_error(StatusCode::kFailedPrecondition, "another node uses"));
}

TEST_F(JournalThreadTest, IdleThreadRestoresAnEarlierSegmentOnlyWhileAReplicaNeedsIt) {
  write_two_segments();
  write_file("journal/" + make_segment_name(1), "replaced");
  EXPECT_TRUE(wait_until([&] { return read_segment(1).find("first") != std::string::npos; }));

  commit_record({7, ReplicaCloseRecord{}});
  ASSERT_TRUE(files.remove_file(make_segment_name(1)).is_ok());
  journal.reset();
  EXPECT_EQ(read_segment(1), "");
  EXPECT_EQ(failure_count, 0);
}

TEST_F(JournalThreadTest, NothingIsDurableAfterASegmentWasTruncated) {
  write_two_segments();
  std::filesystem::resize_file(files.get_path(make_segment_name(2)), 0);
  append_record(0, true);

  ASSERT_TRUE(wait_until([&] { return failure_count >= 3; }));
  EXPECT_FALSE(get_progress(0).is_healthy);
  EXPECT_EQ(get_progress(0).durable_record_count, 3);
}

TEST_F(JournalThreadTest, NothingIsDurableAfterAnOlderCopyOverwroteTheSegment) {
  commit_record({7, ReplicaStartRecord{.checkpoint = to_byte_span("first")}});
  const std::string backup = read_segment(1);
  commit_record({7, FrameRecord{Bytes(20000, std::byte{1})}});
  ASSERT_EQ(read_segment(1).size(), backup.size());
  // Without a truncation, the file never has another size.
  std::fstream(files.get_path(make_segment_name(1))) << backup;
  append_record(0, true);

  ASSERT_TRUE(wait_until([&] { return !get_progress(0).is_healthy; }));
  EXPECT_EQ(get_progress(0).durable_record_count, 2);
}

TEST_F(JournalThreadTest, RecordsAreDurableAgainOnceEveryDamagedLogIsRewrittenOrClosed) {
  commit_record({8, ReplicaStartRecord{.checkpoint = to_byte_span("other")}});
  write_two_segments();
  std::filesystem::resize_file(files.get_path(make_segment_name(1)), 0);
  ASSERT_TRUE(wait_until([&] { return !get_progress(0).is_healthy; }));
  ASSERT_TRUE(wait_until([&] { return get_progress(0).needs_trim; }));

  journal->get_queue(0).append_record(serialize(JournalRecord{8, ReplicaCloseRecord{}}), true);
  journal->get_queue(0).start_commit();
  ASSERT_TRUE(wait_until([&] { return get_progress(0).withheld_record_count == 1; }));
  EXPECT_EQ(get_progress(0).durable_record_count, 4);

  commit_record({7, ReplicaStartRecord{.checkpoint = to_byte_span("again")}});
  EXPECT_EQ(get_progress(0).durable_record_count, 6);
  EXPECT_TRUE(get_progress(0).is_healthy);
}

}  // namespace
}  // namespace tickwire::test
