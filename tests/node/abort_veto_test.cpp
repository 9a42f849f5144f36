// Replicas that are silent to one side of a partition, but reach the store.
#include "node/archive_fixture.h"
#include "replication/store/worker_suspicion.h"

namespace tickwire::test {
namespace {

class AbortVetoTest : public ArchiveTest {
 protected:
  void start_playing(int node_count) {
    start_cluster({.cluster = {.node_count = node_count}});
    match = create_match("m");
    player = &join_match({"m", "player"});
    cluster->run_for(1s);
  }

  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  // Two machines without a replica reach only each other and the store.
  void partition_minority() {
    const std::vector<ReplicaEndpoint> members = get_members(read_record());
    for (int index = 0, count = 0; count < 2; ++index) {
      if (std::ranges::none_of(members, [&](const ReplicaEndpoint& member) {
            return member.worker.node == SimulatedNode::make_name(index);
          })) {
        cluster->get_node(index).set_conditions({.is_partitioned_from_peers = true});
        ++count;
      }
    }
  }

  void clear_conditions() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({});
    }
  }

  void expect_match_to_play() {
    EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
    const std::size_t event_count = player->get_events().size();
    cluster->run_for(2s);
    EXPECT_GT(player->get_events().size(), event_count);
  }

  std::size_t count_suspicion_keys() {
    return get_store_data()
        .execute({.kind = StoreRequest::Kind::kList,
                  .key = std::string(kSuspicionKeyPrefix),
                  .range_end = std::string(kSuspicionKeyRangeEnd)})
        .entries.size();
  }

  SimulatedClient* player = nullptr;
};

TEST_F(AbortVetoTest, PartitionedMinorityAbortsNoHealthyMatch) {
  start_playing(7);
  partition_minority();
  cluster->run_for(1min);
  expect_match_to_play();
  EXPECT_EQ(read_record().term, 1U);
  clear_conditions();
  cluster->run_for(10s);
  EXPECT_EQ(count_suspicion_keys(), 0U);
}

TEST_F(AbortVetoTest, MatchWithoutALiveReplicaIsAbortedDuringAPartition) {
  start_playing(7);
  partition_minority();
  std::ranges::for_each(get_members(read_record()),
                        [&](const ReplicaEndpoint& member) { get_node(member).kill(); });
  EXPECT_TRUE(cluster->run_until([&] { return read_record().phase == MatchPhase::kAborted; }, 20s));
}

// The primary cannot remove the standby, which therefore hears of no new configuration.
TEST_F(AbortVetoTest, PartitionedStandbyAbortsNoMatchWhoseOtherStandbyReachesTheStore) {
  start_playing(3);
  get_node(match.primary).set_conditions({.blocks_store = true});
  get_node(match.standbys.at(1)).set_conditions({.is_partitioned_from_peers = true});
  cluster->run_for(40s);
  expect_match_to_play();
}

TEST_F(AbortVetoTest, MatchResumesAfterAllLinksBetweenItsReplicasHaveFailed) {
  start_playing(3);
  get_node(match.primary).set_conditions({.is_partitioned_from_peers = true});
  get_node(match.standbys.at(0)).set_conditions({.is_paused = true});
  cluster->run_for(30s);
  clear_conditions();
  cluster->run_for(2s);
  expect_match_to_play();
}

TEST_F(AbortVetoTest, WorkerVetoesWithoutItsOwnPeerSocket) {
  start_playing(5);
  for (const ReplicaEndpoint& member : get_members(read_record())) {
    get_node(member).set_conditions({.egress_kbit_s = 0.001});
  }
  cluster->run_for(30s);
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
}

TEST_F(AbortVetoTest, KeysOfDeadWorkersAreDeleted) {
  start_playing(5);
  std::ranges::for_each(get_members(read_record()),
                        [&](const ReplicaEndpoint& member) { get_node(member).kill(); });
  cluster->run_for(30s);
  ASSERT_EQ(count_suspicion_keys(), 3U);
  cluster->run_for(10min);
  EXPECT_EQ(count_suspicion_keys(), 0U);
}

}  // namespace
}  // namespace tickwire::test
