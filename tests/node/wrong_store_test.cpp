// Nodes whose store.url names the store of another cluster with the same cluster name.
#include "node/directory/node_list_file.h"
#include "node/result_fixture.h"
#include "store/store_id_file.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// The parameter is true if the other cluster has acknowledged a match with the same id.
class WrongStoreTest : public ResultTest, public testing::WithParamInterface<bool> {
 protected:
  static inline const SimulatedClusterOptions kOptions{.cluster = {.node_count = 4},
                                                       .outbox_retention = 2min};

  void SetUp() override {
    SimulatedClusterOptions options = kOptions;
    options.seed = 2;
    start_cluster(options);
    cluster->run_for(2min);
    if (GetParam()) {
      create_match("m");
      end_match();
      call<std::monostate>(AcknowledgeResultRequest{"m"});
    }
    other_store = get_store_data().create_backup();
    start_cluster(kOptions);
    cluster->run_for(30s);
    play_match_on_cluster();
  }

  void swap_stores() {
    get_store_data().restore_backup(std::exchange(other_store, get_store_data().create_backup()));
  }

  void restart_on_other_store() {
    stop_cluster();
    cluster->run_for(1s);
    swap_stores();
    restart_cluster_after_power_loss();
    cluster->run_for(5s);
  }

  void expect_no_own_row() {
    EXPECT_EQ(has_record(), GetParam());
    EXPECT_FALSE(get_store_data().execute(StoreGetMatch{"m", match.incarnation})->match);
    EXPECT_THAT(get_error(GetResultRequest{"m"}), is_error(StatusCode::kUnavailable, "store.url"));
  }

  Bytes other_store;
};

TEST_P(WrongStoreTest, ResultIsNeitherDeletedNorGivenToTheOtherCluster) {
  end_match();
  cluster->run_for(90s);
  events.clear();
  restart_on_other_store();
  expect_no_own_row();
  ASSERT_GE(count_events(NodeEventKind::kStoreError), 4);
  EXPECT_THAT(events.back().detail, HasSubstr("store.url"));
  restart_cluster_after_power_loss();
  cluster->run_for(2 * kOptions.outbox_retention);
  expect_no_own_row();
  EXPECT_THAT(find_holders(), SizeIs(3));

  restart_on_other_store();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(2 * kOptions.outbox_retention);
  EXPECT_THAT(find_holders(), IsEmpty());
}

TEST_P(WrongStoreTest, NodeThatIsMovedToTheOtherStoreForgetsItsPeers) {
  end_match();
  stop_cluster();
  MemoryFileSystem& disk = cluster->get_node(0).get_disk();
  ASSERT_TRUE(disk.remove_file(get_store_id_file_name(*read_store_id_file(disk))).is_ok());
  ASSERT_THAT(*read_node_list_file(disk), SizeIs(4));
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  cluster->get_node(0).restart();
  cluster->run_for(1s);
  EXPECT_THAT(call<WorkerPage>(ListWorkersRequest{}, 0).workers, SizeIs(1));
}

// As after a wrong change of the store's DNS record.
TEST_P(WrongStoreTest, RunningNodesKeepAResultThatTheirOwnStoreLacks) {
  swap_stores();
  end_match();
  cluster->run_for(2 * kOptions.outbox_retention);
  expect_no_own_row();

  swap_stores();
  cluster->run_for(15s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

INSTANTIATE_TEST_SUITE_P(All, WrongStoreTest, testing::Bool(), [](const auto& test) {
  return test.param ? "SameMatchId" : "OtherMatchIds";
});

}  // namespace
}  // namespace tickwire::test
