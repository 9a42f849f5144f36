#include "common/error.h"
#include "development_cli/commands.h"
#include "local_cluster/fault_file.h"
#include "runtime/process/node_config.h"

namespace tickwire {
namespace {

// The options of `node` that only tickwire::server has.
struct FaultOptions {
  bool enables_fault_injection = false;
  std::string fault_file;
  std::string report_file;

  void add_to_command(CLI::App& command) {
    const std::string group = "For tests only";
    CLI::Option* const enable = command
                                    .add_flag("--enable-fault-injection", enables_fault_injection,
                                              "Accept matches whose players can crash the game")
                                    ->group(group);
    command.add_option("--fault-file", fault_file, "Apply the faults in this shared file")
        ->needs(enable)
        ->group(group);
    command.add_option("--report-file", report_file, "Append worker reports to this file")
        ->needs(enable)
        ->group(group);
  }

  Status apply_to_config(NodeConfig& config) const {
    config.enables_fault_injection = enables_fault_injection;
    config.report_file = report_file;
    if (!fault_file.empty()) {
      Result<std::unique_ptr<FaultFile>> faults = FaultFile::open(fault_file);
      TICKWIRE_RETURN_IF_ERROR(faults);
      config.fault_injector = *std::move(faults);
    }
    return {};
  }
};

}  // namespace

int run_command_line(const Application& application, int argc, char** argv) {
  FaultOptions fault_options;
  CommandLine command_line(application);
  add_production_commands(
      command_line, [&](NodeConfig& config) { return fault_options.apply_to_config(config); });
  fault_options.add_to_command(*command_line.get_root().get_subcommand("node"));
  add_cluster_commands(command_line);
  add_simulation_commands(command_line);
  add_scenario_run_commands(command_line);
  add_bots_commands(command_line);
  add_extra_commands(command_line);
  return command_line.parse_and_run(argc, argv);
}

}  // namespace tickwire
