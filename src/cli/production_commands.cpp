#include "cli/commands.h"

namespace tickwire {

void add_production_commands(CommandLine& command_line, NodeConfigHook hook) {
  add_node_commands(command_line, std::move(hook));
  add_schema_commands(command_line);
  add_fleet_commands(command_line);
  add_match_api_commands(command_line);
  add_key_commands(command_line);
  add_doctor_commands(command_line);
  add_store_commands(command_line);
  add_migrate_commands(command_line);
  add_journal_commands(command_line);
  add_replay_commands(command_line);
  add_broadcast_commands(command_line);
  add_bandwidth_commands(command_line);
  add_determinism_commands(command_line);
}

int run_node_command_line(const GameDefinition& game, int argc, char** argv,
                          const std::vector<ExtraCommand>& extra_commands) {
  const Application application{.game = game, .extra_commands = extra_commands};
  CommandLine command_line(application);
  add_production_commands(command_line, {});
  add_extra_commands(command_line);
  return command_line.parse_and_run(argc, argv);
}

}  // namespace tickwire
