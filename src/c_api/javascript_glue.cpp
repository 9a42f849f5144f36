// What bindings/javascript needs beside the C API: callbacks as imports, structs as arrays of
// numbers, and the parts of a runtime that WASI lacks. Only the WebAssembly build links it.
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "tickwire/tickwire.h"
#include "tickwire/udp_client.h"

#ifdef __wasm__
#define TW_IMPORT(name) __attribute__((import_module("tickwire"), import_name(name)))
#else
#define TW_IMPORT(name)  // For the linter.
#endif

namespace {

double pack_id(tw_object_id id) { return id.index + 65536.0 * id.generation; }

template <class... Values>
void store_numbers(double* output, Values... values) {
  ((*output++ = static_cast<double>(values)), ...);
}

}  // namespace

extern "C" {

TW_IMPORT("predictInput")
void call_predict_input(double avatar, const int32_t* values, int32_t is_resimulation);
TW_IMPORT("handleViewChange") void call_handle_view_change(double id, uint32_t type, int32_t kind);

TW_API tw_status tw_js_connect(const tw_schema* schema, const char* token, const char* build,
                               int32_t predicts_inputs, int32_t reports_changes,
                               tw_client** out_client, tw_error* out_error) {
  tw_client_options options{};
  tw_client_options_init(&options, TW_API_VERSION);
  options.uses_caller_socket = 1;
  options.build = build;
  if (predicts_inputs != 0) {
    options.callbacks.predict_input = [](void*, tw_client*, const tw_input_context* context) {
      call_predict_input(pack_id(context->avatar), context->values, context->is_resimulation);
    };
  }
  if (reports_changes != 0) {
    options.callbacks.handle_view = [](void*, tw_client*, uint64_t, const tw_view_change* changes,
                                       size_t change_count) {
      std::for_each_n(changes, change_count, [](const tw_view_change& change) {
        call_handle_view_change(pack_id(change.id), change.type_index, change.kind);
      });
    };
  }
  return tw_client_connect(schema, &options, token, out_client, out_error);
}

TW_API tw_status tw_js_get_input_field_count(const tw_schema* schema, double* output) {
  tw_schema_info info{};
  const tw_status status = tw_schema_get_info(schema, &info);
  store_numbers(output, info.input_field_count);
  return status;
}

TW_API tw_status tw_js_get_state(tw_client* client, double* output) {
  tw_client_state state{};
  const tw_status status = tw_client_get_state(client, &state);
  store_numbers(output, state.connection_state, state.has_view, state.is_input_due, state.player,
                state.tick_rate, pack_id(state.avatar), state.acknowledged_sequence,
                reinterpret_cast<uintptr_t>(state.disconnect_reason));
  return status;
}

TW_API tw_status tw_js_get_stats(tw_client* client, double* output) {
  tw_stats stats{};
  const tw_status status = tw_client_get_stats(client, &stats);
  store_numbers(output, stats.round_trip_time_ms, stats.view_age_ms, stats.view_count,
                stats.undecodable_snapshot_count, stats.correction_count,
                stats.primary_change_count, stats.received_byte_count);
  return status;
}

// The payload is valid until the next call.
TW_API tw_status tw_js_poll_event(tw_client* client, double* output) {
  static tw_event event;
  const tw_status status = tw_client_poll_event(client, &event);
  store_numbers(output, event.sequence, event.tick, event.type,
                reinterpret_cast<uintptr_t>(event.payload), event.payload_size);
  return status;
}

TW_API tw_status tw_js_poll_datagram(tw_client* client, tw_address* out_destination,
                                     double* output) {
  tw_datagram datagram{};
  const tw_status status = tw_client_poll_datagram(client, &datagram);
  *out_destination = datagram.destination;
  store_numbers(output, reinterpret_cast<uintptr_t>(datagram.bytes), datagram.size);
  return status;
}

TW_API void* tw_js_allocate(size_t size) { return std::malloc(size); }
TW_API void tw_js_free(void* bytes) { std::free(bytes); }

// The host's generator is Web Crypto.
int mbedtls_hardware_poll(void* /*data*/, unsigned char* output, size_t size, size_t* out_size) {
  *out_size = std::min<size_t>(size, 256);
  return getentropy(output, *out_size);
}

#ifdef __wasm__
// The C API validates its arguments, so only a bug or a lack of memory throws. It ends the
// instance.
void* __cxa_allocate_exception(size_t /*size*/) { std::abort(); }
void __cxa_throw(void* /*exception*/, void* /*type*/, void (* /*destroy*/)(void*)) { std::abort(); }
// The instance has one thread, which never exits.
int __cxa_thread_atexit(void (* /*destroy*/)(void*), void* /*object*/, void* /*library*/) {
  return 0;
}
#endif

}  // extern "C"

#ifdef __wasm__
namespace tickwire {

// A browser has no UDP socket, so no UdpClient comes to exist.
class UdpClient::Implementation {};
Result<UdpClient> UdpClient::connect(ClientOptions /*options*/, std::string_view /*token*/,
                                     const std::optional<LinkOptions>& /*added_link*/) {
  return Status(StatusCode::kInvalidArgument, "this build requires uses_caller_socket");
}
UdpClient::~UdpClient() = default;
UdpClient::UdpClient(UdpClient&&) noexcept = default;
UdpClient& UdpClient::operator=(UdpClient&&) noexcept = default;
Status UdpClient::set_second_interface(std::string_view /*name*/) { std::abort(); }
Client& UdpClient::get_client() { std::abort(); }

}  // namespace tickwire
#endif
