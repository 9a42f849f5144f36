#include "tickwire/relevance.h"

#include <algorithm>

#include "world/fields.h"

namespace tickwire {
namespace {

class WholeWorldRule final : public RelevanceRule {
 public:
  void select_objects(const World& /*world*/, PlayerIndex /*viewer*/,
                      ObjectMask& mask) const override {
    std::ranges::fill(mask.get_words(), ~std::uint64_t{0});
  }
};

double get_coordinate(const World& world, ObjectId id, const TypeInfo& type, std::size_t axis) {
  const FieldInfo& field = *find_field(type, type.position[axis]);
  if (field.kind == FieldKind::kFloat) {
    return world.get(id, FloatField{field.column, field.precision});
  }
  return world.get(id, IntField{field.column});
}

class RadiusRule final : public RelevanceRule {
 public:
  explicit RadiusRule(double radius) : radius_(radius) {}

  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override {
    const Schema& schema = world.get_schema();
    const ObjectId avatar = world.get_viewer(viewer).avatar;
    const TypeInfo* avatar_type =
        world.contains(avatar) ? &schema.get_type(world.get_type(avatar)) : nullptr;
    const bool has_centre = avatar_type != nullptr && !avatar_type->position.empty();
    const double centre_x = has_centre ? get_coordinate(world, avatar, *avatar_type, 0) : 0;
    const double centre_y = has_centre ? get_coordinate(world, avatar, *avatar_type, 1) : 0;
    for (std::size_t index = 0; index < schema.get_types().size(); ++index) {
      const TypeInfo& type = schema.get_types()[index];
      world.for_each(TypeId{static_cast<std::uint8_t>(index)}, [&](ObjectId id) {
        if (type.position.empty()) {
          mask.set(id.index);
        } else if (has_centre) {
          const double x = get_coordinate(world, id, type, 0) - centre_x;
          const double y = get_coordinate(world, id, type, 1) - centre_y;
          if (x * x + y * y <= radius_ * radius_) {
            mask.set(id.index);
          }
        }
      });
    }
  }

 private:
  double radius_;
};

}  // namespace

std::shared_ptr<const RelevanceRule> make_whole_world_rule() {
  return std::make_shared<WholeWorldRule>();
}

std::shared_ptr<const RelevanceRule> make_radius_rule(double radius) {
  return std::make_shared<RadiusRule>(radius);
}

}  // namespace tickwire
