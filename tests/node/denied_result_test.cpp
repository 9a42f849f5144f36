// Unacknowledged results whose rows the store has lost.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

using DeniedResultTest = ResultTest;

TEST_F(DeniedResultTest, ResultIsServedAfterTheStoreIsEmptiedWhileAllNodesAreDown) {
  play_match({.cluster = {.node_count = 3}});
  end_match();
  stop_cluster();
  get_store_data().clear();
  restart_stopped_nodes();
  cluster->run_for(20s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(DeniedResultTest, ResultIsNotDeniedInRecoveryModeWhileItsHoldersAreDown) {
  start_cluster({.cluster = {.node_count = 4}});
  cluster->run_for(5s);
  const Bytes backup = create_backup();
  play_match_on_cluster();
  end_match();
  cluster->run_for(15s);  // The witness deletes its entry.
  const int node_index = find_uninvolved_node(match);
  stop_cluster();
  get_store_data().restore_backup(backup);
  ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{true}).is_ok());
  cluster->get_node(node_index).restart();
  cluster->run_for(15s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}, node_index).get_code(), StatusCode::kUnavailable);
  EXPECT_THAT(get_store_data().execute(StoreGetState())->unreconciled_nodes, testing::SizeIs(3));

  restart_stopped_nodes();
  cluster->run_for(20s);
  expect_complete_archive();
  EXPECT_THAT(get_store_data().execute(StoreGetState())->unreconciled_nodes, testing::IsEmpty());
}

}  // namespace
}  // namespace tickwire::test
