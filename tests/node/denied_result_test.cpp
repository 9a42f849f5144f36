// Unacknowledged results that get kNotFound after the store has lost their records and claims.
#include "node/archive/store_identity.h"
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class DeniedResultTest : public ResultTest {
 protected:
  StoreResponse read_identity() {
    return get_store_data().execute({.key = std::string(kIdentityKey)});
  }

  StatusCode get_result_code(int node_index = 0) {
    return cluster->call_node(node_index, GetResultRequest{"m"}).status.get_code();
  }

  // Ends "m", stops all nodes and deletes all keys. Sets `rejected_identity_write`.
  void stop_cluster_and_delete_keys() {
    start_cluster({.cluster = {.node_count = 3}});
    std::vector<StoreRequest> writes;
    cluster->get_store().set_observer([&](const StoreRequest& request) {
      if (request.is_write() && request.key == kIdentityKey) {
        writes.push_back(request);
      }
    });
    // During the alarm no identity is committed, so each node proposes its own.
    cluster->get_store().set_alarm(true);
    cluster->run_for(2s);
    cluster->get_store().set_alarm(false);
    cluster->run_for(10s);
    cluster->get_store().set_observer(nullptr);
    const std::string identity = read_identity().entries.at(0).value;
    std::erase_if(writes, [&](const StoreRequest& write) { return write.value == identity; });
    ASSERT_FALSE(writes.empty());
    rejected_identity_write = writes.front();
    play_match_on_cluster();
    end_match();
    stop_cluster();
    delete_all_keys();
  }

  void restart_stopped_nodes() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (SimulatedNode& node = cluster->get_node(index); !node.is_running()) {
        node.restart();
      }
    }
    cluster->run_for(20s);
  }

  StoreRequest rejected_identity_write;
};

TEST_F(DeniedResultTest, ResultIsServedWithoutADelayedIdentityWrite) {
  ASSERT_NO_FATAL_FAILURE(stop_cluster_and_delete_keys());
  restart_stopped_nodes();
  expect_complete_archive();
}

using DeniedResultKnownIssueTest = DeniedResultTest;

TEST_F(DeniedResultKnownIssueTest, ResultIsServedAfterADelayedIdentityWrite) {
  ASSERT_NO_FATAL_FAILURE(stop_cluster_and_delete_keys());
  get_store_data().execute(rejected_identity_write);
  restart_stopped_nodes();
  const StatusCode code = get_result_code();
  expect_known_failure([&] { EXPECT_NE(code, StatusCode::kNotFound); });

  // The reassignment in docs/journals.md recovers the result.
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    SimulatedNode& node = cluster->get_node(index);
    node.kill();
    ASSERT_TRUE(node.get_disk().remove_file("origins.two").is_ok());
    ASSERT_TRUE(node.get_disk().remove_file("origins.two.backup").is_ok());
  }
  restart_stopped_nodes();
  expect_complete_archive();
}

TEST_F(DeniedResultKnownIssueTest, ResultIsNotDeniedAfterARestoreWhileItsHoldersAreDown) {
  start_cluster({.cluster = {.node_count = 4}});
  cluster->run_for(5s);
  const MemoryStore backup = get_store_data();
  play_match_on_cluster();
  end_match();
  const int node_index = find_uninvolved_node(match);
  stop_cluster();
  get_store_data() = backup;
  cluster->get_node(node_index).restart();
  cluster->run_for(15s);
  const StatusCode code = get_result_code(node_index);
  expect_known_failure([&] { EXPECT_NE(code, StatusCode::kNotFound); });

  restart_stopped_nodes();
  expect_complete_archive();
}

}  // namespace
}  // namespace tickwire::test
