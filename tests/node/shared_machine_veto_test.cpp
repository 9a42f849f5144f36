// The veto of a worker that shares its machine with a node that cannot reach the store.
#include "node/cluster_fixture.h"
#include "replication/store/worker_suspicion.h"

namespace tickwire::test {
namespace {

using SharedMachineVetoTest = ClusterTest;

TEST_F(SharedMachineVetoTest, WorkerVetoesInTimeIfAnotherNodeOfItsMachineLacksTheStore) {
  const ClusterSection layout{.node_count = 6, .nodes_per_machine = 2};
  start_cluster({.cluster = layout});
  const WorkerEndpoint primary = create_match("m").primary.worker;
  cluster->run_for(1s);
  for (int index = 0; index < layout.node_count; ++index) {
    if (SimulatedNode::make_name(index) == primary.node) {
      const int sibling_index = index % 2 == 0 ? index + 1 : index - 1;
      cluster->get_node(sibling_index).set_conditions({.blocks_store = true});
    }
  }
  MemoryStore& store = cluster->get_store().get_data();
  const std::string key = get_suspicion_key(primary.id);
  const auto is_vetoed = [&] { return store.execute({.key = key}).entries.empty(); };
  Duration max_veto_delay{};
  // A random delay selects the node that starts a round, so this takes many attempts.
  for (int attempt = 0; attempt < 100 && max_veto_delay <= kVetoTimeout; ++attempt) {
    store.execute({.kind = StoreRequest::Kind::kCompareAndSwap, .key = key, .value = "{}"});
    ASSERT_FALSE(is_vetoed());
    const TimePoint start_time = cluster->get_time();
    ASSERT_TRUE(cluster->run_until(is_vetoed, 1min));
    max_veto_delay = std::max(max_veto_delay, cluster->get_time() - start_time);
  }
  EXPECT_LE(max_veto_delay, kVetoTimeout);
}

}  // namespace
}  // namespace tickwire::test
