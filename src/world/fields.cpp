#include "world/fields.h"

#include <fmt/core.h>

#include <stdexcept>

namespace tickwire {

std::string describe_column(const Schema& schema, Column column) {
  if (column.type.index < schema.get_types().size()) {
    const TypeInfo& type = schema.get_type(column.type);
    if (const FieldInfo* const field = find_field(type, column)) {
      return fmt::format(R"(type "{}", field "{}")", type.name, field->name);
    }
  }
  return fmt::format("undeclared column {} of type index {}", column.index, column.type.index);
}

void fail_missing_option(const TypeInfo& type, std::string_view function, std::string_view option) {
  throw std::logic_error(
      fmt::format("type \"{}\": {} requires TypeOptions::{}", type.name, function, option));
}

}  // namespace tickwire
