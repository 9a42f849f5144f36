// Inputs, events, frames, state and statistics.
#include "c_api/client_handle.h"
#include "common/time.h"

using namespace tickwire;
using namespace tickwire::c_api;

static_assert(TW_MAX_INPUT_FIELD_COUNT == kMaxInputFieldCount);
static_assert(TW_MAX_EVENT_BYTES == kMaxEventBytes);

namespace {

Status store_sequence(const Result<InputSequence>& sequence, uint64_t* out_sequence) {
  if (sequence.is_ok() && out_sequence != nullptr) {
    *out_sequence = *sequence;
  }
  return sequence.get_status();
}

int64_t get_idle_time_ns(const Client& client, TimePoint now) {
  const TimePoint deadline = std::min(client.get_next_deadline(), client.get_next_input_time());
  return deadline == kNever ? INT64_MAX : (std::max(deadline, now) - now).count();
}

tw_stats convert_stats(const ClientStats& stats) {
  const ConnectionStats& connection = stats.connection;
  return {.round_trip_time_ms = to_milliseconds(connection.round_trip_time),
          .downlink_loss = connection.downlink_loss,
          .view_age_ms = to_milliseconds(stats.view_age),
          .interpolation_delay_ms = to_milliseconds(stats.interpolation_delay),
          .term = connection.term,
          .unacknowledged_input_count = connection.unacknowledged_input_count,
          .sent_datagram_count = connection.sent_datagram_count,
          .sent_byte_count = connection.sent_byte_count,
          .received_datagram_count = connection.received_datagram_count,
          .received_byte_count = connection.received_byte_count,
          .rejected_datagram_count = connection.rejected_datagram_count,
          .view_count = stats.view_count,
          .undecodable_snapshot_count = stats.undecodable_snapshot_count,
          .correction_count = stats.correction_count,
          .submitted_input_count = stats.submitted_input_count,
          .predicted_input_count = stats.predicted_input_count,
          .primary_change_count = stats.primary_change_count,
          .frame_count = stats.frame_count,
          .starved_frame_count = stats.starved_frame_count,
          .is_link_too_slow = connection.is_link_too_slow,
          .primary_address = to_c_address(connection.primary_address)};
}

}  // namespace

tw_status tw_client_get_state(tw_client* client, tw_client_state* out_state) {
  return run_reading_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(client->require_connection());
    TICKWIRE_REQUIRE_POINTER(out_state);
    const Client& source = client->get_client();
    const SessionInfo session = source.has_view() ? source.get_session() : SessionInfo{.player = 0};
    // Both functions return views of string literals, which are terminated.
    const std::string_view reason = to_string(source.get_disconnect_reason());
    const std::string_view description = describe_reason(source.get_disconnect_reason());
    *out_state = {.connection_state = static_cast<int32_t>(source.get_state()),
                  .has_view = source.has_view(),
                  .is_input_due = source.is_input_due(client->now),
                  .is_spectator = session.is_spectator,
                  .player = session.player,
                  .tick_rate = session.tick_rate,
                  .avatar = to_c_id(source.get_avatar()),
                  .acknowledged_sequence = source.get_acknowledged_sequence(),
                  .idle_time_ns = get_idle_time_ns(source, client->now),
                  .disconnect_reason = &reason.front(),
                  .disconnect_description = &description.front()};
    return {};
  });
}

tw_status tw_client_get_stats(tw_client* client, tw_stats* out_stats) {
  return run_reading_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(client->require_connection());
    TICKWIRE_REQUIRE_POINTER(out_stats);
    *out_stats = convert_stats(client->get_client().get_stats(client->now));
    return {};
  });
}

tw_status tw_client_submit_input(tw_client* client, const int32_t* values, size_t value_count,
                                 uint64_t* out_sequence) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(client->require_connection());
    TICKWIRE_REQUIRE_POINTER(values, value_count);
    if (const size_t field_count = client->schema->get_input_fields().size();
        value_count != field_count) {
      return make_error(StatusCode::kInvalidArgument,
                        "value_count ({}) must equal the schema's input field count ({})",
                        value_count, field_count);
    }
    Input input;
    std::copy_n(values, value_count, input.values.begin());
    return store_sequence(client->get_client().submit_input(input, client->now), out_sequence);
  });
}

tw_status tw_client_submit_command(tw_client* client, const void* bytes, size_t size,
                                   uint64_t* out_sequence) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(client->require_connection());
    TICKWIRE_REQUIRE_POINTER(bytes, size);
    return store_sequence(client->get_client().submit_command(to_bytes(bytes, size), client->now),
                          out_sequence);
  });
}

tw_status tw_client_poll_event(tw_client* client, tw_event* out_event) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(out_event);
    std::optional<Event> event;
    if (client->has_connection()) {
      event = client->get_client().poll_event();
    } else if (DemoPlayer* const demo = client->find_demo()) {
      event = demo->poll_event();
    }
    if (!event) {
      return {StatusCode::kNotFound, "no event"};
    }
    check(event->payload.size() <= TW_MAX_EVENT_BYTES, "an event exceeds kMaxEventBytes");
    out_event->sequence = event->sequence;
    out_event->tick = event->tick;
    out_event->type = event->type.index;
    out_event->payload_size = static_cast<uint32_t>(event->payload.size());
    std::ranges::copy(event->payload, reinterpret_cast<std::byte*>(out_event->payload));
    return {};
  });
}

tw_status tw_client_interpolate(tw_client* client, float* out_fraction) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(client->require_connection());
    const std::optional<RenderFrame> frame = client->get_client().interpolate(client->now);
    if (!frame) {
      return {StatusCode::kFailedPrecondition, "the client has no view"};
    }
    client->frame.emplace(*frame);
    if (out_fraction != nullptr) {
      *out_fraction = frame->fraction;
    }
    return {};
  });
}
