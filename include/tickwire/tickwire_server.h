// The C API of a game server whose process a node starts. docs/engines.md is the manual.
//
// One process runs one match. The library has no thread or signal handler, and must be used by one
// thread at a time. Every function validates its arguments and returns a tw_status; on failure it
// has no effect. The tw_schema_* functions of tickwire.h convert names to indices.
#ifndef TICKWIRE_TICKWIRE_SERVER_H
#define TICKWIRE_TICKWIRE_SERVER_H

#include "tickwire/tickwire.h"

#ifdef __cplusplus
extern "C" {
#endif

// Changes when a struct or a signature of this header changes.
#define TW_SERVER_API_VERSION 2
#define TW_NO_PLAYER 0xffff

enum { TW_STOPPED = 7 };  // A tw_status: the node has ended this instance, so exit.

typedef struct tw_server tw_server;

// The values of tw_call::kind. The first is GameDefinition::create_match of tickwire/game.h, and
// the others are the functions of tickwire::Game, with the same order and guarantees.
enum {
  TW_CALL_LOAD,     // Always first. Load the level. There is no world yet.
  TW_CALL_RESTORE,  // Continue a match from the world, which is read-only, and from `bytes`.
  TW_CALL_SAVE,     // Pass all state that is not in the world to tw_server_save.
  // From here to TW_CALL_LEVEL_OUTCOME are tick calls, which may change the world. Only the primary
  // gets them.
  TW_CALL_START,            // Populate the world of a new match.
  TW_CALL_JOIN,             // player, player_id, is_spectator, is_ai; `bytes` is the player data.
  TW_CALL_DISCONNECT,       // player
  TW_CALL_RECONNECT,        // player
  TW_CALL_LEAVE,            // player, leave_reason
  TW_CALL_BACKEND_COMMAND,  // bytes
  TW_CALL_INPUT,            // player, input_*, view_time, age_ticks
  TW_CALL_MISSING_INPUT,    // player
  TW_CALL_PLAYER_COMMAND,   // player, bytes; they come from an untrusted client.
  TW_CALL_STEP,             // Once per tick, after all of the above.
  TW_CALL_END_REQUEST,      // The backend ends the match. Call tw_server_finish to give a result.
  TW_CALL_LEVEL_OUTCOME,    // level_name; `bytes` is the error, or empty if the level is now set.
  // These three have level_id and level_name. Every replica gets them, and none has the world.
  TW_CALL_PRELOAD_LEVEL,  // Load a part. Repeated until you call tw_server_complete_preload.
  TW_CALL_SET_LEVEL,      // Replace the current level with this one, which is loaded.
  TW_CALL_DISCARD_LEVEL,  // Free this level, or cancel its load. It will not be set.
};

enum { TW_LEAVE_QUIT, TW_LEAVE_TIMED_OUT, TW_LEAVE_KICKED, TW_LEAVE_CRASHED_GAME };
enum { TW_AUDIENCE_ALL, TW_AUDIENCE_GROUP, TW_AUDIENCE_PLAYER };
enum { TW_LOG_INFO, TW_LOG_WARNING, TW_LOG_ERROR };

// What the screen of `viewer` showed: `fraction` / 256 of the way from one tick to the other.
typedef struct tw_view_time {
  uint64_t from_tick;
  uint64_t to_tick;
  uint32_t fraction;
  uint32_t viewer;
} tw_view_time;

// The members that `kind` does not use are zero. `avatar` is set with `player`. Pointers are valid
// until the callback returns.
typedef struct tw_call {
  int32_t kind;            // TW_CALL_*.
  int32_t is_catching_up;  // In tick calls: the tick runs late, after a failover.
  uint64_t tick;           // In tick calls and TW_CALL_RESTORE.
  uint32_t player;
  tw_object_id avatar;  // Null if the player has none.
  const char* player_id;
  const uint8_t* bytes;
  size_t size;  // Of `bytes`.
  int32_t is_spectator;
  int32_t leave_reason;         // TW_LEAVE_*.
  const int32_t* input_values;  // One per input field.
  uint64_t input_sequence;
  tw_view_time view_time;
  int32_t age_ticks;  // From `view_time.to_tick` to `tick`.
  int32_t is_ai;
  uint64_t level_id;  // Identifies one load within this process.
  const char* level_name;
} tw_call;

// Must return normally. To report an error or an exception, call tw_server_fail.
typedef void (*tw_call_handler)(void* user_data, tw_server* server, const tw_call* call);

typedef struct tw_match_info {
  const char* match_id;  // Lives as long as the server.
  uint32_t player_capacity;
  int32_t tick_rate;
} tw_match_info;

// ---- The main loop ----

// Connects to the node that has started this process. Pass TW_SERVER_API_VERSION.
TW_API tw_status tw_server_attach(uint32_t api_version, tw_server** out_server,
                                  tw_error* out_error);
// Does nothing for NULL. Before TW_STOPPED, the node treats it as a crash.
TW_API tw_status tw_server_destroy(tw_server* server);
// Returns the message of the last failed call, valid until the next call, or "".
TW_API const char* tw_server_get_error_message(const tw_server* server);
// Returns the argument for tw_schema_parse, which lives as long as the server.
TW_API tw_status tw_server_get_schema_file(tw_server* server, const uint8_t** out_bytes,
                                           size_t* out_size);
// Waits for one request of the node, such as a tick, runs `handler` for each of its calls on this
// thread, and answers it. Returns TW_NOT_FOUND after a signal or after `timeout_ms`, which may be 0
// or INFINITY. Returns TW_STOPPED at the end.
TW_API tw_status tw_server_handle_request(tw_server* server, double timeout_ms,
                                          tw_call_handler handler, void* user_data);

// ---- From TW_CALL_LOAD on ----

TW_API tw_status tw_server_get_match_info(tw_server* server, tw_match_info* out_info);
// A boolean parameter is 0 or 1.
TW_API tw_status tw_server_get_number_parameter(tw_server* server, const char* name,
                                                double* out_value);
// The value lives as long as the server.
TW_API tw_status tw_server_get_string_parameter(tw_server* server, const char* name,
                                                const char** out_value);

// ---- In one kind of call ----

// In any call. Fails a load or a preload, or else aborts the match, when the handler returns.
TW_API tw_status tw_server_fail(tw_server* server, const char* message);
// At any time, after a failed allocation. Ends the process, so that a standby takes over, and
// returns only if `server` is NULL. A failed allocation of this library does the same.
TW_API tw_status tw_server_exit_out_of_memory(tw_server* server);
// In TW_CALL_SAVE. Appends to the bytes of a later TW_CALL_RESTORE, up to 1 MiB in all.
TW_API tw_status tw_server_save(tw_server* server, const void* bytes, size_t size);
// In TW_CALL_BACKEND_COMMAND.
TW_API tw_status tw_server_set_command_reply(tw_server* server, const void* bytes, size_t size);
// In TW_CALL_PRELOAD_LEVEL. To report a failed load instead, call tw_server_fail.
TW_API tw_status tw_server_complete_preload(tw_server* server);
// In TW_CALL_INPUT. The server's side of tw_predict_spawn.
TW_API tw_status tw_server_spawn_predicted(tw_server* server, uint32_t type_index,
                                           tw_object_id* out_id);

// ---- Reading the world, in tick calls and TW_CALL_RESTORE ----

// These four work as the tw_world_* functions do.
TW_API tw_status tw_server_list_objects(tw_server* server, uint32_t type_index,
                                        tw_object_id* out_ids, size_t capacity, size_t* out_count);
TW_API tw_status tw_server_read_numbers(tw_server* server, tw_field field, const tw_object_id* ids,
                                        size_t count, double* out_values);
TW_API tw_status tw_server_read_references(tw_server* server, tw_field field,
                                           const tw_object_id* ids, size_t count,
                                           tw_object_id* out_targets);
TW_API tw_status tw_server_read_bytes(tw_server* server, tw_field field, tw_object_id id,
                                      void* out_bytes, size_t capacity, size_t* out_size);
TW_API tw_status tw_server_get_viewer(tw_server* server, uint32_t player, tw_object_id* out_avatar,
                                      uint32_t* out_group);

// ---- Changing the world, in tick calls ----

// Returns TW_RESOURCE_EXHAUSTED if the type is at its capacity.
TW_API tw_status tw_server_spawn(tw_server* server, uint32_t type_index, tw_object_id* out_id);
TW_API tw_status tw_server_despawn(tw_server* server, tw_object_id id);
TW_API tw_status tw_server_write_numbers(tw_server* server, tw_field field, const tw_object_id* ids,
                                         size_t count, const double* values);
TW_API tw_status tw_server_write_reference(tw_server* server, tw_field field, tw_object_id id,
                                           tw_object_id target);
TW_API tw_status tw_server_write_bytes(tw_server* server, tw_field field, tw_object_id id,
                                       const void* bytes, size_t size);
// `player` may be TW_NO_PLAYER. Group 0 is no group.
TW_API tw_status tw_server_set_owner(tw_server* server, tw_object_id id, uint32_t player);
TW_API tw_status tw_server_set_group(tw_server* server, tw_object_id id, uint32_t group);
TW_API tw_status tw_server_mark_teleported(tw_server* server, tw_object_id id);
// `avatar` may be null.
TW_API tw_status tw_server_set_viewer(tw_server* server, uint32_t player, tw_object_id avatar,
                                      uint32_t group);
// Replaces the avatar of `player` with the view of `followed_player`, as Viewer::make_follower
// does, until the next tw_server_set_viewer.
TW_API tw_status tw_server_follow_player(tw_server* server, uint32_t player,
                                         uint32_t followed_player, uint32_t group,
                                         int32_t shares_owner_fields);
// For a type with `has_viewer_mask`: from now on, `player` receives only these objects of the type,
// besides its avatar. The choice is stored in the world, so it may come from ray casts.
TW_API tw_status tw_server_set_visible_objects(tw_server* server, uint32_t player,
                                               uint32_t type_index, const tw_object_id* ids,
                                               size_t count);

// ---- The rest of tickwire::TickContext, in tick calls ----

// Reads a field of a rewindable type as it was at `time`: NaN for an object that did not exist.
TW_API tw_status tw_server_rewind_numbers(tw_server* server, const tw_view_time* time,
                                          tw_field field, const tw_object_id* ids, size_t count,
                                          double* out_values);
// `audience` is TW_AUDIENCE_*, and `target` is its group or player.
TW_API tw_status tw_server_emit_event(tw_server* server, uint32_t event_type, int32_t audience,
                                      uint32_t target, const void* bytes, size_t size);
// Returns a number in [0, 1) from the match's generator, which continues after a failover.
TW_API tw_status tw_server_draw_random(tw_server* server, double* out_value);
// Returns TW_NOT_FOUND if `player` is not connected or has not been measured yet.
TW_API tw_status tw_server_get_round_trip_time(tw_server* server, uint32_t player, double* out_ms);
// `level` is TW_LOG_*. It also works in the other calls, and then logs on every replica.
TW_API tw_status tw_server_log(tw_server* server, int32_t level, const char* message);
// Makes every replica preload the level `name`. Returns TW_FAILED_PRECONDITION until the
// TW_CALL_LEVEL_OUTCOME of an earlier request.
TW_API tw_status tw_server_request_level(tw_server* server, const char* name);
// Asks for `count` AI players from the next tick on. Call it in every TW_CALL_STEP.
TW_API tw_status tw_server_set_ai_player_count(tw_server* server, uint32_t count);
// Sets an AI player's input for the next tick. `count` must be the number of input fields.
TW_API tw_status tw_server_set_ai_input(tw_server* server, uint32_t player, const int32_t* values,
                                        size_t count);
TW_API tw_status tw_server_is_ai_player(tw_server* server, uint32_t player, int32_t* out_is_ai);
TW_API tw_status tw_server_kick(tw_server* server, uint32_t player);
// Ends the match with this tick. `bytes` is its result.
TW_API tw_status tw_server_finish(tw_server* server, const void* bytes, size_t size);

#ifdef __cplusplus
}
#endif

#endif
