#include "world/radius_selector.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>

#include "support/simd_targets.h"
#include "tickwire/random.h"
#include "world/view.h"

namespace tickwire {
namespace {

constexpr std::size_t kViewerCount = 8;

// Has a type of each kind that the radius rule distinguishes.
class RadiusSelectorTest : public testing::Test {
 public:
  struct Body {
    TypeId type;
    FloatField x;
    FloatField y;
  };

  Body add_body(const std::string& name, float precision, TypeOptions options = {}) {
    const TypeId type = schema->add_type(name, options);
    const Body body{type, schema->add_float(type, "x", precision),
                    schema->add_float(type, "y", precision)};
    schema->set_position({body.x, body.y});
    return body;
  }

  ObjectId spawn_body(const Body& body, double x, double y) {
    const ObjectId id = world.spawn(body.type);
    world.set(id, body.x, static_cast<float>(x));
    world.set(id, body.y, static_cast<float>(y));
    return id;
  }

  void expect_rule_results(const RelevanceRule& rule) {
    for_each_simd_target([&] {
      ASSERT_TRUE(selector.prepare(world, rule, kViewerCount));
      ObjectMask expected(world.get_layout());
      ObjectMask actual(world.get_layout());
      for (PlayerIndex viewer = 0; viewer < kViewerCount; ++viewer) {
        select_view_objects(world, rule, viewer, expected);
        selector.select_view_objects(viewer, actual.get_words());
        ASSERT_TRUE(std::ranges::equal(actual.get_words(), expected.get_words())) << viewer;
      }
    });
  }

  std::shared_ptr<Schema> schema = std::make_shared<Schema>();
  Body exact = add_body("exact", 0);
  Body quantized = add_body("quantized", 0.125F);
  Body beacon = add_body("beacon", 1, {.always_relevant = true});
  TypeId score = schema->add_type("score");
  World world{
      *WorldLayout::create(schema, std::array<std::size_t, 4>{3000, 100, 3, 3}, kViewerCount)};
  RadiusSelector selector;
};

TEST_F(RadiusSelectorTest, AgreesWithTheRuleNearTheEdgeAtEveryScale) {
  const World empty_world = world;
  Random random(1);
  for (int round = 0; round < 60; ++round) {
    world = empty_world;
    const double radius = std::exp(random.draw_real(0, 8));
    const double spread = radius * std::exp(random.draw_real(-3, 6));
    const double offset = round % 2 == 0 ? 0 : 100 * spread;
    std::vector<std::array<double, 2>> centres;
    for (PlayerIndex viewer = 1; viewer < kViewerCount; ++viewer) {
      const auto [x, y] = centres.emplace_back(std::array{
          offset + random.draw_real(-spread, spread), random.draw_real(-spread, spread)});
      world.set_viewer(viewer, {spawn_body(exact, x, y)});
    }
    // A block with several objects on the edge would hide an error in the others.
    for (int count = 0; count < 2900; ++count) {
      const auto [x, y] = centres[static_cast<std::size_t>(count) % centres.size()];
      const double angle = random.draw_real(0, 7);
      const double excess = std::exp(random.draw_real(count % 64 == 0 ? -14 : -3, 3));
      const double distance = radius * (random.draw_bool(0.5) ? 1 + excess : 1 / (1 + excess));
      const ObjectId id =
          spawn_body(count < 2800 ? exact : quantized, x + distance * std::cos(angle),
                     y + distance * std::sin(angle));
      if (count % 500 == 499) {
        world.despawn(world.get_id(id.index - 3));
      }
    }
    spawn_body(beacon, 0, 0);
    world.spawn(score);
    expect_rule_results(*make_radius_rule(radius));
  }
}

TEST_F(RadiusSelectorTest, ObjectsWithExtremeCoordinatesAreOutsideEveryView) {
  world.set_viewer(0, {spawn_body(exact, 0, 0)});
  world.set_viewer(1, {world.spawn(score)});
  const float infinity = std::numeric_limits<float>::infinity();
  for (const float value : {infinity, -infinity, std::nanf(""), 3e38F, -3e38F}) {
    world.set(world.spawn(exact.type), IntField{exact.x}, std::bit_cast<std::int32_t>(value));
    world.set(world.spawn(exact.type), IntField{exact.y}, std::bit_cast<std::int32_t>(value));
  }
  expect_rule_results(*make_radius_rule(10));
}

TEST_F(RadiusSelectorTest, DeclinesWhatItCannotEvaluateExactly) {
  const auto rule = make_radius_rule(10);
  EXPECT_FALSE(selector.prepare(world, *rule, kViewerCount));
  world.set_viewer(0, {spawn_body(exact, 0, 0)});
  EXPECT_TRUE(selector.prepare(world, *rule, kViewerCount));
  EXPECT_FALSE(selector.prepare(world, *make_whole_world_rule(), kViewerCount));
  EXPECT_FALSE(selector.prepare(world, *make_radius_rule(0), kViewerCount));
  EXPECT_FALSE(selector.prepare(world, *make_radius_rule(1e30), kViewerCount));
  world.set_viewer(1, {spawn_body(exact, 1e30, 0)});
  EXPECT_FALSE(selector.prepare(world, *rule, kViewerCount));
}

}  // namespace
}  // namespace tickwire
