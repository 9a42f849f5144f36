// A schema with one moving type that has a field of every kind and visibility.
#pragma once

#include "tickwire/world.h"

namespace tickwire {

struct UnitSchema {
  static constexpr std::size_t kViewerCount = 3;

  UnitSchema() {
    schema->set_position({x, y});
    schema->add_motion(x, velocity_x);
  }

  [[nodiscard]] Result<std::shared_ptr<const WorldLayout>> make_layout(
      std::size_t unit_capacity) const {
    return WorldLayout::create(schema, std::array<std::size_t, 2>{unit_capacity, 1}, kViewerCount);
  }

  ObjectId spawn_unit(World& world, std::int32_t unit_x, std::int32_t unit_y = 0) const {
    const ObjectId id = world.spawn(unit);
    world.set(id, x, unit_x);
    world.set(id, y, unit_y);
    return id;
  }

  std::shared_ptr<Schema> schema = std::make_shared<Schema>();
  TypeId unit =
      schema->add_type("unit", {.has_group = true, .can_teleport = true, .predicted_spawn = true});
  IntField x = schema->add_int(unit, "x");
  IntField y = schema->add_int(unit, "y");
  IntField velocity_x = schema->add_int(unit, "velocity_x");
  IntField yaw = schema->add_int(unit, "yaw", {.wrap_bits = 16});
  ReferenceField target = schema->add_reference(unit, "target");
  BytesField name = schema->add_bytes(unit, "name", 7);
  IntField ammunition = schema->add_int(unit, "ammunition", {.visibility = Visibility::kOwner});
  IntField order = schema->add_int(unit, "order", {.visibility = Visibility::kGroup});
  IntField secret = schema->add_int(unit, "secret", {.visibility = Visibility::kServer});
  TypeId flag = schema->add_type("flag", {.always_relevant = true});
  FloatField flag_x = schema->add_float(flag, "x", 0.5F);
};

}  // namespace tickwire
