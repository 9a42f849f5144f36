// The whole command line (nodes, scenarios, replay) for one game, in the target tickwire::server.
#pragma once

#include <vector>

#include "tickwire/bot.h"
#include "tickwire/node.h"

namespace tickwire {

struct Application {
  GameDefinition game;
  BotFactory create_bot;
  std::vector<ExtraCommand> extra_commands{};
};

// Call from `main`. Returns 0 on success, 1 if a check or operation failed, 2 for bad input.
int run_command_line(const Application& application, int argc, char** argv);

}  // namespace tickwire
