// Drains of a match's nodes while its primary has lost only its link to the store.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class PrimaryWithoutStoreTest : public ClusterTest {
 protected:
  void start_playing(int node_count, int standby_count) {
    start_cluster({.cluster = {.node_count = node_count}});
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    join_match({"m", "alice"});
    cluster->run_for(2s);
    get_node(match.primary).set_conditions({.blocks_store = true});
  }

  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  // Runs for `duration`, and fails the test if the player's view stops for 2 s.
  void expect_play(Duration duration) {
    const Client& client = players.back().get_client();
    for (const TimePoint end_time = cluster->get_time() + duration;
         cluster->get_time() < end_time;) {
      const Tick tick = client.get_view().get_tick();
      ASSERT_TRUE(cluster->run_until([&] { return client.get_view().get_tick() > tick; }, 2s));
    }
  }

  void expect_drains_to_finish(const std::vector<ReplicaEndpoint>& replicas) {
    for (const ReplicaEndpoint& replica : replicas) {
      get_node(replica).start_drain();
    }
    expect_play(25s);
    // A node that has moved its replicas still needs the store for its outbox.
    if (SimulatedNode& node = get_node(match.primary);
        replicas.front() == match.primary && node.is_running()) {
      EXPECT_EQ(node.get_worker_stats().primary_count + node.get_worker_stats().standby_count, 0U);
      node.set_conditions({});
      expect_play(10s);
    }
    for (const ReplicaEndpoint& replica : replicas) {
      EXPECT_FALSE(get_node(replica).is_running()) << replica.worker.node;
    }
  }

  MatchSummary match;
};

TEST_F(PrimaryWithoutStoreTest, DrainOfThePrimaryFinishes) {
  start_playing(/*node_count=*/4, /*standby_count=*/2);
  expect_drains_to_finish({match.primary});
}

TEST_F(PrimaryWithoutStoreTest, DrainOfOneStandbyFinishes) {
  start_playing(/*node_count=*/3, /*standby_count=*/2);
  expect_drains_to_finish({match.standbys[0]});
}

TEST_F(PrimaryWithoutStoreTest, DrainsOfBothStandbysFinish) {
  start_playing(/*node_count=*/4, /*standby_count=*/2);
  expect_drains_to_finish(match.standbys);
}

TEST_F(PrimaryWithoutStoreTest, DrainOfTheOnlyStandbyFinishes) {
  start_playing(/*node_count=*/3, /*standby_count=*/1);
  expect_drains_to_finish(match.standbys);
}

TEST_F(PrimaryWithoutStoreTest, DrainOfAPrimaryWithOneStandbyFinishes) {
  start_playing(/*node_count=*/3, /*standby_count=*/1);
  expect_drains_to_finish({match.primary});
}

// The candidate's spare can only be on the worker of the primary.
TEST_F(PrimaryWithoutStoreTest, PlayContinuesIfThePrimaryOfTwoMachinesIsLeaving) {
  for (const bool is_disk_full : {false, true}) {
    players.clear();
    start_playing(/*node_count=*/2, /*standby_count=*/1);
    if (is_disk_full) {
      get_node(match.primary).set_conditions({.blocks_store = true, .is_disk_full = true});
    } else {
      get_node(match.primary).start_drain();
    }
    expect_play(15s);
  }
}

TEST_F(PrimaryWithoutStoreTest, StandbyWithoutAReplacementDoesNotTakeOver) {
  start_playing(/*node_count=*/2, /*standby_count=*/1);
  get_node(match.standbys[0]).start_drain();
  expect_play(15s);
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
}

TEST_F(PrimaryWithoutStoreTest, DrainDuringAnOutageOfTheStoreStopsNoPlay) {
  start_playing(/*node_count=*/4, /*standby_count=*/2);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.blocks_store = true});
  }
  get_node(match.primary).start_drain();
  expect_play(15s);
  EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({});
  }
  expect_play(10s);
  EXPECT_FALSE(get_node(match.primary).is_running());
}

TEST_F(PrimaryWithoutStoreTest, DrainOfTheOnlyNodeWithTheStoreCausesNoTakeover) {
  for (const int standby_count : {1, 2}) {
    players.clear();
    events.clear();
    start_playing(/*node_count=*/3, standby_count);
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions(
          {.blocks_store = SimulatedNode::make_name(index) != match.standbys[0].worker.node});
    }
    get_node(match.standbys[0]).start_drain();
    expect_play(25s);
    EXPECT_EQ(count_events(NodeEventKind::kTakeoverStarted), 0);
  }
}

TEST_F(PrimaryWithoutStoreTest, EndOfAnOutageDuringADrainCausesNoTakeover) {
  for (Duration outage = 2500ms; outage < 12s; outage += 900ms) {
    players.clear();
    events.clear();
    start_playing(/*node_count=*/4, /*standby_count=*/2);
    get_node(match.standbys[0]).start_drain();
    for (const bool blocks_store : {true, false}) {
      for (int index = 0; index < cluster->get_node_count(); ++index) {
        cluster->get_node(index).set_conditions({.blocks_store = blocks_store});
      }
      expect_play(blocks_store ? outage : 10s);
    }
    EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 0) << to_seconds(outage);
    EXPECT_FALSE(get_node(match.standbys[0]).is_running());
  }
}

TEST_F(PrimaryWithoutStoreTest, DrainFinishesIfAStandbyLacksTheStoreToo) {
  start_playing(/*node_count=*/4, /*standby_count=*/2);
  get_node(match.standbys[1]).set_conditions({.blocks_store = true});
  get_node(match.standbys[0]).start_drain();
  expect_play(25s);
  EXPECT_FALSE(get_node(match.standbys[0]).is_running());
}

TEST_F(PrimaryWithoutStoreTest, DrainFinishesIfAStandbyHasFailed) {
  start_playing(/*node_count=*/5, /*standby_count=*/2);
  get_node(match.standbys[1]).kill();
  get_node(match.standbys[0]).start_drain();
  expect_play(25s);
  EXPECT_FALSE(get_node(match.standbys[0]).is_running());
}

}  // namespace
}  // namespace tickwire::test
