// The C API of the client library. docs/c-api.md is the manual.
//
// Every function validates its arguments and returns a tw_status; on failure its outputs are
// unchanged. A schema may be shared between threads. A client must be used by one thread at a time.
#ifndef TICKWIRE_TICKWIRE_H
#define TICKWIRE_TICKWIRE_H

#include <stddef.h>
#include <stdint.h>

#if !defined(_WIN32)
#define TW_API __attribute__((visibility("default")))
#elif defined(TW_BUILDING_LIBRARY)
#define TW_API __declspec(dllexport)
#else
#define TW_API __declspec(dllimport)
#endif

#ifdef __cplusplus
extern "C" {
#endif

// Changes when a struct or a signature changes. tw_client_connect refuses another version.
#define TW_API_VERSION 1
#define TW_MAX_DATAGRAM_BYTES 1452
#define TW_MAX_INPUT_FIELD_COUNT 16
#define TW_MAX_EVENT_BYTES 512

// Enumerations are 32-bit integers, so that every language binds them alike.
typedef int32_t tw_status;
enum {
  TW_OK = 0,
  TW_INVALID_ARGUMENT = 1,
  TW_NOT_FOUND = 2,            // No such name, index or object; or a poll function has nothing.
  TW_UNAUTHENTICATED = 4,      // A server has refused a broadcast's URL.
  TW_RESOURCE_EXHAUSTED = 5,   // A queue, a rate limit, a type's capacity or the memory is full.
  TW_FAILED_PRECONDITION = 6,  // Not valid in the client's current state.
  TW_DATA_LOSS = 8,            // A demo is damaged.
  TW_INTERNAL = 9,
};

// Receives the message of a function that has no client to hold it. May be NULL.
typedef struct tw_error {
  char message[512];
} tw_error;

// An object handle. Zero-initialized is null, and the handle of a despawned object is stale.
typedef struct tw_object_id {
  uint16_t index;
  uint16_t generation;
} tw_object_id;

// ---- Schema ----

typedef struct tw_schema tw_schema;

typedef struct tw_field {
  uint32_t type_index;
  uint32_t field_index;
} tw_field;

enum { TW_FIELD_INT, TW_FIELD_FLOAT, TW_FIELD_REFERENCE, TW_FIELD_BYTES };
enum { TW_VISIBLE_TO_ALL, TW_VISIBLE_TO_OWNER, TW_VISIBLE_TO_GROUP, TW_VISIBLE_TO_SERVER };

// Names live as long as the schema.
typedef struct tw_schema_info {
  uint64_t hash;
  uint32_t type_count;
  uint32_t input_field_count;
  uint32_t event_type_count;
} tw_schema_info;

typedef struct tw_type_info {
  const char* name;
  uint32_t field_count;  // Includes "$owner", "$group", "$teleport" and "$spawn_key", if enabled.
  int32_t allows_predicted_spawn;
} tw_type_info;

typedef struct tw_field_info {
  const char* name;
  int32_t kind;        // TW_FIELD_*.
  int32_t visibility;  // TW_VISIBLE_TO_*.
  int32_t is_predicted;
  int32_t wrap_bits;
  float precision;    // TW_FIELD_FLOAT.
  uint32_t max_size;  // TW_FIELD_BYTES.
} tw_field_info;

typedef struct tw_input_field_info {
  const char* name;
  int32_t min;
  int32_t max;
} tw_input_field_info;

// Reads the file that the game's server writes with `schema --output FILE`.
TW_API tw_status tw_schema_parse(const void* bytes, size_t size, tw_schema** out_schema,
                                 tw_error* out_error);
// Clients that use `schema` stay valid. Does nothing for NULL.
TW_API void tw_schema_destroy(tw_schema* schema);

TW_API tw_status tw_schema_get_info(const tw_schema* schema, tw_schema_info* out_info);
TW_API tw_status tw_schema_get_type(const tw_schema* schema, uint32_t type_index,
                                    tw_type_info* out_info);
TW_API tw_status tw_schema_get_field(const tw_schema* schema, tw_field field,
                                     tw_field_info* out_info);
TW_API tw_status tw_schema_get_input_field(const tw_schema* schema, uint32_t input_index,
                                           tw_input_field_info* out_info);
TW_API tw_status tw_schema_get_event_name(const tw_schema* schema, uint32_t event_type,
                                          const char** out_name);

TW_API tw_status tw_schema_find_type(const tw_schema* schema, const char* name,
                                     uint32_t* out_type_index);
TW_API tw_status tw_schema_find_field(const tw_schema* schema, const char* type_name,
                                      const char* field_name, tw_field* out_field);
TW_API tw_status tw_schema_find_input_field(const tw_schema* schema, const char* name,
                                            uint32_t* out_input_index);
TW_API tw_status tw_schema_find_event(const tw_schema* schema, const char* name,
                                      uint32_t* out_event_type);

// ---- Connecting ----

typedef struct tw_client tw_client;

enum { TW_CONNECTING, TW_CONNECTED, TW_RECONNECTING, TW_DISCONNECTED };
enum { TW_EVENTS_IMMEDIATE, TW_EVENTS_AFTER_VIEW, TW_EVENTS_AFTER_RENDER };
enum { TW_SPAWNED, TW_ENTERED, TW_DESPAWNED, TW_LEFT, TW_TELEPORTED };

typedef struct tw_view_change {
  tw_object_id id;
  uint32_t type_index;
  int32_t kind;  // TW_SPAWNED to TW_TELEPORTED.
} tw_view_change;

typedef struct tw_input_context {
  uint64_t sequence;
  const int32_t* values;  // One per input field.
  tw_object_id avatar;    // Null if the player has none in the predicted world.
  uint32_t player;
  int32_t tick_rate;
  int32_t is_resimulation;  // 0 the first time: the time to start effects and sounds.
} tw_input_context;

// Each may be NULL. A callback may read worlds and the client's state, and `predict_input` may also
// call the tw_predict_* functions. Other calls on that client fail with TW_FAILED_PRECONDITION.
// Pointers are valid during the call. A callback must return normally.
typedef struct tw_callbacks {
  void* user_data;
  void (*predict_input)(void* user_data, tw_client* client, const tw_input_context* context);
  void (*handle_view)(void* user_data, tw_client* client, uint64_t tick,
                      const tw_view_change* changes, size_t change_count);
  void (*handle_state_change)(void* user_data, tw_client* client, int32_t state);
  void (*handle_primary_change)(void* user_data, tw_client* client, uint64_t term);
  void (*handle_input_acknowledgement)(void* user_data, tw_client* client, uint64_t sequence);
  // `id` is the server's object, or null if the predicted spawn was rejected.
  void (*handle_spawn_outcome)(void* user_data, tw_client* client, int32_t spawn_key,
                               tw_object_id id);
} tw_callbacks;

// The members that tickwire::ClientOptions also has mean the same.
typedef struct tw_client_options {
  uint32_t api_version;
  // 0: the library has a socket and reads the clock. Otherwise the caller supplies both.
  int32_t uses_caller_socket;
  const char* build;  // May be NULL.
  tw_callbacks callbacks;
  int32_t event_timing;  // TW_EVENTS_*.
  uint32_t max_predicted_input_count;
  double connect_timeout_ms;
  double correction_half_life_ms;
  double interpolation_coverage;
  double max_interpolation_delay_ms;
  // For testing a game, with the library's socket: added to the real path.
  double added_rtt_ms;
  double added_loss_percent;
} tw_client_options;

// Sets the defaults. Pass TW_API_VERSION as `api_version`.
TW_API tw_status tw_client_options_init(tw_client_options* options, uint32_t api_version);
// Starts connecting, and returns at once. Copies `options` and `token`.
TW_API tw_status tw_client_connect(const tw_schema* schema, const tw_client_options* options,
                                   const char* token, tw_client** out_client, tw_error* out_error);
// Gives up the seat. Send the remaining datagrams afterwards.
TW_API tw_status tw_client_disconnect(tw_client* client);
// Calls no callback. With the library's socket, it disconnects first. Does nothing for NULL.
TW_API tw_status tw_client_destroy(tw_client* client);
// Returns the message of the client's last failed call, valid until its next call, or "".
TW_API const char* tw_client_get_error_message(const tw_client* client);

// ---- With the library's socket ----

// Handles the datagrams that have arrived, and reads the clock for the calls that follow.
TW_API tw_status tw_client_receive(tw_client* client);
// Runs the timers and sends the pending datagrams.
TW_API tw_status tw_client_send(tw_client* client);
// Blocks until a datagram arrives, an input or a timer is due, or the timeout has passed.
TW_API tw_status tw_client_wait(tw_client* client, double timeout_ms);
// Also plays through the network interface `name`, or on Windows that with this decimal index. ""
// returns to one path, which is the default.
TW_API tw_status tw_client_set_second_interface(tw_client* client, const char* name);

// ---- With the caller's socket ----

typedef struct tw_address {
  uint8_t ip[16];  // IPv6, or IPv4 in its mapped form, ::ffff:a.b.c.d.
  uint16_t port;   // In host byte order.
} tw_address;

typedef struct tw_datagram {
  tw_address destination;
  const uint8_t* bytes;  // Valid until the client's next call.
  size_t size;
} tw_datagram;

// Sets the time for the calls that follow: monotonic nanoseconds since tw_client_connect.
TW_API tw_status tw_client_set_time(tw_client* client, int64_t time_ns);
TW_API tw_status tw_client_handle_datagram(tw_client* client, const tw_address* source,
                                           const void* bytes, size_t size);
// Runs the timers and returns the next datagram to send, or TW_NOT_FOUND.
TW_API tw_status tw_client_poll_datagram(tw_client* client, tw_datagram* out_datagram);
// While it is enabled, poll with the next function, send the datagrams of path 1 from a socket on a
// second network interface, and pass what both sockets receive to tw_client_handle_datagram.
TW_API tw_status tw_client_set_second_path_enabled(tw_client* client, int32_t is_enabled);
// As tw_client_poll_datagram. `out_path_index` becomes 0 or 1, and may be NULL.
TW_API tw_status tw_client_poll_path_datagram(tw_client* client, tw_datagram* out_datagram,
                                              uint32_t* out_path_index);

// ---- Playing ----

typedef struct tw_client_state {
  int32_t connection_state;  // TW_CONNECTING to TW_DISCONNECTED.
  int32_t has_view;
  int32_t is_input_due;
  // The next four are zero without a view.
  int32_t is_spectator;
  uint32_t player;
  int32_t tick_rate;
  tw_object_id avatar;
  uint64_t acknowledged_sequence;
  int64_t idle_time_ns;  // Until an input or a timer is due, or INT64_MAX.
  // Static strings: a name such as "match_ended", or "none"; and a sentence for developers.
  const char* disconnect_reason;
  const char* disconnect_description;
} tw_client_state;

typedef struct tw_event {
  uint64_t sequence;
  uint64_t tick;
  uint32_t type;
  uint32_t payload_size;
  uint8_t payload[TW_MAX_EVENT_BYTES];
} tw_event;

// The members mean the same as in tickwire::ClientStats.
typedef struct tw_stats {
  double round_trip_time_ms;
  double downlink_loss;
  double view_age_ms;
  double interpolation_delay_ms;
  uint64_t term;
  uint64_t unacknowledged_input_count;
  uint64_t sent_datagram_count;
  uint64_t sent_byte_count;
  uint64_t received_datagram_count;
  uint64_t received_byte_count;
  uint64_t rejected_datagram_count;
  uint64_t view_count;
  uint64_t undecodable_snapshot_count;
  uint64_t correction_count;
  uint64_t submitted_input_count;
  uint64_t predicted_input_count;
  uint64_t primary_change_count;
  uint64_t frame_count;
  uint64_t starved_frame_count;
  int32_t is_link_too_slow;
  tw_address primary_address;
} tw_stats;

TW_API tw_status tw_client_get_state(tw_client* client, tw_client_state* out_state);
TW_API tw_status tw_client_get_stats(tw_client* client, tw_stats* out_stats);
// `values` has one entry per input field. In both, `out_sequence` may be NULL.
TW_API tw_status tw_client_submit_input(tw_client* client, const int32_t* values,
                                        size_t value_count, uint64_t* out_sequence);
TW_API tw_status tw_client_submit_command(tw_client* client, const void* bytes, size_t size,
                                          uint64_t* out_sequence);
// Returns the next event, or TW_NOT_FOUND.
TW_API tw_status tw_client_poll_event(tw_client* client, tw_event* out_event);
// Selects the two views to draw, until the next datagram is handled. `out_fraction` may be NULL.
TW_API tw_status tw_client_interpolate(tw_client* client, float* out_fraction);

// ---- Reading worlds ----

typedef int32_t tw_world;
enum {
  TW_WORLD_VIEW,       // The newest exact view.
  TW_WORLD_PREDICTED,  // That view with the later inputs applied.
  TW_WORLD_SMOOTHED,   // TW_WORLD_PREDICTED, with numbers smoothed for drawing.
  // These require tw_client_interpolate.
  TW_WORLD_FRAME_FROM,
  TW_WORLD_FRAME_TO,
  TW_WORLD_BLENDED,  // The objects of TW_WORLD_FRAME_TO, with numbers blended for drawing.
};

TW_API tw_status tw_world_get_tick(tw_client* client, tw_world world, uint64_t* out_tick);
// Returns the player whose view the game has given this client, or TW_NOT_FOUND.
TW_API tw_status tw_world_get_followed_player(tw_client* client, tw_world world,
                                              uint32_t* out_player);
// Stores the number of objects of a type in `*out_count`, and the first `capacity` in `out_ids`.
TW_API tw_status tw_world_list_objects(tw_client* client, tw_world world, uint32_t type_index,
                                       tw_object_id* out_ids, size_t capacity, size_t* out_count);
// These read one field of `count` objects. A double holds every integer and float value exactly.
TW_API tw_status tw_world_read_numbers(tw_client* client, tw_world world, tw_field field,
                                       const tw_object_id* ids, size_t count, double* out_values);
TW_API tw_status tw_world_read_references(tw_client* client, tw_world world, tw_field field,
                                          const tw_object_id* ids, size_t count,
                                          tw_object_id* out_targets);
// Stores the value's size in `*out_size`, and its first `capacity` bytes in `out_bytes`.
TW_API tw_status tw_world_read_bytes(tw_client* client, tw_world world, tw_field field,
                                     tw_object_id id, void* out_bytes, size_t capacity,
                                     size_t* out_size);

// ---- Changing the predicted world, from within `predict_input` ----

// A float field rounds `value` to a float and then to its precision, as on the server.
TW_API tw_status tw_predict_write_number(tw_client* client, tw_field field, tw_object_id id,
                                         double value);
TW_API tw_status tw_predict_write_reference(tw_client* client, tw_field field, tw_object_id id,
                                            tw_object_id target);
TW_API tw_status tw_predict_write_bytes(tw_client* client, tw_field field, tw_object_id id,
                                        const void* bytes, size_t size);
TW_API tw_status tw_predict_spawn(tw_client* client, uint32_t type_index, tw_object_id* out_id);
TW_API tw_status tw_predict_despawn(tw_client* client, tw_object_id id);
TW_API tw_status tw_predict_mark_teleported(tw_client* client, tw_object_id id);

// ---- Demos and kill cams ----

// These mean the same as in tickwire::Client. `*out_bytes` is valid until the client's next call.
TW_API tw_status tw_client_start_recording(tw_client* client);
TW_API tw_status tw_client_take_recorded_bytes(tw_client* client, const uint8_t** out_bytes,
                                               size_t* out_size);
TW_API tw_status tw_client_stop_recording(tw_client* client, const uint8_t** out_bytes,
                                          size_t* out_size);
TW_API tw_status tw_client_keep_recent_views(tw_client* client, double duration_ms);
TW_API tw_status tw_client_copy_recent_demo(tw_client* client, const uint8_t** out_bytes,
                                            size_t* out_size);

typedef struct tw_demo_info {
  uint64_t first_tick;
  uint64_t last_tick;
  uint64_t damaged_byte_count;  // Playback skips these.
  double render_tick;
  int32_t tick_rate;
  int32_t is_spectator;
  uint32_t player;
  tw_object_id avatar;  // In TW_WORLD_VIEW.
} tw_demo_info;

// Copies `bytes`, and returns a client without a connection. Besides the functions below, it takes
// tw_world_*, tw_client_poll_event, tw_client_get_error_message and tw_client_destroy. `callbacks`
// may be NULL, and only its `handle_view` is called.
TW_API tw_status tw_demo_open(const void* bytes, size_t size, const tw_callbacks* callbacks,
                              tw_client** out_client, tw_error* out_error);
TW_API tw_status tw_demo_get_info(tw_client* client, tw_demo_info* out_info);
// Returns the schema in the demo. Pass it to tw_schema_destroy.
TW_API tw_status tw_demo_copy_schema(tw_client* client, tw_schema** out_schema);
// These mean the same as in tickwire::DemoPlayer, and take the place of tw_client_interpolate.
TW_API tw_status tw_demo_advance(tw_client* client, double render_tick, float* out_fraction);
TW_API tw_status tw_demo_seek(tw_client* client, double render_tick, float* out_fraction);

// Broadcasts. The functions mean the same as in tickwire::BroadcastPlayer.

enum { TW_BROADCAST_BUFFERING, TW_BROADCAST_PLAYING, TW_BROADCAST_ENDED };

// Returns a client without a connection. From its first segment on, it takes the same functions as
// one from tw_demo_open.
TW_API tw_status tw_broadcast_open(const tw_callbacks* callbacks, tw_client** out_client,
                                   tw_error* out_error);
// Returns what to append to the broadcast's URL, or TW_NOT_FOUND if no request is due. The name is
// valid until the next call.
TW_API tw_status tw_broadcast_poll_request(tw_client* client, const char** out_name);
// Copies `bytes`. Pass 0 as `status_code` if the request has failed.
TW_API tw_status tw_broadcast_handle_response(tw_client* client, int32_t status_code,
                                              const void* bytes, size_t size);
// Call it in each frame, also while buffering: it is the broadcast's only clock.
TW_API tw_status tw_broadcast_advance(tw_client* client, double elapsed_ms, int32_t* out_state,
                                      float* out_fraction);

#ifdef __cplusplus
}
#endif

#endif
