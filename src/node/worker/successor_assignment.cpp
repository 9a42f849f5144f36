#include "node/worker/successor_assignment.h"

#include <map>

#include "node/capacity/successor_planner.h"

namespace tickwire {

void assign_successors(const HostedMatches& matches, const UnitCosts& costs, TimePoint now) {
  std::map<WorkerId, std::size_t> worker_indices;
  std::vector<double> worker_loads;
  std::vector<SuccessorChoice> choices;
  std::vector<std::pair<HostedMatch*, std::vector<Successor>>> primaries;  // One for each choice.
  for (const auto& match : matches) {
    if (!match->is_primary()) {
      continue;
    }
    match->assign_successor({});
    std::vector<Successor> successors = match->get_replica().list_successors(now);
    std::erase_if(successors,
                  [](const Successor& successor) { return successor.rank.is_degraded(); });
    if (successors.empty()) {
      continue;
    }
    SuccessorChoice& choice = choices.emplace_back();
    choice.moved_load = costs.project_load(get_promotion_demand(*match, SeatCounting::kAdmitted),
                                           kMaxSnapshotRateLimit);
    for (const Successor& successor : successors) {
      const auto [entry, is_new] =
          worker_indices.try_emplace(successor.endpoint.worker.id, worker_loads.size());
      if (is_new) {
        worker_loads.push_back(successor.rank.get_load());
      }
      choice.worker_indices.push_back(entry->second);
    }
    primaries.emplace_back(match.get(), std::move(successors));
  }
  const SuccessorPlan plan = plan_successors(choices, std::move(worker_loads));
  for (std::size_t index = 0; index < choices.size(); ++index) {
    const std::size_t worker_index = plan.worker_indices[index];
    // Halfway between the loads before and after the worker's last planned takeover.
    const double load = plan.worker_loads[worker_index] - choices[index].moved_load / 2;
    const auto& [match, successors] = primaries[index];
    for (const Successor& successor : successors) {
      if (worker_indices.at(successor.endpoint.worker.id) == worker_index) {
        match->assign_successor({successor.endpoint.id, StandbyRank::of_load(load).load_permille});
      }
    }
  }
}

}  // namespace tickwire
