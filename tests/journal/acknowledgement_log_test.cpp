#include "journal/acknowledgement_log.h"

#include <gmock/gmock.h>

#include "test_support/memory_file_system.h"

namespace tickwire {
namespace {

using testing::ElementsAre;

class AcknowledgementLogTest : public testing::Test {
 protected:
  static LoggedAcknowledgement make_entry(std::uint64_t revision) {
    return {.match_id = "m", .record = "{}", .revision = revision};
  }
  static void append_entry(AcknowledgementLog& log, std::uint64_t revision, Duration time) {
    ASSERT_TRUE(log.append_entry(make_entry(revision), WallTime(1000h + time)).is_ok());
  }

  MemoryFileSystem files;
};

TEST_F(AcknowledgementLogTest, EntriesOfEarlierRunsAreKeptForADay) {
  AcknowledgementLog first_run(files);
  append_entry(first_run, 1, 0h);
  append_entry(first_run, 2, 1h);
  AcknowledgementLog second_run(files);
  append_entry(second_run, 3, 1h);
  append_entry(second_run, 4, 25h);
  EXPECT_THAT(second_run.read_entries(), ElementsAre(make_entry(2), make_entry(3), make_entry(4)));
}

TEST_F(AcknowledgementLogTest, DamagedEntryIsSkipped) {
  {
    AcknowledgementLog log(files);
    append_entry(log, 1, 0h);
    append_entry(log, 2, 0h);
    append_entry(log, 3, 1h);
  }
  const FileInfo info = files.list_files()->front();
  Bytes bytes;
  ASSERT_TRUE(files.read_file(info.name, 0, info.size, bytes).is_ok());
  bytes.back() ^= std::byte{1};
  ASSERT_TRUE(files.remove_file(info.name).is_ok());
  ASSERT_TRUE((*files.create_file(info.name))->append(bytes).is_ok());
  EXPECT_THAT(AcknowledgementLog(files).read_entries(), ElementsAre(make_entry(1), make_entry(3)));
}

}  // namespace
}  // namespace tickwire
