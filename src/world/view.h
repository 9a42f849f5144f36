// Defines what a viewer sees of a world.
#pragma once

#include "tickwire/relevance.h"

namespace tickwire {

// Returns the viewer whose objects `viewer` receives: the one that it follows, or itself.
[[nodiscard]] inline PlayerIndex get_view_source(const World& world, PlayerIndex viewer) {
  const PlayerIndex followed = world.get_viewer(viewer).get_followed_player();
  return followed < world.get_layout().viewer_capacity ? followed : viewer;
}

// Returns the player whose fields with Visibility::kOwner `viewer` receives. `entry` is its own.
[[nodiscard]] inline PlayerIndex get_visible_owner(const Viewer& entry, PlayerIndex viewer) {
  return entry.shares_owner_fields() ? entry.get_followed_player() : viewer;
}

// Overwrites `mask` with the live objects that `viewer` receives: those that `rule` selects, the
// always-relevant ones and the avatar, all for `get_view_source`.
void select_view_objects(const World& world, const RelevanceRule& rule, PlayerIndex viewer,
                         ObjectMask& mask);

// Overwrites `view`, which has the layout of `world`, with exactly what a client must decode for
// `viewer`. Other objects, their generations, hidden fields and other viewers' entries are zero.
// This is the plain reference for tests and the checker; the encoder does not use it.
void project_view(const World& world, const RelevanceRule& rule, PlayerIndex viewer, World& view);

}  // namespace tickwire
