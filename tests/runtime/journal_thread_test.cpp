#include "runtime/disk/journal_thread.h"

#include "journal/record.h"
#include "runtime/disk/disk_file_system.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

class JournalThreadTest : public DirectoryTest {
 protected:
  JournalThreadTest() {
    std::filesystem::create_directory(get_path("journal"));
    SeededEntropy entropy(1);
    journal.emplace(
        *JournalWriter::open(files, {.min_free_bytes = 0}, entropy), 2,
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

  JournalProgress get_progress(std::size_t worker_index) {
    return journal->get_queue(worker_index).get_progress();
  }

  bool wait_for_notification(std::size_t worker_index, Duration timeout = kTestTimeout) {
    return journal->get_queue(worker_index)
        .get_worker_wakeup()
        .wait_until(read_monotonic_clock() + timeout);
  }

  std::unique_ptr<FaultFile> faults = *FaultFile::open(get_path("faults"));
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

TEST_F(JournalThreadTest, StuckFsyncDoesNotBlockTheWorker) {
  faults->store({.fsync_delay = 1h});
  for (int index = 0; index < 1000; ++index) {
    append_record(0, true, std::string(1000, 'x'));
  }
  EXPECT_FALSE(wait_for_notification(0, 50ms));
  EXPECT_EQ(get_progress(0).durable_record_count, 0);

  faults->store({});
  EXPECT_TRUE(wait_until([&] { return get_progress(0).durable_record_count == 1000; }));
}

TEST_F(JournalThreadTest, DestructorCommitsTheQueuedRecords) {
  append_record(0, false, "the last record");
  journal.reset();

  EXPECT_THAT(*read_file(files.get_path((*files.list_files()).back().name)),
              testing::HasSubstr("the last record"));
}

}  // namespace
}  // namespace tickwire::test
