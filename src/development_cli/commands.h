// The command groups that tickwire::server adds to those of tickwire::node. Each function is
// defined in the file of the same name.
#pragma once

#include "cli/commands.h"

namespace tickwire {

void add_cluster_commands(CommandLine& command_line);
// `scenario sim` and `scenario sweep`.
void add_simulation_commands(CommandLine& command_line);
void add_scenario_run_commands(CommandLine& command_line);
// `bots` and `check`.
void add_bots_commands(CommandLine& command_line);

}  // namespace tickwire
