// The functions behind client.gd and world.gd.
#include <memory>
#include <span>

#include "binding.h"

namespace tickwire::godot {
namespace {

using Id = tw_object_id;

struct Connection {
  Variant object;
  std::size_t input_count = 0;
  tw_client* client = nullptr;
};

// Throws unless the status is TW_OK or `kTolerated`. Returns true for TW_OK.
template <tw_status kTolerated = TW_OK, class... Parameters, class... Arguments>
bool call_client(tw_status (*function)(tw_client*, Parameters...), const Connection* connection,
                 Arguments... arguments) {
  if (connection == nullptr) {
    throw std::runtime_error("the client is not connected, or has been freed");
  }
  const tw_status status = function(connection->client, arguments...);
  const bool is_tolerated = status == kTolerated;
  if (status != TW_OK && !is_tolerated) {
    throw std::runtime_error(tw_client_get_error_message(connection->client));
  }
  return status == TW_OK;
}

// For a function whose parameters need no conversion.
template <auto kFunction>
constexpr auto kForwarder = []<class... Parameters>(tw_status (*)(tw_client*, Parameters...)) {
  return +[](Connection* link, Parameters... values) { call_client(kFunction, link, values...); };
}(kFunction);

template <class... Values>
void notify_object(void* user_data, const char* method, const Values&... values) {
  if (!static_cast<Connection*>(user_data)->object.call_method(method, make_array(values...))) {
    print_error(method, "the client's node has been freed");
  }
}

tw_callbacks make_callbacks(Connection& connection) {
  tw_callbacks callbacks{};
  callbacks.user_data = &connection;
  callbacks.predict_input = [](void* data, tw_client*, const tw_input_context* input) {
    notify_object(data, "_dispatch_input", input->player, input->avatar,
                  std::span(input->values, static_cast<Connection*>(data)->input_count),
                  input->sequence, input->tick_rate, input->is_resimulation);
  };
  callbacks.handle_view = [](void* data, tw_client*, std::uint64_t, const tw_view_change* changes,
                             std::size_t count) {
    for (const tw_view_change& change : std::span(changes, count)) {
      notify_object(data, "emit_signal", "view_changed", change.id, change.type_index, change.kind);
    }
  };
  callbacks.handle_primary_change = [](void* data, tw_client*, std::uint64_t term) {
    notify_object(data, "emit_signal", "primary_changed", term);
  };
  callbacks.handle_spawn_outcome = [](void* data, tw_client*, std::int32_t spawn_key, Id id) {
    notify_object(data, "emit_signal", "spawn_resolved", spawn_key, id);
  };
  return callbacks;
}

}  // namespace

TICKWIRE_GODOT_FUNCTION(connect, [](const tw_schema* schema, const std::string& token,
                                    const Variant& object, std::size_t input_count) {
  auto connection = std::make_unique<Connection>(Connection{object, input_count});
  tw_client_options options{};
  tw_client_options_init(&options, TW_API_VERSION);
  options.callbacks = make_callbacks(*connection);
  tw_error error;
  if (tw_client_connect(schema, &options, token.c_str(), &connection->client, &error) != TW_OK) {
    throw std::runtime_error(error.message);
  }
  return connection.release();
})
TICKWIRE_GODOT_FUNCTION(destroy_client, [](Connection* link) {
  call_client(tw_client_destroy, link);
  delete link;
})
TICKWIRE_GODOT_FUNCTION(receive, kForwarder<tw_client_receive>)
TICKWIRE_GODOT_FUNCTION(send, kForwarder<tw_client_send>)
TICKWIRE_GODOT_FUNCTION(get_state, [](Connection* link) {
  tw_client_state state{};
  call_client(tw_client_get_state, link, &state);
  return make_array(state.connection_state, state.has_view, state.is_input_due, state.is_spectator,
                    state.player, state.avatar, state.disconnect_reason);
})
TICKWIRE_GODOT_FUNCTION(get_stats, [](Connection* link) {
  tw_stats stats{};
  call_client(tw_client_get_stats, link, &stats);
  return make_array(stats.round_trip_time_ms, stats.downlink_loss, stats.view_age_ms,
                    stats.correction_count);
})
TICKWIRE_GODOT_FUNCTION(submit_input, [](Connection* link,
                                         const std::vector<std::int32_t>& values) {
  std::uint64_t sequence = 0;
  call_client(tw_client_submit_input, link, values.data(), values.size(), &sequence);
  return sequence;
})
TICKWIRE_GODOT_FUNCTION(submit_command, [](Connection* link, const Bytes& bytes) {
  std::uint64_t sequence = 0;
  call_client(tw_client_submit_command, link, bytes.data(), bytes.size(), &sequence);
  return sequence;
})
TICKWIRE_GODOT_FUNCTION(poll_event, [](Connection* link) {
  tw_event event{};
  return call_client<TW_NOT_FOUND>(tw_client_poll_event, link, &event)
             ? Variant(make_array(event.type, event.tick,
                                  Bytes(event.payload, event.payload + event.payload_size)))
             : Variant();
})
TICKWIRE_GODOT_FUNCTION(interpolate,
                        [](Connection* link) { call_client(tw_client_interpolate, link, nullptr); })

// `world` comes last, so that an error numbers the arguments as the GDScript method does.
TICKWIRE_GODOT_FUNCTION(list_objects, [](Connection* link, std::uint32_t type, tw_world world) {
  return read_elements<Id>(
      [&](auto... output) { call_client(tw_world_list_objects, link, world, type, output...); });
})
TICKWIRE_GODOT_FUNCTION(read_numbers, [](Connection* link, tw_field field,
                                         const std::vector<Id>& ids, tw_world world) {
  std::vector<double> values(ids.size());
  call_client(tw_world_read_numbers, link, world, field, ids.data(), ids.size(), values.data());
  return values;
})
TICKWIRE_GODOT_FUNCTION(read_reference,
                        [](Connection* link, tw_field field, Id id, tw_world world) {
                          call_client(tw_world_read_references, link, world, field, &id, 1, &id);
                          return id;
                        })
TICKWIRE_GODOT_FUNCTION(read_bytes, [](Connection* link, tw_field field, Id id, tw_world world) {
  return read_elements<std::uint8_t>(
      [&](auto... output) { call_client(tw_world_read_bytes, link, world, field, id, output...); });
})

TICKWIRE_GODOT_FUNCTION(write_number, kForwarder<tw_predict_write_number>)
TICKWIRE_GODOT_FUNCTION(write_reference, kForwarder<tw_predict_write_reference>)
TICKWIRE_GODOT_FUNCTION(write_bytes, [](Connection* link, tw_field field, Id id,
                                        const Bytes& bytes) {
  call_client(tw_predict_write_bytes, link, field, id, bytes.data(), bytes.size());
})
TICKWIRE_GODOT_FUNCTION(spawn_predicted, [](Connection* link, std::uint32_t type) {
  Id id{};
  call_client<TW_RESOURCE_EXHAUSTED>(tw_predict_spawn, link, type, &id);
  return id;
})
TICKWIRE_GODOT_FUNCTION(despawn, kForwarder<tw_predict_despawn>)
TICKWIRE_GODOT_FUNCTION(mark_teleported, kForwarder<tw_predict_mark_teleported>)

}  // namespace tickwire::godot
