#include <gmock/gmock.h>

#include "support/c_api_player.h"

namespace tickwire {
namespace {

using testing::HasSubstr;

// The test game, with a type that has the remaining kinds of fields.
GameDefinition make_extended_game() {
  GameDefinition game = test::make_test_game();
  auto schema = std::make_shared<Schema>(*game.schema);
  const TypeId sign = schema->add_type("sign", {.predicted_spawn = true});
  schema->add_bytes(sign, "text", 5);
  schema->add_reference(sign, "author");
  schema->add_float(sign, "height", 0.25F);
  game.schema = std::move(schema);
  return game;
}

class CApiTest : public testing::Test {
 protected:
  CApiTest() {
    player.options.callbacks = {
        .user_data = this,
        .predict_input =
            [](void* self, tw_client* /*client*/, const tw_input_context* context) {
              static_cast<CApiTest*>(self)->predict_input(*context);
            },
        .handle_view =
            [](void* self, tw_client* /*client*/, uint64_t /*tick*/, const tw_view_change* changes,
               size_t change_count) {
              auto& all_changes = static_cast<CApiTest*>(self)->view_changes;
              all_changes.insert(all_changes.end(), changes, changes + change_count);
            },
        .handle_primary_change =
            [](void* self, tw_client* /*client*/, uint64_t term) {
              static_cast<CApiTest*>(self)->reported_term = term;
            },
        .handle_spawn_outcome =
            [](void* self, tw_client* /*client*/, int32_t /*key*/, tw_object_id id) {
              static_cast<CApiTest*>(self)->spawn_outcomes.push_back(id.generation != 0);
            }};
    player.connect(token, network.add_link(), cluster.now);
    client = player.client;
  }

  tw_field find_field(const char* type_name, const char* field_name) const {
    tw_field field{};
    EXPECT_EQ(tw_schema_find_field(player.schema, type_name, field_name, &field), TW_OK);
    return field;
  }

  double read_number(tw_world world, tw_field field, tw_object_id id) const {
    double value = 0;
    player.require(tw_world_read_numbers(client, world, field, &id, 1, &value));
    return value;
  }

  void predict_input(const tw_input_context& context) {
    const double x = read_number(TW_WORLD_PREDICTED, avatar_x, context.avatar);
    player.require(
        tw_predict_write_number(client, avatar_x, context.avatar, x + context.values[0]));
    if (tw_object_id bullet{}; context.values[2] != 0) {
      player.require(tw_predict_spawn(client, find_field("bullet", "x").type_index, &bullet));
    }
    if (run_in_prediction) {
      std::exchange(run_in_prediction, nullptr)(context);
    }
  }

  tw_status submit_input(int32_t move_x, int32_t fire = 0) {
    const int32_t values[] = {move_x, 0, fire};
    return tw_client_submit_input(client, values, 3, nullptr);
  }

  void play(Duration duration, bool submits_inputs = false) {
    network.run_for(duration, [&] {
      player.receive(cluster.now);
      while (submits_inputs && player.get_state().is_input_due != 0) {
        player.require(submit_input(1));
      }
      player.send(cluster.now);
    });
  }

  void expect_error(tw_status status, tw_status expected, const char* message) const {
    EXPECT_EQ(status, expected) << message;
    EXPECT_THAT(tw_client_get_error_message(client), HasSubstr(message));
  }

  test::SessionCluster cluster{test::make_test_spec(), 3, make_extended_game()};
  test::PlayerNetwork network{cluster};
  std::string token = network.issue_token("player");
  test::CApiPlayer player{*cluster.game.schema};
  tw_client* client = nullptr;
  tw_field avatar_x = find_field("avatar", "x");
  std::function<void(const tw_input_context&)> run_in_prediction;
  std::vector<tw_view_change> view_changes;
  std::vector<bool> spawn_outcomes;
  uint64_t reported_term = 0;
};

TEST_F(CApiTest, ReflectsTheSchema) {
  tw_schema_info info{};
  ASSERT_EQ(tw_schema_get_info(player.schema, &info), TW_OK);
  EXPECT_EQ(info.hash, cluster.game.schema->compute_hash());
  tw_type_info type{};
  ASSERT_EQ(tw_schema_get_type(player.schema, info.type_count - 1, &type), TW_OK);
  EXPECT_STREQ(type.name, "sign");
  EXPECT_EQ(type.field_count, 5);
  tw_field_info field{};
  ASSERT_EQ(tw_schema_get_field(player.schema, find_field("sign", "height"), &field), TW_OK);
  EXPECT_EQ(field.kind, TW_FIELD_FLOAT);
  EXPECT_EQ(field.precision, 0.25F);

  uint32_t index = 0;
  tw_input_field_info input{};
  ASSERT_EQ(tw_schema_find_input_field(player.schema, "move_y", &index), TW_OK);
  ASSERT_EQ(tw_schema_get_input_field(player.schema, index, &input), TW_OK);
  EXPECT_EQ(input.min, -3);
  const char* name = nullptr;
  ASSERT_EQ(tw_schema_find_event(player.schema, "echo", &index), TW_OK);
  ASSERT_EQ(tw_schema_get_event_name(player.schema, index, &name), TW_OK);
  EXPECT_STREQ(name, "echo");

  EXPECT_EQ(tw_schema_get_type(player.schema, info.type_count, &type), TW_NOT_FOUND);
  EXPECT_EQ(tw_schema_get_field(player.schema, {0, 99}, &field), TW_NOT_FOUND);
  EXPECT_EQ(tw_schema_get_input_field(player.schema, info.input_field_count, &input), TW_NOT_FOUND);
  EXPECT_EQ(tw_schema_get_event_name(player.schema, info.event_type_count, &name), TW_NOT_FOUND);
  EXPECT_EQ(tw_schema_find_field(player.schema, "sign", "width", &avatar_x), TW_NOT_FOUND);
  EXPECT_EQ(tw_schema_find_field(player.schema, nullptr, "x", &avatar_x), TW_INVALID_ARGUMENT);
  EXPECT_EQ(tw_schema_get_info(nullptr, &info), TW_INVALID_ARGUMENT);
}

TEST_F(CApiTest, PredictsThroughAFailoverWithoutACorrection) {
  play(1s, true);
  cluster.get_primary().is_running = false;
  play(110ms, true);
  cluster.promote(1);
  play(1s, true);
  const tw_object_id avatar = player.get_state().avatar;
  const double predicted_x = read_number(TW_WORLD_PREDICTED, avatar_x, avatar);
  EXPECT_GT(predicted_x, read_number(TW_WORLD_VIEW, avatar_x, avatar));
  EXPECT_NEAR(read_number(TW_WORLD_SMOOTHED, avatar_x, avatar), predicted_x - 0.5, 0.5);
  play(500ms);
  EXPECT_EQ(read_number(TW_WORLD_VIEW, avatar_x, avatar), predicted_x);
  tw_stats stats{};
  player.require(tw_client_get_stats(client, &stats));
  EXPECT_EQ(stats.correction_count, 0);
  EXPECT_EQ(stats.predicted_input_count, player.get_state().acknowledged_sequence);
  EXPECT_EQ(stats.primary_address.ip[15], 2);
  EXPECT_EQ(reported_term, 2);
}

TEST_F(CApiTest, ReadsAndBlendsAllObjectsOfATypeAtOnce) {
  play(1005ms);
  const tw_field ball_x = find_field("ball", "x");
  float fraction = 0;
  player.require(tw_client_interpolate(client, &fraction));
  size_t count = 0;
  player.require(
      tw_world_list_objects(client, TW_WORLD_FRAME_FROM, ball_x.type_index, nullptr, 0, &count));
  ASSERT_GT(count, 1);
  std::vector<tw_object_id> ids(count);
  player.require(tw_world_list_objects(client, TW_WORLD_BLENDED, ball_x.type_index, ids.data(),
                                       ids.size(), &count));
  ASSERT_EQ(count, ids.size());
  std::vector<double> values(count);
  player.require(
      tw_world_read_numbers(client, TW_WORLD_BLENDED, ball_x, ids.data(), count, values.data()));
  for (size_t index = 0; index < count; ++index) {
    EXPECT_NEAR(values[index],
                std::lerp(read_number(TW_WORLD_FRAME_FROM, ball_x, ids[index]),
                          read_number(TW_WORLD_FRAME_TO, ball_x, ids[index]), fraction),
                1e-3);
  }
  EXPECT_TRUE(std::ranges::any_of(view_changes, [&](const tw_view_change& change) {
    return change.type_index == ball_x.type_index && change.kind == TW_ENTERED &&
           std::ranges::count(ids, change.id.index, &tw_object_id::index) == 1;
  }));
  play(20ms);
  uint64_t tick = 0;
  expect_error(tw_world_get_tick(client, TW_WORLD_BLENDED, &tick), TW_FAILED_PRECONDITION,
               "requires tw_client_interpolate");
}

TEST_F(CApiTest, ACommandComesBackAsAnEventAndTheEndHasAReason) {
  play(500ms);
  player.require(tw_client_submit_command(client, "hello", 5, nullptr));
  play(505ms);
  cluster.close(DisconnectReason::kMatchEnded);
  play(500ms);
  std::vector<std::string> echoes;
  for (tw_event event; tw_client_poll_event(client, &event) == TW_OK;) {
    if (event.type == test::get_test_schema().echo_event.index) {
      echoes.emplace_back(event.payload, event.payload + event.payload_size);
    }
  }
  EXPECT_THAT(echoes, testing::ElementsAre("hello"));
  EXPECT_EQ(player.get_state().connection_state, TW_DISCONNECTED);
  EXPECT_STREQ(player.get_state().disconnect_reason, "match_ended");
}

TEST_F(CApiTest, PredictionWritesEveryKindOfFieldAndResolvesItsSpawns) {
  play(500ms);
  const tw_field text = find_field("sign", "text");
  const tw_field author = find_field("sign", "author");
  const tw_field height = find_field("sign", "height");
  tw_object_id sign{};
  run_in_prediction = [&](const tw_input_context& context) {
    player.require(tw_predict_spawn(client, text.type_index, &sign));
    player.require(tw_predict_write_bytes(client, text, sign, "stop", 4));
    player.require(tw_predict_write_reference(client, author, sign, context.avatar));
    player.require(tw_predict_write_number(client, height, sign, 1.3));
    player.require(tw_predict_mark_teleported(client, context.avatar));
  };
  player.require(submit_input(0, 1));
  char prefix[3] = {};
  size_t size = 0;
  player.require(tw_world_read_bytes(client, TW_WORLD_PREDICTED, text, sign, prefix, 2, &size));
  EXPECT_STREQ(prefix, "st");
  EXPECT_EQ(size, 4);
  tw_object_id target{};
  player.require(tw_world_read_references(client, TW_WORLD_PREDICTED, author, &sign, 1, &target));
  EXPECT_EQ(target.generation, player.get_state().avatar.generation);
  EXPECT_EQ(read_number(TW_WORLD_PREDICTED, height, sign), 1.25);
  play(200ms);
  EXPECT_THAT(spawn_outcomes, testing::ElementsAre(true, false));
}

TEST_F(CApiTest, InvalidCallsInsideACallbackAreRefused) {
  play(500ms);
  run_in_prediction = [&](const tw_input_context& context) {
    expect_error(submit_input(0), TW_FAILED_PRECONDITION, "from a callback");
    expect_error(tw_client_destroy(client), TW_FAILED_PRECONDITION, "from a callback");
    for (const double value : {0.5, 3e9, std::nan("")}) {
      expect_error(tw_predict_write_number(client, avatar_x, context.avatar, value),
                   TW_INVALID_ARGUMENT, "32-bit integer");
    }
    tw_object_id sign{};
    expect_error(tw_predict_spawn(client, avatar_x.type_index, &sign), TW_INVALID_ARGUMENT,
                 "predicted_spawn");
    const tw_field text = find_field("sign", "text");
    player.require(tw_predict_spawn(client, text.type_index, &sign));
    expect_error(tw_predict_write_bytes(client, text, sign, "too long", 8), TW_INVALID_ARGUMENT,
                 "size (8)");
    expect_error(tw_predict_mark_teleported(client, sign), TW_INVALID_ARGUMENT, "can_teleport");
    player.require(tw_predict_despawn(client, sign));
    expect_error(tw_predict_despawn(client, sign), TW_NOT_FOUND, "not in this world");
  };
  EXPECT_EQ(submit_input(0), TW_OK);
  EXPECT_FALSE(run_in_prediction);
}

TEST_F(CApiTest, AnExceptionFromACallbackBecomesAnError) {
  play(500ms);
  run_in_prediction = [](const tw_input_context& /*context*/) {
    throw std::runtime_error("game fault");
  };
  expect_error(submit_input(1), TW_INTERNAL, "game fault");
  expect_error(tw_predict_despawn(client, player.get_state().avatar), TW_FAILED_PRECONDITION,
               "predict_input");
  play(500ms, true);
  EXPECT_GT(player.get_state().acknowledged_sequence, 20);
}

TEST_F(CApiTest, InvalidArgumentsAreNamedAndLeaveTheOutputsUnchanged) {
  double values[2] = {-1, -1};
  const auto read = [&](tw_world world, tw_field field, tw_object_id id) {
    const tw_object_id ids[] = {player.get_state().avatar, id};
    return tw_world_read_numbers(client, world, field, ids, 2, values);
  };
  expect_error(read(TW_WORLD_VIEW, avatar_x, {}), TW_FAILED_PRECONDITION, "no view");
  expect_error(tw_client_interpolate(client, nullptr), TW_FAILED_PRECONDITION, "no view");
  play(500ms);
  const tw_object_id avatar = player.get_state().avatar;
  expect_error(read(6, avatar_x, avatar), TW_INVALID_ARGUMENT, "world (6)");
  expect_error(read(TW_WORLD_VIEW, {99, 0}, avatar), TW_NOT_FOUND, "type_index=99");
  expect_error(read(TW_WORLD_VIEW, avatar_x, {65535, 1}), TW_NOT_FOUND, "index=65535");
  expect_error(read(TW_WORLD_VIEW, avatar_x, {avatar.index, 0}), TW_NOT_FOUND, "generation=0");
  expect_error(read(TW_WORLD_VIEW, find_field("ball", "x"), avatar), TW_INVALID_ARGUMENT,
               "has type \"avatar\"");
  expect_error(read(TW_WORLD_VIEW, find_field("sign", "text"), avatar), TW_INVALID_ARGUMENT,
               "kind");
  EXPECT_THAT(values, testing::Each(-1));
  expect_error(tw_world_read_numbers(client, TW_WORLD_VIEW, avatar_x, &avatar, 1, nullptr),
               TW_INVALID_ARGUMENT, "out_values is NULL");
  expect_error(tw_client_submit_input(client, nullptr, 0, nullptr), TW_INVALID_ARGUMENT,
               "value_count (0)");
  expect_error(tw_client_submit_command(client, nullptr, 1, nullptr), TW_INVALID_ARGUMENT,
               "bytes is NULL");
  expect_error(tw_client_set_time(client, 0), TW_INVALID_ARGUMENT, "time_ns (0)");
  expect_error(tw_client_receive(client), TW_FAILED_PRECONDITION, "uses_caller_socket = 0");
  expect_error(tw_predict_write_number(client, avatar_x, avatar, 1), TW_FAILED_PRECONDITION,
               "predict_input");
  EXPECT_EQ(tw_client_poll_event(nullptr, nullptr), TW_INVALID_ARGUMENT);
  EXPECT_EQ(tw_client_get_stats(nullptr, nullptr), TW_INVALID_ARGUMENT);
  EXPECT_STREQ(tw_client_get_error_message(nullptr), "");
}

TEST_F(CApiTest, ConnectNamesTheInvalidOption) {
  const auto get_error = [&](auto change, const char* token_text) {
    tw_client_options options = player.options;
    change(options);
    tw_client* other = nullptr;
    tw_error error{};
    EXPECT_EQ(tw_client_connect(player.schema, &options, token_text, &other, &error),
              TW_INVALID_ARGUMENT);
    EXPECT_EQ(other, nullptr);
    return std::string(error.message);
  };
  const char* const text = token.c_str();
  EXPECT_THAT(get_error([](auto& options) { options = {}; }, text), HasSubstr("api_version (0)"));
  EXPECT_THAT(get_error([](auto& options) { options.event_timing = 3; }, text),
              HasSubstr("event_timing (3)"));
  EXPECT_THAT(get_error([](auto& options) { options.connect_timeout_ms = NAN; }, text),
              HasSubstr("connect_timeout_ms (nan)"));
  EXPECT_THAT(get_error([](auto& options) { options.added_rtt_ms = 50; }, text),
              HasSubstr("added_rtt_ms"));
  EXPECT_THAT(get_error([](auto& /*options*/) {}, nullptr), HasSubstr("token is NULL"));
  EXPECT_THAT(get_error([](auto& /*options*/) {}, "tw1.x"), HasSubstr("corrupt"));
  EXPECT_EQ(tw_client_options_init(&player.options, TW_API_VERSION + 1), TW_INVALID_ARGUMENT);
}

}  // namespace
}  // namespace tickwire
