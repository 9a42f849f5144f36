#include "cli/commands.h"

namespace tickwire {

int run_command_line(const Application& application, int argc, char** argv) {
  CommandLine command_line(application);
  add_node_commands(command_line);
  add_cluster_commands(command_line);
  add_simulation_commands(command_line);
  add_scenario_run_commands(command_line);
  add_bots_commands(command_line);
  add_schema_commands(command_line);
  add_fleet_commands(command_line);
  add_match_api_commands(command_line);
  add_key_commands(command_line);
  add_doctor_commands(command_line);
  add_journal_commands(command_line);
  add_replay_commands(command_line);
  add_bandwidth_commands(command_line);
  add_determinism_commands(command_line);
  add_extra_commands(command_line);
  return command_line.parse_and_run(argc, argv);
}

}  // namespace tickwire
