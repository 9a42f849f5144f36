// Drains with outbox files that were damaged before the store had their data.
#include "node/upload_fixture.h"

namespace tickwire::test {
namespace {

class DamagedFileDrainTest : public UploadTest {
 protected:
  static constexpr std::uint64_t kHeaderOffset = 10;
  static constexpr std::uint64_t kPageOffset = 100000;

  void create_result(int node_count) {
    play_match({.cluster = {.node_count = node_count}});
    end_match_without_upload();
    cluster->run_for(90s);
    holders = find_holders();
    ASSERT_EQ(holders.size(), 3U);
  }

  static void corrupt_file(SimulatedNode& node, std::uint64_t offset = kPageOffset) {
    node.get_disk().corrupt_byte(get_file_name(node), offset);
  }

  static void corrupt_file_and_remove_log(SimulatedNode& node, std::uint64_t offset = kPageOffset) {
    corrupt_file(node, offset);
    const Result<std::vector<FileInfo>> files = node.get_disk().list_files();
    for (const FileInfo& file : *files) {
      if (file.name.starts_with("journal-")) {
        ASSERT_TRUE(node.get_disk().remove_file(file.name).is_ok());
      }
    }
  }

  Status drain_first_holder(Duration timeout, const std::function<void()>& read_results = {}) {
    set_store_path({});
    return drain_node(*holders[0], timeout, read_results);
  }

  void expect_successful_drain() {
    const auto read_result = [&] {
      EXPECT_TRUE(has_complete_result("m"));
      expect_complete_archive();
    };
    EXPECT_THAT(drain_first_holder(25s, read_result), is_success());
  }

  void expect_failed_drain() {
    EXPECT_THAT(drain_first_holder(kDrainTimeout + kUploadProgressTimeout), requires_disk());
    EXPECT_FALSE(has_complete_result("m"));
    EXPECT_GT(count_events(NodeEventKind::kArchiveError), 0);
    EXPECT_THAT(*list_outbox_files(holders[0]->get_disk()), testing::SizeIs(1));
  }

  std::vector<SimulatedNode*> holders;
};

TEST_F(DamagedFileDrainTest, CorruptFilesOfOtherNodesDoNotCountAsUploaded) {
  create_result(3);
  corrupt_file_and_remove_log(*holders[1]);
  corrupt_file_and_remove_log(*holders[2]);
  expect_successful_drain();
}

TEST_F(DamagedFileDrainTest, UnreadableFilesOfOtherNodesDoNotCountAsUploaded) {
  create_result(5);
  for (SimulatedNode* holder : {holders[1], holders[2]}) {
    holder->get_disk().set_bad_sector(get_file_name(*holder), kPageOffset);
  }
  expect_successful_drain();
}

TEST_F(DamagedFileDrainTest, OnlyLogIsUsedIfEveryFileIsCorrupt) {
  create_result(3);
  corrupt_file(*holders[0]);
  corrupt_file_and_remove_log(*holders[1]);
  corrupt_file_and_remove_log(*holders[2]);
  expect_successful_drain();
}

TEST_F(DamagedFileDrainTest, CorruptFileIsRebuiltIfTheOtherHoldersAreDown) {
  create_result(5);
  holders[1]->kill();
  holders[2]->kill();
  corrupt_file(*holders[0]);
  expect_successful_drain();
  EXPECT_TRUE(verify_archive(holders[0]->get_disk(), get_file_name(*holders[0])).is_ok());
}

TEST_F(DamagedFileDrainTest, DrainSucceedsOnceTheOnlyIntactHolderHasUploaded) {
  create_result(5);
  holders[2]->kill();
  corrupt_file_and_remove_log(*holders[0], kHeaderOffset);
  expect_successful_drain();
}

TEST_F(DamagedFileDrainTest, OnlyFileWithACorruptHeaderFailsTheDrain) {
  create_result(4);
  holders[1]->kill();
  holders[2]->kill();
  corrupt_file_and_remove_log(*holders[0], kHeaderOffset);
  expect_failed_drain();
}

TEST_F(DamagedFileDrainTest, OnlyFileWithACorruptPageFailsTheDrainAfterItsIntactPagesAreUploaded) {
  create_result(5);
  holders[1]->kill();
  holders[2]->kill();
  corrupt_file_and_remove_log(*holders[0]);
  expect_failed_drain();
  const StoredResult result = get_store_data().execute(StoreGetMatch{"m"})->result;
  ASSERT_THAT(result.missing_events, testing::SizeIs(1));
  EXPECT_GT(result.missing_events[0].first, 1U);
}

TEST_F(DamagedFileDrainTest, UnreadableLogOfAnEarlierRunFailsTheDrain) {
  play_match();
  SimulatedNode& node = get_node(match.standbys.at(0));
  node.kill();
  node.get_disk().set_bad_sector(make_segment_name(1), kPageOffset);
  node.restart();
  cluster->run_for(10s);
  EXPECT_THAT(drain_node(node, 25s), requires_disk());
}

}  // namespace
}  // namespace tickwire::test
