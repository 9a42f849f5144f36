#include "tickwire/schema.h"

#include <algorithm>
#include <limits>

#include "common/error.h"
#include "world/fields.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxEventTypeCount = 4096;

template <class... Arguments>
void record_error(Status& first_error, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  if (first_error.is_ok()) {
    first_error =
        make_error(StatusCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
  }
}

Column append_field(TypeInfo& info, TypeId type, FieldInfo field) {
  field.column = {type, static_cast<std::uint8_t>(info.column_count)};
  info.column_count += field.column_count;
  return info.fields.emplace_back(std::move(field)).column;
}

Column add_field(std::vector<TypeInfo>& types, Status& first_error, TypeId type, FieldInfo field) {
  if (type.index >= types.size()) {
    record_error(first_error, "field \"{}\": type index {} is not in this schema", field.name,
                 type.index);
    return {};
  }
  TypeInfo& info = types[type.index];
  if (field.name.starts_with('$')) {
    record_error(first_error, R"(type "{}", field "{}": names that start with "$" are reserved)",
                 info.name, field.name);
  }
  return append_field(info, type, std::move(field));
}

void add_built_in_fields(TypeInfo& info, TypeId type) {
  const auto add = [&](const char* name, FieldOptions options) {
    return IntField{append_field(info, type, {.name = name, .options = options})};
  };
  if (info.options.has_owner) {
    info.owner_field = add("$owner", {});
  }
  if (info.options.has_group) {
    info.group_field = add("$group", {});
  }
  if (info.options.can_teleport) {
    info.teleport_field = add("$teleport", {.wrap_bits = 8});
  }
  if (info.options.predicted_spawn) {
    info.spawn_key_field = add("$spawn_key", {.visibility = Visibility::kOwner});
  }
}

Status validate_paged_field(const std::vector<TypeInfo>& types, const PagedFieldInfo& paged,
                            std::size_t column_count) {
  const FieldInfo& field = paged.field;
  if (paged.parent.index >= types.size() || types[paged.parent.index].parent) {
    return make_error(StatusCode::kInvalidArgument,
                      "field \"{}\": type index {} is not in this schema", field.name,
                      paged.parent.index);
  }
  const auto make_field_error = [&](std::string_view problem) {
    return make_error(StatusCode::kInvalidArgument, R"(type "{}", field "{}": {})",
                      types[paged.parent.index].name, field.name, problem);
  };
  if (field.name.empty() || field.name.starts_with('$')) {
    return make_field_error(R"(the name must not be empty or start with "$")");
  }
  if (field.kind != FieldKind::kBytes && (paged.length == 0 || paged.length > kMaxArrayLength)) {
    return make_field_error(
        fmt::format("length ({}) must be from 1 to {}", paged.length, kMaxArrayLength));
  }
  if (field.options.predicted) {
    return make_field_error("an array or a bytes field above 63 bytes cannot be predicted");
  }
  const std::size_t page_count = (column_count + kPageColumnCount - 1) / kPageColumnCount;
  if (types.size() + page_count > kMaxTypeCount) {
    return make_field_error(
        fmt::format("it needs {} types for its pages, but only {} of {} are left", page_count,
                    kMaxTypeCount - types.size(), kMaxTypeCount));
  }
  return {};
}

template <class Field, class... Arguments>
std::vector<Field> make_fields(const std::vector<Column>& columns, std::size_t length,
                               Arguments... arguments) {
  std::vector<Field> fields(std::min(length, kMaxArrayLength));
  std::ranges::transform(columns, fields.begin(),
                         [&](Column column) { return Field{column, arguments...}; });
  return fields;
}

}  // namespace

std::int32_t FloatField::quantize(float value) const {
  if (precision == 0) {
    return std::bit_cast<std::int32_t>(value);
  }
  if (std::isnan(value)) {
    return 0;
  }
  using Limits = std::numeric_limits<std::int32_t>;
  const double steps = std::clamp<double>(double{value} / precision, Limits::min(), Limits::max());
  return static_cast<std::int32_t>(steps + std::copysign(0.5, steps));
}

TypeId Schema::add_type(std::string name, TypeOptions options) {
  if (types_.size() == kMaxTypeCount) {
    record_error(first_error_, "type \"{}\": a schema holds at most {} types", name, kMaxTypeCount);
    return {};
  }
  options.has_owner = options.has_owner || options.predicted_spawn;
  const TypeId type{static_cast<std::uint8_t>(types_.size())};
  types_.push_back({.name = std::move(name), .options = options});
  add_built_in_fields(types_.back(), type);
  return type;
}

IntField Schema::add_int(TypeId type, std::string name, FieldOptions options) {
  return {add_field(types_, first_error_, type, {.name = std::move(name), .options = options})};
}

FloatField Schema::add_float(TypeId type, std::string name, float precision, FieldOptions options) {
  FieldInfo field{std::move(name), FieldKind::kFloat, options};
  field.precision = precision;
  return {add_field(types_, first_error_, type, std::move(field)), precision};
}

ReferenceField Schema::add_reference(TypeId type, std::string name, FieldOptions options) {
  return {add_field(types_, first_error_, type, {std::move(name), FieldKind::kReference, options})};
}

BytesField Schema::add_bytes(TypeId type, std::string name, std::size_t max_size,
                             FieldOptions options) {
  const auto size = static_cast<std::uint16_t>(std::min(max_size, kMaxBytesFieldSize));
  if ((max_size == 0 || max_size > size) && type.index < types_.size()) {
    record_error(first_error_, R"(type "{}", field "{}": max_size ({}) must be from 1 to {})",
                 get_type(type).name, name, max_size, kMaxBytesFieldSize);
  }
  FieldInfo field{std::move(name), FieldKind::kBytes, options};
  field.max_size = size;
  if (size > kMaxInlineBytesSize) {
    return make_fields<BytesField>(add_paged_field({type, std::move(field)}), 1, size).front();
  }
  field.column_count = static_cast<std::uint8_t>(count_bytes_columns(size));
  return {add_field(types_, first_error_, type, std::move(field)), size};
}

std::vector<IntField> Schema::add_int_array(TypeId type, std::string name, std::size_t length,
                                            FieldOptions options) {
  return make_fields<IntField>(
      add_paged_field({type, {std::move(name), FieldKind::kInt, options}, length}), length);
}

std::vector<FloatField> Schema::add_float_array(TypeId type, std::string name, std::size_t length,
                                                float precision, FieldOptions options) {
  FieldInfo field{std::move(name), FieldKind::kFloat, options};
  field.precision = precision;
  return make_fields<FloatField>(add_paged_field({type, std::move(field), length}), length,
                                 precision);
}

std::vector<ReferenceField> Schema::add_reference_array(TypeId type, std::string name,
                                                        std::size_t length, FieldOptions options) {
  return make_fields<ReferenceField>(
      add_paged_field({type, {std::move(name), FieldKind::kReference, options}, length}), length);
}

std::vector<Column> Schema::add_paged_field(PagedFieldInfo paged) {
  const FieldInfo& field = paged.field;
  const bool is_bytes = field.kind == FieldKind::kBytes;
  const std::size_t column_count = is_bytes ? count_bytes_columns(field.max_size) : paged.length;
  if (const Status status = validate_paged_field(types_, paged, column_count); !status.is_ok()) {
    record_error(first_error_, "{}", status.get_message());
    return {};
  }
  const TypeOptions parent = get_type(paged.parent).options;
  std::vector<Column> columns;
  for (std::size_t first = 0; first < column_count; first += kPageColumnCount) {
    const TypeId page = add_type(
        fmt::format("${}.{}.{}", get_type(paged.parent).name, field.name, first / kPageColumnCount),
        {.capacity = parent.capacity,
         .has_owner = parent.has_owner,
         .has_group = parent.has_group,
         .omitted_from_prediction = parent.omitted_from_prediction});
    types_[paged.parent.index].pages.push_back(page);
    TypeInfo& info = types_.back();
    info.parent = paged.parent;
    const std::size_t end = std::min(first + kPageColumnCount, column_count);
    for (std::size_t index = first; index < end; ++index) {
      FieldInfo part = field;
      if (!is_bytes) {
        part.name = fmt::format("{}[{}]", field.name, index);
        columns.push_back(append_field(info, page, std::move(part)));
      } else if (index == first) {
        part = first == 0 ? part : FieldInfo{"$continuation", FieldKind::kInt, field.options};
        part.column_count = static_cast<std::uint8_t>(end - first);
        columns.push_back(append_field(info, page, std::move(part)));
      }
    }
  }
  paged.field.column = columns.front();
  paged_fields_.push_back(std::move(paged));
  columns.resize(is_bytes ? 1 : columns.size());
  return columns;
}

void Schema::add_motion(Column position, Column velocity, MotionOptions options) {
  if (position.type.index >= types_.size()) {
    record_error(first_error_, "add_motion: type index {} is not in this schema",
                 position.type.index);
    return;
  }
  types_[position.type.index].motions.push_back({position, velocity, options});
}

void Schema::set_position(std::vector<Column> axes) {
  if (axes.empty() || axes.front().type.index >= types_.size()) {
    record_error(first_error_, "set_position: axes must be 2 or 3 fields of a type in this schema");
    return;
  }
  TypeInfo& type = types_[axes.front().type.index];
  type.position = std::move(axes);
  type.position_precisions.clear();
  for (const Column axis : type.position) {
    const FieldInfo* field = find_field(type, axis);
    const bool is_float = field != nullptr && field->kind == FieldKind::kFloat;
    type.position_precisions.push_back(is_float ? field->precision : 1);
  }
}

InputField Schema::add_input(std::string name, std::int32_t min, std::int32_t max) {
  if (inputs_.size() == kMaxInputFieldCount) {
    record_error(first_error_, "input \"{}\": a schema holds at most {} input fields", name,
                 kMaxInputFieldCount);
    return {};
  }
  inputs_.push_back({std::move(name), min, max});
  return {static_cast<std::uint8_t>(inputs_.size() - 1)};
}

EventType Schema::add_event(std::string name, std::vector<EventField> fields) {
  if (event_names_.size() == kMaxEventTypeCount) {
    record_error(first_error_, "event \"{}\": a schema holds at most {} event types", name,
                 kMaxEventTypeCount);
    return {};
  }
  event_fields_.push_back(std::move(fields));
  event_names_.push_back(std::move(name));
  return {static_cast<std::uint16_t>(event_names_.size() - 1)};
}

}  // namespace tickwire
