#include "journal/journal_fixture.h"
#include "support/archive_bytes.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class RebuildKnownIssueTest : public JournalTest {
 protected:
  RebuildKnownIssueTest() : JournalTest({.segment_bytes = 2000}) {}
};

// The archive thread writes and uploads no other file during a call of the store.
TEST_F(RebuildKnownIssueTest, OneCallDoesNotReadTheWholeJournal) {
  commit_ticks(400);
  MemoryFileSystem& disk = node.get_disk();
  ArchiveStore store(disk, {});
  const OutboxFile file{"other"};
  ASSERT_TRUE(write_outbox_file(disk, {.match_id = "other"}, {}).is_ok());
  disk.corrupt_byte(file.get_name(), 10);
  ASSERT_EQ(verify_archive(disk, file.get_name()).get_status().get_code(), StatusCode::kDataLoss);
  ASSERT_FALSE(store.rebuild_file(file).is_ok());
  const std::vector<SegmentFile> segments = *list_segments(disk);
  std::uint64_t read_byte_count = 0;
  for (const SegmentFile& segment : segments) {
    read_byte_count += disk.get_read_byte_count(make_segment_name(segment.index));
  }
  expect_known_failure([&] { EXPECT_LT(read_byte_count, node.get_writer().get_disk_bytes() / 2); });
}

}  // namespace
}  // namespace tickwire::test
