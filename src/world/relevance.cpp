#include "tickwire/relevance.h"

#include <algorithm>
#include <optional>

#include "world/bit_set.h"
#include "world/whole_world_rule.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "world/relevance.cpp"
#include <hwy/foreach_target.h>

#include "world/radius_rule-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void select_within_radius(const World& world, const TypeInfo& type, Point centre, float radius,
                          MaskSpan slots) {
  const Axes axes(world, type);
  for (std::size_t block = 0; block < slots.size(); ++block) {
    slots[block] |= axes.select_block(block, centre, radius);
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(select_within_radius);

class WholeWorldRule final : public RelevanceRule {
 public:
  void select_objects(const World& /*world*/, PlayerIndex /*viewer*/,
                      ObjectMask& mask) const override {
    std::ranges::fill(mask.get_words(), ~std::uint64_t{0});
  }
};

}  // namespace

bool is_whole_world_rule(const RelevanceRule& rule) {
  return dynamic_cast<const WholeWorldRule*>(&rule) != nullptr;
}

std::optional<Point> find_view_centre(const World& world, PlayerIndex viewer) {
  const ObjectId avatar = world.get_viewer(viewer).avatar;
  if (!world.contains(avatar)) {
    return std::nullopt;
  }
  const TypeInfo& type = world.get_schema().get_type(world.get_type(avatar));
  if (type.position.empty()) {
    return std::nullopt;
  }
  const auto get_coordinate = [&](std::size_t axis) {
    return world.get(avatar, FloatField{type.position[axis], type.position_precisions[axis]});
  };
  return Point{get_coordinate(0), get_coordinate(1)};
}

void RadiusRule::select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const {
  const std::optional centre = find_view_centre(world, viewer);
  const TypeRange* range = world.get_layout().ranges.data();
  for (const TypeInfo& type : world.get_schema().get_types()) {
    const MaskSpan slots = get_blocks(mask.get_words(), *range++);
    if (type.position.empty()) {
      std::ranges::fill(slots, ~std::uint64_t{0});
    } else if (centre) {
      HWY_DYNAMIC_DISPATCH(select_within_radius)(world, type, *centre, radius_, slots);
    }
  }
}

std::shared_ptr<const RelevanceRule> make_whole_world_rule() {
  return std::make_shared<WholeWorldRule>();
}

std::shared_ptr<const RelevanceRule> make_radius_rule(double radius) {
  return std::make_shared<RadiusRule>(radius);
}

}  // namespace tickwire
#endif
