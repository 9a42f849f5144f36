#include "tickwire/schema.h"

#include <xxhash.h>

#include <algorithm>
#include <limits>

#include "common/error.h"
#include "common/serialization.h"
#include "world/fields.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxBytesFieldSize = 63;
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

void hash_type(ByteWriter& writer, const TypeInfo& type) {
  const TypeOptions& options = type.options;
  write_values(writer, type.name, options.always_relevant, options.has_owner, options.has_group,
               options.can_teleport, options.predicted_spawn, type.fields.size(),
               type.motions.size(), type.position.size());
  for (const FieldInfo& field : type.fields) {
    write_values(writer, field.name, field.kind, field.options.visibility, field.options.wrap_bits,
                 double{field.precision}, field.max_size);
  }
  for (const MotionInfo& motion : type.motions) {
    write_values(writer, motion.position.index, motion.velocity.index, motion.options.numerator,
                 motion.options.denominator, motion.options.acceleration);
  }
  for (const Column axis : type.position) {
    write_values(writer, axis.index);
  }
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
  if ((max_size == 0 || max_size > kMaxBytesFieldSize) && type.index < types_.size()) {
    record_error(first_error_, R"(type "{}", field "{}": max_size ({}) must be from 1 to {})",
                 get_type(type).name, name, max_size, kMaxBytesFieldSize);
  }
  FieldInfo field{std::move(name), FieldKind::kBytes, options};
  const auto size = static_cast<std::uint8_t>(std::min(max_size, kMaxBytesFieldSize));
  field.max_size = size;
  field.column_count = static_cast<std::uint8_t>(size / 4 + 1);  // One byte holds the size.
  return {add_field(types_, first_error_, type, std::move(field)), size};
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

EventType Schema::add_event(std::string name) {
  if (event_names_.size() == kMaxEventTypeCount) {
    record_error(first_error_, "event \"{}\": a schema holds at most {} event types", name,
                 kMaxEventTypeCount);
    return {};
  }
  event_names_.push_back(std::move(name));
  return {static_cast<std::uint16_t>(event_names_.size() - 1)};
}

std::uint64_t Schema::compute_hash() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, types_.size(), inputs_.size(), event_names_);
  for (const TypeInfo& type : types_) {
    hash_type(writer, type);
  }
  for (const InputFieldInfo& input : inputs_) {
    write_values(writer, input.name, input.min, input.max);
  }
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace tickwire
