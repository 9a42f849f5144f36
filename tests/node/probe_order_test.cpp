#include "node/placement/probe_order.h"

#include <gmock/gmock.h>

#include "node/node_records.h"

namespace tickwire::test {
namespace {

class ProbeOrderTest : public testing::Test {
 protected:
  void add_nodes(int node_count, int worker_count) {
    constraints.build = "test";
    for (int index = 0; index < node_count; ++index) {
      records.push_back(make_node_record(index, worker_count));
    }
  }

  // Returns the `field` of each target.
  std::vector<std::string> list_targets(std::string WorkerEndpoint::* field) const {
    const NodeList nodes = make_node_list(records);
    std::vector<std::string> values;
    for (const ProbeTarget& target : order_probe_targets(nodes, constraints, /*seed=*/1)) {
      values.push_back(target.worker->*field);
    }
    return values;
  }

  std::vector<NodeRecord> records;
  PlacementConstraints constraints;
};

TEST_F(ProbeOrderTest, OnlyWorkerWithRoomAmongThousandsOfNodesIsFirst) {
  add_nodes(4000, 8);
  for (NodeRecord& record : records) {
    for (WorkerRecord& worker : record.workers) {
      worker.load = LoadLevel::kFull;
    }
  }
  records[1234].workers[5].load = LoadLevel::kHigh;
  const std::vector<std::string> nodes = list_targets(&WorkerEndpoint::node);
  ASSERT_EQ(nodes.size(), kMaxProbeCount);
  EXPECT_EQ(nodes.front(), "node-1234");
}

TEST_F(ProbeOrderTest, AllWorkersOfAFailedMachineAreLastAndIneligibleNodesAreOmitted) {
  add_nodes(6, 2);
  constraints.retained_workers = {records[0].workers[0].endpoint};
  records[1].is_witness_only = true;
  records[2].build = "other";
  constraints.failed_machines = {"machine-4"};
  constraints.excluded_nodes = {"node-5"};
  EXPECT_THAT(list_targets(&WorkerEndpoint::node),
              testing::ElementsAre("node-3", "node-3", "node-4", "node-4"));
}

TEST_F(ProbeOrderTest, UnusedZoneIsFirstButDoesNotFillTheSecondRound) {
  add_nodes(300, 4);
  constraints.retained_workers = {records[0].workers[0].endpoint, records[1].workers[0].endpoint};
  const std::vector<std::string> zones = list_targets(&WorkerEndpoint::zone);
  ASSERT_EQ(zones.size(), kMaxProbeCount);
  EXPECT_EQ(std::count(zones.begin(), zones.begin() + 8, "zone-2"), 8);
  EXPECT_LT(std::count(zones.begin(), zones.begin() + 32, "zone-2"), 32);
}

TEST_F(ProbeOrderTest, SearchForAnUnusedZoneHasNoTargetWhileThatZoneDrains) {
  add_nodes(5, 2);
  constraints.retained_workers = {records[0].workers[0].endpoint, records[1].workers[0].endpoint};
  constraints.requires_better_zone = true;
  EXPECT_THAT(list_targets(&WorkerEndpoint::node), testing::ElementsAre("node-2", "node-2"));
  records[2].state = MembershipState::kDraining;
  EXPECT_THAT(list_targets(&WorkerEndpoint::node), testing::IsEmpty());
}

}  // namespace
}  // namespace tickwire::test
