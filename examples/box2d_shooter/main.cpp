// The development program: nodes, scenarios with bots, and every other Tickwire command.
#include <tickwire/server.h>

#include "bot.h"
#include "game.h"

int main(int argc, char** argv) {
  return tickwire::run_command_line(
      {.game = shooter::make_game_definition(), .create_bot = shooter::create_bot}, argc, argv);
}
