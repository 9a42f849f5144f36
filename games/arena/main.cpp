#include "arena/bot.h"
#include "arena/game.h"
#include "tickwire/server.h"

int main(int argc, char** argv) {
  return tickwire::run_command_line(
      {.game = arena::make_game_definition(), .create_bot = arena::create_bot}, argc, argv);
}
