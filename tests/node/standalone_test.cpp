// The results of a standalone node whose disk is full or damaged.
#include "journal/archive_origins.h"
#include "node/standalone_fixture.h"

namespace tickwire::test {
namespace {

TEST_F(StandaloneTest, RestartOnAFullDiskServesTheArchiveFiles) {
  create_match("running");
  cluster->run_for(1s);
  const StoreId first_store_id = read_archive_origins(get_only_node().get_disk())->store_id;
  get_only_node().set_conditions({.is_disk_full = true});
  restart_node();
  expect_complete_archive();
  EXPECT_EQ(get_error(GetResultRequest{"running"}).get_code(), StatusCode::kUnavailable);
  call<std::monostate>(AcknowledgeResultRequest{"m"});

  get_only_node().set_conditions({});
  cluster->run_for(15s);
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"running"}).phase, MatchPhase::kAborted);
  EXPECT_NE(read_archive_origins(get_only_node().get_disk())->store_id, first_store_id);
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

TEST_F(StandaloneTest, RestartOnAFullDiskWithoutAnOpenLogServesTheArchiveFiles) {
  get_only_node().set_conditions({.is_disk_full = true});
  restart_node();
  expect_complete_archive();
}

TEST_F(StandaloneTest, AcknowledgementDeletesTheFileAfterARestartOnAFullDisk) {
  get_only_node().set_conditions({.is_disk_full = true});
  restart_node();
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  EXPECT_EQ(count_files(""), 0);

  get_only_node().lose_power();
  get_only_node().set_conditions({});
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

TEST_F(StandaloneTest, AcknowledgedResultIsNotRebuiltFromAFileWithACorruptHeader) {
  expect_complete_archive();
  get_only_node().get_disk().corrupt_byte(make_archive_name("m"), 10);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

TEST_F(StandaloneTest, RebuildAfterARestartScansTheJournalOnce) {
  restart_node();  // No later recovery reads segment 1.
  MemoryFileSystem& disk = get_only_node().get_disk();
  const std::string name = make_segment_name(1);
  const std::uint64_t initial_byte_count = disk.get_read_byte_count(name);
  disk.corrupt_byte(make_archive_name("m"), 10);
  restart_node();
  expect_complete_archive();
  EXPECT_LT(disk.get_read_byte_count(name) - initial_byte_count,
            2 * list_segments(disk)->front().size);
}

TEST_F(StandaloneTest, RebuildIsRepeatedAfterAReadErrorInTheJournal) {
  MemoryFileSystem& disk = get_only_node().get_disk();
  disk.set_unreadable_file(make_segment_name(1));
  disk.corrupt_byte(make_archive_name("m"), 10);
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kDataLoss);
  disk.set_unreadable_file({});
  cluster->run_for(30s);
  expect_complete_archive();
}

// The header of the only copy is corrupt, and the journal has no log of the match.
class StandaloneLostCopyTest : public StandaloneTest {
 protected:
  void SetUp() override {
    StandaloneTest::SetUp();
    MemoryFileSystem& disk = get_only_node().get_disk();
    get_only_node().kill();
    const Result<std::vector<FileInfo>> files = disk.list_files();
    for (const FileInfo& file : *files) {
      if (file.name.starts_with("journal-")) {
        ASSERT_TRUE(disk.remove_file(file.name).is_ok());
      }
    }
    get_only_node().restart();
    restart_node();
    expect_complete_archive();
    disk.corrupt_byte(make_archive_name("m"), 10);
  }

  void expect_read_error(StatusCode code) {
    EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), code);
    EXPECT_EQ(get_error(ReadEventsRequest{"m", 1}).get_code(), code);
  }
};

TEST_F(StandaloneLostCopyTest, IsReportedAsDataLossAfterARestart) {
  restart_node();
  expect_read_error(StatusCode::kDataLoss);
  EXPECT_EQ(get_error(GetMatchRequest{"m"}).get_code(), StatusCode::kDataLoss);
  EXPECT_EQ(get_error(GetResultRequest{"other"}).get_code(), StatusCode::kNotFound);
}

TEST_F(StandaloneLostCopyTest, IsReportedAsDataLossUntilItIsAcknowledged) {
  cluster->run_for(20s);
  expect_read_error(StatusCode::kDataLoss);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  restart_node();
  expect_read_error(StatusCode::kNotFound);
  EXPECT_EQ(count_files(kOrphanedSuffix), 1);
}

TEST_F(StandaloneLostCopyTest, RequestsAndRetriesDoNotScanTheJournalAgain) {
  expect_read_error(StatusCode::kDataLoss);
  const MemoryFileSystem& disk = get_only_node().get_disk();
  const std::uint64_t expected_byte_count = disk.get_read_byte_count(make_segment_name(1));
  expect_read_error(StatusCode::kDataLoss);
  EXPECT_EQ(disk.get_read_byte_count(make_segment_name(1)), expected_byte_count);
  cluster->run_for(20s);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  EXPECT_EQ(disk.get_read_byte_count(make_segment_name(1)), expected_byte_count);
}

TEST_F(StandaloneLostCopyTest, CorruptCopyOfALaterMatchWithTheSameIdIsRebuilt) {
  restart_node();
  live_events.clear();
  play_match_on_cluster();
  end_match();
  get_only_node().get_disk().corrupt_byte(make_archive_name("m"), 10);
  expect_complete_archive();
}

TEST_F(StandaloneLostCopyTest, DoesNotAffectALaterMatchWithTheSameId) {
  restart_node();
  live_events.clear();
  play_match_on_cluster();
  end_match();
  restart_node();
  expect_complete_archive();
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  restart_node();
  expect_read_error(StatusCode::kNotFound);
}

}  // namespace
}  // namespace tickwire::test
