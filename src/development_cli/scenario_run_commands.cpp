#include "common/error.h"
#include "development_cli/commands.h"
#include "development_cli/scenario_options.h"
#include "scenario/runner/process_runner.h"
#include "scenario/runner/run_directory.h"

namespace tickwire {
namespace {

struct RunArguments {
  ScenarioInput input;
  ReportOutput output;
  std::filesystem::path history_directory;
  std::vector<std::string> node_arguments;
  bool uses_veth = false;
  bool uses_af_xdp = false;
  bool is_quiet = false;
};

Result<int> run_scenario(const RunArguments& arguments, const Application& application) {
  const Result<Scenario> scenario = load_scenario(arguments.input, application);
  TICKWIRE_RETURN_IF_ERROR(scenario);
  TICKWIRE_RETURN_IF_ERROR(validate_output(arguments.output));
  const SignalReceiver signals({SIGINT, SIGTERM, SIGHUP});
  ProcessRunOptions options{.node_arguments = arguments.node_arguments,
                            .observer = create_terminal_observer(arguments.is_quiet)};
  options.client_network = arguments.uses_veth ? ClientNetwork::kVeth : ClientNetwork::kLoopback;
  if (arguments.uses_af_xdp) {
    options.client_network = ClientNetwork::kVethWithAfXdp;
  }
  options.observer.signals = &signals;
  const std::filesystem::path& directory = arguments.history_directory;
  if (!directory.empty()) {
    TICKWIRE_RETURN_IF_ERROR(prepare_run_directory(directory));
    options.cluster_directory = directory / "cluster";
  }
  const Result<CheckedRun> run = run_scenario_on_processes(*scenario, application, options);
  TICKWIRE_RETURN_IF_ERROR(run);
  const int exit_status =
      publish_report(arguments.output, *scenario, RunMode::kReal, run->record, run->check_result);
  if (exit_status != 0 && !run->game_output.empty()) {
    fmt::print(stderr, "The game's output on one node begins with:\n{}", run->game_output);
  }
  if (!directory.empty()) {
    TICKWIRE_RETURN_IF_ERROR(write_run_directory(directory, *scenario, run->record));
  }
  return exit_status;
}

}  // namespace

void add_scenario_run_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App& command = command_line.add_command(
      get_scenario_group(command_line), "run",
      "Play a scenario on real processes, sockets, disks and PostgreSQL, and check the result",
      [arguments, &command_line] {
        return report_result(run_scenario(*arguments, command_line.get_application()));
      });
  add_input_options(command, arguments->input);
  add_output_options(command, arguments->output);
  command
      .add_option("--history", arguments->history_directory,
                  "Keeps the recorded history there, and the journals and logs in DIR/cluster")
      ->type_name("DIR");
  command
      .add_option("--node-argument", arguments->node_arguments,
                  "Passes a flag to every node, as in --node-argument=--failure-timeout-ms=200")
      ->default_str("")
      ->allow_extra_args(false);
  command.add_flag("--veth", arguments->uses_veth,
                   "Players reach each node over a veth link with an MTU of 1,500; requires root");
  command.add_flag("--af-xdp", arguments->uses_af_xdp, "As --veth, and the nodes use AF_XDP");
  command.add_flag("--quiet", arguments->is_quiet, "Prints no progress");
}

}  // namespace tickwire
