// The reuse of spawn keys, which hold only the low bits of a sequence that restarts at each join.
#pragma once

#include "tickwire/world.h"

namespace tickwire {

// Call on the server after each input or command of `player`, and with `sequence` 0 after a new
// player has taken that seat. Shortly before an input would produce the key of an object that the
// seat still owns, this sets that object's key to 0.
void expire_spawn_keys(World& world, PlayerIndex player, InputSequence sequence);

}  // namespace tickwire
