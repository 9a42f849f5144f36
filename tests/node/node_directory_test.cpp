#include "node/cluster_fixture.h"
#include "node/directory/node_list_file.h"

namespace tickwire::test {
namespace {

class NodeDirectoryTest : public ClusterTest {
 protected:
  static constexpr int kNodeCount = 4;
  static constexpr std::size_t kWorkersPerNode = 3;

  void SetUp() override {
    start_cluster({.cluster = {.node_count = kNodeCount, .threads_per_node = kWorkersPerNode}});
    cluster->run_for(1s);
  }

  MemoryStore& get_store() { return cluster->get_store().get_data(); }

  StoredNode read_row(int node_index) {
    return get_store().execute(StoreListNodes{})->nodes.at(node_index);
  }
  NodeRecord read_record(int node_index) {
    return *decode_node_record(read_row(node_index).record);
  }
  void write_record(const NodeRecord& record) {
    ASSERT_TRUE(get_store()
                    .execute(StoreHeartbeat{record.get_name(), record.control_plane.id,
                                            encode_node_record(record)})
                    .is_ok());
  }

  void restart_node(int node_index) {
    cluster->get_node(node_index).kill();
    cluster->get_node(node_index).restart();
  }

  bool wait_until_ready(int node_index, Duration timeout) {
    return cluster->run_until([&] { return cluster->get_node(node_index).is_ready(); }, timeout);
  }

  std::vector<WorkerStatus> list_workers(int node_index) {
    return call<WorkerPage>(ListWorkersRequest{}, node_index).workers;
  }

  // A worker answers only if the list has the id of its node's current run.
  void expect_complete_lists() {
    for (int index = 0; index < kNodeCount; ++index) {
      EXPECT_EQ(std::ranges::count_if(list_workers(index),
                                      [](const WorkerStatus& worker) {
                                        return worker.health && worker.health->is_ready;
                                      }),
                kNodeCount * kWorkersPerNode)
          << index;
    }
  }
};

TEST_F(NodeDirectoryTest, RestartedNodeIsKnownEverywhereWhenItIsReady) {
  restart_node(1);
  ASSERT_TRUE(wait_until_ready(1, 200ms));
  expect_complete_lists();
}

TEST_F(NodeDirectoryTest, NodesThatRestartDuringAStoreOutageFindEachOther) {
  cluster->get_store().set_all_member_states(StoreMemberState::kPaused);
  for (int index = 0; index < kNodeCount; ++index) {
    cluster->get_node(index).lose_power();
    cluster->get_node(index).restart();
  }
  cluster->run_for(1s);
  expect_complete_lists();
  EXPECT_EQ(create_match("").standbys.size(), 2U);
}

TEST_F(NodeDirectoryTest, AnnouncementIsRepeatedAfterAPartitionDuringAStoreOutage) {
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  cluster->get_node(0).set_conditions({.is_partitioned = true});
  restart_node(1);
  cluster->run_for(10s);
  cluster->get_node(0).set_conditions({});
  cluster->run_for(3s);
  expect_complete_lists();
}

TEST_F(NodeDirectoryTest, NodeWithACorruptListIsNotReadyUntilTheStoreReturns) {
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  cluster->get_node(1).get_disk().corrupt_byte(kNodeListFileName, 20);
  restart_node(1);
  EXPECT_FALSE(wait_until_ready(1, 10s));
  EXPECT_THAT(events, testing::Contains(testing::Field(
                          &NodeEvent::detail, testing::HasSubstr("nodes.list is corrupt"))));
  cluster->get_store().set_all_member_states(StoreMemberState::kRunning);
  EXPECT_TRUE(wait_until_ready(1, 10s));
}

TEST_F(NodeDirectoryTest, StoreThatReturnsEmptyFromALongOutageRemovesNoNode) {
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  cluster->run_for(15min);
  get_store().clear();
  cluster->get_store().set_all_member_states(StoreMemberState::kRunning);
  for (int step = 0; step < 100; ++step) {
    cluster->run_for(100ms);
    expect_complete_lists();
  }
  EXPECT_THAT(get_store().execute(StoreListNodes{})->nodes, testing::SizeIs(kNodeCount));
}

TEST_F(NodeDirectoryTest, RestoredRecordOfAnEarlierRunIsNoDuplicateName) {
  const Bytes backup = get_store().create_backup();
  restart_node(1);
  cluster->run_for(5s);
  const NodeRecord expected_record = read_record(1);
  cluster->get_node(1).set_conditions({.blocks_store = true});
  get_store().restore_backup(backup);
  cluster->run_for(1min);
  expect_complete_lists();
  cluster->get_node(1).set_conditions({});
  cluster->run_for(40s);
  EXPECT_EQ(read_record(1), expected_record);
  EXPECT_EQ(count_events(NodeEventKind::kDuplicateNodeName), 0);
}

TEST_F(NodeDirectoryTest, NodeWhoseRecordAnotherNodeReplacesReportsTheDuplicateName) {
  restart_node(1);
  cluster->run_for(100s);
  EXPECT_EQ(count_events(NodeEventKind::kDuplicateNodeName), 0);

  const NodeRecord own_record = read_record(0);
  NodeRecord duplicate = own_record;
  duplicate.control_plane = {.id = 1, .node = "node-0", .machine = "other"};
  write_record(duplicate);
  cluster->run_for(100s);
  ASSERT_EQ(count_events(NodeEventKind::kDuplicateNodeName), 1);
  EXPECT_THAT(events.back().detail, testing::HasSubstr(R"(on machine "other")"));
  EXPECT_EQ(read_record(0), own_record);
}

TEST_F(NodeDirectoryTest, NodeIsNotReadyWhileARunningProcessHasItsName) {
  cluster->get_node(0).kill();
  cluster->run_for(1s);
  NodeRecord owner = read_record(1);
  owner.control_plane.node = "node-0";
  write_record(owner);
  cluster->get_node(0).restart();
  EXPECT_FALSE(wait_until_ready(0, 1min));
  EXPECT_EQ(read_record(0), owner);
  EXPECT_EQ(count_events(NodeEventKind::kDuplicateNodeName), 1);
  cluster->get_node(1).kill();
  EXPECT_TRUE(wait_until_ready(0, 10s));
}

TEST_F(NodeDirectoryTest, NodeThatMovesToAnotherMachineReplacesItsRecord) {
  cluster->get_node(1).kill();
  NodeRecord previous = read_record(1);
  previous.control_plane = {.id = 1, .node = "node-1", .machine = "previous"};
  write_record(previous);
  cluster->get_node(1).restart();
  cluster->run_for(1s);
  expect_complete_lists();
  EXPECT_NE(read_record(1).get_machine(), "previous");
  EXPECT_EQ(count_events(NodeEventKind::kDuplicateNodeName), 0);
}

TEST_F(NodeDirectoryTest, StoppedNodeIsDeregistered) {
  cluster->get_node(0).start_drain();
  ASSERT_TRUE(cluster->run_until([&] { return !cluster->get_node(0).is_running(); }, 5s));
  EXPECT_EQ(read_row(0).state, RegistrationState::kDeregistered);
  EXPECT_THAT(list_workers(1), testing::SizeIs(3 * kWorkersPerNode));
}

TEST_F(NodeDirectoryTest, FailedNodeIsListedForAboutTenMinutes) {
  cluster->get_node(0).kill();
  cluster->run_for(9min);
  EXPECT_THAT(list_workers(1), testing::SizeIs(4 * kWorkersPerNode));
  cluster->run_for(3min);
  EXPECT_THAT(list_workers(1), testing::SizeIs(3 * kWorkersPerNode));
}

}  // namespace
}  // namespace tickwire::test
