// Failures after which play does not resume within 2 s, or that cost more than they should.
#include "node/cluster_fixture.h"
#include "node/diverging_game.h"
#include "support/known_failure.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

class FailoverKnownIssueTest : public ClusterTest {
 protected:
  void start_playing(int standby_count = 2,
                     const SimulatedClusterOptions& options = {.cluster = {.node_count = 5}}) {
    start_cluster(options);
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    spec.standby_count = standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    join_match({"m", "alice"});
    cluster->run_for(2s);
  }

  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  void set_all_conditions(const NodeConditions& conditions) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions(conditions);
    }
  }

  // Returns the number of nodes that have exited a second after a player's crashing command.
  int crash_game() {
    EXPECT_TRUE(players.back()
                    .get_client()
                    .submit_command(to_byte_span(kCrashCommand), cluster->get_time())
                    .is_ok());
    cluster->run_for(1s);
    int count = 0;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      count += cluster->get_node(index).is_running() ? 0 : 1;
    }
    return count;
  }

  // Call right after the last failure.
  bool wait_for_resume() {
    const Client& client = players.back().get_client();
    cluster->run_for(100ms);
    const Tick tick = client.get_view().get_tick();
    return cluster->run_until([&] { return client.get_view().get_tick() > tick; }, 1900ms);
  }

  void expect_known_late_resume() {
    const bool has_resumed = wait_for_resume();
    expect_known_failure([&] { EXPECT_TRUE(has_resumed); });
  }

  MatchSummary match;
};

using FailoverAfterGameCrashTest = FailoverKnownIssueTest;

TEST_F(FailoverAfterGameCrashTest, FaultOfOneMatchLeavesItsNodeRunning) {
  start_playing();
  EXPECT_EQ(crash_game(), 0);
  EXPECT_EQ(players.back().get_client().get_disconnect_reason(), DisconnectReason::kCrashedGame);
}

TEST_F(FailoverAfterGameCrashTest, CrashOfACutOffPrimaryCostsNoNode) {
  start_playing();
  get_node(match.primary).set_conditions({.blocks_cluster_output = true});
  EXPECT_EQ(crash_game(), 0);
  EXPECT_EQ(players.back().get_client().get_disconnect_reason(), DisconnectReason::kCrashedGame);
}

TEST_F(FailoverKnownIssueTest, PlayResumesIfThePrimaryFailsRightAfterADivergence) {
  game = make_test_game<DivergingGame>();
  start_playing();
  call<AppliedTick>(SendCommandRequest{"m", "diverge"});
  get_node(match.primary).kill();
  expect_known_late_resume();
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 2);
}

TEST_F(FailoverKnownIssueTest, PlayResumesIfAGameWithALargeSaveKeepsDiverging) {
  game = make_test_game<LargeSaveGame>();
  start_playing();
  for (int count = 0; count < 60; ++count) {
    call<AppliedTick>(SendCommandRequest{"m", "diverge"});
  }
  get_node(match.primary).kill();
  expect_known_late_resume();
  EXPECT_GT(count_events(NodeEventKind::kStandbyDiverged), 2);
}

TEST_F(FailoverKnownIssueTest, PlayResumesDespiteASlowRestore) {
  game.create_match = [create_setup = game.create_match](const MatchInfo& info) {
    Result<MatchSetup> setup = create_setup(info);
    setup->is_deterministic = false;
    return setup;
  };
  start_playing(2, {.cluster = {.node_count = 5}, .costs = {.game_restore = 2s}});
  get_node(match.primary).kill();
  expect_known_late_resume();
}

TEST_F(FailoverKnownIssueTest, PlayResumesIfThePrimaryFailsWhileItsNewStandbyLoads) {
  start_playing(/*standby_count=*/1);
  set_all_conditions({.extra_load_cost = 5s});
  get_node(match.standbys[0]).kill();
  cluster->run_for(1s);
  ASSERT_EQ(count_events(NodeEventKind::kStandbyRemoved), 1);
  get_node(match.primary).kill();
  expect_known_late_resume();
}

TEST_F(FailoverKnownIssueTest, PlayResumesAfterTheLossOfThePrimaryAndAStandby) {
  start_playing();
  get_node(match.primary).kill();
  get_node(match.standbys[0]).kill();
  expect_known_late_resume();
}

using FailoverWithoutStoreTest = FailoverKnownIssueTest;

TEST_F(FailoverWithoutStoreTest, PlayResumesIfThePrimaryFailsWhileTheRecordIsDeleted) {
  start_playing();
  cluster->get_store().get_data().delete_match("m");
  get_node(match.primary).kill();
  EXPECT_TRUE(wait_for_resume());
}

TEST_F(FailoverWithoutStoreTest, PlayResumesIfThePrimaryFailsDuringAStoreOutage) {
  start_playing();
  set_all_conditions({.blocks_store = true});
  get_node(match.primary).kill();
  EXPECT_TRUE(wait_for_resume());
}

TEST_F(FailoverWithoutStoreTest, PlayResumesIfThePrimaryFailsWhileTheStoreIsFull) {
  start_playing();
  cluster->get_store().get_data().set_full(true);
  get_node(match.primary).kill();
  EXPECT_TRUE(wait_for_resume());
}

}  // namespace
}  // namespace tickwire::test
