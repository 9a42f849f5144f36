#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

// Each tick costs 2 ms, which is a load of 0.12 on a worker that simulates it.
class PassiveStandbyTest : public ClusterTest {
 protected:
  void start_match() {
    start_cluster({.cluster = {.node_count = 5}, .extra_tick_cost = 2ms});
    match = create_match("m");
    cluster->run_for(3s);
    // The passive standby learns of this seat only from an update.
    player = &join_match({.match_id = "m", .player_id = "player"});
    player->set_input_source([this] { return draw_test_input(random); });
    cluster->run_for(3s);
  }

  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }
  MatchSummary read_summary() {
    return call<MatchStatus>(GetMatchRequest{"m"}, find_uninvolved_node(match)).summary;
  }

  void expect_play_within(Duration timeout) {
    const Client& client = player->get_client();
    const InputSequence sequence = client.get_acknowledged_sequence();
    EXPECT_TRUE(cluster->run_until(
        [&] { return client.get_acknowledged_sequence() > sequence + 5; }, timeout));
    EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
  }

  Random random{1};
  MatchSummary match;
  SimulatedClient* player = nullptr;
};

TEST_F(PassiveStandbyTest, OnlyTheSecondStandbyOfAHeavyGameStopsSimulating) {
  start_match();
  EXPECT_GT(get_node(match.standbys[0]).get_worker_stats().load, 0.11);
  EXPECT_LT(get_node(match.standbys[1]).get_worker_stats().load, 0.04);
  cluster->run_for(30s);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyRemoved), 0);
}

TEST_F(PassiveStandbyTest, SimulatesAgainAndLeadsOnceItIsTheFirstStandby) {
  start_match();
  get_node(match.standbys[0]).kill();
  cluster->run_for(2s);
  get_node(match.primary).kill();
  expect_play_within(250ms);
  EXPECT_EQ(read_summary().primary.id, match.standbys[1].id);
}

TEST_F(PassiveStandbyTest, LeadsDirectlyWhenItsLogIsTheShorter) {
  start_match();
  get_node(match.standbys[1]).set_conditions({.blocks_cluster_input = true});
  cluster->run_for(20ms);
  get_node(match.primary).kill();
  cluster->run_for(5ms);
  get_node(match.standbys[1]).set_conditions({});
  expect_play_within(300ms);
  EXPECT_EQ(read_summary().primary.id, match.standbys[1].id);
}

TEST_F(PassiveStandbyTest, IsNotTheSuccessorInAHandover) {
  start_match();
  get_node(match.primary).start_drain();
  cluster->run_for(500ms);
  EXPECT_EQ(read_summary().primary.id, match.standbys[0].id);
}

TEST_F(PassiveStandbyTest, DoesNotKeepReportingAJoinThatWaitedDuringItsLastSimulatedTick) {
  start_cluster({.cluster = {.node_count = 5}, .extra_tick_cost = 2ms});
  match = create_match("m");
  cluster->run_for(3s);
  const std::string token = call<IssuedToken>(IssueTokenRequest{"m", "player"}).token;
  get_node(match.primary).set_conditions({.blocks_client_input = true});
  players.emplace_back(*cluster, ClientOptions{.schema = game.schema}, token);
  cluster->run_for(150ms);
  get_node(match.standbys[1]).set_conditions({.blocks_cluster_input = true});
  cluster->run_for(70ms);  // The silence makes it simulate its backlog.
  get_node(match.standbys[1]).set_conditions({});
  get_node(match.primary).set_conditions({});
  cluster->run_for(1s);
  EXPECT_TRUE(players.back().get_client().has_view());
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

TEST_F(PassiveStandbyTest, ArchivesTheWholeMatch) {
  start_match();
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}).tick;
  cluster->run_for(1s);
  get_node(match.primary).wipe_disk();
  get_node(match.standbys[0]).wipe_disk();
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}, find_uninvolved_node(match)).last_tick,
            last_tick);
}

}  // namespace
}  // namespace tickwire::test
