#include <algorithm>
#include <set>

#include "common/error.h"
#include "tickwire/schema.h"
#include "world/fields.h"

namespace tickwire {
namespace {

constexpr int kMaxWrapBits = 31;
constexpr std::int32_t kMaxMotionFactor = 1 << 20;

template <class... Arguments>
Status make_schema_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(StatusCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

Status make_field_error(const TypeInfo& type, const FieldInfo& field, std::string_view problem) {
  return make_schema_error(R"(type "{}", field "{}": {})", type.name, field.name, problem);
}

std::string_view get_name(const std::string& name) { return name; }
std::string_view get_name(const auto& info) { return info.name; }

Status validate_names(const auto& items, std::string_view description) {
  std::set<std::string_view> names;
  for (const auto& item : items) {
    const std::string_view name = get_name(item);
    if (name.empty()) {
      return make_schema_error("{} {} has an empty name", description, names.size());
    }
    if (!names.insert(name).second) {
      return make_schema_error("{} \"{}\": the name is declared twice", description, name);
    }
  }
  return {};
}

Status validate_field(const TypeInfo& type, const FieldInfo& field) {
  const FieldOptions& options = field.options;
  const auto fail = [&](std::string_view problem) {
    return make_field_error(type, field, problem);
  };
  if (field.column.index + field.column_count > static_cast<int>(kMaxColumnsPerType)) {
    return fail(fmt::format("a type holds at most {} columns of 4 bytes", kMaxColumnsPerType));
  }
  if (options.visibility == Visibility::kOwner && !type.options.has_owner) {
    return fail("Visibility::kOwner requires TypeOptions::has_owner");
  }
  if (options.visibility == Visibility::kGroup && !type.options.has_group) {
    return fail("Visibility::kGroup requires TypeOptions::has_group");
  }
  if (options.visibility == Visibility::kServer && options.predicted) {
    return fail("a field with Visibility::kServer cannot be predicted");
  }
  if (options.wrap_bits != 0 && field.kind != FieldKind::kInt) {
    return fail("wrap_bits requires an integer field");
  }
  if (options.wrap_bits < 0 || options.wrap_bits > kMaxWrapBits) {
    return fail(
        fmt::format("wrap_bits ({}) must be from 0 to {}", options.wrap_bits, kMaxWrapBits));
  }
  if (!std::isfinite(field.precision) || field.precision < 0) {
    return fail(fmt::format("precision ({}) must be finite and not negative", field.precision));
  }
  return {};
}

// Checks a column that `function` has received, and adds it to `used`.
Status validate_numeric_column(const Schema& schema, const TypeInfo& type, Column column,
                               std::string_view function, std::set<Column>& used) {
  const FieldInfo* field = find_field(type, column);
  if (field == nullptr) {
    return make_schema_error("type \"{}\": {} requires fields of one type, but names {}", type.name,
                             function, describe_column(schema, column));
  }
  if (field->kind != FieldKind::kInt && field->kind != FieldKind::kFloat) {
    return make_field_error(type, *field,
                            fmt::format("{} requires an integer or float field", function));
  }
  if (!used.insert(column).second) {
    return make_field_error(type, *field, fmt::format("{} names the field twice", function));
  }
  return {};
}

Status validate_motion(const Schema& schema, const TypeInfo& type, const MotionInfo& motion,
                       std::set<Column>& used) {
  for (const Column column : {motion.position, motion.velocity}) {
    TICKWIRE_RETURN_IF_ERROR(validate_numeric_column(schema, type, column, "add_motion", used));
    const FieldInfo& field = *find_field(type, column);
    if (field.kind == FieldKind::kFloat && field.precision == 0) {
      return make_field_error(type, field, "add_motion requires a precision above 0");
    }
  }
  const MotionOptions& options = motion.options;
  if (options.denominator < 1 || options.denominator > kMaxMotionFactor ||
      options.numerator < -kMaxMotionFactor || options.numerator > kMaxMotionFactor) {
    return make_field_error(
        type, *find_field(type, motion.position),
        fmt::format("numerator ({0}) must be from -{2} to {2}, and denominator ({1}) from 1 to {2}",
                    options.numerator, options.denominator, kMaxMotionFactor));
  }
  return {};
}

Status validate_type(const Schema& schema, const TypeInfo& type) {
  std::vector<std::string> names;
  std::ranges::transform(type.fields, std::back_inserter(names), &FieldInfo::name);
  for (const PagedFieldInfo& paged : schema.get_paged_fields()) {
    if (&schema.get_type(paged.parent) == &type) {
      names.push_back(paged.field.name);
    }
  }
  TICKWIRE_RETURN_IF_ERROR(validate_names(names, fmt::format("type \"{}\", field", type.name)));
  for (const FieldInfo& field : type.fields) {
    TICKWIRE_RETURN_IF_ERROR(validate_field(type, field));
  }
  std::set<Column> motion_columns;
  for (const MotionInfo& motion : type.motions) {
    TICKWIRE_RETURN_IF_ERROR(validate_motion(schema, type, motion, motion_columns));
  }
  if (type.position.size() == 1 || type.position.size() > 3) {
    return make_schema_error("type \"{}\": set_position requires 2 or 3 axes, not {}", type.name,
                             type.position.size());
  }
  std::set<Column> axes;
  for (const Column axis : type.position) {
    TICKWIRE_RETURN_IF_ERROR(validate_numeric_column(schema, type, axis, "set_position", axes));
  }
  return {};
}

}  // namespace

Status Schema::validate() const {
  TICKWIRE_RETURN_IF_ERROR(first_error_);
  TICKWIRE_RETURN_IF_ERROR(validate_names(types_, "type"));
  TICKWIRE_RETURN_IF_ERROR(validate_names(inputs_, "input"));
  TICKWIRE_RETURN_IF_ERROR(validate_names(event_names_, "event"));
  for (std::size_t index = 0; index < event_names_.size(); ++index) {
    const std::vector<EventField>& fields = event_fields_[index];
    TICKWIRE_RETURN_IF_ERROR(
        validate_names(fields, fmt::format("event \"{}\": field", event_names_[index])));
    if (const auto text = std::ranges::find(fields, EventFieldKind::kText, &EventField::kind);
        fields.end() - text > 1) {
      return make_schema_error("event \"{}\": the text field \"{}\" must be the last",
                               event_names_[index], text->name);
    }
  }
  for (const TypeInfo& type : types_) {
    TICKWIRE_RETURN_IF_ERROR(validate_type(*this, type));
  }
  for (const InputFieldInfo& input : inputs_) {
    if (input.min > input.max) {
      return make_schema_error("input \"{}\": min ({}) exceeds max ({})", input.name, input.min,
                               input.max);
    }
  }
  return {};
}

}  // namespace tickwire
