// Divides a worker's matches among their standbys, for the case that the worker fails. The function
// is pure. journal/takeover-balance.md has the measurements.
#pragma once

#include <span>
#include <vector>

namespace tickwire {

struct SuccessorChoice {
  double moved_load = 0;  // What the takeover would add to a standby's worker.
  // The workers of the standbys that could take over, as indices of `worker_loads`. Not empty.
  std::vector<std::size_t> worker_indices;
};

struct SuccessorPlan {
  std::vector<std::size_t> worker_indices;  // The successor's worker, for each match.
  std::vector<double> worker_loads;         // After all takeovers.
};

// Minimizes the highest resulting load. The result is optimal if all moved loads are equal.
[[nodiscard]] SuccessorPlan plan_successors(std::span<const SuccessorChoice> matches,
                                            std::vector<double> worker_loads);

}  // namespace tickwire
