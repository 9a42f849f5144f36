#include "match/field_value.h"

#include <fmt/format.h>

#include "common/overloaded.h"

namespace tickwire {

FieldValue read_field(const World& world, ObjectId id, const FieldInfo& field) {
  switch (field.kind) {
    case FieldKind::kFloat:
      return world.get(id, FloatField{field.column, field.precision});
    case FieldKind::kReference:
      return world.get(id, ReferenceField{field.column});
    case FieldKind::kBytes:
      return world.get(id, BytesField{field.column, field.max_size});
    case FieldKind::kInt:
      break;
  }
  return world.get(id, IntField{field.column});
}

std::string format_field_value(const FieldValue& value) {
  return std::visit(
      Overloaded{[](ObjectId id) {
                   return id.is_null() ? "null" : fmt::format("{}:{}", id.index, id.generation);
                 },
                 [](const std::string& bytes) { return fmt::format("{:?}", bytes); },
                 [](auto number) { return fmt::to_string(number); }},
      value);
}

}  // namespace tickwire
