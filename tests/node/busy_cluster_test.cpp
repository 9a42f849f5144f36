// A busy cluster recovers from a short fault, and a late primary keeps the minimum snapshot rate.
#include <ranges>

#include "common/entropy.h"
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

using testing::Each;
using testing::Ge;

// Five times the costs of a small match on a node with one core, so that a fifth of the matches
// fill it. Most of a worker's time goes to the messages between replicas.
constexpr CpuCosts kSmallMatchCosts{.task = 15us,
                                    .match_tick = 75us,
                                    .snapshot_encode = 25us,
                                    .game_process_start = 10ms,
                                    .game_process_exit = 10ms,
                                    .datagram_receive = 10us,
                                    .peer_byte = 100ns,
                                    .send_batch = 30us};
// Four players stand for a full match.
constexpr CpuCosts kFullMatchCosts{.match_tick = 140us,
                                   .snapshot_encode = 320us,
                                   .game_process_start = 4ms,
                                   .game_process_exit = 4ms};

class BusyClusterTest : public ClusterTest {
 protected:
  void start_matches(int node_count, const CpuCosts& costs, int match_count,
                     std::size_t player_count) {
    start_cluster({.cluster = {.node_count = node_count}, .costs = costs});
    for (int index = 0; index < match_count; ++index) {
      MatchSpec spec = make_test_spec("match-" + std::to_string(index));
      spec.player_capacity = player_count;
      call<MatchStatus>(CreateMatchRequest{spec});
      for (std::size_t player = 0; player < player_count; ++player) {
        players.emplace_back(
            *cluster, ClientOptions{.schema = game.schema},
            call<IssuedToken>(IssueTokenRequest{spec.match_id, std::to_string(player)}).token);
      }
      cluster->run_for(40ms);
    }
    cluster->run_for(3s);
    ASSERT_THAT(count_views(1s), Each(Ge(58U)));
    events.clear();
  }

  void set_conditions_of_all_nodes(const NodeConditions& conditions) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions(conditions);
    }
  }

  void pause_first_node() {
    cluster->get_node(0).set_conditions({.is_paused = true});
    cluster->run_for(300ms);
    cluster->get_node(0).set_conditions({});
  }

  // For the four players of "match-0".
  void block_route_to_first_primary(bool blocks_uplink) {
    const Address primary =
        call<MatchStatus>(GetMatchRequest{"match-0"}).summary.primary.worker.client_address;
    for (SimulatedClient& player : players | std::views::take(4)) {
      player.block_route(primary, blocks_uplink);
    }
  }

  void restore_routes() {
    for (SimulatedClient& player : players) {
      player.block_route(std::nullopt);
    }
  }

  // Each node loses half of 1.5 s, in stalls with a mean of 60 ms.
  void stall_all_nodes() {
    Random random(1);
    std::vector<bool> pause_flags(static_cast<std::size_t>(cluster->get_node_count()));
    for (int step = 0; step < 300; ++step) {
      for (int index = 0; index < cluster->get_node_count(); ++index) {
        pause_flags[index] = pause_flags[index] != random.draw_bool(1.0 / 12);
        cluster->get_node(index).set_conditions({.is_paused = pause_flags[index]});
      }
      cluster->run_for(5ms);
    }
    set_conditions_of_all_nodes({});
  }

  // Returns the number of views that each player gets in the next `duration`.
  std::vector<std::uint64_t> count_views(Duration duration) {
    const auto list_totals = [&] {
      std::vector<std::uint64_t> totals;
      for (SimulatedClient& player : players) {
        totals.push_back(player.get_client().get_stats(cluster->get_time()).view_count);
      }
      return totals;
    };
    std::vector<std::uint64_t> counts = list_totals();
    cluster->run_for(duration);
    std::ranges::transform(list_totals(), counts, counts.begin(), std::minus());
    return counts;
  }
};

TEST_F(BusyClusterTest, SmallMatchesRecoverFromAShortPauseOfOneNode) {
  CpuCosts costs = kSmallMatchCosts;
  costs.game_process_start = costs.game_process_exit = 25ms;
  ASSERT_NO_FATAL_FAILURE(start_matches(4, costs, 76, 2));
  pause_first_node();
  cluster->run_for(9s);
  EXPECT_THAT(count_views(1s), Each(Ge(55U)));
  EXPECT_LE(count_events(NodeEventKind::kPrimaryChanged), 76);
  EXPECT_EQ(count_events(NodeEventKind::kScheduleReset), 0);
}

TEST_F(BusyClusterTest, RestartedNodeTakesSmallMatchesBack) {
  ASSERT_NO_FATAL_FAILURE(start_matches(4, kSmallMatchCosts, 76, 2));
  cluster->get_node(0).kill();
  cluster->run_for(1s);
  cluster->get_node(0).restart();
  cluster->run_for(4s);
  EXPECT_THAT(count_views(1s), Each(Ge(55U)));
}

TEST_F(BusyClusterTest, PausedNodeTakesFullMatchesBack) {
  ASSERT_NO_FATAL_FAILURE(start_matches(3, kFullMatchCosts, 24, 4));
  pause_first_node();
  cluster->run_for(4s);
  EXPECT_THAT(count_views(1s), Each(Ge(58U)));
}

TEST_F(BusyClusterTest, StallOfAllNodesMovesFewMatches) {
  ASSERT_NO_FATAL_FAILURE(start_matches(4, kSmallMatchCosts, 76, 2));
  stall_all_nodes();
  cluster->run_for(5s);
  EXPECT_THAT(count_views(1s), Each(Ge(55U)));
  EXPECT_LE(count_events(NodeEventKind::kPrimaryChanged), 76 / 2);
  EXPECT_EQ(count_events(NodeEventKind::kScheduleReset), 0);
}

TEST_F(BusyClusterTest, AllMatchesLeaveAWorkerAtOnceThatCannotSendToClients) {
  ASSERT_NO_FATAL_FAILURE(start_matches(3, {.match_tick = 10us}, 90, 1));
  cluster->get_node(0).set_conditions({.blocks_client_output = true});
  cluster->run_for(1500ms);
  EXPECT_THAT(count_views(200ms), Each(Ge(1U)));
}

TEST_F(BusyClusterTest, MatchWhoseClientsHearNoReplicaMovesOnce) {
  ASSERT_NO_FATAL_FAILURE(start_matches(3, {}, 6, 4));
  for (int outage = 0; outage < 4; ++outage) {
    for (const double downlink_kbit_s : {1.0, 10000.0}) {
      for (SimulatedClient& player : players | std::views::take(4)) {
        player.set_link({.rtt_ms = 20, .loss_percent = 0, .downlink_kbit_s = downlink_kbit_s});
      }
      cluster->run_for(3s);
    }
  }
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 1);
  EXPECT_THAT(count_views(1s), Each(Ge(20U)));
}

TEST_F(BusyClusterTest, MatchMovesEachTimeThatItsClientsLoseTheRouteToThePrimary) {
  ASSERT_NO_FATAL_FAILURE(start_matches(3, {}, 6, 4));
  for (const bool blocks_uplink : {true, true, false, false}) {
    block_route_to_first_primary(blocks_uplink);
    cluster->run_for(1200ms);
    EXPECT_THAT(count_views(1s), Each(Ge(55U)));
    restore_routes();
    cluster->run_for(3s);
  }
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 4);
}

TEST_F(BusyClusterTest, DistantClientsOnLossyLinksResumeAfterEachLostRoute) {
  ASSERT_NO_FATAL_FAILURE(start_matches(3, {}, 6, 4));
  for (SimulatedClient& player : players | std::views::take(4)) {
    player.set_link({.rtt_ms = 200, .loss_percent = 10});
  }
  for (const bool blocks_uplink : {true, true, false, false}) {
    cluster->run_for(3s);
    block_route_to_first_primary(blocks_uplink);
    cluster->run_for(2s);
    EXPECT_THAT(count_views(1s), Each(Ge(20U)));
    restore_routes();
  }
}

TEST_F(BusyClusterTest, DownlinkThatPassesOnlySomeRepliesOfStandbysMovesAMatchRarely) {
  ASSERT_NO_FATAL_FAILURE(start_matches(3, {}, 6, 2));
  for (int outage = 0; outage < 5; ++outage) {
    for (const auto& [downlink_kbit_s, duration] : {std::pair(4.0, 7s), {10000.0, 2s}}) {
      for (SimulatedClient& player : players | std::views::take(2)) {
        player.set_link(
            {.rtt_ms = 20, .loss_percent = 5, .downlink_kbit_s = downlink_kbit_s, .queue_ms = 300});
      }
      cluster->run_for(duration);
    }
  }
  EXPECT_LT(count_events(NodeEventKind::kPrimaryChanged), 5);
}

TEST_F(BusyClusterTest, PauseOfASlowWorkerAndItsStandbysStartsNoHandover) {
  ASSERT_NO_FATAL_FAILURE(start_matches(3, kFullMatchCosts, 12, 4));
  cluster->get_node(0).set_conditions({.is_paused = true});
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kTakeoverStarted) > 0; }, 1s));
  cluster->get_node(0).set_conditions({});
  cluster->run_for(100ms);
  ASSERT_TRUE(cluster->get_node(0).get_worker_stats().is_slow);
  ASSERT_GT(cluster->get_node(0).get_worker_stats().primary_count, 0U);
  set_conditions_of_all_nodes({.is_paused = true});
  cluster->run_for(70ms);
  cluster->get_node(0).set_conditions({});
  cluster->run_for(130ms);
  set_conditions_of_all_nodes({});
  cluster->run_for(1s);
  EXPECT_EQ(count_events(NodeEventKind::kHandoverStarted), 0);
}

TEST_F(BusyClusterTest, NodeThatKeepsStallingGetsNoStandbyBack) {
  // The first node has only standbys, so no takeover marks it.
  ASSERT_NO_FATAL_FAILURE(start_matches(4, {.snapshot_encode = 2600us}, 16, 1));
  for (int index = 0; index < 16; ++index) {
    const std::string match_id = "match-" + std::to_string(index);
    if (call<MatchStatus>(GetMatchRequest{match_id}).summary.primary.worker.node ==
        SimulatedNode::make_name(0)) {
      call<AppliedTick>(EndMatchRequest{match_id});
    }
  }
  cluster->run_for(2s);
  // The others search for a lighter worker. No new standby lasts long enough for a handover.
  for (int index = 1; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.extra_tick_cost = 1200us});
  }
  for (int stall = 0; stall < 14; ++stall) {
    if (stall == 8) {
      events.clear();
    }
    pause_first_node();
    cluster->run_for(600ms);
  }
  EXPECT_EQ(count_events(NodeEventKind::kStandbyRemoved), 0);
}

TEST_F(BusyClusterTest, SurvivorsUseTheirCpuTimeAndStartTicksOnTime) {
  ASSERT_NO_FATAL_FAILURE(start_matches(4, kFullMatchCosts, 36, 4));
  cluster->get_node(0).kill();
  cluster->run_for(200ms);
  std::vector<Duration> delays;
  cluster->set_observer(
      {.record_tick_start_delay = [&](Duration delay) { delays.push_back(delay); }});
  cluster->run_for(3s);
  EXPECT_THAT(count_views(1s), Each(Ge(40U)));
  for (int index = 1; index < cluster->get_node_count(); ++index) {
    EXPECT_GT(cluster->get_node(index).get_worker_stats().load, 0.9) << index;
  }
  cluster->set_observer({});
  std::ranges::sort(delays);
  EXPECT_LT(delays[delays.size() * 99 / 100], 6ms);
}

TEST_F(BusyClusterTest, PrimaryThatRunsHalfOfItsTicksSendsTheMinimumRate) {
  ASSERT_NO_FATAL_FAILURE(start_matches(3, {}, 1, 4));
  set_conditions_of_all_nodes({.extra_tick_cost = 30ms});
  cluster->run_for(1s);
  EXPECT_THAT(count_views(3s), Each(Ge(3 * 20U - 1)));
}

TEST_F(BusyClusterTest, WorkersThatFallBehindSendTheMinimumRate) {
  ASSERT_NO_FATAL_FAILURE(start_matches(3, kFullMatchCosts, 24, 4));
  set_conditions_of_all_nodes({.extra_tick_cost = 1600us});
  cluster->run_for(2s);
  EXPECT_THAT(count_views(3s), Each(Ge(3 * 20U - 1)));
}

class CountingRule final : public RelevanceRule {
 public:
  void select_objects(const World& /*world*/, PlayerIndex /*viewer*/,
                      ObjectMask& /*mask*/) const override {
    ++call_count;
  }

  mutable std::size_t call_count = 0;
};

TEST_F(BusyClusterTest, CustomRelevanceRuleRunsOnlyAtTheSnapshotRate) {
  const auto rule = std::make_shared<CountingRule>();
  game.create_match = [rule, create_setup = game.create_match](const MatchInfo& info) {
    Result<MatchSetup> setup = create_setup(info);
    setup->relevance = rule;
    return setup;
  };
  ASSERT_NO_FATAL_FAILURE(start_matches(3, {}, 1, 4));
  set_conditions_of_all_nodes({.extra_tick_cost = 15ms});
  cluster->run_for(4s);
  rule->call_count = 0;
  EXPECT_THAT(count_views(3s), Each(Ge(3 * 20U - 1)));
  EXPECT_LE(rule->call_count, 4 * 3 * 22U);
}

}  // namespace
}  // namespace tickwire::test
