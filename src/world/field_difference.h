// The difference between two values of a field. The client's interpolation and the server's rewind
// both use it, so that they agree.
#pragma once

#include <cmath>

#include "world/fields.h"

namespace tickwire {

// Returns the stored value of an integer or float field in the field's units.
inline double decode_stored_value(const FieldInfo& field, std::int32_t stored) {
  return field.kind == FieldKind::kFloat
             ? double{FloatField{field.column, field.precision}.dequantize(stored)}
             : stored;
}

// Returns `to - from` for two stored values of an integer or float field, in the field's units. A
// wrapped field takes the shorter way round, and exactly half a turn is negative. Returns 0 unless
// both values are finite.
inline double subtract_stored_values(const FieldInfo& field, std::int32_t to, std::int32_t from) {
  const double difference = decode_stored_value(field, to) - decode_stored_value(field, from);
  if (field.options.wrap_bits != 0) {
    const double period = get_value_mask(field) + 1.0;
    return difference - period * std::floor(difference / period + 0.5);
  }
  return std::isfinite(difference) ? difference : 0;
}

}  // namespace tickwire
