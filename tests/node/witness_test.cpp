#include "node/voting/voter_id_range.h"
#include "node/voting/witness_placer.h"
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

using testing::Contains;
using testing::Not;
using testing::SizeIs;

class WitnessTest : public VotingTest {
 protected:
  std::set<std::string> list_voter_machines() {
    std::set<std::string> machines;
    for (const VoterEndpoint& voter : read_record().list_voters()) {
      machines.insert(voter.worker.machine);
    }
    return machines;
  }

  std::size_t count_journal_entries() {
    std::size_t count = 0;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      const FileSystem& disk = cluster->get_node(index).get_disk();
      const VoterEntries journal = VoterEntries::read_entries(disk, *list_segments(disk));
      for (const auto& [id, entry] : journal.get_entries()) {
        count += decode_voter_id_range(entry) ? 0 : 1;
      }
    }
    return count;
  }
};

TEST(RankNodesTest, RemovalOfAMachineKeepsTheOrderOfTheOthers) {
  NodeList::Nodes nodes;
  for (int index = 0; index < 20; ++index) {
    NodeRecord node;
    node.control_plane.node = fmt::format("node-{}", index);
    node.control_plane.machine = fmt::format("machine-{}", index);
    node.workers.push_back({node.control_plane});
    nodes.push_back(std::make_shared<const NodeRecord>(node));
  }
  NodeList::Nodes ranked_nodes = rank_nodes(NodeList(nodes), "m");
  EXPECT_NE(ranked_nodes, rank_nodes(NodeList(nodes), "other"));
  ranked_nodes.erase(ranked_nodes.begin() + 3);
  EXPECT_EQ(rank_nodes(NodeList(ranked_nodes), "m"), ranked_nodes);
}

TEST_F(WitnessTest, VotersAreOnDistinctMachines) {
  for (const auto& [machine_count, voter_count] :
       {std::pair{2, 2U}, {3, 3U}, {4, 3U}, {5, 5U}, {8, 5U}}) {
    start_match({.cluster = {.node_count = 2 * machine_count, .nodes_per_machine = 2}},
                /*standby_count=*/1);
    EXPECT_THAT(voters, SizeIs(voter_count)) << machine_count;
    EXPECT_THAT(list_voter_machines(), SizeIs(voter_count));
  }
}

TEST_F(WitnessTest, FailedWitnessIsReplaced) {
  start_match(/*node_count=*/6);
  get_node(voters.back()).kill();
  cluster->run_for(2s);
  EXPECT_THAT(list_voter_machines(),
              testing::AllOf(SizeIs(5), Not(Contains(voters.back().worker.machine))));
}

TEST_F(WitnessTest, DrainMovesAWitnessWithoutTheStore) {
  start_match(/*node_count=*/6);
  set_all_conditions({.blocks_store = true});
  SimulatedNode& node = get_node(voters.back());
  ASSERT_EQ(node.get_worker_stats().witness_count, 1U);
  node.start_drain();
  EXPECT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 10s));
  // Only five live voters tolerate the loss of both standbys.
  apply_to_nodes(match.standbys, &SimulatedNode::kill);
  call<AppliedTick>(SendCommandRequest{"m", "emit"}, get_node_index(match.primary));
}

TEST_F(WitnessTest, DrainKeepsTheVoteOfAMatchWithoutReplicas) {
  start_match(/*node_count=*/5);
  apply_to_nodes(get_replicas(), &SimulatedNode::kill);
  SimulatedNode& node = get_node(voters.back());
  node.start_drain();
  cluster->run_for(1min);
  ASSERT_TRUE(node.is_running());
  EXPECT_EQ(node.get_control_plane_stats().required_vote_count, 1U);
  apply_to_nodes(get_replicas(), &SimulatedNode::restart);
  EXPECT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 10s));
  EXPECT_EQ(read_phase(), MatchPhase::kAborted);
}

TEST_F(WitnessTest, WitnessOnlyNodeLetsEitherOfTwoZonesFail) {
  for (const std::size_t lost_index : {0U, 1U}) {
    SimulatedClusterOptions options{.cluster = {.node_count = 4, .zone_count = 2}};
    options.cluster.witness_node_count = 1;
    start_match(options, /*standby_count=*/1);
    EXPECT_EQ(cluster->get_node(4).get_worker_stats().witness_count, 1U);
    for (const VoterEndpoint& voter : voters) {
      if (voter.worker.zone == voters[lost_index].worker.zone) {
        get_node(voter).lose_power();
      }
    }
    cluster->run_for(1s);
    call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(voters[1 - lost_index]));
  }
}

TEST_F(WitnessTest, MatchInTwoZonesWaitsForTheZoneOfItsMajority) {
  start_match({.cluster = {.node_count = 4, .zone_count = 2}}, /*standby_count=*/1);
  ASSERT_EQ(voters.size(), 3U);
  std::vector<VoterEndpoint> majority = voters;
  std::erase_if(majority, [&](const VoterEndpoint& voter) {
    return voter.worker.zone != voters.back().worker.zone;
  });
  ASSERT_EQ(majority.size(), 2U);
  set_conditions(majority, {.is_paused = true});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 30s));
  set_all_conditions({});
  cluster->run_for(2s);
  call<AppliedTick>(EndMatchRequest{"m"});
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(WitnessTest, EntriesStayUntilTheStoreHasTheFinalRecord) {
  start_match(/*node_count=*/5);
  set_all_conditions({.blocks_store = true});
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1min);
  EXPECT_EQ(count_journal_entries(), 5U);
  set_all_conditions({});
  cluster->run_for(30s);
  EXPECT_EQ(count_journal_entries(), 0U);
}

TEST_F(WitnessTest, RestartedWitnessDeletesItsEntryOfAMatchThatHasEndedMeanwhile) {
  start_match(/*node_count=*/5);
  get_node(voters.back()).kill();
  call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(match.primary));
  cluster->run_for(30s);
  ASSERT_EQ(count_journal_entries(), 1U);
  get_node(voters.back()).restart();
  cluster->run_for(30s);
  EXPECT_EQ(count_journal_entries(), 0U);
  EXPECT_EQ(read_phase(), MatchPhase::kEnded);
  EXPECT_EQ(count_events(NodeEventKind::kMatchAborted), 0);
}

TEST_F(WitnessTest, EveryNodeOfALargeClusterFindsAMatchWithoutTheStore) {
  start_match(/*node_count=*/40);
  set_all_conditions({.blocks_store = true});
  get_node(match.primary).kill();
  cluster->run_for(1s);
  for (const MatchPhase phase : {MatchPhase::kRunning, MatchPhase::kEnded}) {
    if (phase == MatchPhase::kEnded) {
      call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(voters.back()));
    }
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (cluster->get_node(index).is_running()) {
        EXPECT_EQ(request_phase(index), phase) << index;
      }
    }
  }
}

}  // namespace
}  // namespace tickwire::test
