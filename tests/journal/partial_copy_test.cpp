// Archive files that lack the older events, and how they are completed.
#include <gmock/gmock.h>

#include "journal/match_export.h"
#include "support/archive_bytes.h"
#include "support/scripted_match.h"
#include "test_support/memory_file_system.h"

namespace tickwire::test {
namespace {

// Event N is in tick N, and its type is the copy's replica id.
class PartialCopyTest : public testing::Test {
 protected:
  void commit_copy(const ArchiveSummary& summary) {
    EventLog events(summary.first_event);
    const EventType type{static_cast<std::uint16_t>(summary.replica_id)};
    for (Tick tick = summary.first_event; tick <= summary.position.tick; ++tick) {
      events.append({.tick = tick, .type = type}, {});
    }
    ASSERT_TRUE(write_copy(store, "m", encode_archive(summary, events)).is_ok());
  }

  // Commits the two in either order, each time to an empty disk, and returns the outcome.
  MatchExport merge_copies() {
    MatchExport output;
    for (const auto& [first, second] : {std::pair(older, newer), std::pair(newer, older)}) {
      for (const std::vector<FileInfo> files = *disk.list_files(); const FileInfo& file : files) {
        EXPECT_TRUE(disk.remove_file(file.name).is_ok());
      }
      commit_copy(first);
      commit_copy(second);
      const ArchiveSummary previous = output.summary;
      output = *export_archive(*store.open_copy("m"));
      EXPECT_TRUE(previous.match_id.empty() || previous == output.summary);
      EXPECT_EQ(output.summary.position, newer.position);
      // A copy that could not be merged stays as an orphaned file.
      EXPECT_EQ(disk.list_files()->size(), output.summary.first_event == older.first_event ? 1 : 2);
    }
    return output;
  }

  MemoryFileSystem disk{"disk"};
  ArchiveStore store{disk, {}};
  ArchiveSummary older{.match_id = "m", .replica_id = 1, .position = {2, 60}, .saved_tick = 40};
  ArchiveSummary newer{
      .match_id = "m", .replica_id = 2, .position = {3, 100}, .first_event = 51, .history_term = 2};
};

TEST_F(PartialCopyTest, OlderCopySuppliesOnlyTheMissingEvents) {
  const MatchExport output = merge_copies();
  ASSERT_EQ(output.events.get_first_sequence(), 1U);
  EXPECT_EQ(output.events.get_next_sequence(), 101U);
  EXPECT_EQ(output.events.get_event(50).type.index, 1);
  EXPECT_EQ(output.events.get_event(51).type.index, 2);
}

TEST_F(PartialCopyTest, CopyOfAnEarlierTermSuppliesOnlyWhatItKnowsToBeSaved) {
  older.position.term = 1;
  older.saved_tick = 49;
  EXPECT_EQ(merge_copies().summary.first_event, 51U);
  older.saved_tick = 50;
  EXPECT_EQ(merge_copies().summary.first_event, 1U);
}

TEST_F(PartialCopyTest, CopyThatEndsTooEarlyIsNotMerged) {
  older.position.tick = 49;
  EXPECT_EQ(merge_copies().summary.first_event, 51U);
}

TEST_F(PartialCopyTest, CopyOfAnEarlierMatchWithTheSameIdIsNotMerged) {
  newer.creation_time = older.creation_time + 1h;
  commit_copy(older);
  commit_copy(newer);
  EXPECT_EQ(store.open_copy("m")->get_summary(), newer);
  EXPECT_EQ(disk.list_files()->size(), 2U);
}

TEST_F(PartialCopyTest, CopiesOfOneIncarnationAreMergedWhateverTheirCreationTimes) {
  older.identity = newer.identity = {.incarnation = 7, .spec_hash = 8};
  newer.creation_time = older.creation_time + 1h;
  const MatchExport output = merge_copies();
  EXPECT_EQ(output.summary.first_event, 1U);
  EXPECT_EQ(output.summary.identity, older.identity);
}

TEST_F(PartialCopyTest, CopyOfAnotherIncarnationIsDisplacedUntilItsNameIsFree) {
  older.identity.incarnation = 7;
  newer.identity.incarnation = 8;
  newer.first_event = 1;
  newer.history_term = 0;
  commit_copy(older);
  commit_copy(newer);
  ASSERT_TRUE(store.recover_copies().is_ok());
  EXPECT_EQ(store.open_copy("m")->get_summary(), newer);
  ASSERT_TRUE(store.remove_copy(newer).is_ok());
  EXPECT_EQ(store.recover_copies()->match_ids, std::vector<std::string>{"m"});
  const Result<ArchiveSummary> summary = store.verify_copy("m");
  ASSERT_TRUE(summary.is_ok());
  EXPECT_EQ(*summary, older);
}

TEST_F(PartialCopyTest, OrphanedFileIsNeverOverwritten) {
  for (const Tick tick : {60, 50}) {
    older.position.tick = tick;
    commit_copy(older);
    ASSERT_TRUE(store.orphan_copy(*store.verify_copy("m")).is_ok());
  }
  EXPECT_EQ(disk.list_files()->size(), 2U);
}

TEST_F(PartialCopyTest, UnmergedCopyIsOrphanedAndReportedOnce) {
  older.position.tick = 49;
  merge_copies();
  std::ignore = store.take_unmerged_paths("m");
  commit_copy(older);
  EXPECT_EQ(disk.list_files()->size(), 2U);
  EXPECT_THAT(store.take_unmerged_paths("m"), testing::IsEmpty());
}

TEST_F(PartialCopyTest, CopyThatClosesTheGapAlsoMergesTheOrphanedFile) {
  ArchiveSummary middle = older;
  middle.first_event = 21;
  middle.history_term = 2;
  older.position.tick = 30;
  merge_copies();
  commit_copy(middle);
  EXPECT_EQ(store.open_copy("m")->get_summary().first_event, 1U);
}

TEST_F(PartialCopyTest, TwoPartialCopiesKeepTheEarlierGap) {
  older.first_event = 11;
  older.history_term = 1;
  const MatchExport output = merge_copies();
  EXPECT_EQ(output.summary.first_event, 11U);
  EXPECT_EQ(output.summary.history_term, 1U);
  EXPECT_EQ(store.open_copy("m")->read_events(10, [](const EventView&) { return true; }).get_code(),
            StatusCode::kUnavailable);
}

// The disks that have saved an event may have no frame of a later term.
TEST(HistoryTermTest, CheckpointNamesTheTermOfItsLastOmittedEvent) {
  const GameDefinition game = make_test_game();
  const auto play_term = [](ScriptedMatch& primary) {
    primary.get_next_frame().backend_commands = {"emit"};
    primary.run_tick();
    return primary.get_match().get_event_log().get_next_sequence();
  };
  ScriptedMatch first(game);
  const EventSequence first_end = play_term(first);
  ScriptedMatch second(*Match::load(game, *first.get_match().save_checkpoint()), /*term=*/2);
  second.get_match().set_event_terms(first.get_match().get_event_terms());
  const EventSequence second_end = play_term(second);
  for (const auto& [first_event, term] : {std::pair(first_end, 1U), {second_end, 2U}}) {
    const Bytes bytes = encode_checkpoint(*second.get_match().capture_checkpoint(first_event));
    EXPECT_EQ(decode_checkpoint(bytes)->history_term, term);
  }
}

}  // namespace
}  // namespace tickwire::test
