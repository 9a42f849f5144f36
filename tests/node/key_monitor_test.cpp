#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class KeyMonitorTest : public ClusterTest {
 protected:
  static std::shared_ptr<const Keyring> generate_keyring(std::uint64_t seed) {
    SeededEntropy entropy(seed);
    return std::make_shared<const Keyring>(Keyring::generate(entropy));
  }

  void set_keyring(int node_index, const std::shared_ptr<const Keyring>& keyring) {
    cluster->get_node(node_index).set_keyring(keyring);
  }

  void restart_node(int node_index, const std::shared_ptr<const Keyring>& keyring) {
    cluster->get_node(node_index).kill();
    cluster->get_node(node_index).restart();
    set_keyring(node_index, keyring);
  }

  void start_cluster_with_keys(int node_count, int threads_per_node = 1) {
    start_cluster({.cluster = {.node_count = node_count, .threads_per_node = threads_per_node}});
    for (int index = 0; index < node_count; ++index) {
      set_keyring(index, cluster_keyring);
    }
    cluster->run_for(5s);
    ASSERT_EQ(count_ready_nodes(), node_count);
    events.clear();
  }

  int count_ready_nodes() {
    int count = 0;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      count += cluster->get_node(index).is_ready() ? 1 : 0;
    }
    return count;
  }

  std::size_t count_registered_workers(int node_index = 1) {
    return call<WorkerPage>(ListWorkersRequest{}, node_index).workers.size();
  }

  std::shared_ptr<const Keyring> cluster_keyring = generate_keyring(1);
  std::shared_ptr<const Keyring> other_keyring = generate_keyring(2);
};

TEST_F(KeyMonitorTest, GeneratedIdIsNotDeniedAfterTheKeysOfItsCreationAreGone) {
  start_cluster_with_keys(5);
  const Bytes backup = cluster->get_store().get_data().create_backup();
  const std::string id = create_match("").match_id;
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{id}).tick;
  cluster->run_for(5s);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    restart_node(index, other_keyring);
  }
  // Without a row, only the id itself shows that this cluster has generated it.
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
    return StoreRequestFault{.drops_request = std::holds_alternative<StoreReportMatches>(request)};
  });
  cluster->get_store().get_data().restore_backup(backup);
  cluster->run_for(5s);
  ASSERT_EQ(count_ready_nodes(), 5);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    EXPECT_EQ(get_error(GetResultRequest{id}, index).get_code(), StatusCode::kUnavailable);
  }

  cluster->get_store().set_interceptor({});
  cluster->run_for(15s);
  EXPECT_EQ(call<MatchResult>(GetResultRequest{id}).last_tick, last_tick);
}

TEST_F(KeyMonitorTest, NodeWithOtherKeysIsNeverReadyAndLeavesPlacementUntilItIsReloaded) {
  start_cluster_with_keys(40);
  restart_node(0, other_keyring);
  EXPECT_FALSE(cluster->run_until([&] { return cluster->get_node(0).is_ready(); }, 100s));
  EXPECT_EQ(count_ready_nodes(), 39);
  EXPECT_EQ(count_registered_workers(), 39U);
  ASSERT_EQ(count_events(NodeEventKind::kClusterKeyMismatch), 2);
  EXPECT_THAT(events.back().detail, testing::ContainsRegex("keys differ .* node-.* not ready"));

  set_keyring(0, cluster_keyring);
  EXPECT_TRUE(cluster->run_until([&] { return cluster->get_node(0).is_ready(); }, 3s));
  EXPECT_EQ(count_registered_workers(), 40U);
}

TEST_F(KeyMonitorTest, NodeIsRegisteredInTheStoreAgainAfterItsKeysAreReloaded) {
  start_cluster_with_keys(3);
  const auto get_stored_state = [&] {
    return cluster->get_store().get_data().execute(StoreListNodes())->nodes.at(0).state;
  };
  restart_node(0, other_keyring);
  cluster->run_for(10s);
  ASSERT_EQ(get_stored_state(), RegistrationState::kDeregistered);
  set_keyring(0, cluster_keyring);
  cluster->run_for(10s);
  EXPECT_EQ(get_stored_state(), RegistrationState::kLive);
  EXPECT_FALSE(cluster->get_store().get_data().execute(StoreHeartbeat{"other"})->is_recovering);
}

TEST_F(KeyMonitorTest, NodeThatActivatesAKeyBeforeTheOthersHaveItIsNotReady) {
  start_cluster_with_keys(3, /*threads_per_node=*/4);
  Keyring rotated = *cluster_keyring;
  SeededEntropy entropy(3);
  ASSERT_TRUE(rotated.set_current_key(*rotated.add_key(entropy)).is_ok());
  set_keyring(0, std::make_shared<const Keyring>(rotated));
  cluster->run_for(5s);
  EXPECT_FALSE(cluster->get_node(0).is_ready());
  EXPECT_EQ(count_ready_nodes(), 2);
  EXPECT_EQ(count_registered_workers(), 8U);
}

TEST_F(KeyMonitorTest, TwoNodesWithOtherKeysAbortNoMatch) {
  start_cluster_with_keys(6);
  restart_node(4, other_keyring);
  restart_node(5, other_keyring);
  cluster->run_for(1s);
  create_match("m");
  cluster->run_for(1min);
  EXPECT_EQ(count_events(NodeEventKind::kMatchAborted), 0);
  EXPECT_EQ(count_ready_nodes(), 4);
}

TEST_F(KeyMonitorTest, BothSidesOfATieReportItAndStayReady) {
  start_cluster_with_keys(2);
  restart_node(0, other_keyring);
  cluster->run_for(5s);
  EXPECT_EQ(count_events(NodeEventKind::kClusterKeyMismatch), 2);
  EXPECT_EQ(count_ready_nodes(), 2);
}

TEST_F(KeyMonitorTest, ClusterThatGetsNewKeysOneNodeAtATimeBecomesReady) {
  start_cluster_with_keys(5);
  for (int index = 0; index < 5; ++index) {
    restart_node(index, other_keyring);
    cluster->run_for(10s);
  }
  EXPECT_EQ(count_ready_nodes(), 5);
}

TEST_F(KeyMonitorTest, DeadNodesAreNoMismatch) {
  start_cluster_with_keys(4);
  for (int index = 1; index < 4; ++index) {
    cluster->get_node(index).kill();
  }
  restart_node(0, other_keyring);
  EXPECT_TRUE(cluster->run_until([&] { return cluster->get_node(0).is_ready(); }, 1s));
  EXPECT_EQ(count_events(NodeEventKind::kClusterKeyMismatch), 0);
}

}  // namespace
}  // namespace tickwire::test
