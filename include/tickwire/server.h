// The whole command line (nodes, scenarios, replay) for one game.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tickwire/bot.h"
#include "tickwire/game.h"

namespace tickwire {

// A subcommand of the studio's own, such as a viewer.
struct ExtraCommand {
  std::string name;
  std::string description;
  // Receives the arguments after the subcommand's name and returns the exit status.
  std::function<int(const std::vector<std::string>& arguments)> run;
};

struct Application {
  GameDefinition game;
  BotFactory create_bot;
  std::vector<ExtraCommand> extra_commands{};
};

// Call from `main`. Returns 0 on success, 1 if a check or operation failed, 2 for bad input.
int run_command_line(const Application& application, int argc, char** argv);

}  // namespace tickwire
