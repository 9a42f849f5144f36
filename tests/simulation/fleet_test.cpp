// scenarios/fleet.toml at a fraction of its size. The store is slower by the same factor, so its
// queue is as long as that of the whole fleet.
#include <gmock/gmock.h>

#include "arena/bot.h"
#include "arena/game.h"
#include "scenario/report/report.h"
#include "scenario/simulation/simulation.h"

namespace tickwire {
namespace {

#ifdef NDEBUG
constexpr int kScaleFactor = 50;
#else
constexpr int kScaleFactor = 100;  // The sanitizer presets.
#endif

TEST(FleetModelTest, EveryClientResumesAfterTheLossOfAZoneAndEveryMatchEnds) {
  const Application application{arena::make_game_definition(), arena::create_bot};
  Scenario scenario = *read_scenario_file(TICKWIRE_SOURCE_DIRECTORY "/scenarios/fleet.toml",
                                          application.game.parameters, {});
  // Each worker of the file is a node here, so that several nodes fail with each machine.
  scenario.cluster.nodes_per_machine = std::exchange(scenario.cluster.threads_per_node, 1);
  scenario.cluster.node_count *= scenario.cluster.nodes_per_machine;
  scenario.cluster.node_count /= kScaleFactor;
  scenario.match.count /= kScaleFactor;
  // A node makes up to two requests per second, and the whole fleet fewer than 2,000. Only
  // the rest of the store's capacity is proportional to the size.
  scenario.simulation.store_request_rate =
      (scenario.simulation.store_request_rate - 2000) / kScaleFactor +
      2 * scenario.cluster.node_count;
  scenario.bounds.clear();

  const SimulationResult result = simulate_scenario(scenario, application);
  const Report report =
      build_report(scenario, RunMode::kSimulated, result.record, result.check_result);
  EXPECT_THAT(report.at("failures").get<std::vector<std::string>>(), testing::IsEmpty());
  EXPECT_THAT(result.record.director.matches_refused, testing::IsEmpty());
  EXPECT_THAT(result.record.director.matches_aborted, testing::IsEmpty());
  EXPECT_GE(result.record.director.primary_change_count, 500 / kScaleFactor);
}

}  // namespace
}  // namespace tickwire
