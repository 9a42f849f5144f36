// Damage, kills and respawns.
#pragma once

#include "arena/tick_state.h"
#include "tickwire/input.h"

namespace arena {

// `attacker` may have left the match. Does nothing to a dead or protected `victim`.
void apply_hit(const TickState& tick, PlayerIndex attacker, ObjectId victim, Weapon weapon);

// Hits the nearest player on the shooter's line of sight, at the positions that the shooter saw.
void fire_railgun(const TickState& tick, const tickwire::InputContext& input);

// Gives `player` full health, a new position and spawn protection.
void spawn_player(const TickState& tick, ObjectId player);

void respawn_due_players(const TickState& tick);

}  // namespace arena
