// Selects the objects that each viewer receives.
#pragma once

#include <memory>

#include "tickwire/world.h"

namespace tickwire {

// The result must depend only on the arguments and on constants of the match: after a failover, the
// new primary evaluates the rule again for the ticks that clients hold as baselines. Keep other
// inputs, such as fog of war, in fields with Visibility::kServer.
class RelevanceRule {
 public:
  virtual ~RelevanceRule() = default;

  // Sets the bits of the objects that `viewer` receives; `mask` is clear on entry. Bits of free
  // slots are ignored. Always-relevant objects and the viewer's avatar are added afterwards.
  virtual void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const = 0;
};

// Selects every object.
[[nodiscard]] std::shared_ptr<const RelevanceRule> make_whole_world_rule();

// Selects the objects within `radius` of the viewer's avatar on the first two position axes, and
// the objects of types without a position. `radius` is in the units of those fields. A viewer
// without an avatar receives no object that has a position. Distances have single precision.
[[nodiscard]] std::shared_ptr<const RelevanceRule> make_radius_rule(double radius);

}  // namespace tickwire
