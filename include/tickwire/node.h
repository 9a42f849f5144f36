// The command line of a production server, in the target tickwire::node.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tickwire/game.h"

namespace tickwire {

// A subcommand of the studio's own, such as a viewer.
struct ExtraCommand {
  std::string name;
  std::string description;
  // Receives the arguments after the subcommand's name and returns the exit status.
  std::function<int(const std::vector<std::string>& arguments)> run;
};

// Call from `main`. As run_command_line of tickwire/server.h, without `cluster`, `scenario`,
// `bots`, `check` and the options of `node` that inject faults.
int run_node_command_line(const GameDefinition& game, int argc, char** argv,
                          const std::vector<ExtraCommand>& extra_commands = {});

}  // namespace tickwire
