// Reading worlds, and changing the predicted one.
#include "c_api/client_handle.h"
#include "client/view/field_blender.h"

using namespace tickwire;
using namespace tickwire::c_api;

namespace {

Result<const World*> select_world(tw_client& handle, tw_world world) {
  if (world < TW_WORLD_VIEW || world > TW_WORLD_BLENDED) {
    return make_error(StatusCode::kInvalidArgument, "world ({}) is not a TW_WORLD_* value", world);
  }
  const DemoPlayer* const demo = handle.find_demo();
  if (handle.has_connection() ? !handle.get_client().has_view() : demo == nullptr) {
    return Status(StatusCode::kFailedPrecondition, "the client has no view");
  }
  if (world <= TW_WORLD_SMOOTHED) {
    return demo != nullptr          ? &demo->get_frame().to
           : world == TW_WORLD_VIEW ? &handle.get_client().get_view()
                                    : &handle.get_client().get_predicted_world();
  }
  if (!handle.frame) {
    return make_error(StatusCode::kFailedPrecondition, "world ({}) requires {}", world,
                      handle.broadcast ? "tw_broadcast_advance"
                      : handle.demo    ? "tw_demo_advance or tw_demo_seek"
                                       : "tw_client_interpolate after the last datagram");
  }
  return world == TW_WORLD_FRAME_FROM ? &handle.frame->from : &handle.frame->to;
}

// Returns `body(const World&)`.
template <class Body>
tw_status read_world(tw_client* client, tw_world world, Body body) {
  return run_reading_call(client, [&]() -> Status {
    const Result<const World*> selected = select_world(*client, world);
    TICKWIRE_RETURN_IF_ERROR(selected);
    return body(**selected);
  });
}

// Returns `body(World&)` for the predicted world.
template <class Body>
tw_status change_world(tw_client* client, Body body) {
  return run_reading_call(client, [&]() -> Status {
    if (client->input_context == nullptr) {
      return {StatusCode::kFailedPrecondition,
              "this function can only be called from the predict_input callback"};
    }
    return body(client->input_context->world);
  });
}

void read_drawn_numbers(tw_client& handle, tw_world world_kind, const FieldInfo& field,
                        std::span<const tw_object_id> ids, double* output) {
  const auto read_all = [&](auto read) {
    for (const tw_object_id id : ids) {
      *output++ = read(from_c_id(id));
    }
  };
  if (world_kind == TW_WORLD_BLENDED) {
    read_all(
        [blender = FieldBlender(*handle.frame, field)](ObjectId id) { return blender.blend(id); });
  } else if (field.kind == FieldKind::kFloat) {
    const FloatField float_field = make_float_field(field);
    read_all(
        [&](ObjectId id) { return handle.get_client().get_smoothed(id, float_field, handle.now); });
  } else {
    read_all([&](ObjectId id) {
      return handle.get_client().get_smoothed(id, IntField{field.column}, handle.now);
    });
  }
}

}  // namespace

tw_status tw_world_get_tick(tw_client* client, tw_world world, uint64_t* out_tick) {
  return read_world(client, world, [&](const World& source) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_tick);
    *out_tick = source.get_tick();
    return {};
  });
}

tw_status tw_world_get_followed_player(tw_client* client, tw_world world, uint32_t* out_player) {
  return read_world(client, world, [&](const World& source) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_player);
    const SessionInfo& session = client->has_connection() ? client->get_client().get_session()
                                                          : client->find_demo()->get_info().session;
    const PlayerIndex player = source.get_viewer(session.player).get_followed_player();
    if (player == kNoPlayer) {
      return {StatusCode::kNotFound, "the client follows no player"};
    }
    *out_player = player;
    return {};
  });
}

tw_status tw_world_list_objects(tw_client* client, tw_world world, uint32_t type_index,
                                tw_object_id* out_ids, size_t capacity, size_t* out_count) {
  return read_world(client, world, [&](const World& source) {
    return list_objects(source, type_index, out_ids, capacity, out_count);
  });
}

tw_status tw_world_read_numbers(tw_client* client, tw_world world, tw_field field,
                                const tw_object_id* ids, size_t count, double* out_values) {
  return read_world(client, world, [&](const World& source) -> Status {
    const FieldInfo* const info = find_field_info(*client->schema, field);
    if (info == nullptr ||
        (world != TW_WORLD_BLENDED &&
         (world != TW_WORLD_SMOOTHED || !info->options.predicted || !client->has_connection()))) {
      return read_numbers(source, field, ids, count, out_values);
    }
    TICKWIRE_RETURN_IF_ERROR(select_field(source, field, FieldKind::kInt, ids, count));
    TICKWIRE_REQUIRE_POINTER(out_values, count);
    read_drawn_numbers(*client, world, *info, {ids, count}, out_values);
    return {};
  });
}

tw_status tw_world_read_references(tw_client* client, tw_world world, tw_field field,
                                   const tw_object_id* ids, size_t count,
                                   tw_object_id* out_targets) {
  return read_world(client, world, [&](const World& source) {
    return read_references(source, field, ids, count, out_targets);
  });
}

tw_status tw_world_read_bytes(tw_client* client, tw_world world, tw_field field, tw_object_id id,
                              void* out_bytes, size_t capacity, size_t* out_size) {
  return read_world(client, world, [&](const World& source) {
    return read_bytes(source, field, id, out_bytes, capacity, out_size);
  });
}

tw_status tw_predict_write_number(tw_client* client, tw_field field, tw_object_id id,
                                  double value) {
  return change_world(client,
                      [&](World& world) { return write_numbers(world, field, &id, 1, &value); });
}

tw_status tw_predict_write_reference(tw_client* client, tw_field field, tw_object_id id,
                                     tw_object_id target) {
  return change_world(client,
                      [&](World& world) { return write_reference(world, field, id, target); });
}

tw_status tw_predict_write_bytes(tw_client* client, tw_field field, tw_object_id id,
                                 const void* bytes, size_t size) {
  return change_world(client,
                      [&](World& world) { return write_bytes(world, field, id, bytes, size); });
}

tw_status tw_predict_spawn(tw_client* client, uint32_t type_index, tw_object_id* out_id) {
  return change_world(client, [&](World& world) {
    return spawn_object(world, client->input_context, type_index, out_id);
  });
}

tw_status tw_predict_despawn(tw_client* client, tw_object_id id) {
  return change_world(client, [&](World& world) { return despawn_object(world, id); });
}

tw_status tw_predict_mark_teleported(tw_client* client, tw_object_id id) {
  return change_world(client, [&](World& world) { return mark_teleported(world, id); });
}
