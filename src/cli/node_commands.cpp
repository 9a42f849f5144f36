#include "cli/commands.h"
#include "cli/node_options.h"
#include "common/error.h"
#include "migration/old_data_directory.h"
#include "runtime/process/run_node.h"
#include "runtime/system/logger.h"
#include "transport/gcm_cipher.h"

namespace tickwire {
namespace {

Result<NodeOutcome> run_node_command(const NodeOptions& options, const NodeConfigHook& hook,
                                     const GameDefinition& game) {
  TICKWIRE_RETURN_IF_ERROR(check_cipher_support());
  // First, so that no game inherits a setting, such as the password of the store.
  const Result<std::unique_ptr<ForkServer>> fork_server = ForkServer::start(game);
  TICKWIRE_RETURN_IF_ERROR(fork_server);
  Result<NodeConfig> config = options.load_config();
  TICKWIRE_RETURN_IF_ERROR(config);
  if (hook) {
    TICKWIRE_RETURN_IF_ERROR(hook(*config));
  }
  const Result<std::optional<MigrationSummary>> migration = upgrade_data_directory(*config);
  TICKWIRE_RETURN_IF_ERROR(migration);
  if (const std::optional<MigrationSummary>& summary = *migration) {
    Logger(config->name)
        .log(LogLevel::kWarning, "journal_migrated",
             {{"result_count", summary->result_count},
              {"incomplete_results", summary->incomplete_results},
              {"warnings", summary->warnings}});
  }
  TICKWIRE_RETURN_IF_ERROR((*fork_server)->wait_until_ready());
  return run_node(std::move(*config), game, **fork_server);
}

int report_outcome(const Result<NodeOutcome>& outcome) {
  const Status status = outcome.is_ok() ? outcome->status : outcome.get_status();
  return status.is_ok() ? outcome->exit_status : report_status(status);
}

}  // namespace

void add_node_commands(CommandLine& command_line, NodeConfigHook hook) {
  const auto options = std::make_shared<NodeOptions>();
  const GameDefinition& game = command_line.get_application().game;
  CLI::App& command =
      command_line.add_command(command_line.get_root(), "node", "Run a server node",
                               [options, hook = std::move(hook), &game] {
                                 return report_outcome(run_node_command(*options, hook, game));
                               });
  command.footer(
      "SIGTERM drains the node, SIGINT stops it at once, and SIGHUP reloads its keys and\n"
      "certificate. The log is JSON lines on standard error.\n\n"
      "Example: tickwire node --standalone");
  options->add_to_command(command);
}

}  // namespace tickwire
