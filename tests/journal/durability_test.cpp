#include "journal/journal_fixture.h"
#include "journal/journal_replay.h"

namespace tickwire::test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Replaces the first segment with its first `size` bytes and `padding_size` zeros.
void rewrite_segment(MemoryFileSystem& disk, std::size_t size, std::size_t padding_size = 0) {
  const std::string name = make_segment_name(1);
  Bytes bytes;
  ASSERT_TRUE(disk.read_file(name, 0, size, bytes).is_ok());
  bytes.resize(bytes.size() + padding_size);
  ASSERT_TRUE(disk.remove_file(name).is_ok());
  ASSERT_TRUE((*disk.create_file(name))->append(bytes).is_ok());
}

TEST_F(JournalTest, InterleavedReplicasAreReadAsSeparateLogs) {
  ScriptedMatch other(game, make_test_spec("match-2"));
  node.start_replica(2, other.get_match());
  for (int tick = 0; tick < 10; ++tick) {
    append_ticks(2);
    node.append_frame(2, other.run_tick());
  }
  node.append({1, SavedTickRecord{18}});
  node.append({2, ReplicaCloseRecord{CloseKind::kAborted, "a reason"}});
  EXPECT_EQ(node.get_writer().get_durable_record_count(), 0U);
  ASSERT_TRUE(node.commit());
  EXPECT_EQ(node.get_writer().get_durable_record_count(), 34U);

  const JournalIndex index = scan_journal(node.get_disk());
  ASSERT_EQ(index.logs.size(), 2U);
  EXPECT_EQ(index.logs[0].get_position(), (LogPosition{1, 20}));
  EXPECT_EQ(index.logs[0].saved_tick, 18U);
  EXPECT_EQ(index.logs[1].close->reason, "a reason");
  EXPECT_EQ(scan_journal(node.get_disk(), {.match_id = "match-2"}).logs.at(0).last_tick, 10U);
}

TEST_F(JournalTest, FailedWriteIsNotDurableAndIsRetriedInANewSegment) {
  commit_ticks(5);
  node.get_disk().set_full(true);
  append_ticks(5);
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_EQ(node.get_writer().commit().get_code(), StatusCode::kResourceExhausted);
  }
  EXPECT_EQ(node.get_writer().get_durable_record_count(), 6U);
  EXPECT_FALSE(node.get_writer().is_healthy());

  node.get_disk().set_full(false);
  commit_ticks(1);
  EXPECT_TRUE(node.get_writer().is_healthy());
  EXPECT_EQ(count_segments(), 2U);
  EXPECT_EQ(read_last_tick(), 11U);
}

TEST_F(JournalTest, RecordsOfAFailedSyncAreWrittenAgain) {
  commit_ticks(5);
  node.get_disk().set_sync_failing(true);
  append_ticks(5);
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_FALSE(node.commit());
  }
  EXPECT_EQ(node.get_writer().get_durable_record_count(), 6U);
  EXPECT_EQ(read_last_tick(), 5U);

  node.get_disk().set_sync_failing(false);
  ASSERT_TRUE(node.commit());
  EXPECT_EQ(count_segments(), 2U);
  EXPECT_EQ(read_last_tick(), 10U);
}

TEST_F(JournalTest, WriterOpensOnAFullDiskAndDetectsTheRecovery) {
  node.get_disk().set_full(true);
  node.restart();
  EXPECT_FALSE(node.get_writer().is_healthy());
  node.get_disk().set_full(false);
  EXPECT_TRUE(node.commit());
  EXPECT_TRUE(node.get_writer().is_healthy());
}

TEST_F(JournalTest, RestartLeavesTheEarlierRunsFilesUnchanged) {
  commit_ticks(5);
  node.stop();
  const std::uint64_t size = list_segments(node.get_disk())->at(0).size;
  node.restart();
  node.start_replica(2, primary.get_match());
  ASSERT_TRUE(node.commit());
  EXPECT_EQ(list_segments(node.get_disk())->at(0).size, size);
  EXPECT_EQ(scan_journal(node.get_disk()).logs.size(), 2U);
}

TEST_F(JournalTest, EveryFlippedByteIsReportedAndNeverReadAsData) {
  commit_ticks(8);
  node.stop();
  MemoryFileSystem& disk = node.get_disk();
  const ReplicaLog intact = scan_journal(disk).logs.at(0);
  const JournalLocation last_frame = intact.get_location(8);
  for (std::uint64_t offset = 0; offset < last_frame.offset + last_frame.size; ++offset) {
    disk.corrupt_byte(make_segment_name(1), offset);
    const JournalIndex index = scan_journal(disk);
    ASSERT_THAT(index.corruptions, Contains(HasSubstr("node/journal-000000000001.twj, offset ")))
        << offset;
    for (const ReplicaLog& log : index.logs) {
      const JournalLocation end = log.get_location(log.last_tick);
      ASSERT_LE(end.offset + end.size, offset);
    }
    disk.corrupt_byte(make_segment_name(1), offset);
  }
}

TEST_F(JournalTest, CorruptionSparesTheLogsOfOtherReplicas) {
  commit_ticks(3);
  node.start_replica(2, primary.get_match());
  commit_ticks(3);
  const JournalLocation frame = scan_journal(node.get_disk()).logs.at(0).get_location(2);
  node.get_disk().corrupt_byte(make_segment_name(1), frame.offset);
  const JournalIndex index = scan_journal(node.get_disk());
  ASSERT_EQ(index.logs.size(), 2U);
  EXPECT_EQ(index.logs[0].last_tick, 1U);
  EXPECT_EQ(index.logs[1].last_tick, 3U);
}

TEST_F(JournalTest, TornTailIsCutAtEveryLength) {
  commit_ticks(3);
  const std::uint64_t synced_size = node.get_writer().get_disk_bytes();
  append_ticks(3);
  ASSERT_TRUE(node.commit());
  for (std::size_t size = node.get_writer().get_disk_bytes() - 1; size >= synced_size; --size) {
    rewrite_segment(node.get_disk(), size);
    const Tick last_tick = read_last_tick();
    EXPECT_TRUE(last_tick >= 3 && last_tick < 6) << size;
  }
}

TEST_F(JournalTest, ZeroPaddingIsNeitherTornNorCorrupt) {
  commit_ticks(3);
  rewrite_segment(node.get_disk(), 1 << 20, 10000);
  ASSERT_TRUE((*node.get_disk().create_file(make_segment_name(2)))->append(Bytes(4096)).is_ok());
  EXPECT_EQ(read_last_tick(), 3U);
  EXPECT_EQ(scan_journal(node.get_disk()).torn_bytes, 0U);
}

class SmallSegmentTest : public JournalTest {
 protected:
  SmallSegmentTest() : JournalTest({.segment_bytes = 1000}) {}
};

TEST_F(SmallSegmentTest, TruncationOfASyncedSegmentIsCorruption) {
  commit_ticks(40);
  rewrite_segment(node.get_disk(), kSegmentHeaderBytes);
  EXPECT_THAT(scan_journal(node.get_disk()).corruptions, Contains(HasSubstr("offset 48")));
}

TEST_F(SmallSegmentTest, MissingSegmentEndsTheLogAndIsReported) {
  commit_ticks(100);
  ASSERT_TRUE(node.get_disk().remove_file(make_segment_name(3)).is_ok());
  const JournalIndex index = scan_journal(node.get_disk());
  EXPECT_THAT(index.corruptions, Contains(HasSubstr("does not follow tick")));
  EXPECT_LT(index.logs.at(0).last_tick, 50U);
}

// Writes through random disk faults, and returns the last tick that was reported as durable.
Tick write_through_faults(JournaledNode& node, const GameDefinition& game, Random& random) {
  ScriptedMatch primary(game);
  node.start_replica(1, primary.get_match());
  primary.add_players(8);
  EXPECT_TRUE(node.commit());
  for (int batch = random.draw_int(1, 12); batch >= 0; --batch) {
    for (int count = random.draw_int(1, 30); count > 0; --count) {
      node.append_frame(1, primary.run_tick());
    }
    // The power fails during the last write.
    node.get_disk().set_full(batch == 0 || random.draw_bool(0.25));
    node.get_disk().set_sync_failing(batch != 0 && random.draw_bool(0.25));
    node.commit();
  }
  return node.get_writer().get_durable_record_count() - 1;
}

TEST(JournalPowerLossTest, EveryDurableFrameSurvivesAndNothingIsReportedAsCorrupt) {
  const GameDefinition game = make_test_game();
  std::uint64_t torn_count = 0;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Random random(seed);
    JournaledNode node("node", {.segment_bytes = 8000});
    const Tick durable_tick = write_through_faults(node, game, random);
    node.stop();
    node.get_disk().lose_power(random);

    const JournalIndex index = scan_journal(node.get_disk());
    ASSERT_THAT(index.corruptions, IsEmpty()) << "seed " << seed;
    const ReplicaLog& log = index.logs.at(0);
    ASSERT_GE(log.last_tick, durable_tick) << "seed " << seed;
    const MatchJournal journal(log, {});
    ASSERT_TRUE(JournalReplay(game, journal).seek(log.last_tick).is_ok()) << "seed " << seed;
    torn_count += index.torn_bytes > 0 ? 1 : 0;
  }
  EXPECT_GT(torn_count, 50U);
}

}  // namespace
}  // namespace tickwire::test
