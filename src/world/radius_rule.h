// The rule of `make_radius_rule`.
#pragma once

#include <optional>

#include "tickwire/relevance.h"

namespace tickwire {

using Point = std::array<float, 2>;

// Returns the first two coordinates of the viewer's avatar, if it has any.
[[nodiscard]] std::optional<Point> find_view_centre(const World& world, PlayerIndex viewer);

class RadiusRule final : public RelevanceRule {
 public:
  explicit RadiusRule(double radius) : radius_(static_cast<float>(radius)) {}

  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override;
  [[nodiscard]] float get_radius() const { return radius_; }

 private:
  float radius_;
};

}  // namespace tickwire
