// Plays the hockey example through the C API until the match ends.
//
//   hockey schema --output hockey.schema
//   hockey_c_client hockey.schema TOKEN
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tickwire/tickwire.h>

// Each array has one entry per axis.
typedef struct {
  tw_field paddle_position[2];
  tw_field puck_position[2];
  uint32_t move_inputs[2];
} Fields;

static void require_ok(tw_status status, const char* message) {
  if (status != TW_OK) {
    fprintf(stderr, "error %d: %s\n", status, message);
    exit(2);
  }
}

// For the functions that take a client.
#define CALL(function, client, ...) \
  require_ok(function(client, __VA_ARGS__), tw_client_get_error_message(client))

static tw_schema* load_schema(const char* path) {
  static char bytes[65536];
  FILE* file = fopen(path, "rb");
  if (file == NULL) {
    perror(path);
    exit(2);
  }
  const size_t size = fread(bytes, 1, sizeof bytes, file);
  fclose(file);
  tw_schema* schema = NULL;
  tw_error error;
  require_ok(tw_schema_parse(bytes, size, &schema, &error), error.message);
  return schema;
}

static Fields find_fields(const tw_schema* schema) {
  const char* const axes[] = {"x", "y"};
  const char* const inputs[] = {"move_x", "move_y"};
  const char* const message = "this is not the schema of the hockey example";
  Fields fields;
  for (int axis = 0; axis < 2; ++axis) {
    require_ok(tw_schema_find_field(schema, "paddle", axes[axis], &fields.paddle_position[axis]),
               message);
    require_ok(tw_schema_find_field(schema, "puck", axes[axis], &fields.puck_position[axis]),
               message);
    require_ok(tw_schema_find_input_field(schema, inputs[axis], &fields.move_inputs[axis]),
               message);
  }
  return fields;
}

static float read_number(tw_client* client, tw_world world, tw_field field, tw_object_id id) {
  double value = 0;
  CALL(tw_world_read_numbers, client, world, field, &id, 1, &value);
  return (float)value;
}

static float read_puck_position(tw_client* client, tw_world world, tw_field field) {
  tw_object_id puck;
  size_t count = 0;
  CALL(tw_world_list_objects, client, world, field.type_index, &puck, 1, &count);
  return count == 0 ? 0 : read_number(client, world, field, puck);
}

// The same arithmetic as `move_paddle` in examples/hockey/hockey.h.
static void predict_input(void* user_data, tw_client* client, const tw_input_context* context) {
  const Fields* fields = user_data;
  const float limits[] = {10, 5};
  for (int axis = 0; axis < 2; ++axis) {
    const tw_field field = fields->paddle_position[axis];
    const float limit = limits[axis];
    const float position =
        read_number(client, TW_WORLD_PREDICTED, field, context->avatar) +
        context->values[fields->move_inputs[axis]] / 100.0F * 6 / context->tick_rate;
    CALL(tw_predict_write_number, client, field, context->avatar,
         position < -limit ? -limit : (position > limit ? limit : position));
  }
}

static void handle_primary_change(void* user_data, tw_client* client, uint64_t term) {
  (void)user_data;
  (void)client;
  printf("failover to term %" PRIu64 "\n", term);
}

// Stands in for a player's controls.
static void chase_puck(tw_client* client, const Fields* fields, tw_object_id paddle) {
  int32_t values[2];
  for (int axis = 0; axis < 2; ++axis) {
    const float distance =
        read_puck_position(client, TW_WORLD_VIEW, fields->puck_position[axis]) -
        read_number(client, TW_WORLD_PREDICTED, fields->paddle_position[axis], paddle);
    values[fields->move_inputs[axis]] = (int32_t)(distance * 200);
  }
  CALL(tw_client_submit_input, client, values, 2, NULL);
}

// Stands in for a renderer: prints one frame in 60.
static void draw_frame(tw_client* client, const Fields* fields, const tw_client_state* state) {
  static unsigned frame_count = 0;
  CALL(tw_client_interpolate, client, NULL);
  if (frame_count++ % 60 == 0) {
    printf("puck x=%.2f, paddle x=%.2f, acknowledged inputs: %" PRIu64 "\n",
           read_puck_position(client, TW_WORLD_BLENDED, fields->puck_position[0]),
           read_number(client, TW_WORLD_SMOOTHED, fields->paddle_position[0], state->avatar),
           state->acknowledged_sequence);
    fflush(stdout);
  }
}

static tw_client_state run_frame(tw_client* client, const Fields* fields) {
  tw_client_state state;
  CALL(tw_client_wait, client, 16);
  tw_client_receive(client);
  CALL(tw_client_get_state, client, &state);
  while (state.is_input_due) {
    chase_puck(client, fields, state.avatar);
    CALL(tw_client_get_state, client, &state);
  }
  tw_client_send(client);
  for (tw_event event; tw_client_poll_event(client, &event) == TW_OK;) {
    printf("event of type %" PRIu32 " at tick %" PRIu64 "\n", event.type, event.tick);
  }
  if (state.avatar.generation != 0) {
    draw_frame(client, fields, &state);
  }
  return state;
}

int main(int argc, char** argv) {
  if (argc != 3) {
    fprintf(stderr, "usage: hockey_c_client SCHEMA_FILE TOKEN\n");
    return 2;
  }
  tw_schema* schema = load_schema(argv[1]);
  Fields fields = find_fields(schema);
  tw_client_options options;
  require_ok(tw_client_options_init(&options, TW_API_VERSION), "the library has another version");
  options.callbacks.user_data = &fields;
  options.callbacks.predict_input = predict_input;
  options.callbacks.handle_primary_change = handle_primary_change;
  tw_client* client = NULL;
  tw_error error;
  require_ok(tw_client_connect(schema, &options, argv[2], &client, &error), error.message);

  tw_client_state state;
  do {
    state = run_frame(client, &fields);
  } while (state.connection_state != TW_DISCONNECTED);

  tw_stats stats;
  CALL(tw_client_get_stats, client, &stats);
  printf("%s: %" PRIu64 " views, %" PRIu64 " corrections\n", state.disconnect_reason,
         stats.view_count, stats.correction_count);
  const int exit_status = strcmp(state.disconnect_reason, "match_ended") == 0 ? 0 : 1;
  tw_client_destroy(client);
  tw_schema_destroy(schema);
  return exit_status;
}
