#include "node/capacity/successor_planner.h"

#include <algorithm>
#include <utility>

namespace tickwire {
namespace {

// A smaller gain could be a rounding error, and the search would not end.
constexpr double kMinLoadGain = 1e-6;

class PathSearch {
 public:
  // Searches for moves that leave `source` and all other workers on their path below its load.
  PathSearch(std::span<const SuccessorChoice> matches, SuccessorPlan& plan, std::size_t source)
      : matches_(matches),
        plan_(plan),
        max_load_(plan.worker_loads[source] - kMinLoadGain),
        is_visited_(plan.worker_loads.size()) {}

  // Returns true if `worker_index` has room for `added_load`, at once or after moves that this call
  // has applied.
  bool make_room(std::size_t worker_index, double added_load) {
    const double excess_load = plan_.worker_loads[worker_index] + added_load - max_load_;
    if (excess_load <= 0) {
      return true;
    }
    is_visited_[worker_index] = true;
    for (std::size_t index = 0; index < matches_.size(); ++index) {
      const SuccessorChoice& match = matches_[index];
      if (plan_.worker_indices[index] != worker_index || match.moved_load < excess_load) {
        continue;
      }
      for (const std::size_t target : match.worker_indices) {
        if (!is_visited_[target] && make_room(target, match.moved_load)) {
          plan_.worker_indices[index] = target;
          plan_.worker_loads[worker_index] -= match.moved_load;
          plan_.worker_loads[target] += match.moved_load;
          return true;
        }
      }
    }
    return false;
  }

 private:
  std::span<const SuccessorChoice> matches_;
  SuccessorPlan& plan_;
  double max_load_;
  std::vector<bool> is_visited_;
};

}  // namespace

SuccessorPlan plan_successors(std::span<const SuccessorChoice> matches,
                              std::vector<double> worker_loads) {
  SuccessorPlan plan{{}, std::move(worker_loads)};
  for (const SuccessorChoice& match : matches) {
    const std::size_t index = std::ranges::min(
        match.worker_indices, {}, [&](std::size_t worker) { return plan.worker_loads[worker]; });
    plan.worker_indices.push_back(index);
    plan.worker_loads[index] += match.moved_load;
  }
  for (bool has_improved = true; std::exchange(has_improved, false);) {
    for (std::size_t source = 0; source < plan.worker_loads.size(); ++source) {
      has_improved |= PathSearch(matches, plan, source).make_room(source, 0);
    }
  }
  return plan;
}

}  // namespace tickwire
