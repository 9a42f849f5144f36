// Arithmetic on stored field values, for blending and smoothing.
#pragma once

#include <cmath>

#include "tickwire/world.h"
#include "world/field_difference.h"

namespace tickwire {

inline std::int32_t get_stored_value(const World& world, ObjectId id, Column column) {
  return world.get(id, IntField{column});
}

// Returns `value`, reduced to the range of `field` if that wraps.
inline double wrap_value(const FieldInfo& field, double value) {
  const double period = get_value_mask(field) + 1.0;
  return field.options.wrap_bits == 0 ? value : value - period * std::floor(value / period);
}

// Returns how often the object has teleported, modulo 256.
inline std::int32_t get_teleport_count(const World& world, ObjectId id) {
  const auto& field = world.get_schema().get_type(world.get_type(id)).teleport_field;
  return field ? world.get(id, *field) : 0;
}

inline const FieldInfo& get_field_info(const World& world, Column column) {
  const FieldInfo* const field = find_field(world.get_schema().get_type(column.type), column);
  check(field != nullptr, "the field is not part of this world's schema");
  return *field;
}

// Calls `visit(const FieldInfo&, Column)` for each column of the predicted fields of `id`, in
// order.
template <class Visitor>
void for_each_predicted_column(const World& world, ObjectId id, Visitor visit) {
  for (const FieldInfo& field : world.get_schema().get_type(world.get_type(id)).fields) {
    for (int offset = 0; field.options.predicted && offset < field.column_count; ++offset) {
      visit(field,
            Column{field.column.type, static_cast<std::uint8_t>(field.column.index + offset)});
    }
  }
}

}  // namespace tickwire
