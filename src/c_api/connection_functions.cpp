// Creating a client, and moving its datagrams.
#include <algorithm>

#include "c_api/client_handle.h"
#include "common/time.h"

using namespace tickwire;
using namespace tickwire::c_api;

static_assert(TW_EVENTS_AFTER_RENDER == static_cast<int>(EventTiming::kAfterRender));
static_assert(TW_MAX_DATAGRAM_BYTES == kMaxDatagramBytes);

namespace {

// Far enough from the limit of TimePoint that adding a timeout cannot overflow.
constexpr std::int64_t kMaxTimeNs = INT64_MAX / 4;

Result<ClientOptions> convert_options(const tw_client_options& source, tw_client& handle) {
  if (source.event_timing < TW_EVENTS_IMMEDIATE || source.event_timing > TW_EVENTS_AFTER_RENDER) {
    return make_error(StatusCode::kInvalidArgument, "event_timing ({}) is not a TW_EVENTS_* value",
                      source.event_timing);
  }
  ClientOptions options{.schema = handle.schema,
                        .build = source.build == nullptr ? "" : source.build,
                        .listener = &handle,
                        .event_timing = static_cast<EventTiming>(source.event_timing),
                        .max_predicted_input_count = source.max_predicted_input_count,
                        .interpolation_coverage = source.interpolation_coverage};
  if (source.callbacks.predict_input != nullptr) {
    options.predict_input = [&handle](InputContext& context) { handle.predict_input(context); };
  }
  TICKWIRE_RETURN_IF_ERROR(
      read_duration("connect_timeout_ms", source.connect_timeout_ms, options.connect_timeout));
  TICKWIRE_RETURN_IF_ERROR(read_duration("correction_half_life_ms", source.correction_half_life_ms,
                                         options.correction_half_life));
  TICKWIRE_RETURN_IF_ERROR(read_duration("max_interpolation_delay_ms",
                                         source.max_interpolation_delay_ms,
                                         options.max_interpolation_delay));
  return options;
}

std::optional<LinkOptions> get_added_link(const tw_client_options& options) {
  if (options.added_rtt_ms == 0 && options.added_loss_percent == 0) {
    return std::nullopt;
  }
  return LinkOptions{.rtt_ms = options.added_rtt_ms, .loss_percent = options.added_loss_percent};
}

Status connect_handle(const tw_client_options& source, const char* token, tw_client& handle) {
  Result<ClientOptions> options = convert_options(source, handle);
  TICKWIRE_RETURN_IF_ERROR(options);
  if (source.uses_caller_socket == 0) {
    Result<UdpClient> client =
        UdpClient::connect(std::move(*options), token, get_added_link(source));
    TICKWIRE_RETURN_IF_ERROR(client);
    handle.udp_client = std::move(*client);
    handle.now = std::chrono::steady_clock::now();
    return {};
  }
  if (get_added_link(source)) {
    return {StatusCode::kInvalidArgument,
            "added_rtt_ms and added_loss_percent must be 0 with uses_caller_socket"};
  }
  Result<Client> client = Client::connect(std::move(*options), token, handle.now);
  TICKWIRE_RETURN_IF_ERROR(client);
  handle.caller_driven_client = std::move(*client);
  return {};
}

Status check_socket_mode(const tw_client& client, bool uses_caller_socket) {
  TICKWIRE_RETURN_IF_ERROR(client.require_connection());
  if (client.caller_driven_client.has_value() != uses_caller_socket) {
    return make_error(StatusCode::kFailedPrecondition,
                      "this function requires a client with uses_caller_socket = {:d}",
                      uses_caller_socket);
  }
  return {};
}

}  // namespace

tw_status tw_client_options_init(tw_client_options* options, uint32_t api_version) {
  // The struct of another version may have another size, so it is not written to.
  if (options == nullptr || api_version != TW_API_VERSION) {
    return TW_INVALID_ARGUMENT;
  }
  const ClientOptions defaults;
  *options = {
      .api_version = api_version,
      .event_timing = static_cast<int32_t>(defaults.event_timing),
      .max_predicted_input_count = static_cast<uint32_t>(defaults.max_predicted_input_count),
      .connect_timeout_ms = to_milliseconds(defaults.connect_timeout),
      .correction_half_life_ms = to_milliseconds(defaults.correction_half_life),
      .interpolation_coverage = defaults.interpolation_coverage,
      .max_interpolation_delay_ms = to_milliseconds(defaults.max_interpolation_delay)};
  return TW_OK;
}

tw_status tw_client_connect(const tw_schema* schema, const tw_client_options* options,
                            const char* token, tw_client** out_client, tw_error* out_error) {
  return run_guarded(out_error, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(schema);
    TICKWIRE_REQUIRE_POINTER(options);
    TICKWIRE_REQUIRE_POINTER(token);
    TICKWIRE_REQUIRE_POINTER(out_client);
    if (options->api_version != TW_API_VERSION) {
      return make_error(StatusCode::kInvalidArgument,
                        "api_version ({}) must be {}; call tw_client_options_init first",
                        options->api_version, TW_API_VERSION);
    }
    auto handle = std::make_unique<tw_client>();
    handle->schema = schema->schema;
    TICKWIRE_RETURN_IF_ERROR(connect_handle(*options, token, *handle));
    handle->callbacks = options->callbacks;
    *out_client = handle.release();
    return {};
  });
}

tw_status tw_client_disconnect(tw_client* client) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(client->require_connection());
    client->get_client().disconnect();
    return Status();
  });
}

tw_status tw_client_destroy(tw_client* client) {
  if (client == nullptr) {
    return TW_OK;
  }
  const tw_status status = run_mutating_call(client, [&] {
    client->callbacks = {};
    return Status();
  });
  if (status == TW_OK) {
    delete client;
  }
  return status;
}

const char* tw_client_get_error_message(const tw_client* client) {
  return client == nullptr ? "" : client->error.message;
}

tw_status tw_client_receive(tw_client* client) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_socket_mode(*client, false));
    client->frame.reset();
    client->now = client->udp_client->receive();
    return {};
  });
}

tw_status tw_client_send(tw_client* client) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_socket_mode(*client, false));
    client->udp_client->send();
    client->now = std::chrono::steady_clock::now();
    return {};
  });
}

tw_status tw_client_wait(tw_client* client, double timeout_ms) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_socket_mode(*client, false));
    Duration timeout{};
    TICKWIRE_RETURN_IF_ERROR(read_duration("timeout_ms", timeout_ms, timeout));
    client->udp_client->wait(timeout);
    return {};
  });
}

tw_status tw_client_set_second_interface(tw_client* client, const char* name) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_socket_mode(*client, false));
    TICKWIRE_REQUIRE_POINTER(name);
    return client->udp_client->set_second_interface(name);
  });
}

tw_status tw_client_set_second_path_enabled(tw_client* client, int32_t is_enabled) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_socket_mode(*client, true));
    client->get_client().set_second_path_enabled(is_enabled != 0);
    return {};
  });
}

tw_status tw_client_set_time(tw_client* client, int64_t time_ns) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_socket_mode(*client, true));
    const std::int64_t previous_ns = client->now.time_since_epoch().count();
    if (time_ns < previous_ns || time_ns > kMaxTimeNs) {
      return make_error(StatusCode::kInvalidArgument,
                        "time_ns ({}) must be from the previous time ({}) to {}", time_ns,
                        previous_ns, kMaxTimeNs);
    }
    client->now = TimePoint(Duration(time_ns));
    return {};
  });
}

tw_status tw_client_handle_datagram(tw_client* client, const tw_address* source, const void* bytes,
                                    size_t size) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_socket_mode(*client, true));
    TICKWIRE_REQUIRE_POINTER(source);
    TICKWIRE_REQUIRE_POINTER(bytes, size);
    client->frame.reset();
    client->get_client().handle_datagram({std::to_array(source->ip), source->port},
                                         to_bytes(bytes, size), client->now);
    return {};
  });
}

tw_status tw_client_poll_datagram(tw_client* client, tw_datagram* out_datagram) {
  return tw_client_poll_path_datagram(client, out_datagram, nullptr);
}

tw_status tw_client_poll_path_datagram(tw_client* client, tw_datagram* out_datagram,
                                       uint32_t* out_path_index) {
  return run_mutating_call(client, [&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(check_socket_mode(*client, true));
    TICKWIRE_REQUIRE_POINTER(out_datagram);
    const std::optional<OutgoingDatagram> datagram =
        client->get_client().poll_datagram(client->now);
    if (!datagram) {
      return {StatusCode::kNotFound, "no datagram"};
    }
    *out_datagram = {to_c_address(datagram->destination),
                     reinterpret_cast<const uint8_t*>(datagram->payload.data()),
                     datagram->payload.size()};
    if (out_path_index != nullptr) {
      *out_path_index = static_cast<uint32_t>(datagram->path_index);
    }
    return {};
  });
}
