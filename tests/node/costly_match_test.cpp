// A match whose ticks are too costly for any worker does not lower the rate of other matches.
#include "node/capacity/capacity_policy.h"
#include "node/cluster_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

// Calls `handle_step` in each tick of the primary.
class ObservedGame : public TestGame {
 public:
  ObservedGame(const MatchInfo& info, std::function<void()> handle_step)
      : TestGame(info), handle_step_(std::move(handle_step)) {}

  void step(TickContext& context) override {
    TestGame::step(context);
    handle_step_();
  }

 private:
  std::function<void()> handle_step_;
};

// Three nodes with three matches each, and one player in each match.
class CostlyMatchTest : public ClusterTest {
 protected:
  static constexpr int kNodeCount = 3;
  static constexpr Duration kLightTickCost = 2500us;

  CostlyMatchTest() {
    game.create_match = [this, create_match = game.create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create_match(info);
      setup->game = std::make_unique<ObservedGame>(
          info, [this, match_id = info.match_id] { set_tick_costs(match_id); });
      setup->is_deterministic = false;
      return setup;
    };
    start_cluster({.cluster = {.node_count = kNodeCount}});
    for (int index = 0; index < 3 * kNodeCount; ++index) {
      const std::string match_id = std::to_string(index);
      create_match(match_id);
      join_match({match_id, "player"});
      cluster->run_for(500ms);
    }
  }

  // The simulator charges a node's `extra_tick_cost` right after the step.
  void set_tick_costs(const std::string& match_id) {
    const Duration cost = tick_costs.try_emplace(match_id, kLightTickCost).first->second;
    for (int index = 0; index < kNodeCount; ++index) {
      const bool exceeds_step_budget = match_id == costly_match_id || index == slow_node_index;
      cluster->get_node(index).set_conditions(
          {.extra_tick_cost = exceeds_step_budget ? 18ms : cost});
    }
  }

  std::vector<std::string> list_primaries(int node_index) {
    std::vector<std::string> match_ids;
    for (const MatchSummary& match : call<MatchPage>(ListMatchesRequest{}).matches) {
      if (match.phase == MatchPhase::kRunning &&
          match.primary.worker.node == SimulatedNode::make_name(node_index)) {
        match_ids.push_back(match.match_id);
      }
    }
    return match_ids;
  }

  // Ends the other matches whose primary is on node 0, and returns the remaining one.
  std::string isolate_match() {
    const std::vector<std::string> match_ids = list_primaries(0);
    for (std::size_t index = 1; index < match_ids.size(); ++index) {
      call<AppliedTick>(EndMatchRequest{match_ids[index]});
    }
    cluster->run_for(1s);
    return match_ids.at(0);
  }

  std::vector<std::uint64_t> count_views() {
    std::vector<std::uint64_t> counts;
    for (SimulatedClient& player : players) {
      counts.push_back(player.get_client().get_stats(cluster->get_time()).view_count);
    }
    return counts;
  }

  // Checks each second of `duration_s` for the players of `match_ids`.
  void expect_min_rate(const std::vector<std::string>& match_ids, int duration_s) {
    for (int second = 0; second < duration_s; ++second) {
      const std::vector<std::uint64_t> previous_counts = count_views();
      cluster->run_for(1s);
      const std::vector<std::uint64_t> counts = count_views();
      for (const std::string& match_id : match_ids) {
        const std::size_t index = std::stoul(match_id);
        EXPECT_GE(counts[index] - previous_counts[index], kMinSnapshotRate - 1)
            << "match " << match_id << ", second " << second;
      }
    }
  }

  std::vector<std::string> list_primaries_of_other_nodes() {
    std::vector<std::string> match_ids = list_primaries(1);
    std::ranges::copy(list_primaries(2), std::back_inserter(match_ids));
    return match_ids;
  }

  std::map<std::string, Duration> tick_costs;  // By match id.
  std::string costly_match_id;
  int slow_node_index = -1;
};

TEST_F(CostlyMatchTest, MatchThatIsAloneOnItsWorkerDoesNotMoveToOneWithPlayers) {
  const std::string match_id = isolate_match();
  const std::vector<std::string> light_match_ids = list_primaries_of_other_nodes();
  ASSERT_EQ(light_match_ids.size(), 6U);
  costly_match_id = match_id;
  expect_min_rate(light_match_ids, 25);
  EXPECT_THAT(list_primaries(0), testing::ElementsAre(costly_match_id));
}

TEST_F(CostlyMatchTest, OtherMatchesLeaveItsWorker) {
  const std::vector<std::string> first_match_ids = list_primaries(0);
  ASSERT_EQ(first_match_ids.size(), 3U);
  costly_match_id = first_match_ids[0];
  expect_min_rate(list_primaries_of_other_nodes(), 10);
  EXPECT_THAT(list_primaries(0), testing::ElementsAre(costly_match_id));
  expect_min_rate(list_primaries_of_other_nodes(), 20);
}

TEST_F(CostlyMatchTest, MatchWithoutPlayersDoesNotKeepTwoCostlyOnesOnOneWorker) {
  const std::vector<std::string> match_ids = list_primaries(0);
  ASSERT_EQ(match_ids.size(), 3U);
  for (const std::string& match_id : list_primaries_of_other_nodes()) {
    call<AppliedTick>(EndMatchRequest{match_id});
  }
  std::next(players.begin(), std::stoi(match_ids[2]))->get_client().disconnect();
  cluster->run_for(3s);
  tick_costs = {{match_ids[0], 10500us}, {match_ids[1], 10500us}};
  cluster->run_for(5s);
  expect_min_rate({match_ids[0], match_ids[1]}, 10);
}

TEST_F(CostlyMatchTest, WorkerWithASlowCpuHandsMatchesOverToWorkersWithPlayers) {
  slow_node_index = 0;
  cluster->run_for(10s);
  EXPECT_LE(list_primaries(0).size(), 1U);
}

TEST_F(CostlyMatchTest, WorkerTakesPrimariesAgainAfterItsCostlyMatchHasEnded) {
  costly_match_id = isolate_match();
  cluster->run_for(3s);
  call<AppliedTick>(EndMatchRequest{costly_match_id});
  cluster->run_for(15s);
  slow_node_index = 1;
  cluster->run_for(10s);
  EXPECT_THAT(list_primaries(0), testing::Not(testing::IsEmpty()));
}

using SlowCpuKnownIssueTest = CostlyMatchTest;

TEST_F(SlowCpuKnownIssueTest, OnlyMatchOfASlowWorkerMovesToAWorkerWithPlayers) {
  isolate_match();
  ASSERT_EQ(list_primaries(0).size(), 1U);
  slow_node_index = 0;
  cluster->run_for(10s);
  expect_known_failure([&] { EXPECT_THAT(list_primaries(0), testing::IsEmpty()); });
}

}  // namespace
}  // namespace tickwire::test
