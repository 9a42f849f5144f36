// Defines what a viewer sees of a world.
#pragma once

#include "tickwire/relevance.h"

namespace tickwire {

// Overwrites `mask` with the live objects that `viewer` receives: those that `rule` selects, the
// always-relevant ones and the viewer's avatar.
void select_view_objects(const World& world, const RelevanceRule& rule, PlayerIndex viewer,
                         ObjectMask& mask);

// Overwrites `view`, which has the layout of `world`, with exactly what a client must decode for
// `viewer`. Other objects, their generations, hidden fields and other viewers' entries are zero.
// This is the plain reference for tests and the checker; the encoder does not use it.
void project_view(const World& world, const RelevanceRule& rule, PlayerIndex viewer, World& view);

}  // namespace tickwire
