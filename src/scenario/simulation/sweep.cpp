#include "scenario/simulation/sweep.h"

#include <algorithm>
#include <mutex>
#include <optional>
#include <thread>

#include "scenario/report/report.h"
#include "scenario/simulation/random_scenario.h"
#include "scenario/simulation/simulation.h"

namespace tickwire {
namespace {

class Sweep {
 public:
  Sweep(const Application& application, const SweepOptions& options)
      : application_(application), options_(options) {}

  SweepSummary run() {
    std::vector<std::jthread> threads;
    threads.reserve(options_.thread_count);
    for (std::size_t index = 0; index < options_.thread_count; ++index) {
      threads.emplace_back([this] {
        while (const std::optional<std::uint64_t> seed = take_seed()) {
          run_seed(*seed);
        }
      });
    }
    threads.clear();
    std::ranges::sort(summary_.failed_seeds);
    return summary_;
  }

 private:
  struct Outcome {
    SimulationResult result;
    std::vector<std::string> failures;
  };

  std::optional<std::uint64_t> take_seed() {
    const std::scoped_lock lock(mutex_);
    if (summary_.seed_count == options_.seed_count ||
        summary_.failed_seeds.size() >= options_.max_failure_count) {
      return std::nullopt;
    }
    return options_.first_seed + summary_.seed_count++;
  }

  void run_seed(std::uint64_t seed) {
    SweepFailure failure{.scenario = generate_scenario(seed, application_.game.parameters)};
    const Outcome outcome = simulate(failure.scenario);
    failure.messages = outcome.failures;
    if (!failure.messages.empty()) {
      minimize_faults(failure);
    }
    const std::scoped_lock lock(mutex_);
    add_to_totals(outcome.result);
    if (!failure.messages.empty()) {
      summary_.failed_seeds.push_back(seed);
      if (options_.handle_failure) {
        options_.handle_failure(failure);
      }
    }
  }

  [[nodiscard]] Outcome simulate(const Scenario& scenario) const {
    if (options_.handle_start) {
      options_.handle_start(scenario);
    }
    Outcome outcome{.result = simulate_scenario(scenario, application_)};
    const Report report = build_report(scenario, RunMode::kSimulated, outcome.result.record,
                                       outcome.result.check_result);
    report.at("failures").get_to(outcome.failures);
    return outcome;
  }

  // A reduction must keep the number of failures, so that a mild one does not replace a violation.
  void minimize_faults(SweepFailure& failure) const {
    for (std::size_t index = failure.scenario.faults.size(); index-- > 0;) {
      Scenario reduced = failure.scenario;
      reduced.faults.erase(reduced.faults.begin() + static_cast<std::ptrdiff_t>(index));
      if (Outcome outcome = simulate(reduced); outcome.failures.size() >= failure.messages.size()) {
        failure = {.scenario = std::move(reduced), .messages = std::move(outcome.failures)};
      }
    }
  }

  void add_to_totals(const SimulationResult& result) {
    const DirectorRecord& director = result.record.director;
    summary_.fault_count += director.faults.size();
    summary_.primary_change_count += director.primary_change_count;
    summary_.aborted_match_count += director.aborted_match_ids.size();
    summary_.unresolved_match_count += result.unresolved_match_count;
    summary_.reused_id_count += result.reused_id_count;
    summary_.checked_record_count += result.checked_record_count;
    summary_.checked_deletion_count += result.checked_deletion_count;
    summary_.checked.inputs += result.check_result.checked.inputs;
    summary_.checked.events += result.check_result.checked.events;
    summary_.checked.snapshots += result.check_result.checked.snapshots;
  }

  const Application& application_;
  const SweepOptions& options_;
  std::mutex mutex_;
  SweepSummary summary_;
};

}  // namespace

SweepSummary run_sweep(const Application& application, const SweepOptions& options) {
  return Sweep(application, options).run();
}

}  // namespace tickwire
