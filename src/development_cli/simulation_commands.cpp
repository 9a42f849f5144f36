// `scenario sim` and `scenario sweep`.
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

#include "common/error.h"
#include "development_cli/commands.h"
#include "development_cli/scenario_options.h"
#include "local_cluster/child_process.h"
#include "runtime/system/system.h"
#include "scenario/runner/run_directory.h"
#include "scenario/simulation/simulation.h"
#include "scenario/simulation/sweep.h"

namespace tickwire {
namespace {

struct SimArguments {
  ScenarioInput input;
  ReportOutput output;
  std::filesystem::path history_directory;
  bool prints_trace = false;
};

struct SweepArguments {
  SweepOptions options{.thread_count = get_allowed_cores().size()};
  std::filesystem::path output_directory;
  bool prints_json = false;
};

Status write_disks(const std::filesystem::path& directory, std::span<const JournalSource> disks) {
  Bytes content;
  for (const JournalSource& disk : disks) {
    const std::vector<FileInfo> files = *disk.files->list_files();
    for (const FileInfo& file : files) {
      const std::filesystem::path path = directory / disk.files->get_path(file.name);
      TICKWIRE_RETURN_IF_ERROR(disk.files->read_file(file.name, 0, file.size, content));
      TICKWIRE_RETURN_IF_ERROR(create_directory_tree(path.parent_path()));
      TICKWIRE_RETURN_IF_ERROR(write_private_file(path, to_string_view(content)));
    }
  }
  return {};
}

// Returns the exit status.
Result<int> run_sim_command(const SimArguments& arguments, const Application& application) {
  const Result<Scenario> scenario = load_scenario(arguments.input, application);
  TICKWIRE_RETURN_IF_ERROR(scenario);
  TICKWIRE_RETURN_IF_ERROR(validate_output(arguments.output));
  const std::filesystem::path& directory = arguments.history_directory;
  SimulationOptions options{.checker_thread_count = get_allowed_cores().size(),
                            .trace = arguments.prints_trace ? &std::cerr : nullptr};
  Status disk_status;
  if (!directory.empty()) {
    TICKWIRE_RETURN_IF_ERROR(prepare_run_directory(directory));
    options.handle_disks = [&](std::span<const JournalSource> disks) {
      disk_status = write_disks(directory / "cluster", disks);
    };
  }
  const SimulationResult result = simulate_scenario(*scenario, application, options);
  if (!directory.empty()) {
    TICKWIRE_RETURN_IF_ERROR(disk_status);
    TICKWIRE_RETURN_IF_ERROR(
        write_run_directory(directory, *scenario, result.record, RunMode::kSimulated));
  }
  return publish_report(arguments.output, *scenario, RunMode::kSimulated, result.record,
                        result.check_result);
}

// What a crash of this thread prints, so that it can be reproduced like any other failure.
thread_local std::string crash_report;

void print_crash_report(int signal_number) {
  std::ignore = write(STDERR_FILENO, crash_report.data(), crash_report.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

// The result is a scenario file: the messages are its comments.
std::string format_failure(const SweepFailure& failure) {
  return fmt::format(
      "# Seed {} failed. Run this file with `scenario sim FILE --trace`.\n# {}\n{}\n",
      failure.scenario.seed, fmt::join(failure.messages, "\n# "),
      format_scenario(failure.scenario));
}

void print_sweep_summary(const SweepSummary& summary, bool prints_json) {
  if (prints_json) {
    const Report report{{"passed", summary.failed_seeds.empty()},
                        {"seed_count", summary.seed_count},
                        {"failed_seeds", summary.failed_seeds},
                        {"fault_count", summary.fault_count},
                        {"primary_change_count", summary.primary_change_count},
                        {"matches_aborted", summary.aborted_match_count},
                        {"matches_unresolved", summary.unresolved_match_count},
                        {"reused_ids", summary.reused_id_count},
                        {"checked",
                         {{"inputs", summary.checked.inputs},
                          {"events", summary.checked.events},
                          {"snapshots", summary.checked.snapshots},
                          {"records", summary.checked_record_count},
                          {"deletions", summary.checked_deletion_count}}}};
    fmt::print("{}\n", report.dump(2));
    return;
  }
  fmt::print(
      "{} seeds: {} faults, {} primary changes, {} aborted and {} unresolved matches, {} reused "
      "ids\n",
      summary.seed_count, summary.fault_count, summary.primary_change_count,
      summary.aborted_match_count, summary.unresolved_match_count, summary.reused_id_count);
  fmt::print(
      "checked: {} inputs, {} events, {} snapshots, {} records, {} deletions of outbox files\n",
      summary.checked.inputs, summary.checked.events, summary.checked.snapshots,
      summary.checked_record_count, summary.checked_deletion_count);
  if (summary.failed_seeds.empty()) {
    fmt::print("PASSED\n");
  } else {
    fmt::print("FAILED seeds: {}\n", fmt::join(summary.failed_seeds, " "));
  }
}

int run_sweep_command(const SweepArguments& arguments, const Application& application) {
  if (const Status status = validate_application(application); !status.is_ok()) {
    return report_status(status);
  }
  if (!arguments.output_directory.empty()) {
    if (const Status status = create_directory_tree(arguments.output_directory); !status.is_ok()) {
      return report_status(status);
    }
  }
  SweepOptions options = arguments.options;
  options.handle_start = [](const Scenario& scenario) {
    crash_report = format_failure({.scenario = scenario, .messages = {"the process crashed"}});
  };
  options.handle_failure = [&](const SweepFailure& failure) {
    const std::string text = format_failure(failure);
    std::cerr << text;
    if (!arguments.output_directory.empty()) {
      report_status(
          write_file(arguments.output_directory / (failure.scenario.name + ".toml"), text));
    }
  };
  for (const int signal_number : {SIGABRT, SIGSEGV, SIGFPE}) {
    std::signal(signal_number, print_crash_report);
  }
  const SweepSummary summary = run_sweep(application, options);
  print_sweep_summary(summary, arguments.prints_json);
  return summary.failed_seeds.empty() ? kExitSuccess : kExitFailure;
}

void add_sim_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<SimArguments>();
  CLI::App& command = command_line.add_command(
      get_scenario_group(command_line), "sim",
      "Play a scenario in one process on virtual time; the same seed gives the same history",
      [arguments, &command_line] {
        const Result<int> result = run_sim_command(*arguments, command_line.get_application());
        return result.is_ok() ? *result : report_status(result.get_status());
      });
  add_input_options(command, arguments->input);
  add_output_options(command, arguments->output);
  command.add_option("--history", arguments->history_directory,
                     "Keep the recorded history there, and the journals in DIR/cluster");
  command.add_flag("--trace", arguments->prints_trace,
                   "Print each fault and each event of a node to standard error");
}

void add_sweep_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<SweepArguments>();
  CLI::App& command = command_line.add_command(
      get_scenario_group(command_line), "sweep",
      "Simulate random small scenarios with overlapping faults, and print those that fail",
      [arguments, &command_line] {
        return run_sweep_command(*arguments, command_line.get_application());
      });
  // Their sum stays within the seeds that a scenario file can hold.
  constexpr std::int64_t kMaxValue = std::int64_t{1} << 62;
  SweepOptions& options = arguments->options;
  command.add_option("--first-seed", options.first_seed, "The seed of the first scenario")
      ->check(CLI::Range(std::int64_t{0}, kMaxValue))
      ->capture_default_str();
  command.add_option("--seed-count", options.seed_count, "The number of scenarios")
      ->check(CLI::Range(std::int64_t{1}, kMaxValue))
      ->capture_default_str();
  command.add_option("--jobs", options.thread_count, "Threads; by default one per core")
      ->check(CLI::Range(1, 1024));
  command.add_option("--max-failures", options.max_failure_count, "Stop after this many failures")
      ->check(CLI::Range(std::int64_t{1}, kMaxValue))
      ->capture_default_str();
  command.add_option("--output-directory", arguments->output_directory,
                     "Also write each failed scenario to this directory");
  command.add_flag("--json", arguments->prints_json, "Print the summary as JSON");
}

}  // namespace

void add_simulation_commands(CommandLine& command_line) {
  add_sim_command(command_line);
  add_sweep_command(command_line);
}

}  // namespace tickwire
