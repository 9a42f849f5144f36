// Reading worlds, and changing the predicted one.
#include <cmath>

#include "c_api/client_handle.h"
#include "client/view/field_blender.h"

using namespace tickwire;
using namespace tickwire::c_api;

namespace {

Result<const World*> select_world(tw_client& handle, tw_world world) {
  if (world < TW_WORLD_VIEW || world > TW_WORLD_BLENDED) {
    return make_error(StatusCode::kInvalidArgument, "world ({}) is not a TW_WORLD_* value", world);
  }
  const Client& client = handle.get_client();
  if (!client.has_view()) {
    return Status(StatusCode::kFailedPrecondition, "the client has no view");
  }
  if (world <= TW_WORLD_SMOOTHED) {
    return world == TW_WORLD_VIEW ? &client.get_view() : &client.get_predicted_world();
  }
  if (!handle.frame) {
    return make_error(StatusCode::kFailedPrecondition,
                      "world ({}) requires tw_client_interpolate after the last datagram", world);
  }
  return world == TW_WORLD_FRAME_FROM ? &handle.frame->from : &handle.frame->to;
}

Result<TypeId> select_type(const Schema& schema, uint32_t type_index) {
  if (type_index >= schema.get_types().size()) {
    return make_error(StatusCode::kNotFound, "type_index ({}) must be below {}", type_index,
                      schema.get_types().size());
  }
  return TypeId{static_cast<std::uint8_t>(type_index)};
}

// `kind` is kInt for both kinds of numbers.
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

Status make_object_error(const World& world, ObjectId id) {
  if (!world.contains(id)) {
    return make_error(StatusCode::kNotFound,
                      "object (index={}, generation={}) is not in this world", id.index,
                      id.generation);
  }
  return make_error(StatusCode::kInvalidArgument,
                    "object (index={}, generation={}) has type \"{}\", and the field has another",
                    id.index, id.generation, world.get_schema().get_type(world.get_type(id)).name);
}

// Validates all arguments, and then returns `body(const World&, const FieldInfo&)`.
template <class Body>
tw_status access_field(tw_client* client, tw_world world_kind, tw_field field, FieldKind kind,
                       const tw_object_id* ids, size_t count, Body body) {
  return run_reading_call(client, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(ids, count);
    const Result<const World*> selected_world = select_world(*client, world_kind);
    TICKWIRE_RETURN_IF_ERROR(selected_world);
    const World& world = **selected_world;
    const Result<const FieldInfo*> info = select_field(*client->schema, field, kind);
    TICKWIRE_RETURN_IF_ERROR(info);
    const TypeId type = (*info)->column.type;
    for (const tw_object_id c_id : std::span(ids, count)) {
      if (const ObjectId id = from_c_id(c_id); !world.contains(id) || world.get_type(id) != type) {
        return make_object_error(world, id);
      }
    }
    return body(world, **info);
  });
}

void read_numbers(tw_client& handle, tw_world world_kind, const World& world,
                  const FieldInfo& field, std::span<const tw_object_id> ids, double* output) {
  const auto read_all = [&](auto read) {
    for (const tw_object_id id : ids) {
      *output++ = read(from_c_id(id));
    }
  };
  if (world_kind == TW_WORLD_BLENDED) {
    read_all(
        [blender = FieldBlender(*handle.frame, field)](ObjectId id) { return blender.blend(id); });
  } else if (world_kind != TW_WORLD_SMOOTHED || !field.options.predicted) {
    const std::span<const std::int32_t> column = world.get_column(field.column);
    const std::size_t first_index = world.get_range(field.column.type).first_index;
    read_all(
        [&](ObjectId id) { return decode_stored_value(field, column[id.index - first_index]); });
  } else if (field.kind == FieldKind::kFloat) {
    const FloatField float_field{field.column, field.precision};
    read_all(
        [&](ObjectId id) { return handle.get_client().get_smoothed(id, float_field, handle.now); });
  } else {
    read_all([&](ObjectId id) {
      return handle.get_client().get_smoothed(id, IntField{field.column}, handle.now);
    });
  }
}

Status check_predicting(const tw_client& client) {
  if (client.input_context == nullptr) {
    return {StatusCode::kFailedPrecondition,
            "this function can only be called from the predict_input callback"};
  }
  return {};
}

// Validates all arguments, and then returns `body(World&, const FieldInfo&)`.
template <class Body>
tw_status write_field(tw_client* client, tw_field field, FieldKind kind, tw_object_id id,
                      Body body) {
  const tw_status status = run_reading_call(client, [&] { return check_predicting(*client); });
  if (status != TW_OK) {
    return status;
  }
  return access_field(client, TW_WORLD_PREDICTED, field, kind, &id, 1,
                      [&](const World& /*world*/, const FieldInfo& info) {
                        return body(client->input_context->world, info);
                      });
}

// Validates all arguments, and then returns `body(World&)`.
template <class Body>
tw_status change_object(tw_client* client, ObjectId id, Body body) {
  return run_reading_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_predicting(*client));
    World& world = client->input_context->world;
    return world.contains(id) ? body(world) : make_object_error(world, id);
  });
}

}  // namespace

tw_status tw_world_get_tick(tw_client* client, tw_world world, uint64_t* out_tick) {
  return run_reading_call(client, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(out_tick);
    const Result<const World*> selected = select_world(*client, world);
    TICKWIRE_RETURN_IF_ERROR(selected);
    *out_tick = (*selected)->get_tick();
    return {};
  });
}

tw_status tw_world_list_objects(tw_client* client, tw_world world, uint32_t type_index,
                                tw_object_id* out_ids, size_t capacity, size_t* out_count) {
  return run_reading_call(client, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(out_ids, capacity);
    TICKWIRE_REQUIRE_POINTER(out_count);
    const Result<const World*> selected = select_world(*client, world);
    TICKWIRE_RETURN_IF_ERROR(selected);
    const Result<TypeId> type = select_type(*client->schema, type_index);
    TICKWIRE_RETURN_IF_ERROR(type);
    size_t count = 0;
    (*selected)->for_each(*type, [&](ObjectId id) {
      if (count < capacity) {
        out_ids[count] = to_c_id(id);
      }
      ++count;
    });
    *out_count = count;
    return {};
  });
}

tw_status tw_world_read_numbers(tw_client* client, tw_world world, tw_field field,
                                const tw_object_id* ids, size_t count, double* out_values) {
  const auto read = [&](const World& source, const FieldInfo& info) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_values, count);
    read_numbers(*client, world, source, info, {ids, count}, out_values);
    return {};
  };
  return access_field(client, world, field, FieldKind::kInt, ids, count, read);
}

tw_status tw_world_read_references(tw_client* client, tw_world world, tw_field field,
                                   const tw_object_id* ids, size_t count,
                                   tw_object_id* out_targets) {
  const auto read = [&](const World& source, const FieldInfo& info) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_targets, count);
    std::transform(ids, ids + count, out_targets, [&](tw_object_id id) {
      return to_c_id(source.get(from_c_id(id), ReferenceField{info.column}));
    });
    return {};
  };
  return access_field(client, world, field, FieldKind::kReference, ids, count, read);
}

tw_status tw_world_read_bytes(tw_client* client, tw_world world, tw_field field, tw_object_id id,
                              void* out_bytes, size_t capacity, size_t* out_size) {
  const auto read = [&](const World& source, const FieldInfo& info) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_bytes, capacity);
    TICKWIRE_REQUIRE_POINTER(out_size);
    const std::string value = source.get(from_c_id(id), BytesField{info.column, info.max_size});
    value.copy(static_cast<char*>(out_bytes), capacity);
    *out_size = value.size();
    return {};
  };
  return access_field(client, world, field, FieldKind::kBytes, &id, 1, read);
}

tw_status tw_predict_write_number(tw_client* client, tw_field field, tw_object_id id,
                                  double value) {
  const auto write = [&](World& world, const FieldInfo& info) -> Status {
    if (info.kind == FieldKind::kFloat) {
      world.set(from_c_id(id), FloatField{info.column, info.precision}, static_cast<float>(value));
    } else if (value >= INT32_MIN && value <= INT32_MAX && value == std::trunc(value)) {
      world.set(from_c_id(id), IntField{info.column}, static_cast<std::int32_t>(value));
    } else {
      return make_error(StatusCode::kInvalidArgument,
                        "value ({}) must be a 32-bit integer for field \"{}\"", value, info.name);
    }
    return {};
  };
  return write_field(client, field, FieldKind::kInt, id, write);
}

tw_status tw_predict_write_reference(tw_client* client, tw_field field, tw_object_id id,
                                     tw_object_id target) {
  const auto write = [&](World& world, const FieldInfo& info) {
    world.set(from_c_id(id), ReferenceField{info.column}, from_c_id(target));
    return Status();
  };
  return write_field(client, field, FieldKind::kReference, id, write);
}

tw_status tw_predict_write_bytes(tw_client* client, tw_field field, tw_object_id id,
                                 const void* bytes, size_t size) {
  const auto write = [&](World& world, const FieldInfo& info) -> Status {
    TICKWIRE_REQUIRE_POINTER(bytes, size);
    if (size > info.max_size) {
      return make_error(StatusCode::kInvalidArgument,
                        "size ({}) exceeds the max_size ({}) of field \"{}\"", size, info.max_size,
                        info.name);
    }
    world.set(from_c_id(id), BytesField{info.column, info.max_size},
              {static_cast<const char*>(bytes), size});
    return {};
  };
  return write_field(client, field, FieldKind::kBytes, id, write);
}

tw_status tw_predict_spawn(tw_client* client, uint32_t type_index, tw_object_id* out_id) {
  return run_reading_call(client, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(out_id);
    TICKWIRE_RETURN_IF_ERROR(check_predicting(*client));
    const Result<TypeId> type = select_type(*client->schema, type_index);
    TICKWIRE_RETURN_IF_ERROR(type);
    const TypeInfo& info = client->schema->get_type(*type);
    if (!info.options.predicted_spawn) {
      return make_error(StatusCode::kInvalidArgument, "type \"{}\" lacks predicted_spawn",
                        info.name);
    }
    const ObjectId id = client->input_context->spawn(*type);
    if (id.is_null()) {
      return make_error(StatusCode::kResourceExhausted, "type \"{}\" is at its capacity",
                        info.name);
    }
    *out_id = to_c_id(id);
    return {};
  });
}

tw_status tw_predict_despawn(tw_client* client, tw_object_id id) {
  return change_object(client, from_c_id(id), [&](World& world) {
    world.despawn(from_c_id(id));
    return Status();
  });
}

tw_status tw_predict_mark_teleported(tw_client* client, tw_object_id id) {
  return change_object(client, from_c_id(id), [&](World& world) -> Status {
    const TypeInfo& info = client->schema->get_type(world.get_type(from_c_id(id)));
    if (!info.options.can_teleport) {
      return make_error(StatusCode::kInvalidArgument, "type \"{}\" lacks can_teleport", info.name);
    }
    world.mark_teleported(from_c_id(id));
    return {};
  });
}
