// The production program: a node and the operators' commands, without bots or fault injection.
#include <tickwire/node.h>

#include "game.h"

int main(int argc, char** argv) {
  return tickwire::run_node_command_line(shooter::make_game_definition(), argc, argv);
}
