#include <gmock/gmock.h>

#include "support/random_world.h"
#include "support/simd_targets.h"
#include "support/unit_schema.h"
#include "tickwire/input.h"
#include "world/view.h"

namespace tickwire {
namespace {

class WorldTest : public testing::Test, public UnitSchema {
 public:
  World world{*make_layout(70)};

  ObjectMask select_objects(double radius, PlayerIndex viewer) const {
    ObjectMask mask(world.get_layout());
    select_view_objects(world, *make_radius_rule(radius), viewer, mask);
    return mask;
  }
};

TEST_F(WorldTest, ReusedSlotHasANewGenerationAndNoOldFields) {
  const ObjectId first = spawn_unit(world, 5);
  spawn_unit(world, 6);
  world.despawn(first);
  const ObjectId second = world.spawn(unit);
  EXPECT_EQ(second.index, first.index);
  EXPECT_FALSE(world.contains(first));
  EXPECT_EQ(world.get(second, x), 0);
  world.despawn(first);
  EXPECT_TRUE(world.contains(second));
}

TEST_F(WorldTest, InvalidAccessThrowsWithTheTypeAndTheField) {
  const auto throws_message = [](const char* text) {
    return testing::ThrowsMessage<std::logic_error>(testing::HasSubstr(text));
  };
  const ObjectId unit_id = world.spawn(unit);
  const ObjectId flag_id = world.spawn(flag);
  EXPECT_THAT([&] { world.set(ObjectId{}, y, 1); },
              throws_message(R"(type "unit", field "y": the ObjectId is null)"));
  EXPECT_THAT([&] { world.set(flag_id, y, 1); },
              throws_message(R"(field "y": the object is of type "flag")"));
  EXPECT_THAT([&] { world.set(unit_id, name, "12345678"); },
              throws_message(R"(field "name": the value has 8 bytes, but max_size is 7)"));
  EXPECT_THAT([&] { world.set_group(ObjectId{}, 1); },
              throws_message("set_group: the ObjectId is null"));
  EXPECT_THAT([&] { world.set_owner(flag_id, 0); },
              throws_message(R"(type "flag": set_owner requires TypeOptions::has_owner)"));
  EXPECT_THAT([&] { world.set_viewer(kNoPlayer, {}); }, throws_message("the viewer (65535)"));
  EXPECT_THAT([&] { return world.get_viewer(kNoPlayer); }, throws_message("the viewer (65535)"));
  EXPECT_THAT([&] { world.spawn(TypeId{200}); }, throws_message("the type index (200)"));
  EXPECT_THAT([&] { return world.get_type({60000, 1}); }, throws_message("object index (60000)"));
}

TEST_F(WorldTest, GenerationWrapsWithoutBecomingNull) {
  for (int count = 0; count < 70'000; ++count) {
    const ObjectId id = world.spawn(unit);
    ASSERT_FALSE(id.is_null());
    world.despawn(id);
  }
}

TEST_F(WorldTest, NoIdRepeatsUntilEveryFreeSlotHasUsedAllItsGenerations) {
  World small_world(*make_layout(3));
  const ObjectId resident = small_world.spawn(unit);
  for (int cycle = 0; cycle < 2; ++cycle) {
    ObjectId previous = resident;
    for (int count = 0; count < 2 * 65'535; ++count) {
      const ObjectId id = small_world.spawn(unit);
      ASSERT_LT(previous, id);
      small_world.despawn(id);
      previous = id;
    }
  }
  EXPECT_TRUE(small_world.contains(resident));
}

TEST_F(WorldTest, SpawnReturnsNullAtTheCapacity) {
  for (int count = 0; count < 70; ++count) {
    ASSERT_FALSE(world.spawn(unit).is_null());
  }
  EXPECT_TRUE(world.spawn(unit).is_null());
  EXPECT_EQ(world.count_objects(unit), 70);
}

TEST_F(WorldTest, LayoutRefusesMoreThanTheObjectLimit) {
  EXPECT_TRUE(make_layout(kMaxObjectCount - 1).is_ok());
  EXPECT_THAT(make_layout(kMaxObjectCount).get_status().get_message(),
              testing::HasSubstr("limit of 32768 objects"));
  EXPECT_FALSE(make_layout(SIZE_MAX).is_ok());
}

TEST_F(WorldTest, BytesAndReferencesRoundTrip) {
  const ObjectId id = world.spawn(unit);
  for (const std::string& text :
       {std::string("1234567"), std::string("a\0\xff", 3), std::string()}) {
    world.set(id, name, text);
    EXPECT_EQ(world.get(id, name), text);
  }
  world.set(id, target, id);
  EXPECT_EQ(world.get(id, target), id);
}

TEST_F(WorldTest, CanonicalizeZeroesFreeSlotsAndWrapsFields) {
  const ObjectId id = world.spawn(unit);
  world.set(id, yaw, -1);
  world.get_column(x)[69] = 9;
  WorldAccess::canonicalize(world);
  EXPECT_EQ(world.get(id, yaw), 0xffff);
  EXPECT_EQ(world.get_column(x)[69], 0);
}

TEST_F(WorldTest, NewOwnerDoesNotInheritTheSpawnKey) {
  const Input input;
  InputContext context{world, 2, input, 7, InputMode::kServer, 60};
  const IntField key = *schema->get_type(unit).spawn_key_field;
  const ObjectId id = context.spawn(unit);
  world.set_owner(id, 2);
  EXPECT_EQ(world.get(id, key), make_spawn_key(7, 0));
  world.set_owner(id, 1);
  EXPECT_EQ(world.get(id, key), 0);
}

TEST_F(WorldTest, PredictedSpawnsOfOneInputGetTheOwnerAndDistinctKeys) {
  const Input input;
  InputContext context{world, 2, input, 65'536, InputMode::kServer, 60};
  const IntField key = *schema->get_type(unit).spawn_key_field;
  for (int ordinal = 0; ordinal < 2; ++ordinal) {
    const ObjectId id = context.spawn(unit);
    EXPECT_EQ(world.get_owner(id), 2);
    EXPECT_EQ(world.get(id, key), make_spawn_key(65'536, ordinal));
  }
  EXPECT_NE(make_spawn_key(65'536, 0), 0);
  EXPECT_NE(make_spawn_key(65'536, 0), make_spawn_key(65'536, 1));
}

TEST_F(WorldTest, RadiusRuleIncludesItsBoundaryOnEverySimdTarget) {
  world.set_viewer(0, {spawn_unit(world, -100, 100)});
  const ObjectId on_boundary = spawn_unit(world, -70, 140);
  spawn_unit(world, -70, 141);
  spawn_unit(world, INT32_MAX, INT32_MIN);
  const ObjectId always_relevant = world.spawn(flag);
  for_each_simd_target([&] {
    EXPECT_EQ(select_objects(50, 0).count(), 3);
    EXPECT_TRUE(select_objects(50, 0).test(on_boundary.index));
    // This viewer has no avatar.
    EXPECT_EQ(select_objects(1e9, 1).count(), 1);
    EXPECT_TRUE(select_objects(1e9, 1).test(always_relevant.index));
  });
}

TEST(RadiusRuleTest, MeasuresFloatAxesInTheirOwnUnits) {
  const auto schema = std::make_shared<Schema>();
  const TypeId type = schema->add_type("boat");
  const FloatField x = schema->add_float(type, "x", 0.01F);
  const FloatField y = schema->add_float(type, "y", 0);
  schema->set_position({x, y});
  World world(*WorldLayout::create(schema, std::array<std::size_t, 1>{3}, 1));
  for (const float offset : {0.0F, 1.4F, 1.5F}) {
    const ObjectId id = world.spawn(type);
    world.set(id, x, 10 + offset);
    world.set(id, y, 20 - offset);
  }
  world.set_viewer(0, {world.get_id(0)});
  for_each_simd_target([&] {
    ObjectMask mask(world.get_layout());
    select_view_objects(world, *make_radius_rule(2), 0, mask);
    EXPECT_EQ(mask.get_words()[0], 0b011);
  });
}

TEST_F(WorldTest, ProjectedViewHoldsOnlyWhatTheViewerIsEntitledTo) {
  const ObjectId id = world.spawn(unit);
  world.set_owner(id, 0);
  world.set_group(id, 7);
  world.set_viewer(1, {.group = 7});
  for (const IntField field : {ammunition, order, secret}) {
    world.set(id, field, 1);
  }
  const auto read_fields = [&](PlayerIndex viewer) {
    World view(world.share_layout());
    project_view(world, *make_whole_world_rule(), viewer, view);
    EXPECT_EQ(view.get_viewer(1).group, viewer == 1 ? 7 : kNoGroup);
    return std::array{view.get(id, ammunition), view.get(id, order), view.get(id, secret)};
  };
  EXPECT_EQ(read_fields(0), (std::array{1, 0, 0}));
  EXPECT_EQ(read_fields(1), (std::array{0, 1, 0}));
  world.set_group(id, kNoGroup);
  EXPECT_EQ(read_fields(2), (std::array{0, 0, 0}));
}

TEST(WorldAccessTest, LoadRestoresASavedWorldAndRefusesATruncatedOne) {
  RandomWorld source(3);
  const World first = source.get_world();
  source.step();
  Bytes bytes;
  ByteWriter writer(bytes);
  WorldAccess::save(source.get_world(), writer);

  World loaded = first;
  ByteReader truncated(ByteSpan(bytes).first(bytes.size() - 1));
  EXPECT_EQ(WorldAccess::load(loaded, truncated).get_code(), StatusCode::kDataLoss);
  EXPECT_TRUE(loaded == first);
  ByteReader reader(bytes);
  ASSERT_TRUE(WorldAccess::load(loaded, reader).is_ok());
  EXPECT_TRUE(loaded == source.get_world());
  EXPECT_EQ(WorldAccess::compute_hash(loaded), WorldAccess::compute_hash(source.get_world()));
  EXPECT_NE(WorldAccess::compute_hash(loaded), WorldAccess::compute_hash(first));
}

}  // namespace
}  // namespace tickwire
