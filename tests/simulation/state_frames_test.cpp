// Scenarios of games that are not deterministic, checked against a replay of their journals.
#include <gmock/gmock.h>

#include "scenario/simulation/simulation.h"
#include "support/test_game.h"

namespace tickwire {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

SimulationResult simulate_failovers(const ClusterSection& cluster,
                                    const SimulationSection& simulation) {
  const Scenario scenario{.warmup_s = 2,
                          .duration_s = 7,
                          .cluster = cluster,
                          .simulation = simulation,
                          .match = {.player_count = 2},
                          .faults = {{.at_s = 0, .duration_s = 1, .repeat_every_s = 3}}};
  return simulate_scenario(scenario, {test::make_test_game(), test::create_test_bot});
}

TEST(StateFrameScenarioTest, LargePrivateStateCrossesLossyLinksBetweenNodes) {
  for (const auto& [rtt_ms, loss_percent, jitter_ms] : {std::array{2.0, 2.0, 1.0}, {30, 15, 20}}) {
    const SimulationResult result =
        simulate_failovers({.link_rtt_ms = rtt_ms, .link_loss_percent = loss_percent},
                           {.link_jitter_ms = jitter_ms,
                            .game_variant = GameVariant::kNondeterministic,
                            .private_state_kib = 64});
    EXPECT_THAT(result.record.director.failures, IsEmpty()) << rtt_ms;
    EXPECT_THAT(result.check_result.failures, IsEmpty()) << rtt_ms;
    EXPECT_EQ(result.record.director.primary_change_count, 3U) << rtt_ms;
    EXPECT_GT(result.check_result.checked.inputs, 800U) << rtt_ms;
  }
}

TEST(StateFrameScenarioTest, MatchAboveTheLimitOfSavedBytesIsRefusedWithTheLimit) {
  const SimulationResult result = simulate_failovers(
      {}, {.game_variant = GameVariant::kNondeterministic, .private_state_kib = 1024});
  EXPECT_THAT(result.record.director.failures,
              testing::Contains(HasSubstr("the limit is 1048576 unless the game sets")));
}

}  // namespace
}  // namespace tickwire
