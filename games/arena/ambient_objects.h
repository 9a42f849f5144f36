// Bouncing balls and steered drones. They are never despawned and do not interact with players.
#pragma once

#include "arena/tick_state.h"

namespace arena {

void populate_ambient_objects(const TickState& tick);

// Call before the drones move: changes their velocity on every axis.
void steer_drones(const TickState& tick);

// Call after the balls have moved: gives each that has reached the floor or a wall a new velocity.
void bounce_balls(const TickState& tick);

}  // namespace arena
