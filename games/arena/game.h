// The arena: a free-for-all shooter, and the reference for writing a game on Tickwire.
#pragma once

#include "tickwire/game.h"

namespace arena {

[[nodiscard]] tickwire::GameDefinition make_game_definition();

}  // namespace arena
