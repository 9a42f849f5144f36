// Recording demos, and playing them.
#include "c_api/client_handle.h"
#include "common/byte_stream.h"

using namespace tickwire;
using namespace tickwire::c_api;

namespace {

// Stores the result of `take(Client&)` in the handle, and points the outputs to it.
template <class Take>
tw_status return_demo_bytes(tw_client* client, const uint8_t** out_bytes, size_t* out_size,
                            Take take) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(client->require_connection());
    TICKWIRE_REQUIRE_POINTER(out_bytes);
    TICKWIRE_REQUIRE_POINTER(out_size);
    Result<Bytes> bytes = std::invoke(take, client->get_client());
    TICKWIRE_RETURN_IF_ERROR(bytes);
    client->demo_bytes = *std::move(bytes);
    *out_bytes = to_unsigned(client->demo_bytes.data());
    *out_size = client->demo_bytes.size();
    return {};
  });
}

Status require_demo(tw_client& client) {
  return client.find_demo() != nullptr
             ? Status()
             : Status(StatusCode::kFailedPrecondition,
                      client.broadcast ? "the broadcast has no segment yet"
                                       : "this function requires a client from tw_demo_open");
}

tw_status move_demo(tw_client* client, Status (DemoPlayer::*move)(double), double render_tick,
                    float* out_fraction) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(require_demo(*client));
    client->frame.reset();
    TICKWIRE_RETURN_IF_ERROR((*client->find_demo().*move)(render_tick));
    client->frame.emplace(client->find_demo()->get_frame());
    if (out_fraction != nullptr) {
      *out_fraction = client->frame->fraction;
    }
    return {};
  });
}

}  // namespace

tw_status tw_client_start_recording(tw_client* client) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(client->require_connection());
    return client->get_client().start_recording();
  });
}

tw_status tw_client_take_recorded_bytes(tw_client* client, const uint8_t** out_bytes,
                                        size_t* out_size) {
  return return_demo_bytes(client, out_bytes, out_size, &Client::take_recorded_bytes);
}

tw_status tw_client_stop_recording(tw_client* client, const uint8_t** out_bytes, size_t* out_size) {
  return return_demo_bytes(client, out_bytes, out_size, &Client::stop_recording);
}

tw_status tw_client_keep_recent_views(tw_client* client, double duration_ms) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(client->require_connection());
    Duration duration{};
    TICKWIRE_RETURN_IF_ERROR(read_duration("duration_ms", duration_ms, duration));
    return client->get_client().keep_recent_views(duration);
  });
}

tw_status tw_client_copy_recent_demo(tw_client* client, const uint8_t** out_bytes,
                                     size_t* out_size) {
  return return_demo_bytes(client, out_bytes, out_size, &Client::copy_recent_demo);
}

tw_status tw_demo_open(const void* bytes, size_t size, const tw_callbacks* callbacks,
                       tw_client** out_client, tw_error* out_error) {
  return run_guarded(out_error, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(bytes, size);
    TICKWIRE_REQUIRE_POINTER(out_client);
    auto handle = std::make_unique<tw_client>();
    const ByteSpan demo = to_bytes(bytes, size);
    Result<DemoPlayer> player = DemoPlayer::open(Bytes(demo.begin(), demo.end()), handle.get());
    TICKWIRE_RETURN_IF_ERROR(player);
    handle->schema = player->get_info().schema;
    handle->demo = *std::move(player);
    handle->callbacks = callbacks == nullptr ? tw_callbacks{} : *callbacks;
    *out_client = handle.release();
    return {};
  });
}

tw_status tw_demo_get_info(tw_client* client, tw_demo_info* out_info) {
  return run_reading_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(require_demo(*client));
    TICKWIRE_REQUIRE_POINTER(out_info);
    const DemoInfo& info = client->find_demo()->get_info();
    const World& view = client->find_demo()->get_frame().to;
    const ObjectId avatar = view.get_viewer(info.session.player).avatar;
    *out_info = {.first_tick = info.first_tick,
                 .last_tick = info.last_tick,
                 .damaged_byte_count = info.damaged_byte_count,
                 .render_tick = client->find_demo()->get_render_tick(),
                 .tick_rate = info.session.tick_rate,
                 .is_spectator = info.session.is_spectator,
                 .player = info.session.player,
                 .avatar = to_c_id(view.contains(avatar) ? avatar : ObjectId{})};
    return {};
  });
}

tw_status tw_demo_copy_schema(tw_client* client, tw_schema** out_schema) {
  return run_reading_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(require_demo(*client));
    TICKWIRE_REQUIRE_POINTER(out_schema);
    *out_schema = new tw_schema{client->schema};
    return {};
  });
}

tw_status tw_demo_advance(tw_client* client, double render_tick, float* out_fraction) {
  return move_demo(client, &DemoPlayer::advance, render_tick, out_fraction);
}

tw_status tw_demo_seek(tw_client* client, double render_tick, float* out_fraction) {
  return move_demo(client, &DemoPlayer::seek, render_tick, out_fraction);
}
