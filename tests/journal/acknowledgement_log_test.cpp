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
  std::vector expected_entries{make_entry(2)};
  for (int hour = 1; hour <= 25; ++hour) {
    append_entry(second_run, hour + 2, hour * 1h);
    expected_entries.push_back(make_entry(hour + 2));
  }
  EXPECT_EQ(second_run.read_entries(), expected_entries);
}

TEST_F(AcknowledgementLogTest, LogWithOneEntryPerDayStaysBounded) {
  AcknowledgementLog log(files);
  for (int day = 0; day < 40; ++day) {
    append_entry(log, day + 1, day * 24h);
  }
  ASSERT_EQ(log.read_entries().size(), 25U);
  EXPECT_EQ(log.read_entries().front(), make_entry(16));
}

TEST_F(AcknowledgementLogTest, StepOfTheWallClockDeletesNoRecentEntry) {
  AcknowledgementLog log(files);
  append_entry(log, 1, 0h);
  append_entry(log, 2, 100h);
  append_entry(log, 3, 101h);
  append_entry(log, 4, 2h);
  EXPECT_THAT(log.read_entries(),
              ElementsAre(make_entry(1), make_entry(4), make_entry(2), make_entry(3)));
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
