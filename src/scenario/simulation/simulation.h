// Plays a scenario on a simulated cluster.
#pragma once

#include <ostream>

#include "scenario/check/checker.h"
#include "scenario/runner/run_record.h"
#include "scenario/scenario.h"
#include "tickwire/server.h"

namespace tickwire {

struct SimulationOptions {
  std::size_t checker_thread_count = 1;
  // If set, receives a line for each fault and each event of a node.
  std::ostream* trace = nullptr;
  // If set, is called at the end with every disk, before they are destroyed.
  std::function<void(std::span<const JournalSource> disks)> handle_disks{};
};

struct SimulationResult {
  RunRecord record;
  CheckResult check_result;
  std::uint64_t checked_deletion_count = 0;  // Of outbox files.
  std::uint64_t checked_record_count = 0;
  std::uint64_t unresolved_match_count = 0;  // After all faults were undone.
  std::uint64_t reused_id_count = 0;  // Chosen ids with two matches, after the store lost data.
};

// The result depends only on `scenario` and `application`. Several threads may call it at once.
[[nodiscard]] SimulationResult simulate_scenario(const Scenario& scenario,
                                                 const Application& application,
                                                 const SimulationOptions& options = {});

}  // namespace tickwire
