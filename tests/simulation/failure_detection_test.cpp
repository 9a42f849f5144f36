// The gap of a takeover, and needless takeovers, on workers with a small world.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/report/report.h"
#include "scenario/simulation/simulation.h"

namespace tickwire {
namespace {

// Each of the five workers has one primary, whose snapshots take 12% of its time.
constexpr std::string_view kScenarioText = R"(
warmup_s = 6
duration_s = 3
cluster = { node_count = 5 }
simulation = { extra_snapshot_cost_us = 250 }
match = { count = 5, player_count = 8, start_spread_s = 1 }
world = { size_m = 64, projectile_count = 12, bouncing_count = 4, steered_count = 2 }
players = { frame_rate = 144 }
link = [{ rtt_ms = 40, loss_percent = 0, jitter_ms = 0 }]
fault = [{ at_s = 1, action = "pause", target = "primary" }]
)";

Report simulate(const std::vector<std::string>& overrides) {
  static const Application application{arena::make_game_definition(), arena::create_bot};
  const Result<Scenario> scenario =
      parse_scenario(kScenarioText, "detection.toml", application.game.parameters, overrides);
  check(scenario.is_ok(), "kScenarioText or an override is invalid");
  const SimulationResult result = simulate_scenario(*scenario, application);
  Report report = build_report(*scenario, RunMode::kSimulated, result.record, result.check_result);
  EXPECT_THAT(report.at("failures").get<std::vector<std::string>>(), testing::IsEmpty());
  return report;
}

int count_taken_over_matches(const Report& report) {
  return report.at("takeover_gap_ms").at("count").get<int>() / 8;
}

TEST(FailureDetectionTest, PlayResumesWithinTheMinimumTimeoutAndTwoTicks) {
  const Report report = simulate({});
  EXPECT_EQ(count_taken_over_matches(report), 1);
  EXPECT_LE(report.at("takeover_gap_ms").at("max").get<double>(), 74);
}

TEST(FailureDetectionTest, LossBetweenNodesCausesNoNeedlessTakeover) {
  const Report report = simulate({"cluster.link_rtt_ms=2", "cluster.link_loss_percent=1"});
  EXPECT_EQ(count_taken_over_matches(report), 1);
  EXPECT_LE(report.at("takeover_gap_ms").at("max").get<double>(), 100);
}

TEST(FailureDetectionTest, TakeoversThatSaturateTheSurvivorsCauseNoFurtherOnes) {
  const Report report = simulate({"simulation.extra_snapshot_cost_us=1100"});
  EXPECT_LT(report.at("snapshot_rate_hz").at("min").get<double>(), 55);
  EXPECT_EQ(count_taken_over_matches(report), 1);
}

TEST(FailureDetectionTest, MatchesLeaveAMachineThatStalls) {
  const Report report =
      simulate({"fault.action=cpu_steal", "fault.share=0.2", "fault.delay_ms=15"});
  EXPECT_EQ(report.at("primary_change_count"), 1);
  EXPECT_EQ(report.at("excluded_share"), 0);
}

TEST(FailureDetectionTest, LoadedWorkersHandNoMatchBackToAMachineThatStalls) {
  const Report report =
      simulate({"simulation.extra_snapshot_cost_us=700", "match.count=10", "duration_s=9",
                "fault.action=cpu_steal", "fault.share=0.2", "fault.delay_ms=15"});
  EXPECT_EQ(count_taken_over_matches(report), 2);
}

}  // namespace
}  // namespace tickwire
