// The options and outputs that the commands which play a scenario share.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/command_line.h"
#include "scenario/report/report.h"
#include "scenario/runner/real_time_host.h"

namespace tickwire {

struct ScenarioInput {
  std::filesystem::path file;
  std::optional<std::string> seed;
  std::vector<std::string> overrides;
};

struct ReportOutput {
  std::filesystem::path report_file;
  std::filesystem::path html_file;
  bool prints_json = false;
};

CLI::App& get_scenario_group(CommandLine& command_line);
// FILE, --seed and --set.
void add_input_options(CLI::App& command, ScenarioInput& input);
// --report, --html and --json.
void add_output_options(CLI::App& command, ReportOutput& output);

// Fails if the schema is invalid or the game has no bot.
Status validate_application(const Application& application);
Result<Scenario> load_scenario(const ScenarioInput& input, const Application& application);
// Fails before a run, and not after it, if an output file cannot be written.
Status validate_output(const ReportOutput& output);
// Prints the progress to standard error, unless `is_quiet`.
[[nodiscard]] RunObserver create_terminal_observer(bool is_quiet);
// Returns the exit status that `result` holds, or reports its error.
int report_result(const Result<int>& result);
// Writes the files, prints the summary or the report, and returns the exit status.
int publish_report(const ReportOutput& output, const Scenario& scenario, RunMode mode,
                   const RunRecord& record, const CheckResult& check_result);

}  // namespace tickwire
