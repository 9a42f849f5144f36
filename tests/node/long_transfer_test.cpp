// Drains over a path with a round trip of 200 ms, on which one transfer outlasts several timeouts.
#include "node/archive/evacuation_progress.h"
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class LongTransferTest : public ResultTest {
 protected:
  static constexpr PathOptions kLongPath{.delay = 100ms};
  // Outlasts the timeout of a chunk, so the target abandons its transfer.
  static constexpr Duration kInterruptionTime = 2500ms;

  // Each storm adds about 60 kB to the result.
  void create_result(int storm_count, int node_count = 5) {
    play_match({.cluster = {.node_count = node_count}});
    for (int storm = 0; storm < storm_count; ++storm) {
      call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(2500)});
      cluster->run_for(100ms);
    }
    end_match();
  }

  void start_drain(SimulatedNode& node) {
    node.start_drain();
    draining_nodes.push_back(&node);
  }

  void start_drain_of_only_holder() {
    for (const ReplicaEndpoint& standby : match.standbys) {
      get_node(standby).kill();
    }
    cluster->set_peer_path(kLongPath);
    start_drain(get_node(match.primary));
  }

  void interrupt_transfer() {
    cluster->set_peer_path({.loss_share = 1});
    cluster->run_for(kInterruptionTime);
    cluster->set_peer_path(kLongPath);
  }

  void expect_drains_to_succeed() {
    for (SimulatedNode* node : draining_nodes) {
      ASSERT_TRUE(cluster->run_until([&] { return !node->is_running(); }, 10min));
    }
    cluster->run_for(1ms);
    EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
    EXPECT_THAT(find_holders(), testing::SizeIs(2));
  }

  std::vector<SimulatedNode*> draining_nodes;
};

TEST_F(LongTransferTest, DrainWaitsForATransferThatHasRestarted) {
  create_result(/*storm_count=*/50);
  start_drain_of_only_holder();
  cluster->run_for(EvacuationProgress::kTimeout + 5s);
  ASSERT_THAT(find_holders(), testing::SizeIs(1));
  interrupt_transfer();
  expect_drains_to_succeed();
}

TEST_F(LongTransferTest, DrainEndsIfItsTransfersKeepRestarting) {
  create_result(/*storm_count=*/50);
  start_drain_of_only_holder();
  for (int count = 0; count < 20 && get_node(match.primary).is_running(); ++count) {
    cluster->run_for(5s);
    interrupt_transfer();
  }
  EXPECT_EQ(std::ranges::count(events, describe_remaining_copies(1), &NodeEvent::detail), 1);
}

// The first holder's transfer fails, and the only target then fetches the second holder's copy.
TEST_F(LongTransferTest, DrainWaitsForABusyTargetThatHasFailedATransfer) {
  create_result(/*storm_count=*/50, /*node_count=*/4);
  const std::vector<SimulatedNode*> holders = find_holders();
  cluster->set_peer_path(kLongPath);
  holders.at(1)->set_conditions({.peer_delay = 100ms});  // Its fetch request arrives second.
  start_drain(*holders.at(0));
  start_drain(*holders.at(1));
  cluster->run_for(4s);
  holders.at(0)->set_conditions({.is_partitioned_from_peers = true});
  cluster->run_for(kInterruptionTime);
  holders.at(0)->set_conditions({});
  expect_drains_to_succeed();
}

// One transfer takes about three times kCopyFetchTimeout.
TEST_F(LongTransferTest, DrainsOfAllHoldersSucceedWithTenPercentLoss) {
  create_result(/*storm_count=*/90);
  cluster->set_peer_path({.delay = kLongPath.delay, .loss_share = 0.1});
  for (SimulatedNode* holder : find_holders()) {
    start_drain(*holder);
  }
  expect_drains_to_succeed();
}

}  // namespace
}  // namespace tickwire::test
