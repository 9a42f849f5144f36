// Archive files, scratch files and segments that are corrupt, truncated or unreadable.
#include "journal/archive_origins.h"
#include "node/archive_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

class DamagedCopyTest : public ArchiveTest {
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
    create_storm_match(1, 3, {.cluster = {.node_count = node_count}});
    end_match();
    std::vector<SimulatedNode*> holders = find_holders();
    EXPECT_EQ(holders.size(), 2U);
    return holders;
  }

  // Returns with "m" finished and "running" not, and both nodes down.
  SimulatedNode& crash_both_nodes() {
    create_storm_match(1, 3, {.cluster = {.node_count = 2}});
    end_match();
    MatchSpec spec = make_test_spec("running");
    spec.standby_count = 1;
    call<MatchStatus>(CreateMatchRequest{spec});
    cluster->run_for(1s);
    cluster->get_node(0).kill();
    cluster->get_node(1).kill();
    return cluster->get_node(0);
  }

  static std::vector<FileInfo> list_files(SimulatedNode& node, std::string_view prefix) {
    std::vector<FileInfo> files = *node.get_disk().list_files();
    std::erase_if(files, [&](const FileInfo& file) { return !file.name.starts_with(prefix); });
    return files;
  }

  SimulatedNode& find_primary_node() { return cluster->find_node(match.primary.worker.node); }

  std::string archive_name = make_archive_name("m");
};

TEST_F(DamagedCopyTest, CopyWithABadSectorIsReplacedAndDeletedByTheAcknowledgement) {
  const std::vector<SimulatedNode*> holders = finish_with_two_copies();
  holders[0]->get_disk().set_bad_sector(archive_name, 100000);
  cluster->run_for(25s);
  holders[1]->kill();
  cluster->run_for(5s);
  expect_complete_archive();

  holders[1]->restart();
  cluster->run_for(1s);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(10s);
  EXPECT_THAT(find_holders(), IsEmpty());
}

TEST_F(DamagedCopyTest, CopyWithABadSectorIsRewrittenIfNoOtherMachineExists) {
  const std::vector<SimulatedNode*> holders = finish_with_two_copies(2);
  holders[0]->get_disk().set_bad_sector(archive_name, 100000);
  cluster->run_for(25s);
  EXPECT_TRUE(ArchiveReader::open(holders[0]->get_disk(), archive_name)->verify_events().is_ok());
}

TEST_F(DamagedCopyTest, TruncatedCopyIsReplacedBeforeItsNextAudit) {
  const std::vector<SimulatedNode*> holders = finish_with_two_copies();
  cluster->run_for(90s);
  MemoryFileSystem& disk = holders[0]->get_disk();
  Bytes bytes;
  ASSERT_TRUE(disk.read_file(archive_name, 0, 100000, bytes).is_ok());
  ASSERT_TRUE(disk.remove_file(archive_name).is_ok());
  ASSERT_TRUE((*disk.create_file(archive_name))->append(bytes).is_ok());
  cluster->run_for(15s);
  holders[1]->kill();
  cluster->run_for(5s);
  expect_complete_archive();
}

TEST_F(DamagedCopyTest, CorruptFileIsKeptUntilTheAcknowledgement) {
  SimulatedNode& holder = *finish_with_two_copies()[0];
  holder.get_disk().corrupt_byte(archive_name, 100000);
  cluster->run_for(20s);
  EXPECT_EQ(list_files(holder, archive_name + ".corrupt").size(), 1U);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(10s);
  EXPECT_THAT(list_files(holder, archive_name), IsEmpty());
}

TEST_F(DamagedCopyTest, CorruptOriginsFileIsReportedAndRepaired) {
  SimulatedNode& holder = *finish_with_two_copies()[0];
  holder.kill();
  const ArchiveOrigins origins = *read_archive_origins(holder.get_disk());
  holder.get_disk().corrupt_byte("origins.two", 3);
  holder.restart();
  cluster->run_for(2s);
  EXPECT_THAT(events, Contains(Field(&NodeEvent::detail, HasSubstr("origins.two, offset 0"))));
  EXPECT_EQ(*read_origins_file(holder.get_disk(), "origins.two"), origins);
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
  EXPECT_THAT(*list_archives(node.get_disk()), Contains("running"));
}

TEST_F(DamagedCopyTest, ScratchFileIsRestoredAfterManyFailedAttempts) {
  create_storm_match(1, 10, {.cluster = {.node_count = 2}});
  SimulatedNode& node = find_primary_node();
  ASSERT_TRUE(node.get_disk().remove_file(list_files(node, "scratch-").at(0).name).is_ok());
  node.get_disk().set_unreadable_file(list_files(node, "journal-").back().name);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(get_error(ReadEventsRequest{"m", 1}).get_code(), StatusCode::kUnavailable);
  }
  node.get_disk().set_unreadable_file({});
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
  EXPECT_THAT(list_files(node, "archive-"),
              Contains(Field(&FileInfo::name, testing::EndsWith(".orphaned"))));
  EXPECT_EQ(ArchiveReader::open(node.get_disk(), archive_name)->get_summary().first_event, 1U);
  expect_complete_archive();
}

TEST_F(DamagedCopyTest, NodeThatRestartsOnAFullDiskServesItsArchiveFiles) {
  SimulatedNode& node = crash_both_nodes();
  node.set_conditions({.is_disk_full = true});
  node.restart();
  cluster->run_for(15s);
  expect_complete_archive();
  EXPECT_THAT(*list_archives(node.get_disk()), testing::ElementsAre("m"));

  call<std::monostate>(AcknowledgeResultRequest{"m"});
  node.set_conditions({});
  cluster->run_for(15s);
  EXPECT_THAT(*list_archives(node.get_disk()), testing::ElementsAre("running"));
}

// The other holder stays down.
class CorruptOnlyCopyTest : public DamagedCopyTest {
 protected:
  static constexpr std::uint64_t kHeaderOffset = 10;
  static constexpr std::uint64_t kPageOffset = 100000;

  void restart_with_corruption(std::uint64_t offset) {
    holder.get_disk().corrupt_byte(archive_name, offset);
    holder.restart();
    cluster->run_for(1s);
  }

  // As at the restart of a standalone node.
  void delete_record() {
    delete_key(get_match_key("m"));
    delete_key(get_claim_key("m"));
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
    delete_key(get_match_key("m"));
    holder.restart();
    cluster->run_for(10s);
    EXPECT_FALSE(has_record());
  }

  SimulatedNode& holder = crash_both_nodes();
};

TEST_F(CorruptOnlyCopyTest, IsRebuiltFromItsLog) {
  restart_with_corruption(kPageOffset);
  EXPECT_FALSE(expect_complete_archive().may_lack_events);
  expect_final_acknowledgement();
  EXPECT_THAT(list_files(holder, archive_name), IsEmpty());
}

TEST_F(CorruptOnlyCopyTest, IsRebuiltWhenAReadFindsTheCorruption) {
  holder.restart();
  cluster->run_for(1s);
  holder.get_disk().corrupt_byte(archive_name, kPageOffset);
  expect_complete_archive();
}

TEST_F(CorruptOnlyCopyTest, IsRebuiltWithoutItsHeaderAndRecord) {
  delete_record();
  restart_with_corruption(kHeaderOffset);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  expect_final_acknowledgement();
}

TEST_F(CorruptOnlyCopyTest, IsRebuiltByALaterStartIfTheDiskIsFull) {
  holder.set_conditions({.is_disk_full = true});
  restart_with_corruption(kPageOffset);
  cluster->run_for(5s);
  ASSERT_EQ(list_files(holder, archive_name + kCorruptSuffix).size(), 1U);
  holder.kill();
  holder.set_conditions({});
  holder.restart();
  cluster->run_for(1s);
  expect_complete_archive();
}

TEST_F(CorruptOnlyCopyTest, KeepsItsResultAndLaterEventsWithoutALog) {
  remove_segments();
  delete_record();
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
  delete_record();
  restart_with_corruption(list_files(holder, archive_name).at(0).size - 30);
  EXPECT_GE(call<MatchResult>(GetResultRequest{"m"}).missing_event_count, live_events.size());
  expect_final_acknowledgement();
}

TEST_F(CorruptOnlyCopyTest, ResultWithoutHeaderAndLogIsUnavailableUntilAnotherHolderReturns) {
  remove_segments();
  delete_record();
  restart_with_corruption(kHeaderOffset);
  cluster->run_for(20s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kUnavailable);
  cluster->get_node(1).restart();
  cluster->run_for(20s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(CorruptOnlyCopyTest, FileWithoutHeaderDoesNotReserveTheIdOfAnAcknowledgedMatch) {
  remove_segments();
  restart_with_corruption(kHeaderOffset);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(20s);
  holder.kill();
  delete_key(get_match_key("m"));
  holder.restart();
  cluster->run_for(20s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
  EXPECT_EQ(list_files(holder, archive_name).size(), 1U);
}

using DamagedCopyKnownIssueTest = CorruptOnlyCopyTest;

TEST_F(DamagedCopyKnownIssueTest, OnlyCopyWithoutHeaderAndLogIsReportedAsDataLoss) {
  SimulatedNode& other_holder = cluster->get_node(1);
  for (const FileInfo& file : list_files(other_holder, "")) {
    ASSERT_TRUE(other_holder.get_disk().remove_file(file.name).is_ok());
  }
  remove_segments();
  delete_record();
  restart_with_corruption(kHeaderOffset);
  ASSERT_EQ(list_files(holder, archive_name + kCorruptSuffix).size(), 1U);
  other_holder.restart();
  cluster->run_for(20s);
  expect_known_failure(
      [&] { EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kDataLoss); });
}

TEST_F(DamagedCopyKnownIssueTest, IdIsFreeIfTheHolderIsDownFromTheAcknowledgementToTheExpiry) {
  remove_segments();
  restart_with_corruption(kHeaderOffset);
  holder.kill();
  cluster->get_node(1).restart();
  cluster->run_for(1s);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, /*node_index=*/1);
  cluster->run_for(20s);
  delete_key(get_match_key("m"));  // As at the record's expiry.
  holder.restart();
  cluster->run_for(20s);
  const StatusCode status_code = get_error(GetResultRequest{"m"}).get_code();
  MatchSpec spec = make_test_spec("m");
  spec.standby_count = 1;
  const Status creation_status = get_error(CreateMatchRequest{spec});
  expect_known_failure([&] { EXPECT_EQ(status_code, StatusCode::kNotFound); });
  expect_known_failure([&] { EXPECT_TRUE(creation_status.is_ok()); });

  // Only the corrupt file reserves the id.
  holder.kill();
  ASSERT_TRUE(holder.get_disk().remove_file(archive_name + kCorruptSuffix).is_ok());
  holder.restart();
  cluster->run_for(20s);
  call<MatchStatus>(CreateMatchRequest{spec});
}

}  // namespace
}  // namespace tickwire::test
