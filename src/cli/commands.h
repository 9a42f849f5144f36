// The command groups of tickwire::node. Each function is defined in the file of the same name.
#pragma once

#include "cli/command_line.h"

namespace tickwire {

struct NodeConfig;

// Changes the configuration of `node` after it is loaded.
using NodeConfigHook = std::function<Status(NodeConfig& config)>;

// All groups below except the studio's own. `hook` may be empty.
void add_production_commands(CommandLine& command_line, NodeConfigHook hook);

void add_node_commands(CommandLine& command_line, NodeConfigHook hook);
void add_schema_commands(CommandLine& command_line);
void add_fleet_commands(CommandLine& command_line);
void add_match_api_commands(CommandLine& command_line);
void add_key_commands(CommandLine& command_line);
void add_doctor_commands(CommandLine& command_line);
void add_store_commands(CommandLine& command_line);
void add_migrate_commands(CommandLine& command_line);
// `match export` and `journal list`.
void add_journal_commands(CommandLine& command_line);
void add_replay_commands(CommandLine& command_line);
void add_broadcast_commands(CommandLine& command_line);
void add_bandwidth_commands(CommandLine& command_line);
void add_determinism_commands(CommandLine& command_line);
// The studio's own commands, from Application::extra_commands.
void add_extra_commands(CommandLine& command_line);

}  // namespace tickwire
