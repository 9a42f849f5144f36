#include <gmock/gmock.h>

#include <cmath>
#include <map>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/report/report.h"
#include "scenario/simulation/simulation.h"

namespace tickwire {
namespace {

// Light bots take other paths, so all objects are relevant, which makes the traffic comparable.
constexpr std::string_view kScenario = R"(
warmup_s = 3
duration_s = 8
match = { player_count = 8, relevance = "all" }
world = { projectile_count = 200, bouncing_count = 50, steered_count = 30, size_m = 100 }
players = { frame_rate = 60 }
link = [{ rtt_ms = [40, 200] }]
fault = [{ at_s = 3, action = "kill", target = "primary" }]
)";

Report simulate_with_light_share(const std::string& share, std::uint64_t seed) {
  const Application application{.game = arena::make_game_definition(),
                                .create_bot = arena::create_bot};
  Scenario scenario = *parse_scenario(kScenario, "light.toml", application.game.parameters,
                                      std::vector{"players.light_share=" + share});
  scenario.seed = seed;
  const SimulationResult result = simulate_scenario(scenario, application);
  return build_report(scenario, RunMode::kSimulated, result.record, result.check_result);
}

void expect_same_checks(const Report& full, const Report& light) {
  EXPECT_EQ(light["passed"], true) << light["failures"];
  EXPECT_EQ(light["primary_change_count"], 1);
  EXPECT_EQ(light["empty_baseline_count"], full["empty_baseline_count"]);
  // Each bot decodes only its first second, but all its inputs and events are checked.
  EXPECT_EQ(full["unchecked"]["snapshots"], 0);
  EXPECT_NEAR(light["checked"]["snapshots"].get<double>(), 8 * 60, 40);
  EXPECT_GT(light["unchecked"]["snapshots"], 8 * 60 * 8);
  EXPECT_GT(light["checked"]["inputs"], 8 * 60 * 10);
  EXPECT_EQ(light["unchecked"]["inputs"], 0);
  EXPECT_EQ(light["unchecked"]["events"], 0);
}

// The bots play differently, so the downlink of a single seed differs by up to 9%.
TEST(LightBotsTest, CauseTheTrafficOfFullBotsThroughLossAndAFailover) {
  constexpr std::uint64_t kSeedCount = 6;
  std::map<std::string, double> mean_ratios;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    const Report full = simulate_with_light_share("0", seed);
    const Report light = simulate_with_light_share("1", seed);
    expect_same_checks(full, light);
    for (const char* key :
         {"downlink_kbit_s", "uplink_kbit_s", "snapshot_rate_hz", "view_lag_ms"}) {
      const double ratio = light[key]["mean"].get<double>() / full[key]["mean"].get<double>();
      EXPECT_NEAR(ratio, 1, std::string_view(key) == "downlink_kbit_s" ? 0.1 : 0.03) << key;
      mean_ratios[key] += ratio / kSeedCount;
    }
  }
  EXPECT_THAT(mean_ratios, testing::Each(testing::Pair(testing::_, testing::DoubleNear(1, 0.03))));
}

}  // namespace
}  // namespace tickwire
