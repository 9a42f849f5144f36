// The main loop of a process that runs one instance of a C++ game.
#pragma once

#include "runtime/game/worker_connection.h"

namespace tickwire {

// Returns when the worker has ended the instance, after destroying the game. `extra_load_cost` is
// the CPU time that fault injection adds to the load.
void serve_game(const GameDefinition& game, WorkerConnection& connection, Duration extra_load_cost);

}  // namespace tickwire
