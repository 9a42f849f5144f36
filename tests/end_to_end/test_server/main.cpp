// The command line for the small test game. It is built twice, as two builds of that game.
#include "support/test_game.h"
#include "tickwire/server.h"

int main(int argc, char** argv) {
  tickwire::GameDefinition game = tickwire::test::make_test_game();
  game.build = TEST_SERVER_BUILD;
  return tickwire::run_command_line({game, tickwire::test::create_test_bot}, argc, argv);
}
