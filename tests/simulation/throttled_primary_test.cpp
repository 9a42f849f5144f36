// The clients of a primary with a limited egress resume in 2 s, and then get 20 snapshots a second.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/simulation/random_scenario.h"
#include "scenario/simulation/simulation.h"

namespace tickwire {
namespace {

// The parameters are the number of standbys, and the limit in kbit/s. The limits range from less
// than the heartbeats need to most of the match's traffic.
class ThrottledPrimaryTest : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(ThrottledPrimaryTest, IsReplacedInTime) {
  const Application arena{arena::make_game_definition(), arena::create_bot};
  const auto [standby_count, egress_kbit_s] = GetParam();
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const Scenario scenario{.seed = seed,
                            .warmup_s = 1,
                            .duration_s = 4,
                            .cluster = {.node_count = 4, .standby_count = standby_count},
                            .match = {.player_count = 4},
                            .parameters = generate_scenario(1, arena.game.parameters).parameters,
                            .links = {{.options = {.loss_percent = 0}}},
                            .faults = {{.at_s = 0.5,
                                        .action = FaultAction::kSlowNetwork,
                                        .duration_s = 4,
                                        .egress_kbit_s = static_cast<double>(egress_kbit_s)}}};
    const DirectorRecord record = simulate_scenario(scenario, arena).record.director;
    EXPECT_THAT(record.failures, testing::IsEmpty()) << "seed " << seed;
    EXPECT_EQ(record.primary_change_count, 1U) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Limits, ThrottledPrimaryTest,
                         testing::Combine(testing::Values(1, 2),
                                          testing::Values(30, 70, 100, 150, 220)));

}  // namespace
}  // namespace tickwire
