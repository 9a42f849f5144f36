#include "journal/journal_fixture.h"
#include "node/outbox/outbox_disk.h"
#include "support/archive_bytes.h"

namespace tickwire::test {
namespace {

class FileRebuildTest : public JournalTest {
 protected:
  FileRebuildTest() : JournalTest({.segment_bytes = 2000}) {}

  std::uint64_t count_read_journal_bytes() {
    std::uint64_t byte_count = 0;
    for (const auto segments = *list_segments(node.get_disk()); const auto& segment : segments) {
      byte_count += node.get_disk().get_read_byte_count(make_segment_name(segment.index));
    }
    return byte_count;
  }
};

// The archive thread writes and uploads no other file during a call.
TEST_F(FileRebuildTest, OneCallDoesNotReadTheWholeJournal) {
  commit_ticks(400);
  MemoryFileSystem& disk = node.get_disk();
  ArchiveStore store(disk, {});
  const std::array files{OutboxFile{"other"}};
  ASSERT_TRUE(write_outbox_file(disk, {.match_id = "other"}, {}).is_ok());
  disk.corrupt_byte(files[0].get_name(), 10);
  const std::uint64_t journal_bytes = node.get_writer().get_disk_bytes();
  std::optional<JournalScan> scan;
  std::optional<OutboxContent> content;
  while (!content) {
    const std::uint64_t earlier_bytes = count_read_journal_bytes();
    content = read_outbox_content(store, files, scan);
    ASSERT_LT(count_read_journal_bytes() - earlier_bytes, journal_bytes / 2);
  }
  EXPECT_GE(count_read_journal_bytes(), journal_bytes);
  EXPECT_TRUE(content->has_damaged_file);
}

}  // namespace
}  // namespace tickwire::test
