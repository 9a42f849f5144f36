// A game server in C: players walk on a grid and collect coins. A node starts it:
//
//   tickwire --game coins.toml node --standalone
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tickwire/tickwire_server.h>

enum { kGridSize = 16, kMaxCoinCount = 256 };

static tw_server* server;
static tw_field player_position[2], coin_position[2], player_score;
// Not in the world, so it is saved and restored.
static unsigned long collected_count;

// The node treats the exit as a crash, and hands the match to a standby.
static void require_ok(tw_status status) {
  if (status != TW_OK) {
    fprintf(stderr, "status %d: %s\n", status, tw_server_get_error_message(server));
    exit(EXIT_FAILURE);
  }
}

static void find_fields(void) {
  const uint8_t* bytes = NULL;
  size_t size = 0;
  tw_schema* schema = NULL;
  require_ok(tw_server_get_schema_file(server, &bytes, &size));
  require_ok(tw_schema_parse(bytes, size, &schema, NULL));
  for (int axis = 0; axis < 2; ++axis) {
    const char* const name = axis == 0 ? "x" : "y";
    require_ok(tw_schema_find_field(schema, "player", name, &player_position[axis]));
    require_ok(tw_schema_find_field(schema, "coin", name, &coin_position[axis]));
  }
  require_ok(tw_schema_find_field(schema, "player", "score", &player_score));
  tw_schema_destroy(schema);
}

static int read_int(tw_field field, tw_object_id id) {
  double value = 0;
  require_ok(tw_server_read_numbers(server, field, &id, 1, &value));
  return (int)value;
}

static void write_int(tw_field field, tw_object_id id, int value) {
  const double number = value;
  require_ok(tw_server_write_numbers(server, field, &id, 1, &number));
}

static void move_coin(tw_object_id coin) {
  for (int axis = 0; axis < 2; ++axis) {
    double fraction = 0;
    require_ok(tw_server_draw_random(server, &fraction));
    write_int(coin_position[axis], coin, (int)(fraction * kGridSize));
  }
  require_ok(tw_server_mark_teleported(server, coin));
}

static void apply_input(const tw_call* call) {
  int position[2];
  for (int axis = 0; axis < 2; ++axis) {
    const int previous = read_int(player_position[axis], call->avatar);
    position[axis] = (previous + call->input_values[axis] + kGridSize) % kGridSize;
    write_int(player_position[axis], call->avatar, position[axis]);
  }
  tw_object_id coins[kMaxCoinCount];
  size_t count = 0;
  require_ok(
      tw_server_list_objects(server, coin_position[0].type_index, coins, kMaxCoinCount, &count));
  for (size_t index = 0; index < count; ++index) {
    if (read_int(coin_position[0], coins[index]) == position[0] &&
        read_int(coin_position[1], coins[index]) == position[1]) {
      write_int(player_score, call->avatar, read_int(player_score, call->avatar) + 1);
      ++collected_count;
      move_coin(coins[index]);
      require_ok(
          tw_server_emit_event(server, 0, TW_AUDIENCE_ALL, 0, &call->player, sizeof call->player));
    }
  }
}

static void handle_call(void* user_data, tw_server* caller, const tw_call* call) {
  (void)user_data;
  tw_object_id id = {0, 0};
  char text[32];
  switch (call->kind) {
    case TW_CALL_START:
      while (tw_server_spawn(caller, coin_position[0].type_index, &id) == TW_OK) {
        move_coin(id);
      }
      break;
    case TW_CALL_JOIN:
      if (!call->is_spectator) {
        require_ok(tw_server_spawn(caller, player_score.type_index, &id));
        require_ok(tw_server_set_viewer(caller, call->player, id, 0));
      }
      break;
    case TW_CALL_LEAVE:
      if (call->avatar.generation != 0) {
        require_ok(tw_server_despawn(caller, call->avatar));
      }
      break;
    case TW_CALL_INPUT:
      apply_input(call);
      break;
    case TW_CALL_END_REQUEST:
      snprintf(text, sizeof text, "%lu", collected_count);
      require_ok(tw_server_finish(caller, text, strlen(text)));
      break;
    case TW_CALL_SAVE:
      require_ok(tw_server_save(caller, &collected_count, sizeof collected_count));
      break;
    case TW_CALL_RESTORE:
      memcpy(&collected_count, call->bytes, sizeof collected_count);
      break;
    default:
      break;
  }
}

int main(void) {
  tw_error error;
  if (tw_server_attach(TW_SERVER_API_VERSION, &server, &error) != TW_OK) {
    fprintf(stderr, "error: %s\n", error.message);
    return EXIT_FAILURE;
  }
  find_fields();
  while (tw_server_handle_request(server, INFINITY, handle_call, NULL) != TW_STOPPED) {
  }
  tw_server_destroy(server);
  return EXIT_SUCCESS;
}
