// Exports of archive files that lack the older events, and how other files complete them.
#include <gmock/gmock.h>

#include <list>

#include "journal/match_export.h"
#include "support/archive_bytes.h"
#include "support/scripted_match.h"
#include "test_support/memory_file_system.h"

namespace tickwire::test {
namespace {

// Event N is in tick N, and its type is the copy's replica id.
class PartialCopyExportTest : public testing::Test {
 protected:
  void write_copy(const ArchiveSummary& summary) {
    EventLog events(summary.first_event);
    const EventType type{static_cast<std::uint16_t>(summary.replica_id)};
    for (Tick tick = summary.first_event; tick <= summary.position.tick; ++tick) {
      events.append({.tick = tick, .type = type}, {});
    }
    ASSERT_TRUE(write_outbox_file(disks.emplace_back(), summary, events).is_ok());
  }

  // Exports `older`, `newer` and `others`, each from a directory of its own, in both orders.
  MatchExport export_copies(const std::vector<ArchiveSummary>& others = {}) {
    disks.clear();
    write_copy(older);
    write_copy(newer);
    for (const ArchiveSummary& summary : others) {
      write_copy(summary);
    }
    std::vector<const FileSystem*> directories;
    for (const MemoryFileSystem& disk : disks) {
      directories.push_back(&disk);
    }
    const ArchiveSummary first_summary = export_match("m", {}, directories, corruptions)->summary;
    std::ranges::reverse(directories);
    corruptions.clear();
    MatchExport output = *export_match("m", {}, directories, corruptions);
    EXPECT_EQ(output.summary, first_summary);
    EXPECT_EQ(output.summary.position, newer.position);
    return output;
  }

  std::list<MemoryFileSystem> disks;
  std::vector<std::string> corruptions;
  ArchiveSummary older{.match_id = "m", .replica_id = 1, .position = {2, 60}, .saved_tick = 40};
  ArchiveSummary newer{
      .match_id = "m", .replica_id = 2, .position = {3, 100}, .first_event = 51, .history_term = 2};
};

TEST_F(PartialCopyExportTest, OlderCopySuppliesOnlyTheMissingEvents) {
  const MatchExport output = export_copies();
  ASSERT_EQ(output.events.get_first_sequence(), 1U);
  EXPECT_EQ(output.events.get_next_sequence(), 101U);
  EXPECT_EQ(output.events.get_event(50).type.index, 1);
  EXPECT_EQ(output.events.get_event(51).type.index, 2);
}

TEST_F(PartialCopyExportTest, CopyOfAnEarlierTermSuppliesOnlyWhatItKnowsToBeSaved) {
  older.position.term = 1;
  older.saved_tick = 49;
  EXPECT_EQ(export_copies().summary.first_event, 51U);
  older.saved_tick = 50;
  EXPECT_EQ(export_copies().summary.first_event, 1U);
}

TEST_F(PartialCopyExportTest, CopyThatEndsTooEarlyIsExportedSeparatelyAndTheGapIsReported) {
  older.position.tick = 49;
  const MatchExport output = export_copies();
  EXPECT_EQ(output.summary.first_event, 51U);
  ASSERT_EQ(output.earlier_ranges.size(), 1U);
  EXPECT_EQ(output.earlier_ranges[0].get_next_sequence(), 50U);
  EXPECT_THAT(corruptions, testing::ElementsAre(testing::HasSubstr("events 50 to 50 are missing")));
}

TEST_F(PartialCopyExportTest, CopyOfAnEarlierMatchWithTheSameIdIsNotMerged) {
  newer.creation_time = older.creation_time + 1h;
  const MatchExport output = export_copies();
  EXPECT_EQ(output.summary.first_event, 51U);
  EXPECT_THAT(output.earlier_ranges, testing::IsEmpty());
}

TEST_F(PartialCopyExportTest, CopiesOfOneIncarnationAreMergedWhateverTheirCreationTimes) {
  older.identity = newer.identity = {.incarnation = 7, .spec_hash = 8};
  newer.creation_time = older.creation_time + 1h;
  const MatchExport output = export_copies();
  EXPECT_EQ(output.summary.first_event, 1U);
  EXPECT_EQ(output.summary.identity, older.identity);
}

TEST_F(PartialCopyExportTest, CopiesOfTwoIncarnationsShareADirectoryAndAreNotMerged) {
  older.identity.incarnation = 7;
  newer.identity.incarnation = 8;
  newer.replica_id = older.replica_id;
  newer.first_event = 1;
  newer.history_term = 0;
  MemoryFileSystem disk;
  const std::array<const FileSystem*, 1> directories{&disk};
  ASSERT_TRUE(write_outbox_file(disk, older, {}).is_ok());
  ASSERT_TRUE(write_outbox_file(disk, newer, {}).is_ok());
  EXPECT_EQ(export_match("m", {}, directories, corruptions, 7)->summary, older);
  EXPECT_EQ(export_match("m", {}, directories, corruptions, 8)->summary, newer);
}

TEST_F(PartialCopyExportTest, ThirdCopyClosesTheGap) {
  ArchiveSummary middle = older;
  middle.first_event = 21;
  middle.history_term = 2;
  older.position.tick = 30;
  EXPECT_EQ(export_copies().summary.first_event, 51U);
  EXPECT_EQ(export_copies({middle}).summary.first_event, 1U);
  EXPECT_THAT(corruptions, testing::IsEmpty());
}

TEST_F(PartialCopyExportTest, TwoPartialCopiesKeepTheEarlierGap) {
  older.first_event = 11;
  older.history_term = 1;
  const MatchExport output = export_copies();
  EXPECT_EQ(output.summary.first_event, 11U);
  EXPECT_EQ(output.summary.history_term, 1U);
  const Result<ArchiveReader> reader = ArchiveReader::open(disks.front(), make_outbox_name(older));
  EXPECT_EQ(reader->read_events(10, [](const EventView&) { return true; }).get_code(),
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
