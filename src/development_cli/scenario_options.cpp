#include "development_cli/scenario_options.h"

#include <unistd.h>

#include "common/error.h"
#include "match/match_setup.h"
#include "runtime/system/system.h"
#include "scenario/report/report_page.h"

namespace tickwire {
namespace {

Status validate_output_file(std::string_view flag, const std::filesystem::path& path) {
  if (path.empty()) {
    return {};
  }
  std::error_code error;
  const std::filesystem::path existing_path =
      std::filesystem::exists(path, error) ? path
                                           : std::filesystem::absolute(path).replace_filename(".");
  if (std::filesystem::is_directory(path, error) || access(existing_path.c_str(), W_OK) != 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} is {}; allowed: a writable file in an existing directory", flag,
                      path.string());
  }
  return {};
}

}  // namespace

CLI::App& get_scenario_group(CommandLine& command_line) {
  return command_line.get_group("scenario",
                                "Play scenario files: matches with bots, lossy links and faults");
}

void add_input_options(CLI::App& command, ScenarioInput& input) {
  command.add_option("file", input.file, "The scenario, a TOML file")
      ->type_name("FILE")
      ->required();
  command.add_option("--seed", input.seed, "Overrides the file's seed")->type_name("N");
  command
      .add_option("--set", input.overrides,
                  "Overrides a key, such as match.count=4 or link.rtt_ms=[40,200]; repeatable")
      ->type_name("KEY=VALUE")
      ->default_str("")
      ->allow_extra_args(false);
}

void add_output_options(CLI::App& command, ReportOutput& output) {
  command.add_option("--report", output.report_file, "Writes the report as JSON")
      ->type_name("FILE");
  command.add_option("--html", output.html_file, "Writes a self-contained page with plots")
      ->type_name("FILE");
  command.add_flag("--json", output.prints_json, "Prints the report instead of the summary");
}

Status validate_application(const Application& application) {
  TICKWIRE_RETURN_IF_ERROR(validate_game_definition(application.game));
  if (!application.create_bot) {
    return {StatusCode::kInvalidArgument, "a scenario requires Application::create_bot"};
  }
  return {};
}

Result<Scenario> load_scenario(const ScenarioInput& input, const Application& application) {
  TICKWIRE_RETURN_IF_ERROR(validate_application(application));
  std::vector<std::string> overrides = input.overrides;
  if (input.seed) {
    overrides.push_back("seed=" + *input.seed);
  }
  Result<Scenario> scenario =
      read_scenario_file(input.file, application.game.parameters, overrides);
  TICKWIRE_RETURN_IF_ERROR(scenario);
  // Not an error, because `--set duration_s` is the way to play only the start of a file.
  for (const Fault& fault : scenario->faults) {
    if (fault.at_s >= scenario->duration_s) {
      fmt::print(stderr,
                 "warning: the fault {} never starts: at_s ({}) is not below duration_s ({})\n",
                 to_string(fault.action), fault.at_s, scenario->duration_s);
    }
  }
  return scenario;
}

Status validate_output(const ReportOutput& output) {
  TICKWIRE_RETURN_IF_ERROR(validate_output_file("--report", output.report_file));
  return validate_output_file("--html", output.html_file);
}

RunObserver create_terminal_observer(bool is_quiet) {
  if (is_quiet) {
    return {};
  }
  return {.print_progress = [](std::string_view line) { fmt::print(stderr, "{}\n", line); }};
}

int report_result(const Result<int>& result) {
  return result.is_ok() ? *result : report_status(result.get_status());
}

int publish_report(const ReportOutput& output, const Scenario& scenario, RunMode mode,
                   const RunRecord& record, const CheckResult& check_result) {
  const Report report = build_report(scenario, mode, record, check_result);
  const std::string json = report.dump(2, ' ', false, Report::error_handler_t::replace) + "\n";
  fmt::print("{}", output.prints_json ? json : format_summary(report));
  Status status = output.report_file.empty() ? Status() : write_file(output.report_file, json);
  if (status.is_ok() && !output.html_file.empty()) {
    status = write_file(output.html_file, format_report_page(scenario, record, report));
  }
  if (!status.is_ok()) {
    return report_status(status);
  }
  return report["passed"].get<bool>() ? kExitSuccess : kExitFailure;
}

}  // namespace tickwire
