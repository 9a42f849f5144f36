// Whole workers with each kind of frame. The game checks itself; see SelfCheckingGame.
#include "node/cluster_fixture.h"
#include "scenario/simulation/self_checking_game.h"

namespace tickwire::test {
namespace {

using enum NodeEventKind;

// The load of a worker that simulates a tick of 2 ms is 0.12.
constexpr Duration kHeavyTickCost = 2ms;

class StateFramesTest : public ClusterTest {
 protected:
  ~StateFramesTest() override {
    players.clear();
    cluster.reset();
    EXPECT_THAT(wrapper->get_failures(), testing::IsEmpty());
  }

  void start_match(const SimulatedClusterOptions& options, int standby_count = 2) {
    game = wrapper.emplace(plain_game, options.simulation).get_node_definition();
    start_cluster(options);
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    player = &join_match({.match_id = "m", .player_id = "player"});
    player->set_input_source([this] { return draw_test_input(random); });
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

  void read_summary(int node_index = 0) {
    match = call<MatchStatus>(GetMatchRequest{"m"}, node_index).summary;
  }

  [[nodiscard]] bool wait_for_play(Duration timeout) {
    const Client& client = player->get_client();
    const InputSequence sequence = client.get_acknowledged_sequence();
    return cluster->run_until([&] { return client.get_acknowledged_sequence() > sequence + 5; },
                              timeout);
  }

  [[nodiscard]] std::size_t count_simulating_nodes() {
    std::size_t count = 0;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      const SimulatedNode& node = cluster->get_node(index);
      count += node.is_running() && node.get_worker_stats().load > 0.08 ? 1 : 0;
    }
    return count;
  }

  const GameDefinition plain_game = make_test_game();
  std::optional<SelfCheckingGame> wrapper;
  Random random{1};
  MatchSummary match;
  SimulatedClient* player = nullptr;
};

TEST_F(StateFramesTest, NondeterministicGameWithALargeStateSurvivesKillsAndDrains) {
  start_match(
      {.cluster = {.node_count = 4, .link_rtt_ms = 2},
       .simulation = {.game_variant = GameVariant::kNondeterministic, .private_state_kib = 64}});
  for (int round = 1; round <= 8; ++round) {
    SimulatedNode& primary = get_node(match.primary);
    round % 2 == 0 ? primary.start_drain() : primary.kill();
    EXPECT_TRUE(wait_for_play(250ms)) << round;
    cluster->run_for(3s);
    primary.kill();
    primary.restart();
    cluster->run_for(500ms);
    read_summary();
    ASSERT_EQ(count_events(kPrimaryChanged), round);
  }
  EXPECT_EQ(count_events(kStandbyDiverged), 0);
}

TEST_F(StateFramesTest, HeavyDeterministicGameIsSimulatedOnce) {
  start_match({.simulation = {.game_variant = GameVariant::kSelfChecking},
               .extra_tick_cost = kHeavyTickCost});
  cluster->run_for(3s);
  EXPECT_EQ(count_simulating_nodes(), 1U);
  get_node(match.primary).kill();
  EXPECT_TRUE(wait_for_play(250ms));
}

TEST_F(StateFramesTest, HeavyGameResumesAfterTheLossOfAStandbyAndThenThePrimary) {
  start_match({.cluster = {.node_count = 5}, .extra_tick_cost = 2ms});
  get_node(match.standbys[0]).kill();
  cluster->run_for(2s);
  get_node(match.primary).kill();
  EXPECT_TRUE(wait_for_play(250ms));
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
}

TEST_F(StateFramesTest, StandbyOfAHeavyGameLeadsWithTheShorterLog) {
  start_match({.cluster = {.node_count = 5}, .extra_tick_cost = 2ms});
  SimulatedNode& standby = get_node(match.standbys[1]);
  standby.set_conditions({.blocks_cluster_input = true});
  cluster->run_for(20ms);
  get_node(match.primary).kill();
  cluster->run_for(5ms);
  standby.set_conditions({});
  EXPECT_TRUE(wait_for_play(300ms));
  EXPECT_EQ(standby.get_worker_stats().primary_count, 1U);
  EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
}

TEST_F(StateFramesTest, StandbysStayAbleToLeadWhileAGameThatBecameHeavyLoadsAgain) {
  start_match({.simulation = {.game_variant = GameVariant::kSelfChecking}});
  set_all_conditions({.extra_tick_cost = kHeavyTickCost, .extra_load_cost = 5s});
  cluster->run_for(4s);
  EXPECT_EQ(count_simulating_nodes(), 3U);
  get_node(match.primary).kill();
  EXPECT_TRUE(wait_for_play(250ms));
  cluster->run_for(8s);
  EXPECT_EQ(count_simulating_nodes(), 1U);
  EXPECT_EQ(count_events(kStandbyDiverged), 0);
}

TEST_F(StateFramesTest, FormerPrimaryLeadsAgainOnlyWithANewInstance) {
  start_match({.cluster = {.node_count = 3},
               .simulation = {.game_variant = GameVariant::kNondeterministic}},
              /*standby_count=*/1);
  const ReplicaEndpoint first_primary = match.primary;
  SimulatedNode& former = get_node(first_primary);
  former.set_conditions({.blocks_client_output = true, .extra_load_cost = 1s});
  ASSERT_TRUE(cluster->run_until([&] { return count_events(kPrimaryChanged) == 1; }, 3s));
  cluster->run_for(100ms);
  former.set_conditions({});
  get_node(match.standbys.at(0)).kill();
  // It has kept a reserve instance, so it does not wait for a load.
  EXPECT_TRUE(wait_for_play(400ms));
  EXPECT_EQ(count_events(kPrimaryChanged), 2);
  read_summary(find_uninvolved_node(match));
  EXPECT_EQ(match.primary.id, first_primary.id);
}

TEST_F(StateFramesTest, TakeoverAvoidsAFormerPrimaryThatIsLoadingAndHasTheShorterLog) {
  start_match({.simulation = {.game_variant = GameVariant::kNondeterministic}});
  SimulatedNode& former = get_node(match.primary);
  former.set_conditions({.blocks_client_output = true, .extra_load_cost = 10s});
  ASSERT_TRUE(cluster->run_until([&] { return count_events(kPrimaryChanged) == 1; }, 3s));
  cluster->run_for(100ms);
  former.set_conditions({});
  cluster->run_for(1s);
  read_summary();
  former.set_conditions({.blocks_cluster_input = true});
  cluster->run_for(20ms);
  get_node(match.primary).kill();
  cluster->run_for(5ms);
  former.set_conditions({});
  EXPECT_TRUE(wait_for_play(250ms));
}

// Two machines have no room for a replacement.
TEST_F(StateFramesTest, DivergedStandbyRecoversWithoutASeedAndTakesOver) {
  start_match(
      {.cluster = {.node_count = 2}, .simulation = {.game_variant = GameVariant::kMisdeclared}},
      /*standby_count=*/1);
  cluster->run_for(20s);
  EXPECT_EQ(count_events(kStandbyDiverged), 1);
  EXPECT_EQ(count_events(kStandbySeeded), 1);
  SimulatedNode& primary = get_node(match.primary);
  primary.kill();
  primary.restart();
  EXPECT_TRUE(wait_for_play(2s));
  cluster->run_for(20s);
  EXPECT_EQ(count_events(kStandbyDiverged), 1);
}

TEST_F(StateFramesTest, StandbyArchivesTheWholeMatch) {
  start_match({.simulation = {.game_variant = GameVariant::kNondeterministic}});
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}).tick;
  cluster->run_for(1s);
  get_node(match.primary).wipe_disk();
  get_node(match.standbys[0]).wipe_disk();
  const auto result = call<MatchResult>(GetResultRequest{"m"}, find_uninvolved_node(match));
  EXPECT_EQ(result.last_tick, last_tick);
  EXPECT_THAT(result.result, testing::StartsWith("joins=1 "));
}

}  // namespace
}  // namespace tickwire::test
