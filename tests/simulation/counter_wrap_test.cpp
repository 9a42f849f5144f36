// Sessions that really are old enough for their 16-bit counters to wrap.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/simulation/random_scenario.h"
#include "scenario/simulation/simulation.h"
#include "transport/admission.h"

namespace tickwire {
namespace {

TEST(CounterWrapTest, HandoversAtTheInputWrapLoseNothing) {
  const Application arena{arena::make_game_definition(), arena::create_bot};
  const Scenario scenario{
      .warmup_s = 65'536.0 / kMaxTickRate - 0.5,
      .duration_s = 3,
      .match = {.player_count = 2, .tick_rate = kMaxTickRate},
      .parameters = generate_scenario(1, arena.game.parameters).parameters,
      .links = {{.rtt_low_ms = 100, .rtt_high_ms = 200, .options = {.loss_percent = 2}}},
      .faults = {
          {.at_s = 0.3, .action = FaultAction::kDrain, .duration_s = 0.1, .repeat_every_s = 0.3},
          {.at_s = 0, .action = FaultAction::kEventStorm, .repeat_every_s = 0.02, .count = 5}}};
  const SimulationResult result = simulate_scenario(scenario, arena);
  EXPECT_GT(result.check_result.checked.inputs, 2U * 65'536);
  EXPECT_THAT(result.check_result.failures, testing::IsEmpty());
}

}  // namespace
}  // namespace tickwire
