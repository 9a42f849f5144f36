// Health, armor and bonus points. Of several players in reach, the nearest gets the pickup.
#pragma once

#include "arena/player_grid.h"
#include "arena/tick_state.h"

namespace arena {

void populate_pickups(const TickState& tick);

// Awards the pickups that players have reached and replaces them.
void update_pickups(const TickState& tick, const PlayerGrid& grid);

}  // namespace arena
