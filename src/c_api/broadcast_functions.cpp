// Playing broadcasts.
#include "c_api/client_handle.h"

using namespace tickwire;
using namespace tickwire::c_api;

static_assert(TW_BROADCAST_ENDED == static_cast<int>(BroadcastState::kEnded));

namespace {

// Returns `body(BroadcastPlayer&)`.
template <class Body>
tw_status run_broadcast_call(tw_client* client, Body body) {
  return run_mutating_call(client, [&]() -> Status {
    return client->broadcast ? body(*client->broadcast)
                             : Status(StatusCode::kFailedPrecondition,
                                      "this function requires a client from tw_broadcast_open");
  });
}

}  // namespace

tw_status tw_broadcast_open(const tw_callbacks* callbacks, tw_client** out_client,
                            tw_error* out_error) {
  return run_guarded(out_error, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(out_client);
    auto handle = std::make_unique<tw_client>();
    handle->broadcast.emplace(handle.get());
    handle->callbacks = callbacks == nullptr ? tw_callbacks{} : *callbacks;
    *out_client = handle.release();
    return {};
  });
}

tw_status tw_broadcast_poll_request(tw_client* client, const char** out_name) {
  return run_broadcast_call(client, [&](BroadcastPlayer& broadcast) -> Status {
    TICKWIRE_REQUIRE_POINTER(out_name);
    std::optional<std::string> name = broadcast.poll_request(client->now);
    if (!name) {
      return {StatusCode::kNotFound, "no request"};
    }
    client->segment_name = *std::move(name);
    *out_name = client->segment_name.c_str();
    return {};
  });
}

tw_status tw_broadcast_handle_response(tw_client* client, int32_t status_code, const void* bytes,
                                       size_t size) {
  return run_broadcast_call(client, [&](BroadcastPlayer& broadcast) -> Status {
    TICKWIRE_REQUIRE_POINTER(bytes, size);
    const ByteSpan body = to_bytes(bytes, size);
    Status status =
        broadcast.handle_response(status_code, Bytes(body.begin(), body.end()), client->now);
    if (const DemoPlayer* const demo = broadcast.find_demo()) {
      client->schema = demo->get_info().schema;
    }
    return status;
  });
}

tw_status tw_broadcast_advance(tw_client* client, double elapsed_ms, int32_t* out_state,
                               float* out_fraction) {
  return run_broadcast_call(client, [&](BroadcastPlayer& broadcast) -> Status {
    Duration elapsed_time{};
    TICKWIRE_RETURN_IF_ERROR(read_duration("elapsed_ms", elapsed_ms, elapsed_time));
    client->now += elapsed_time;
    client->frame.reset();
    TICKWIRE_RETURN_IF_ERROR(broadcast.advance(client->now));
    if (const DemoPlayer* const demo = broadcast.find_demo()) {
      client->frame.emplace(demo->get_frame());
    }
    if (out_state != nullptr) {
      *out_state = static_cast<int32_t>(broadcast.get_state());
    }
    if (out_fraction != nullptr) {
      *out_fraction = client->frame ? client->frame->fraction : 0;
    }
    return {};
  });
}
