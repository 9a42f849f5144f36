// The command line of the `tickwire` program, in the target tickwire::server.
#pragma once

#include "tickwire/server.h"

namespace tickwire {

// As run_command_line, but the option `--game FILE` or the variable TICKWIRE_GAME replaces
// `default_application` with the game of that file. Call it before any thread is started.
int run_game_file_command_line(const Application& default_application, int argc, char** argv);

}  // namespace tickwire
