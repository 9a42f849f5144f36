// The results of a standalone node whose disk is full or damaged.
#include "journal/archive_origins.h"
#include "node/standalone_fixture.h"

namespace tickwire::test {
namespace {

TEST_F(StandaloneTest, RestartOnAFullDiskServesTheArchiveFiles) {
  create_match("running");
  cluster->run_for(1s);
  const StoreId first_store_id = read_archive_origins(get_only_node().get_disk())->store_id;
  get_only_node().set_conditions({.is_disk_full = true});
  restart_node();
  expect_complete_archive();
  EXPECT_EQ(get_error(GetResultRequest{"running"}).get_code(), StatusCode::kUnavailable);
  call<std::monostate>(AcknowledgeResultRequest{"m"});

  get_only_node().set_conditions({});
  cluster->run_for(15s);
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"running"}).phase, MatchPhase::kAborted);
  EXPECT_NE(read_archive_origins(get_only_node().get_disk())->store_id, first_store_id);
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

TEST_F(StandaloneTest, RestartOnAFullDiskWithoutAnOpenLogServesTheArchiveFiles) {
  get_only_node().set_conditions({.is_disk_full = true});
  restart_node();
  expect_complete_archive();
}

TEST_F(StandaloneTest, AcknowledgedResultIsNotRebuiltFromAFileWithACorruptHeader) {
  expect_complete_archive();
  get_only_node().get_disk().corrupt_byte(make_archive_name("m"), 10);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  restart_node();
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace tickwire::test
