// The reuse of spawn keys, which hold only the low bits of a sequence that restarts at each join.
#pragma once

#include "tickwire/world.h"

namespace tickwire {

// Call on the server before each input or command of `player`, and with `sequence` 0 when a new
// player takes that seat. Shortly before an input would produce the key of an object that the seat
// still owns, this sets that object's key to 0.
void expire_spawn_keys(World& world, PlayerIndex player, InputSequence sequence);

}  // namespace tickwire
