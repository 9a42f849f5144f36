// Look-ups in the field list of a type.
#pragma once

#include "tickwire/schema.h"

namespace tickwire {

inline constexpr std::size_t kMaxInlineBytesSize = 63;
inline constexpr std::size_t kPageColumnCount =
    kMaxColumnsPerType - 2;  // Leaves $owner and $group.

// A bytes field holds the value's size in this many bytes, and then its content.
[[nodiscard]] inline std::size_t get_size_prefix_bytes(std::size_t max_size) {
  return max_size <= kMaxInlineBytesSize ? 1 : 2;
}
[[nodiscard]] inline std::size_t count_bytes_columns(std::size_t max_size) {
  return (get_size_prefix_bytes(max_size) + max_size + 3) / 4;
}

// Returns the field that `column` belongs to, or null if it is not a column of `type`.
[[nodiscard]] inline const FieldInfo* find_field(const TypeInfo& type, Column column) {
  for (const FieldInfo& field : type.fields) {
    if (field.column.type == column.type && column.index >= field.column.index &&
        column.index < field.column.index + field.column_count) {
      return &field;
    }
  }
  return nullptr;
}

// Returns `type "NAME", field "NAME"`, for messages about a column that may not be of `schema`.
[[nodiscard]] std::string describe_column(const Schema& schema, Column column);

// Throws std::logic_error, which says that `function` requires `option` in the options of `type`.
[[noreturn]] void fail_missing_option(const TypeInfo& type, std::string_view function,
                                      std::string_view option);

// Returns the bits that the stored values of `field` may have set at the end of a tick.
[[nodiscard]] inline std::uint32_t get_value_mask(const FieldInfo& field) {
  return field.options.wrap_bits == 0 ? ~0U : (1U << field.options.wrap_bits) - 1;
}

}  // namespace tickwire
