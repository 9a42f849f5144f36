// The fault and link scenarios of scenarios/ with their bounds, and a fixed range of the sweep.
#include <gmock/gmock.h>

#include <cmath>
#include <filesystem>
#include <map>

#include "arena/bot.h"
#include "arena/game.h"
#include "runtime/system/system.h"
#include "scenario/report/report.h"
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
Result<Scenario> read_scenario(const std::string& name) {
  std::vector<std::string> overrides;
  if (!kIsOptimized) {
    overrides = {"match.player_count=2", "world.projectile_count=12", "world.bouncing_count=4",
                 "world.steered_count=2"};
  }
  Result<Scenario> scenario =
      read_scenario_file(TICKWIRE_SOURCE_DIRECTORY "/scenarios/" + name + ".toml",
                         get_arena().game.parameters, overrides);
  if (!kIsOptimized && scenario.is_ok()) {
    std::erase_if(scenario->bounds,
                  [](const Bound& bound) { return bound.key.ends_with("_object_count.mean"); });
  }
  return scenario;
}

void expect_scenario_to_pass(Result<Scenario> scenario, bool checks_bounds) {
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
TEST_P(LinkScenarioTest, PassesWithItsBounds) {
  expect_scenario_to_pass(read_scenario(GetParam()), kIsOptimized);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, LinkScenarioTest,
                         testing::Values("peak", "on_screen", "full_world", "hard_motion",
                                         "stale_baselines", "event_storm", "near_capacity",
                                         "byte_cap"),
                         [](const auto& test) { return std::string(test.param); });

// Returns `duration_ms` of a link whose rate changes every 200 ms, between about 300 and
// 4,000 kbit/s, and that stalls for up to 700 ms about every 4 s.
std::shared_ptr<const LinkTrace> generate_cellular_trace(std::uint32_t duration_ms) {
  Random random(1);
  auto trace = std::make_shared<LinkTrace>();
  double log_interval_ms = 2.3;
  for (double time_ms = 0; time_ms < duration_ms;) {
    log_interval_ms = std::clamp(log_interval_ms + random.draw_real(-0.6, 0.6), 1.1, 3.7);
    time_ms += random.draw_bool(0.05) ? random.draw_real(100, 700) : 0;
    for (const double end_ms = time_ms + 200; time_ms < end_ms;) {
      time_ms += random.draw_real(0, 2) * std::exp(log_interval_ms);
      trace->push_back(static_cast<std::uint32_t>(time_ms));
    }
  }
  return trace;
}

TEST(CellularScenarioTest, ViewLagStaysNearTheFloor) {
  Result<Scenario> scenario = read_scenario("on_screen");
  ASSERT_TRUE(scenario.is_ok());
  scenario->match.count = 1;
  LinkSection& link = scenario->links.front();
  link.rtt_low_ms = 50;
  link.rtt_high_ms = 120;
  link.options.loss_model = LossModel::kTrace;
  link.options.trace = generate_cellular_trace(20'000);
  link.options.queue_ms = 500;
  scenario->bounds = {{.key = "view_lag_ms.p50", .max = 50},
                      {.key = "view_lag_excess_ms.p99", .max = 150}};
  expect_scenario_to_pass(std::move(scenario), kIsOptimized);
}

TEST(LowRateLinkScenarioTest, NewPrimaryDoesNotFloodTheLink) {
  Result<Scenario> scenario = read_scenario("failover");
  ASSERT_TRUE(scenario.is_ok());
  scenario->match.count = 1;
  scenario->links.front().options.downlink_kbit_s = 400;
  scenario->bounds = {{.key = "primary_change_count", .min = 1},
                      {.key = "failover_gap_ms.p99", .max = 2000}};
  expect_scenario_to_pass(std::move(scenario), true);
}

TEST(LowRateLinkScenarioTest, SlowJoinsCauseNoHandover) {
  Result<Scenario> scenario = read_scenario("peak");
  ASSERT_TRUE(scenario.is_ok());
  scenario->match.count = 1;
  scenario->duration_s = 3;
  scenario->links.front().options.downlink_kbit_s = 300;
  scenario->bounds = {{.key = "primary_change_count", .max = 0}};
  expect_scenario_to_pass(std::move(scenario), true);
}

TEST(LowRateLinkScenarioTest, SnapshotsThatExceedTheQueueArriveInShorterBursts) {
  Result<Scenario> scenario = read_scenario("peak");
  ASSERT_TRUE(scenario.is_ok());
  scenario->match.count = 1;
  scenario->duration_s = 20;
  scenario->links.front().options.downlink_kbit_s = 800;
  scenario->links.front().options.queue_ms = 30;
  scenario->bounds = {{.key = "view_lag_ms.p99", .max = 200}};
  expect_scenario_to_pass(std::move(scenario), kIsOptimized);
}

class FaultScenarioTest : public testing::TestWithParam<const char*> {};

TEST_P(FaultScenarioTest, PassesWithItsBounds) {
  expect_scenario_to_pass(read_scenario(GetParam()), true);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, FaultScenarioTest,
                         testing::Values("failover", "standby_faults", "primary_and_store_leader",
                                         "gray_failures", "rolling_drain", "power_loss",
                                         "event_backlog", "store_outage", "store_restore"),
                         [](const auto& test) { return std::string(test.param); });

TEST(BlockedUdpScenarioTest, PlayersWithoutUdpKeepTheirRateThroughAFailover) {
  Result<Scenario> scenario = read_scenario("udp_blocked");
  ASSERT_TRUE(scenario.is_ok());
  if (!kIsOptimized) {  // A tenth of so few players could be none.
    scenario->match.count = 1;
    scenario->links.erase(scenario->links.begin());
  }
  expect_scenario_to_pass(std::move(scenario), kIsOptimized);
}

// The bound on the tail of the view lag needs the scenario's eight full matches.
TEST(DoubleFailureScenarioTest, MatchResumesWithinItsBounds) {
  Result<Scenario> scenario = read_scenario("double_failure");
  ASSERT_TRUE(scenario.is_ok());
  scenario->match.count = 1;
  std::erase_if(scenario->bounds,
                [](const Bound& bound) { return bound.key == "view_lag_ms.p999"; });
  expect_scenario_to_pass(std::move(scenario), true);
}

// The clients still receive an event storm from the primary when a standby that was isolated before
// the last frames learns that the match has ended.
TEST(MatchEndScenarioTest, StandbyWithoutTheLastFrameDoesNotEndSessions) {
  constexpr const char* kScenario = R"(
name = "sweep-2008832"
seed = 2008832
warmup_s = 0.5
duration_s = 1.504
[cluster]
node_count = 12
nodes_per_machine = 2
[match]
player_count = 2
max_downlink_kbit_s = 78
"relevance_radius_m" = 24
[world]
"bouncing_count" = 4
"pickup_count" = 6
"projectile_count" = 12
"size_m" = 64
"steered_count" = 2
[simulation]
link_jitter_ms = 0.981
game_variant = "self_checking"
resident_event_kib = 0
[[link]]
rtt_ms = [2, 10]
loss_percent = 0
loss_model = "gilbert"
mtu = 1100
[[fault]]
at_s = 0.142
action = "join_storm"
[[fault]]
at_s = 0.114
duration_s = 0.095
[[fault]]
at_s = 0.114
action = "isolate_outbound"
duration_s = 0.066
on = "takeover"
[[fault]]
at_s = 0.5
action = "event_storm"
count = 101
[[fault]]
at_s = 0.693
action = "isolate_inbound"
target = ["standby", "store_all"]
duration_s = 1.408
[[fault]]
at_s = 0.937
action = "isolate_inbound"
target = ["standby"]
duration_s = 0.189
)";
  expect_scenario_to_pass(parse_scenario(kScenario, "match_end.toml", get_arena().game.parameters),
                          /*checks_bounds=*/false);
}

// Returns a failure's message without its count of incidents and without the first of them.
std::string get_symptom(const std::string& message) {
  const std::size_t start = message.find_first_not_of("0123456789 ");
  return message.substr(start, message.find(';') - start);
}

// The files are those that `scenario sweep --output-directory` writes, for bugs that README.md
// lists. Each of their seeds must fail, and only with the symptoms in its file's comments.
TEST(QuickSweepTest, OnlyTheListedSeedsBreakAPromise) {
  const std::uint64_t seed_count = kIsOptimized ? 2000 : 50;
  std::map<std::uint64_t, std::string> expected_failures;
  for (const auto& file : std::filesystem::directory_iterator(
           TICKWIRE_SOURCE_DIRECTORY "/tests/simulation/expected_failures")) {
    const std::uint64_t seed = read_scenario_file(file.path(), get_arena().game.parameters)->seed;
    if (seed <= seed_count) {
      expected_failures[seed] = *read_file(file.path());
    }
  }
  const auto check_failure = [&](const SweepFailure& failure) {
    const std::string text = std::exchange(expected_failures[failure.scenario.seed], {});
    expected_failures.erase(failure.scenario.seed);
    for (const std::string& message : failure.messages) {
      EXPECT_TRUE(text.find(get_symptom(message)) != std::string::npos)
          << message << '\n'
          << format_scenario(failure.scenario);
    }
  };
  const SweepSummary summary = run_sweep(
      get_arena(),
      {.seed_count = seed_count, .max_failure_count = seed_count, .handle_failure = check_failure});
  for (const auto& [seed, text] : expected_failures) {
    ADD_FAILURE() << "Seed " << seed << " passes. Delete its file.";
  }
  EXPECT_EQ(summary.seed_count, seed_count);
  EXPECT_GT(summary.primary_change_count, seed_count / 2);
  EXPECT_GT(summary.checked.events, seed_count);
}

}  // namespace
}  // namespace tickwire
