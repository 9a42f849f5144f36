// Rockets and grenades. Players fire some; the server fires the rest from random players, to hold
// the population at `projectile_count`.
#pragma once

#include "arena/player_grid.h"
#include "arena/tick_state.h"

namespace arena {

// Slots beyond the population, so that a player's own shot is not refused.
inline constexpr std::size_t kSpareProjectileCapacity = 32;

// Spawns the population with the ages that it has in a running match.
void populate_projectiles(const TickState& tick);

// Call after the projectiles have moved. Applies hits, and replaces what has hit or expired.
void update_projectiles(const TickState& tick, const PlayerGrid& grid);

}  // namespace arena
