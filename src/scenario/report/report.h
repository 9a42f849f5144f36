// Turns a run and its journals into the report that docs/scenarios.md describes.
#pragma once

#include <nlohmann/json.hpp>

#include "scenario/check/checker.h"
#include "scenario/runner/run_record.h"
#include "scenario/scenario.h"

namespace tickwire {

using Report = nlohmann::ordered_json;

inline constexpr int kReportFormatVersion = 1;

enum class RunMode : std::uint8_t {
  kReal,
  kSimulated,  // Ignores the bounds on keys that only real processes report.
};

// Checks the history of every match in `record`, and adds the input lag to its figures.
[[nodiscard]] CheckResult check_run(const Scenario& scenario, const Checker& checker,
                                    RunRecord& record);

// `report["passed"]` says whether every check and every bound held.
[[nodiscard]] Report build_report(const Scenario& scenario, RunMode mode, const RunRecord& record,
                                  const CheckResult& check_result);

// Returns a few lines for a terminal: the main figures, and every failure.
[[nodiscard]] std::string format_summary(const Report& report);

}  // namespace tickwire
