// Continues a match in an instance of the game that has not run.
#pragma once

#include "tickwire/game.h"

namespace tickwire {

// Calls Game::restore, and returns its exception as kInternal. If `requires_equal_bytes`, returns
// kDataLoss unless Game::save then writes `saved`. Safe on any thread.
Status restore_game_instance(Game& game, const World& world, ByteSpan saved,
                             bool requires_equal_bytes);

}  // namespace tickwire
