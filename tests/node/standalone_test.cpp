// The results of a standalone node whose disk is full or damaged.
#include "node/standalone_fixture.h"

namespace tickwire::test {
namespace {

TEST_F(StandaloneTest, RestartOnAFullDiskServesTheArchiveFiles) {
  create_match("running");
  cluster->run_for(1s);
  get_only_node().set_conditions({.is_disk_full = true});
  restart_node();
  expect_complete_archive();
  EXPECT_EQ(get_error(GetResultRequest{"running"}).get_code(), StatusCode::kUnavailable);
  call<std::monostate>(AcknowledgeResultRequest{"m"});

  get_only_node().set_conditions({});
  cluster->run_for(15s);
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"running"}).phase, MatchPhase::kAborted);
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

TEST_F(StandaloneTest, RestartOnAFullDiskWithoutAnOpenLogServesTheArchiveFiles) {
  get_only_node().set_conditions({.is_disk_full = true});
  restart_node();
  expect_complete_archive();
}

TEST_F(StandaloneTest, AcknowledgementAfterARestartOnAFullDiskOutlivesAPowerLoss) {
  get_only_node().set_conditions({.is_disk_full = true});
  restart_node();
  call<std::monostate>(AcknowledgeResultRequest{"m"});

  get_only_node().lose_power();
  get_only_node().set_conditions({});
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

TEST_F(StandaloneTest, ResultAndAcknowledgementNeedNoFileAfterTheUpload) {
  get_only_node().kill();
  get_only_node().wipe_disk();
  get_only_node().restart();
  expect_complete_archive();
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
  EXPECT_EQ(get_error(CreateMatchRequest{make_test_spec("m")}).get_code(),
            StatusCode::kAlreadyExists);
}

TEST_F(StandaloneTest, AcknowledgedResultIsNotRebuiltFromAFileWithACorruptHeader) {
  MemoryFileSystem& disk = get_only_node().get_disk();
  const std::vector<FileInfo> files = *disk.list_files();
  const auto file =
      std::ranges::find_if(files, [](const FileInfo& info) { return info.name.ends_with(".twa"); });
  ASSERT_NE(file, files.end());
  disk.corrupt_byte(file->name, 10);
  restart_node();
  expect_complete_archive();
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace tickwire::test
