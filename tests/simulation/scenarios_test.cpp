// The fault and link scenarios of scenarios/ with their bounds, and a fixed range of the sweep.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/report.h"
#include "scenario/simulation/simulation.h"
#include "scenario/simulation/sweep.h"

namespace tickwire {
namespace {

#ifdef NDEBUG
constexpr bool kIsOptimized = true;
#else
constexpr bool kIsOptimized = false;  // The sanitizer presets.
#endif

const Application& get_arena() {
  static const Application application{arena::make_game_definition(), arena::create_bot};
  return application;
}

// Under a sanitizer the cluster, links and faults stay the same, with fewer players and objects.
void expect_scenario_to_pass(const std::string& name, bool checks_bounds) {
  std::vector<std::string> overrides;
  if (!kIsOptimized) {
    overrides = {"match.player_count=2", "world.projectile_count=12", "world.bouncing_count=4",
                 "world.steered_count=2"};
  }
  Result<Scenario> scenario =
      read_scenario_file(TICKWIRE_SOURCE_DIRECTORY "/scenarios/" + name + ".toml",
                         get_arena().game.parameters, overrides);
  ASSERT_TRUE(scenario.is_ok()) << scenario.get_status().get_message();
  if (!checks_bounds) {
    scenario->bounds.clear();
  }
  const SimulationResult result = simulate_scenario(*scenario, get_arena());
  const Report report =
      build_report(*scenario, RunMode::kSimulated, result.record, result.check_result);
  EXPECT_THAT(report.at("failures").get<std::vector<std::string>>(), testing::IsEmpty());
}

class LinkScenarioTest : public testing::TestWithParam<const char*> {};

// These bounds are on the tails and the sizes of full matches, so they need the optimized build.
TEST_P(LinkScenarioTest, PassesWithItsBounds) { expect_scenario_to_pass(GetParam(), kIsOptimized); }

INSTANTIATE_TEST_SUITE_P(Scenarios, LinkScenarioTest,
                         testing::Values("peak", "on_screen", "full_world", "hard_motion",
                                         "stale_baselines", "event_storm"),
                         [](const auto& test) { return std::string(test.param); });

class FaultScenarioTest : public testing::TestWithParam<const char*> {};

TEST_P(FaultScenarioTest, PassesWithItsBounds) { expect_scenario_to_pass(GetParam(), true); }

INSTANTIATE_TEST_SUITE_P(Scenarios, FaultScenarioTest,
                         testing::Values("failover", "standby_faults", "primary_and_etcd_leader",
                                         "gray_failures", "rolling_drain", "power_loss"),
                         [](const auto& test) { return std::string(test.param); });

TEST(QuickSweepTest, EverySeedKeepsThePromises) {
  const std::uint64_t seed_count = kIsOptimized ? 2000 : 50;
  const SweepSummary summary = run_sweep(
      get_arena(), {.seed_count = seed_count, .handle_failure = [](const SweepFailure& failure) {
                      ADD_FAILURE() << testing::PrintToString(failure.messages) << '\n'
                                    << format_scenario(failure.scenario);
                    }});
  EXPECT_EQ(summary.seed_count, seed_count);
  EXPECT_GT(summary.primary_change_count, seed_count / 2);
  EXPECT_GT(summary.checked.events, seed_count);
}

}  // namespace
}  // namespace tickwire
