#pragma once

#include "tickwire/world.h"
#include "world/fields.h"

namespace tickwire {

// Reduces the values of `field` to its range, if it has `wrap_bits`.
inline void wrap_column(World& world, const FieldInfo& field) {
  if (field.options.wrap_bits != 0) {
    const auto value_mask = static_cast<std::int32_t>(get_value_mask(field));
    for (std::int32_t& value : world.get_column(field.column)) {
      value &= value_mask;
    }
  }
}

// A client's prediction wraps these after each input.
inline void wrap_predicted_fields(World& world) {
  for (const TypeInfo& type : world.get_schema().get_types()) {
    for (const FieldInfo& field : type.fields) {
      if (field.options.predicted) {
        wrap_column(world, field);
      }
    }
  }
}

}  // namespace tickwire
