#include "client/view/predictor.h"

#include <gmock/gmock.h>

#include "client/runner_schema.h"
#include "common/time.h"

namespace tickwire {
namespace {

using testing::ElementsAre;

constexpr int kTickRate = 50;
constexpr Duration kTick = 20ms;

class MockListener : public ClientListener {
 public:
  MOCK_METHOD(void, handle_spawn_confirmed, (std::int32_t, ObjectId), (override));
  MOCK_METHOD(void, handle_spawn_rejected, (std::int32_t), (override));
};

class PredictorTest : public testing::Test, protected test::RunnerSchema {
 protected:
  bool submit(int move_value, int turn_value = 0, int fire_value = 0) {
    inputs.push_back({{move_value, turn_value, fire_value}});
    return predictor.add_input(inputs.size(), inputs.back(), {}, now);
  }

  void apply_on_server(std::size_t count) {
    for (; count > 0; --count) {
      const Input& input = inputs.at(applied_count++);
      InputContext context{server, 0, input, applied_count, InputMode::kServer, kTickRate};
      apply_input(context);
      WorldAccess::canonicalize(server);
    }
  }

  bool reconcile() {
    modes.clear();
    const bool is_corrected = predictor.reconcile(server, applied_count, now);
    predictor.report_spawns(listener);
    return is_corrected;
  }

  [[nodiscard]] float get_x() const { return predictor.get_world().get(avatar, x); }
  [[nodiscard]] double get_offset(Column column, Duration later = {}) const {
    return predictor.get_smoother().get_offset(avatar, column, now + later);
  }

  TimePoint now;
  World server = make_world();
  ObjectId avatar = server.get_viewer(0).avatar;
  std::vector<Input> inputs;
  InputSequence applied_count = 0;
  std::vector<InputMode> modes;
  testing::StrictMock<MockListener> listener;
  ClientOptions options{.schema = schema, .predict_input = [this](InputContext& context) {
                          modes.push_back(context.mode);
                          apply_input(context);
                        }};
  InputPredictor predictor{options, {0, false, kTickRate}, server, now};
};

TEST_F(PredictorTest, AnInputTakesEffectAtOnceAndIsResimulatedUntilAViewIncludesIt) {
  EXPECT_TRUE(submit(1));
  EXPECT_TRUE(submit(2));
  EXPECT_EQ(get_x(), 3);
  EXPECT_THAT(modes, ElementsAre(InputMode::kPrediction, InputMode::kPrediction));
  apply_on_server(1);
  EXPECT_FALSE(reconcile());
  EXPECT_EQ(get_x(), 3);
  EXPECT_THAT(modes, ElementsAre(InputMode::kResimulation));
}

TEST_F(PredictorTest, OnlyPredictedFieldsCountAsCorrections) {
  submit(1);
  server.set(avatar, health, 50);
  EXPECT_FALSE(reconcile());
  EXPECT_EQ(predictor.get_world().get(avatar, health), 50);
  server.set(avatar, x, 10);
  EXPECT_TRUE(reconcile());
  EXPECT_EQ(get_x(), 11);
  EXPECT_FALSE(reconcile());
}

TEST_F(PredictorTest, ACorrectionFadesWithItsHalfLife) {
  server.set(avatar, x, 8);
  server.set(avatar, energy, 1.5F);
  reconcile();
  EXPECT_DOUBLE_EQ(get_offset(x), -8);
  EXPECT_DOUBLE_EQ(get_offset(energy), -1.5);
  now += options.correction_half_life;
  server.set(avatar, x, 9);
  reconcile();
  EXPECT_DOUBLE_EQ(get_offset(x), -5);
  EXPECT_DOUBLE_EQ(get_offset(x, options.correction_half_life), -2.5);
}

TEST_F(PredictorTest, AnInputsStepIsSpreadOverOneTick) {
  submit(4);
  reconcile();
  EXPECT_DOUBLE_EQ(get_offset(x), -4);
  EXPECT_DOUBLE_EQ(get_offset(x, kTick / 4), -3);
  EXPECT_DOUBLE_EQ(get_offset(x, 2 * kTick), 0);
}

TEST_F(PredictorTest, ATeleportIsNotSmoothed) {
  submit(4);
  server.set(avatar, x, 1000);
  server.mark_teleported(avatar);
  EXPECT_TRUE(reconcile());
  EXPECT_EQ(get_offset(x), 0);
}

TEST_F(PredictorTest, ANonFiniteValueDoesNotPoisonTheSmoothing) {
  server.set(avatar, energy, std::numeric_limits<float>::infinity());
  reconcile();
  server.set(avatar, energy, 1);
  reconcile();
  EXPECT_EQ(get_offset(energy), 0);
}

TEST_F(PredictorTest, AWrappedAngleIsNoCorrectionAndTakesTheShorterWay) {
  submit(0, -10);
  EXPECT_EQ(predictor.get_world().get(avatar, angle), 246);
  EXPECT_DOUBLE_EQ(get_offset(angle), 10);
  apply_on_server(1);
  EXPECT_FALSE(reconcile());
}

TEST_F(PredictorTest, ARespawnedAvatarInheritsNoOffset) {
  server.set(avatar, x, 8);
  reconcile();
  server.despawn(avatar);
  avatar = server.spawn(runner);
  server.set_viewer(0, {avatar});
  EXPECT_FALSE(reconcile());
  EXPECT_EQ(get_offset(x), 0);
}

TEST_F(PredictorTest, APredictedSpawnFliesAndIsConfirmedOnceUnderTheServersId) {
  submit(0, 0, 1);
  submit(0);
  const World& world = predictor.get_world();
  EXPECT_EQ(world.get_column(rocket_x)[0], 10);

  server.spawn(rocket);  // Another object takes the slot that the prediction used.
  EXPECT_FALSE(reconcile());
  apply_on_server(1);
  const ObjectId confirmed = server.get_id(server.get_range(rocket).first_index + 1);
  server.set(confirmed, rocket_x, 5);
  EXPECT_CALL(listener, handle_spawn_confirmed(make_spawn_key(1, 0), confirmed));
  EXPECT_FALSE(reconcile());
  EXPECT_EQ(world.count_objects(rocket), 1);
  EXPECT_EQ(world.get(confirmed, rocket_x), 10);
  reconcile();
}

TEST_F(PredictorTest, AResimulatedInputReadsAndChangesTheMotionOfAnEarlierSpawn) {
  options.predict_input = [this](InputContext& context) {
    apply_input(context);
    if (World& world = context.world; context.sequence == 3) {
      const ObjectId id = world.get_id(world.get_range(rocket).first_index);
      world.set(avatar, x, static_cast<float>(world.get(id, rocket_x)));
      world.set(id, rocket_velocity, 0);
    }
  };
  for (const int fire_value : {1, 0, 0, 0}) {
    submit(0, 0, fire_value);
  }
  EXPECT_FALSE(reconcile());
  EXPECT_EQ(get_x(), 10);
  EXPECT_EQ(predictor.get_world().get_column(rocket_x)[0], 10);
}

TEST_F(PredictorTest, WrappedFieldOfASpawnIsInItsRangeForEachInput) {
  std::vector<std::int32_t> angles;
  options.predict_input = [&](InputContext& context) {
    apply_input(context);
    std::int32_t& value = context.world.get_column(rocket_angle)[0];
    angles.push_back(std::exchange(value, value + 300));
  };
  for (const int fire_value : {1, 0, 0}) {
    submit(0, 0, fire_value);
  }
  EXPECT_THAT(std::exchange(angles, {}), ElementsAre(0, 44, 88));

  apply_on_server(1);
  EXPECT_CALL(listener, handle_spawn_confirmed);
  reconcile();
  EXPECT_THAT(angles, ElementsAre(0, 44));
}

TEST_F(PredictorTest, FractionsOfASpawnsTravelAddUp) {
  for (const int fire_value : {1, 0, 0, 0, 0}) {
    submit(0, 0, fire_value);
  }
  constexpr int kExpectedHeight = (1 + 2 + 3 + 4 + 5) / 4;
  EXPECT_EQ(predictor.get_world().get_column(rocket_height)[0], kExpectedHeight);
  reconcile();
  EXPECT_EQ(predictor.get_world().get_column(rocket_height)[0], kExpectedHeight);
}

TEST_F(PredictorTest, OnlyOmittedTypesLackTheObjectsOfOthers) {
  const ObjectId other_runner = server.spawn(runner);
  const ObjectId other_rocket = server.spawn(rocket);
  const ObjectId own_rocket = server.spawn(rocket);
  server.set(other_runner, health, 70);
  server.set_owner(own_rocket, 0);
  server.set(own_rocket, rocket_velocity, 3);
  reconcile();
  submit(0, 0, 1);
  const World& world = predictor.get_world();
  EXPECT_EQ(world.get(other_runner, health), 70);
  EXPECT_EQ(world.get(own_rocket, rocket_x), 3);
  EXPECT_EQ(world.count_objects(rocket), 2);
  EXPECT_FALSE(world.contains(other_rocket));
}

TEST(PredictorPageTest, AvatarOfAnOmittedTypeHasItsArrayWithoutAnOwner) {
  const auto schema = std::make_shared<Schema>();
  const TypeId type = schema->add_type("player", {.omitted_from_prediction = true});
  const std::vector<IntField> items = schema->add_int_array(type, "items", 70);
  World view(
      *WorldLayout::create(schema, std::vector<std::size_t>(schema->get_types().size(), 4), 2));
  view.spawn(type);
  const ObjectId avatar = view.spawn(type);
  view.set_viewer(0, {avatar});
  view.set(avatar, items.front(), 100);
  view.set(avatar, items.back(), 200);
  WorldAccess::canonicalize(view);
  const ClientOptions options{.schema = schema};
  const InputPredictor predictor(options, {0, false, kTickRate}, view, {});
  EXPECT_EQ(predictor.get_world().get(avatar, items.front()), 100);
  EXPECT_EQ(predictor.get_world().get(avatar, items.back()), 200);
}

TEST_F(PredictorTest, ASpawnThatTheServerRefusesIsRejectedAndDisappears) {
  submit(0, 0, 1);
  inputs[0].set(fire, 0);
  apply_on_server(1);
  EXPECT_CALL(listener, handle_spawn_rejected(make_spawn_key(1, 0)));
  reconcile();
  EXPECT_EQ(predictor.get_world().count_objects(rocket), 0);
}

TEST_F(PredictorTest, AnObjectOfTheSeatsFormerHolderConfirmsNoSpawn) {
  const Input shot{{0, 0, 1}};
  InputContext former_input{server, 0, shot, 1, InputMode::kServer, kTickRate};
  apply_input(former_input);
  InputPredictor successor{options, {0, false, kTickRate}, server, now};
  successor.add_input(1, shot, {}, now);
  InputContext own_input{server, 0, shot, 1, InputMode::kServer, kTickRate};
  apply_input(own_input);
  successor.reconcile(server, 1, now);
  EXPECT_CALL(listener,
              handle_spawn_confirmed(make_spawn_key(1, 0),
                                     server.get_id(server.get_range(rocket).first_index + 1)));
  successor.report_spawns(listener);
}

TEST_F(PredictorTest, ASpawnThatReplacesAnObjectInTheSameInputFlies) {
  options.predict_input = [this](InputContext& context) {
    if (context.input.get(fire) != 0) {
      context.world.for_each(rocket, [&](ObjectId id) { context.world.despawn(id); });
    }
    apply_input(context);
  };
  submit(0, 0, 1);
  submit(0, 0, 1);
  submit(0);
  EXPECT_EQ(predictor.get_world().get_column(rocket_x)[0], 10);
}

TEST_F(PredictorTest, ResimulationIsCappedAndResumesWhenTheServerCatchesUp) {
  for (std::size_t count = 0; count < 100; ++count) {
    ASSERT_EQ(submit(1), count < options.max_predicted_input_count);
  }
  apply_on_server(10);
  EXPECT_FALSE(reconcile());
  EXPECT_EQ(modes.size(), options.max_predicted_input_count);
  EXPECT_EQ(std::ranges::count(modes, InputMode::kPrediction), 10);
  apply_on_server(85);
  reconcile();
  EXPECT_TRUE(submit(1));
  EXPECT_EQ(get_x(), 101);
}

TEST_F(PredictorTest, RecoversFromMoreInputsWithoutAViewThanItCanQueue) {
  submit(1, 0, 1);
  for (int count = 1; count < 1500; ++count) {
    submit(1);
  }
  apply_on_server(100);
  reconcile();
  EXPECT_EQ(get_x(), 100);
  EXPECT_FALSE(submit(1));
  apply_on_server(1395);
  EXPECT_CALL(listener, handle_spawn_confirmed(make_spawn_key(1, 0), testing::_));
  reconcile();
  EXPECT_TRUE(submit(1));
  EXPECT_EQ(get_x(), 1502);
}

}  // namespace
}  // namespace tickwire
