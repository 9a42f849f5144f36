// Archive files, scratch files and segments that are corrupt, truncated or unreadable.
#include "node/upload_fixture.h"

namespace tickwire::test {
namespace {

using testing::Contains;
using testing::Field;
using testing::IsEmpty;

class DamagedCopyTest : public UploadTest {
 protected:
  void create_storm_match(int standby_count, int storm_count,
                          const SimulatedClusterOptions& options) {
    start_cluster(options);
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    spec.standby_count = standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    for (int storm = 0; storm < storm_count; ++storm) {
      call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(3000)});
    }
    cluster->run_for(3s);
    for (EventPage page; !(page = read_page(live_events.size() + 1, 0)).events.empty();) {
      append_events(page, live_events);
    }
  }

  std::vector<SimulatedNode*> finish_with_two_copies(int node_count = 4) {
    create_storm_match(1, 3, {.cluster = {.node_count = node_count}, .outbox_retention = 10min});
    end_match();
    std::vector<SimulatedNode*> holders = find_holders();
    EXPECT_EQ(holders.size(), 2U);
    return holders;
  }

  // Returns with "m" finished and "running" not, both nodes down, and no row of "m".
  SimulatedNode& crash_both_nodes() {
    create_storm_match(1, 3, {.cluster = {.node_count = 2}, .outbox_retention = 10min});
    end_match();
    MatchSpec spec = make_test_spec("running");
    spec.standby_count = 1;
    call<MatchStatus>(CreateMatchRequest{spec});
    cluster->run_for(1s);
    cluster->get_node(0).kill();
    cluster->get_node(1).kill();
    delete_record();
    return cluster->get_node(0);
  }

  static std::vector<FileInfo> list_files(SimulatedNode& node, std::string_view prefix) {
    std::vector<FileInfo> files = *node.get_disk().list_files();
    std::erase_if(files, [&](const FileInfo& file) { return !file.name.starts_with(prefix); });
    return files;
  }

  SimulatedNode& find_primary_node() { return cluster->find_node(match.primary.worker.node); }

  static std::string get_name(SimulatedNode& node) {
    return list_files(node, "outbox-m.").at(0).name;
  }

  static std::vector<std::string> list_match_ids(SimulatedNode& node) {
    std::vector<std::string> match_ids;
    std::ranges::transform(*list_outbox_files(node.get_disk()), std::back_inserter(match_ids),
                           &OutboxFile::match_id);
    return match_ids;
  }

  // Afterwards only the files and the journals have the result.
  void delete_record() { get_store_data().delete_match("m"); }
};

TEST_F(DamagedCopyTest, CopyWithABadSectorIsRebuiltAndDeletedAfterTheRetention) {
  const std::vector<SimulatedNode*> holders = finish_with_two_copies();
  holders[0]->get_disk().set_bad_sector(get_name(*holders[0]), 100000);
  cluster->run_for(25s);
  holders[1]->kill();
  delete_record();
  cluster->run_for(5s);
  expect_complete_archive();
  EXPECT_TRUE(verify_archive(holders[0]->get_disk(), get_name(*holders[0])).is_ok());

  holders[1]->restart();
  cluster->run_for(1s);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(10min + 10s);
  EXPECT_THAT(find_holders(), IsEmpty());
}

TEST_F(DamagedCopyTest, TruncatedCopyIsRebuilt) {
  const std::vector<SimulatedNode*> holders = finish_with_two_copies();
  cluster->run_for(90s);
  MemoryFileSystem& disk = holders[0]->get_disk();
  const std::string name = get_name(*holders[0]);
  Bytes bytes;
  ASSERT_TRUE(disk.read_file(name, 0, 100000, bytes).is_ok());
  ASSERT_TRUE(disk.remove_file(name).is_ok());
  ASSERT_TRUE((*disk.create_file(name))->append(bytes).is_ok());
  cluster->run_for(15s);
  holders[1]->kill();
  delete_record();
  cluster->run_for(5s);
  expect_complete_archive();
}

TEST_F(DamagedCopyTest, UnreadableSegmentHidesNoArchiveFileAndIsRecoveredByALaterStart) {
  SimulatedNode& node = crash_both_nodes();
  node.get_disk().set_unreadable_file(list_files(node, "journal-").back().name);
  node.restart();
  cluster->run_for(5s);
  expect_complete_archive();

  node.kill();
  node.get_disk().set_unreadable_file({});
  node.restart();
  cluster->run_for(1s);
  EXPECT_THAT(list_match_ids(node), Contains("running"));
}

TEST_F(DamagedCopyTest, ScratchFileIsRestoredAfterManyFailedAttempts) {
  create_storm_match(1, 10, {.cluster = {.node_count = 2}});
  const std::array nodes{&cluster->get_node(0), &cluster->get_node(1)};
  for (SimulatedNode* node : nodes) {
    ASSERT_TRUE(node->get_disk().remove_file(list_files(*node, "scratch-").at(0).name).is_ok());
    node->get_disk().set_unreadable_file(list_files(*node, "journal-").back().name);
  }
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(get_error(ReadEventsRequest{"m", 1}).get_code(), StatusCode::kUnavailable);
  }
  for (SimulatedNode* node : nodes) {
    node->get_disk().set_unreadable_file({});
  }
  end_match();
  EXPECT_EQ(find_holders().size(), 2U);
  expect_complete_archive();
}

TEST_F(DamagedCopyTest, LogIsClosedAlthoughItAndItsScratchFileAreDamaged) {
  create_storm_match(2, 10, {.cluster = {.node_count = 3}});
  SimulatedNode& node = find_primary_node();
  const FileInfo scratch = list_files(node, "scratch-").at(0);
  node.get_disk().corrupt_byte(scratch.name, scratch.size / 2);
  node.get_disk().corrupt_byte(list_files(node, "journal-").back().name, 20000);
  end_match();
  cluster->run_for(25s);
  EXPECT_TRUE(scan_journal(node.get_disk()).logs.at(0).close);
  EXPECT_THAT(*list_outbox_files(node.get_disk()),
              Contains(Field(&OutboxFile::first_event, testing::Gt(1U))));
  expect_complete_archive();
}

TEST_F(DamagedCopyTest, NodeThatRestartsOnAFullDiskServesItsArchiveFiles) {
  SimulatedNode& node = crash_both_nodes();
  node.set_conditions({.is_disk_full = true});
  node.restart();
  cluster->run_for(15s);
  expect_complete_archive();
  EXPECT_THAT(list_match_ids(node), testing::ElementsAre("m"));

  call<std::monostate>(AcknowledgeResultRequest{"m"});
  node.set_conditions({});
  cluster->run_for(15s);
  EXPECT_THAT(list_match_ids(node), Contains("running"));
}

// The other holder stays down.
class CorruptOnlyCopyTest : public DamagedCopyTest {
 protected:
  static constexpr std::uint64_t kHeaderOffset = 10;
  static constexpr std::uint64_t kPageOffset = 100000;

  void restart_with_corruption(std::uint64_t offset) {
    holder.get_disk().corrupt_byte(get_name(holder), offset);
    holder.restart();
    cluster->run_for(1s);
  }

  void remove_segments() {
    for (const FileInfo& file : list_files(holder, "journal-")) {
      ASSERT_TRUE(holder.get_disk().remove_file(file.name).is_ok());
    }
  }

  void expect_final_acknowledgement() {
    call<std::monostate>(AcknowledgeResultRequest{"m"});
    cluster->run_for(100ms);
    holder.kill();
    holder.restart();
    cluster->run_for(10s);
    EXPECT_THAT(get_error(GetResultRequest{"m"}), is_error(StatusCode::kNotFound, "acknowledged"));
  }

  SimulatedNode& holder = crash_both_nodes();
};

TEST_F(CorruptOnlyCopyTest, IsRebuiltFromItsLog) {
  restart_with_corruption(kPageOffset);
  EXPECT_FALSE(expect_complete_archive().may_lack_events);
  expect_final_acknowledgement();
}

TEST_F(CorruptOnlyCopyTest, IsRebuiltWhenAnUploadFindsTheCorruption) {
  block_uploads();
  holder.restart();
  cluster->run_for(1s);
  holder.get_disk().corrupt_byte(get_name(holder), kPageOffset);
  cluster->get_store().set_interceptor({});
  cluster->run_for(5s);
  expect_complete_archive();
}

TEST_F(CorruptOnlyCopyTest, IsRebuiltWithoutItsHeader) {
  restart_with_corruption(kHeaderOffset);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  expect_final_acknowledgement();
}

TEST_F(CorruptOnlyCopyTest, RebuildIsRepeatedAfterAReadErrorInTheJournal) {
  block_uploads();
  holder.restart();
  cluster->run_for(1s);
  MemoryFileSystem& disk = holder.get_disk();
  disk.set_unreadable_file(make_segment_name(1));
  disk.corrupt_byte(get_name(holder), kHeaderOffset);
  cluster->get_store().set_interceptor({});
  cluster->run_for(10s);
  ASSERT_FALSE(has_complete_result("m"));
  disk.set_unreadable_file({});
  cluster->run_for(30s);
  expect_complete_archive();
}

TEST_F(CorruptOnlyCopyTest, RequestsAndRetriesDoNotScanTheJournalAgain) {
  remove_segments();
  holder.restart();
  cluster->run_for(5s);
  holder.kill();
  delete_record();
  restart_with_corruption(kHeaderOffset);
  const std::string name = list_files(holder, "journal-").at(0).name;
  const std::uint64_t expected_byte_count = holder.get_disk().get_read_byte_count(name);
  ASSERT_GT(expected_byte_count, 0U);
  EXPECT_FALSE(get_error(GetResultRequest{"m"}).is_ok());
  cluster->run_for(20s);
  EXPECT_EQ(holder.get_disk().get_read_byte_count(name), expected_byte_count);
}

TEST_F(CorruptOnlyCopyTest, IsRebuiltByALaterStartIfTheDiskIsFull) {
  holder.set_conditions({.is_disk_full = true});
  restart_with_corruption(kPageOffset);
  cluster->run_for(5s);
  ASSERT_FALSE(verify_archive(holder.get_disk(), get_name(holder)).is_ok());
  holder.kill();
  holder.set_conditions({});
  holder.restart();
  cluster->run_for(1s);
  expect_complete_archive();
}

TEST_F(CorruptOnlyCopyTest, KeepsItsResultAndLaterEventsWithoutALog) {
  remove_segments();
  restart_with_corruption(kPageOffset);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  EXPECT_TRUE(result.may_lack_events);
  ASSERT_GT(result.missing_event_count, 0U);
  EXPECT_TRUE(read_page(result.missing_event_count + 1, 0).events.at(0).event ==
              live_events.at(result.missing_event_count));

  cluster->get_node(1).restart();
  cluster->run_for(15s);
  cluster->get_node(1).kill();
  expect_complete_archive();
}

TEST_F(CorruptOnlyCopyTest, KeepsItsResultIfTheLastPageIsCorrupt) {
  remove_segments();
  restart_with_corruption(list_files(holder, "outbox-m.").at(0).size - 30);
  EXPECT_GE(call<MatchResult>(GetResultRequest{"m"}).missing_event_count, live_events.size());
  expect_final_acknowledgement();
}

TEST_F(CorruptOnlyCopyTest, ResultWithoutHeaderAndLogIsUnavailableUntilAnotherHolderReturns) {
  remove_segments();
  restart_with_corruption(kHeaderOffset);
  cluster->run_for(20s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kUnavailable);
  cluster->get_node(1).restart();
  cluster->run_for(20s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(CorruptOnlyCopyTest, IsKeptBeyondTheRetentionUntilTheAcknowledgement) {
  remove_segments();
  restart_with_corruption(kHeaderOffset);
  cluster->run_for(15min);
  EXPECT_THAT(list_match_ids(holder), Contains("m"));
  call<std::monostate>(AcknowledgeResultRequest{.match_id = "m", .result_revision = 0});
  cluster->run_for(20s);
  EXPECT_THAT(list_match_ids(holder), testing::Not(Contains("m")));
}

TEST_F(CorruptOnlyCopyTest, OnlyCopyWithoutHeaderAndLogIsReportedAsDataLoss) {
  SimulatedNode& other_holder = cluster->get_node(1);
  for (const FileInfo& file : list_files(other_holder, "outbox-m.")) {
    ASSERT_TRUE(other_holder.get_disk().remove_file(file.name).is_ok());
  }
  remove_segments();
  restart_with_corruption(kHeaderOffset);
  other_holder.restart();
  cluster->run_for(20s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kDataLoss);
}

// The empty data directory may not be the one that has the file.
TEST_F(CorruptOnlyCopyTest, ResultWaitsForAHolderThatReturnsWithAnEmptyDisk) {
  cluster->get_node(1).wipe_disk();
  remove_segments();
  restart_with_corruption(kHeaderOffset);
  cluster->get_node(1).restart();
  cluster->run_for(20s);
  EXPECT_THAT(get_error(GetResultRequest{"m"}),
              is_error(StatusCode::kUnavailable, "waits for node-1"));
}

TEST_F(CorruptOnlyCopyTest, DoesNotReserveTheIdOfAPrunedMatch) {
  remove_segments();
  restart_with_corruption(kHeaderOffset);
  holder.kill();
  cluster->get_node(1).restart();
  cluster->run_for(1s);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, /*node_index=*/1);
  cluster->run_for(20s);
  ASSERT_EQ(get_store_data().execute(StorePrune{10s})->match_count, 1U);
  holder.restart();
  cluster->run_for(20s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
  MatchSpec spec = make_test_spec("m");
  spec.standby_count = 1;
  call<MatchStatus>(CreateMatchRequest{spec});
}

}  // namespace
}  // namespace tickwire::test
