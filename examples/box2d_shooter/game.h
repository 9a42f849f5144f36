#pragma once

#include <tickwire/game.h>

namespace shooter {

// A free-for-all among drifting crates. The first player to reach `kill_limit` wins.
tickwire::GameDefinition make_game_definition();

}  // namespace shooter
