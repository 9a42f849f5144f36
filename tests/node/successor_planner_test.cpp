#include "node/capacity/successor_planner.h"

#include <gmock/gmock.h>

#include "tickwire/random.h"

namespace tickwire {
namespace {

using testing::DoubleEq;
using testing::ElementsAre;

// Tries every assignment. Each match has two workers.
double find_lowest_max_load(std::span<const SuccessorChoice> matches,
                            const std::vector<double>& worker_loads) {
  double lowest_load = HUGE_VAL;
  for (std::size_t bits = 0; bits < std::size_t{1} << matches.size(); ++bits) {
    std::vector<double> loads = worker_loads;
    for (std::size_t index = 0; index < matches.size(); ++index) {
      loads[matches[index].worker_indices[(bits >> index) % 2]] += matches[index].moved_load;
    }
    lowest_load = std::min(lowest_load, std::ranges::max(loads));
  }
  return lowest_load;
}

TEST(SuccessorPlannerTest, ChainOfMovesRelievesAWorkerThatOneMoveCannot) {
  const std::vector<SuccessorChoice> matches{{0.1, {1, 2}}, {0.1, {0, 1}}, {0.1, {0}}};
  const SuccessorPlan plan = plan_successors(matches, {0.5, 0.5, 0.5});
  EXPECT_THAT(plan.worker_indices, ElementsAre(2, 1, 0));
  EXPECT_THAT(plan.worker_loads, testing::Each(DoubleEq(0.6)));
}

TEST(SuccessorPlannerTest, SmallMatchDoesNotMakeRoomForALargeOne) {
  const std::vector<SuccessorChoice> matches{{0.01, {1, 2}}, {0.3, {0, 1}}};
  EXPECT_THAT(plan_successors(matches, {0.5, 0.6, 0.6}).worker_indices, ElementsAre(1, 0));
}

TEST(SuccessorPlannerTest, EqualMatchesGetTheLowestPossibleMaximumLoad) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<double> loads(4);
    std::ranges::generate(loads, [&] { return random.draw_real(0.5, 0.8); });
    std::vector<SuccessorChoice> matches(8);
    for (SuccessorChoice& match : matches) {
      const std::size_t first = random.draw_bits() % 4;
      match = {0.1, {first, (first + 1 + random.draw_bits() % 3) % 4}};
    }
    EXPECT_NEAR(std::ranges::max(plan_successors(matches, loads).worker_loads),
                find_lowest_max_load(matches, loads), 1e-5)
        << round;
  }
}

}  // namespace
}  // namespace tickwire
