#include "cli/commands.h"
#include "cli/node_options.h"
#include "common/error.h"
#include "runtime/process/node_process.h"
#include "transport/gcm_cipher.h"

namespace tickwire {
namespace {

struct NodeArguments {
  NodeOptions options;
  bool enables_fault_injection = false;
  std::string fault_file;
  std::string report_file;
};

Status run_node_command(const NodeArguments& arguments, const GameDefinition& game) {
  TICKWIRE_RETURN_IF_ERROR(check_cipher_support());
  Result<NodeConfig> config = arguments.options.load_config();
  TICKWIRE_RETURN_IF_ERROR(config);
  config->enables_fault_injection = arguments.enables_fault_injection;
  config->fault_file = arguments.fault_file;
  config->report_file = arguments.report_file;
  return run_node(std::move(*config), game);
}

}  // namespace

void add_node_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<NodeArguments>();
  const GameDefinition& game = command_line.get_application().game;
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "node", "Run a server node",
      [arguments, &game] { return report_status(run_node_command(*arguments, game)); });
  command.footer(
      "SIGTERM drains the node, SIGINT stops it at once, and SIGHUP reloads its keys and\n"
      "certificate. The log is JSON lines on standard error.\n\n"
      "Example: tickwire node --standalone");
  arguments->options.add_to_command(command);

  const std::string group = "For tests only";
  CLI::Option* const enable =
      command
          .add_flag("--enable-fault-injection", arguments->enables_fault_injection,
                    "Accept matches whose players can crash this process")
          ->group(group);
  command.add_option("--fault-file", arguments->fault_file, "Apply the faults in this shared file")
      ->needs(enable)
      ->group(group);
  command.add_option("--report-file", arguments->report_file, "Append worker reports to this file")
      ->needs(enable)
      ->group(group);
}

}  // namespace tickwire
