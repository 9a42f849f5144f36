#include "c_api/field_access.h"

#include <algorithm>
#include <cmath>

#include "world/field_difference.h"

namespace tickwire::c_api {

Result<TypeId> select_type(const Schema& schema, uint32_t type_index) {
  if (type_index >= schema.get_types().size()) {
    return make_error(StatusCode::kNotFound, "type_index ({}) must be below {}", type_index,
                      schema.get_types().size());
  }
  return TypeId{static_cast<std::uint8_t>(type_index)};
}

Result<const FieldInfo*> select_field(const Schema& schema, tw_field field, FieldKind kind) {
  const FieldInfo* const info = find_field_info(schema, field);
  if (info == nullptr) {
    return make_error(StatusCode::kNotFound,
                      "field (type_index={}, field_index={}) is not in the schema",
                      field.type_index, field.field_index);
  }
  if ((info->kind == FieldKind::kFloat ? FieldKind::kInt : info->kind) != kind) {
    return make_error(StatusCode::kInvalidArgument,
                      "field \"{}\" is not of the kind that this function accesses", info->name);
  }
  return info;
}

Result<const FieldInfo*> select_field(const World& world, tw_field field, FieldKind kind,
                                      const tw_object_id* ids, size_t count) {
  TICKWIRE_REQUIRE_POINTER(ids, count);
  Result<const FieldInfo*> info = select_field(world.get_schema(), field, kind);
  TICKWIRE_RETURN_IF_ERROR(info);
  TICKWIRE_RETURN_IF_ERROR(
      check_objects(world, world.get_schema().get_object_type((*info)->column), ids, count));
  return info;
}

Status check_object(const World& world, tw_object_id id) {
  if (!world.contains(from_c_id(id))) {
    return make_error(StatusCode::kNotFound,
                      "object (index={}, generation={}) is not in this world", id.index,
                      id.generation);
  }
  return {};
}

Status check_objects(const World& world, TypeId type, const tw_object_id* ids, size_t count) {
  TICKWIRE_REQUIRE_POINTER(ids, count);
  for (const tw_object_id c_id : std::span(ids, count)) {
    if (const ObjectId id = from_c_id(c_id); !world.contains(id) || world.get_type(id) != type) {
      TICKWIRE_RETURN_IF_ERROR(check_object(world, c_id));
      const Schema& schema = world.get_schema();
      return make_error(StatusCode::kInvalidArgument,
                        R"(object (index={}, generation={}) has type "{}", not "{}")", id.index,
                        id.generation, schema.get_type(world.get_type(id)).name,
                        schema.get_type(type).name);
    }
  }
  return {};
}

Status check_type_option(const TypeInfo& type, bool TypeOptions::* option,
                         std::string_view option_name) {
  if (!(type.options.*option)) {
    return make_error(StatusCode::kInvalidArgument, "type \"{}\" lacks {}", type.name, option_name);
  }
  return {};
}

Status list_objects(const World& world, uint32_t type_index, tw_object_id* out_ids, size_t capacity,
                    size_t* out_count) {
  TICKWIRE_REQUIRE_POINTER(out_ids, capacity);
  TICKWIRE_REQUIRE_POINTER(out_count);
  const Result<TypeId> type = select_type(world.get_schema(), type_index);
  TICKWIRE_RETURN_IF_ERROR(type);
  size_t count = 0;
  world.for_each(*type, [&](ObjectId id) {
    if (count < capacity) {
      out_ids[count] = to_c_id(id);
    }
    ++count;
  });
  *out_count = count;
  return {};
}

Status read_numbers(const World& world, tw_field field, const tw_object_id* ids, size_t count,
                    double* out_values) {
  const Result<const FieldInfo*> selected = select_field(world, field, FieldKind::kInt, ids, count);
  TICKWIRE_RETURN_IF_ERROR(selected);
  TICKWIRE_REQUIRE_POINTER(out_values, count);
  const FieldInfo& info = **selected;
  const std::span<const std::int32_t> column = world.get_column(info.column);
  const std::size_t first_index =
      world.get_range(world.get_schema().get_object_type(info.column)).first_index;
  std::transform(ids, ids + count, out_values, [&](tw_object_id id) {
    return decode_stored_value(info, column[id.index - first_index]);
  });
  return {};
}

Status read_references(const World& world, tw_field field, const tw_object_id* ids, size_t count,
                       tw_object_id* out_targets) {
  const auto info = select_field(world, field, FieldKind::kReference, ids, count);
  TICKWIRE_RETURN_IF_ERROR(info);
  TICKWIRE_REQUIRE_POINTER(out_targets, count);
  std::transform(ids, ids + count, out_targets, [&](tw_object_id id) {
    return to_c_id(world.get(from_c_id(id), ReferenceField{(*info)->column}));
  });
  return {};
}

Status read_bytes(const World& world, tw_field field, tw_object_id id, void* out_bytes,
                  size_t capacity, size_t* out_size) {
  const auto info = select_field(world, field, FieldKind::kBytes, &id, 1);
  TICKWIRE_RETURN_IF_ERROR(info);
  TICKWIRE_REQUIRE_POINTER(out_bytes, capacity);
  TICKWIRE_REQUIRE_POINTER(out_size);
  const std::string value =
      world.get(from_c_id(id), BytesField{(*info)->column, (*info)->max_size});
  value.copy(static_cast<char*>(out_bytes), capacity);
  *out_size = value.size();
  return {};
}

Status write_numbers(World& world, tw_field field, const tw_object_id* ids, size_t count,
                     const double* values) {
  const Result<const FieldInfo*> selected = select_field(world, field, FieldKind::kInt, ids, count);
  TICKWIRE_RETURN_IF_ERROR(selected);
  TICKWIRE_REQUIRE_POINTER(values, count);
  const FieldInfo& info = **selected;
  const bool is_float = info.kind == FieldKind::kFloat;
  for (const double value : std::span(values, is_float ? 0 : count)) {
    if (value < INT32_MIN || value > INT32_MAX || value != std::trunc(value)) {
      return make_error(StatusCode::kInvalidArgument,
                        "value ({}) must be a 32-bit integer for field \"{}\"", value, info.name);
    }
  }
  for (size_t index = 0; index < count; ++index) {
    const ObjectId id = from_c_id(ids[index]);
    if (is_float) {
      world.set(id, make_float_field(info), static_cast<float>(values[index]));
    } else {
      world.set(id, IntField{info.column}, static_cast<std::int32_t>(values[index]));
    }
  }
  return {};
}

Status write_reference(World& world, tw_field field, tw_object_id id, tw_object_id target) {
  const auto info = select_field(world, field, FieldKind::kReference, &id, 1);
  TICKWIRE_RETURN_IF_ERROR(info);
  world.set(from_c_id(id), ReferenceField{(*info)->column}, from_c_id(target));
  return {};
}

Status write_bytes(World& world, tw_field field, tw_object_id id, const void* bytes, size_t size) {
  const Result<const FieldInfo*> selected = select_field(world, field, FieldKind::kBytes, &id, 1);
  TICKWIRE_RETURN_IF_ERROR(selected);
  TICKWIRE_REQUIRE_POINTER(bytes, size);
  const FieldInfo& info = **selected;
  if (size > info.max_size) {
    return make_error(StatusCode::kInvalidArgument,
                      "size ({}) exceeds the max_size ({}) of field \"{}\"", size, info.max_size,
                      info.name);
  }
  world.set(from_c_id(id), BytesField{info.column, info.max_size},
            {static_cast<const char*>(bytes), size});
  return {};
}

Status spawn_object(World& world, InputContext* input, uint32_t type_index, tw_object_id* out_id) {
  TICKWIRE_REQUIRE_POINTER(out_id);
  const Result<TypeId> type = select_type(world.get_schema(), type_index);
  TICKWIRE_RETURN_IF_ERROR(type);
  const TypeInfo& info = world.get_schema().get_type(*type);
  if (input != nullptr) {
    TICKWIRE_RETURN_IF_ERROR(
        check_type_option(info, &TypeOptions::predicted_spawn, "predicted_spawn"));
  }
  const ObjectId id = input != nullptr ? input->spawn(*type) : world.spawn(*type);
  if (id.is_null()) {
    return make_error(StatusCode::kResourceExhausted, "type \"{}\" is at its capacity", info.name);
  }
  *out_id = to_c_id(id);
  return {};
}

Status despawn_object(World& world, tw_object_id id) {
  TICKWIRE_RETURN_IF_ERROR(check_object(world, id));
  world.despawn(from_c_id(id));
  return {};
}

Status mark_teleported(World& world, tw_object_id id) {
  TICKWIRE_RETURN_IF_ERROR(check_object(world, id));
  const TypeInfo& info = world.get_schema().get_type(world.get_type(from_c_id(id)));
  TICKWIRE_RETURN_IF_ERROR(check_type_option(info, &TypeOptions::can_teleport, "can_teleport"));
  world.mark_teleported(from_c_id(id));
  return {};
}

}  // namespace tickwire::c_api
