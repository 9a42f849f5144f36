// A drain whose node, or whose peers, have archive files with damage that no audit has found yet.
#include "node/archive/evacuation_progress.h"
#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

class DrainVerificationTest : public ArchiveTest {
 protected:
  static constexpr std::uint64_t kHeaderOffset = 10;
  static constexpr std::uint64_t kPageOffset = 100000;

  // Returns with the next audit of each copy more than 30 s away.
  void create_result(int node_count) {
    play_match({.cluster = {.node_count = node_count}});
    end_match();
    cluster->run_for(90s);
    holders = find_holders();
    ASSERT_EQ(holders.size(), 3U);
  }

  static void remove_segments(SimulatedNode& node) {
    const Result<std::vector<FileInfo>> files = node.get_disk().list_files();
    for (const FileInfo& file : *files) {
      if (file.name.starts_with("journal-")) {
        ASSERT_TRUE(node.get_disk().remove_file(file.name).is_ok());
      }
    }
  }

  void corrupt_copy_and_remove_log(SimulatedNode& node, std::uint64_t offset = kPageOffset) {
    remove_segments(node);
    node.get_disk().corrupt_byte(archive_name, offset);
  }

  // Returns true if the node has exited with no remaining copy.
  bool drain_node(SimulatedNode& node) {
    node.start_drain();
    EXPECT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 25s));
    cluster->run_for(1ms);
    return std::ranges::count(events, describe_remaining_copies(1), &NodeEvent::detail) == 0;
  }

  std::ptrdiff_t count_intact_copies() {
    return std::ranges::count_if(find_holders(), [&](SimulatedNode* node) {
      const Result<ArchiveReader> reader = ArchiveReader::open(node->get_disk(), archive_name);
      return reader.is_ok() && reader->get_summary().first_event == 1 &&
             reader->verify_events().is_ok();
    });
  }

  std::string archive_name = make_archive_name("m");
  std::vector<SimulatedNode*> holders;
};

TEST_F(DrainVerificationTest, CorruptCopiesOfOtherNodesAreReplaced) {
  create_result(3);
  corrupt_copy_and_remove_log(*holders[1]);
  corrupt_copy_and_remove_log(*holders[2]);
  EXPECT_TRUE(drain_node(*holders[0]));
  EXPECT_EQ(count_intact_copies(), 2);
  expect_complete_archive();
}

TEST_F(DrainVerificationTest, UnreadableCopiesOfOtherNodesAreNotCounted) {
  create_result(5);
  holders[1]->get_disk().set_bad_sector(archive_name, kPageOffset);
  holders[2]->get_disk().set_bad_sector(archive_name, kPageOffset);
  EXPECT_TRUE(drain_node(*holders[0]));
  EXPECT_GE(count_intact_copies(), 2);
  expect_complete_archive();
}

TEST_F(DrainVerificationTest, OnlyLogIsUsedIfEveryCopyIsCorrupt) {
  create_result(3);
  holders[0]->get_disk().corrupt_byte(archive_name, kPageOffset);
  corrupt_copy_and_remove_log(*holders[1]);
  corrupt_copy_and_remove_log(*holders[2]);
  EXPECT_TRUE(drain_node(*holders[0]));
  EXPECT_EQ(count_intact_copies(), 2);
  expect_complete_archive();
}

TEST_F(DrainVerificationTest, CorruptCopyIsRebuiltIfOnlyOneOtherMachineHasTheResult) {
  create_result(5);
  holders[2]->kill();
  holders[0]->get_disk().corrupt_byte(archive_name, kPageOffset);
  EXPECT_TRUE(drain_node(*holders[0]));
  EXPECT_EQ(count_intact_copies(), 2);
  expect_complete_archive();
}

TEST_F(DrainVerificationTest, DrainSucceedsOnceTheOnlyIntactHolderHasSentItsCopy) {
  create_result(5);
  holders[2]->kill();
  corrupt_copy_and_remove_log(*holders[0], kHeaderOffset);
  EXPECT_TRUE(drain_node(*holders[0]));
  EXPECT_EQ(count_intact_copies(), 2);
}

TEST_F(DrainVerificationTest, OnlyCopyThatCannotBeRebuiltRemains) {
  create_result(4);
  holders[1]->kill();
  holders[2]->kill();
  corrupt_copy_and_remove_log(*holders[0], kHeaderOffset);
  EXPECT_FALSE(drain_node(*holders[0]));
}

TEST_F(DrainVerificationTest, OnlyCopyWhoseEarlierEventsAreOrphanedRemains) {
  create_result(5);
  holders[1]->kill();
  holders[2]->kill();
  corrupt_copy_and_remove_log(*holders[0]);
  EXPECT_FALSE(drain_node(*holders[0]));
  EXPECT_THAT(find_holders(), testing::SizeIs(2));
}

}  // namespace
}  // namespace tickwire::test
