#include <gmock/gmock.h>

#include "journal/journal_reader.h"
#include "journal/journal_writer.h"
#include "test_support/memory_file_system.h"

namespace tickwire::test {
namespace {

using Entries = std::map<ReplicaId, std::string>;

class VoterEntriesTest : public testing::Test {
 protected:
  VoterEntriesTest() { restart_writer(); }

  // Returns the entries that the new writer has read.
  Entries restart_writer() {
    writer.reset();
    writer = *JournalWriter::open(
        disk, {.segment_bytes = 2000, .quota_bytes = 6000, .min_free_bytes = 100}, entropy);
    Entries entries;
    for (const auto& [id, entry] : writer->get_voter_entries()) {
      entries[id] = to_string_view(entry);
    }
    return entries;
  }

  bool commit_entry(ReplicaId id, std::string_view entry) {
    writer->append(serialize(JournalRecord{id, VoterEntryRecord{to_byte_span(entry)}}));
    return writer->commit().is_ok();
  }

  MemoryFileSystem disk;
  SeededEntropy entropy{1};
  std::unique_ptr<JournalWriter> writer;
};

TEST_F(VoterEntriesTest, RestartsReadTheNewestEntryOfEachVoter) {
  ASSERT_TRUE(commit_entry(1, "old") && commit_entry(2, "deleted") && commit_entry(1, "new") &&
              commit_entry(2, ""));
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(restart_writer(), (Entries{{1, "new"}}));
  }
  EXPECT_THAT(scan_journal(disk).corruptions, testing::IsEmpty());
}

TEST_F(VoterEntriesTest, EntryOutlivesTheDeletionOfItsSegment) {
  ASSERT_TRUE(commit_entry(1, "kept"));
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(commit_entry(2, std::string(500, 'x')));
  }
  ASSERT_GT(writer->get_segments().front().index, 10U);
  EXPECT_EQ(restart_writer()[1], "kept");
}

TEST_F(VoterEntriesTest, EntriesMayExceedTheSegmentSize) {
  for (ReplicaId id = 1; id <= 50; ++id) {
    ASSERT_TRUE(commit_entry(id, std::string(500, 'x')));
  }
  EXPECT_EQ(restart_writer().size(), 50U);
}

TEST_F(VoterEntriesTest, CorruptEntryDoesNotExposeAnOlderOne) {
  ASSERT_TRUE(commit_entry(1, "old"));
  writer->close_segment();
  ASSERT_TRUE(commit_entry(1, "new"));
  const SegmentFile segment = writer->get_segments().back();
  ASSERT_TRUE(commit_entry(2, "later"));
  disk.corrupt_byte(make_segment_name(segment.index), segment.size - 1);
  EXPECT_EQ(restart_writer(), (Entries{{2, "later"}}));
}

TEST_F(VoterEntriesTest, CorruptSegmentHeaderDoesNotExposeAnOlderEntry) {
  ASSERT_TRUE(commit_entry(1, "old"));
  writer->close_segment();
  ASSERT_TRUE(commit_entry(1, "new"));
  disk.corrupt_byte(make_segment_name(writer->get_segments().back().index), 10);
  EXPECT_EQ(restart_writer(), Entries());
  EXPECT_EQ(restart_writer(), Entries());
}

TEST_F(VoterEntriesTest, EntriesReturnWhenTheirSegmentIsReadableAgain) {
  ASSERT_TRUE(commit_entry(1, "old"));
  writer->close_segment();
  ASSERT_TRUE(commit_entry(1, "new"));
  disk.set_unreadable_file(make_segment_name(writer->get_segments().back().index));
  EXPECT_EQ(restart_writer(), Entries());
  ASSERT_TRUE(commit_entry(2, "second run"));
  EXPECT_EQ(restart_writer(), (Entries{{2, "second run"}}));
  disk.set_unreadable_file(make_segment_name(writer->get_segments().back().index));
  EXPECT_EQ(restart_writer(), Entries());
  ASSERT_TRUE(commit_entry(3, "fourth run"));

  disk.set_unreadable_file("");
  EXPECT_EQ(restart_writer(), (Entries{{1, "new"}, {2, "second run"}, {3, "fourth run"}}));
  ASSERT_TRUE(commit_entry(1, "") && commit_entry(2, "changed"));
  EXPECT_EQ(restart_writer(), (Entries{{2, "changed"}, {3, "fourth run"}}));
}

TEST_F(VoterEntriesTest, DeletionOfAnUnreadableSegmentDoesNotExposeAnOlderEntry) {
  ASSERT_TRUE(commit_entry(1, "old"));
  writer->close_segment();
  ASSERT_TRUE(commit_entry(1, "new"));
  const std::string name = make_segment_name(writer->get_segments().back().index);
  disk.set_unreadable_file(name);
  EXPECT_EQ(restart_writer(), Entries());
  ASSERT_TRUE(disk.remove_file(name).is_ok());
  EXPECT_EQ(restart_writer(), Entries());
}

TEST_F(VoterEntriesTest, EntriesOutliveRestartsWithoutRoomForTheSnapshot) {
  const std::string entry(1000, 'x');
  ASSERT_TRUE(commit_entry(1, entry));
  disk.set_capacity(writer->get_disk_bytes() + 140);
  for (const bool is_removal_failing : {true, false, false}) {
    disk.set_removal_failing(is_removal_failing);
    EXPECT_EQ(restart_writer(), (Entries{{1, entry}}));
    ASSERT_FALSE(writer->is_healthy());
  }
}

TEST_F(VoterEntriesTest, PowerLossesAndDiskErrorsNeverRevertACommittedEntry) {
  Random random(1);
  int committed_value = 0;
  ASSERT_TRUE(commit_entry(1, "0"));
  for (int value = 1; value < 2000; ++value) {
    disk.set_sync_failing(random.draw_bits() % 5 == 0);
    disk.set_full(random.draw_bits() % 5 == 0);
    if (commit_entry(1, std::to_string(value) + std::string(300, ' '))) {
      committed_value = value;
    }
    if (random.draw_bits() % 8 == 0) {
      writer.reset();
      disk.lose_power(random);
      ASSERT_GE(std::stoi(restart_writer().at(1)), committed_value);
    }
  }
}

}  // namespace
}  // namespace tickwire::test
