// Simulates many generated scenarios in parallel.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "scenario/check/checker.h"
#include "scenario/scenario.h"
#include "tickwire/server.h"

namespace tickwire {

struct SweepFailure {
  Scenario scenario;  // Without the faults that the failure does not need.
  std::vector<std::string> messages;
};

struct SweepOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  std::size_t thread_count = 1;
  // No further seed starts after this many have failed.
  std::size_t max_failure_count = 10;
  // Called on the thread that is about to simulate `scenario`.
  std::function<void(const Scenario& scenario)> handle_start{};
  // Called from one thread at a time.
  std::function<void(const SweepFailure& failure)> handle_failure{};
};

struct SweepSummary {
  std::uint64_t seed_count = 0;
  std::vector<std::uint64_t> failed_seeds;  // Ascending.
  // Totals, which show what the sweep has exercised.
  std::uint64_t fault_count = 0;
  std::uint64_t primary_change_count = 0;
  std::uint64_t aborted_match_count = 0;
  CheckCounts checked;
  std::uint64_t unresolved_match_count = 0;
  std::uint64_t reused_id_count = 0;
  std::uint64_t checked_record_count = 0;
  std::uint64_t checked_deletion_count = 0;
};

[[nodiscard]] SweepSummary run_sweep(const Application& application, const SweepOptions& options);

}  // namespace tickwire
