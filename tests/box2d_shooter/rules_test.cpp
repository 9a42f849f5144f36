#include <gmock/gmock.h>

#include "box2d_shooter/game.h"
#include "box2d_shooter/line_of_sight.h"
#include "box2d_shooter/movement.h"
#include "box2d_shooter/physics.h"
#include "support/scripted_match.h"

namespace shooter {
namespace {

using testing::ElementsAre;

// Two rooms, with a door in the last row of floor.
constexpr std::string_view kTwoRooms = R"(
###########
#S...#....#
#....#....#
#....#....#
#....#....#
#.........#
###########
)";

class WorldTest : public testing::Test {
 protected:
  ObjectId spawn_body(const BodyFields& fields, int column, int row, float velocity_x = 0) {
    const ObjectId id = world.spawn(fields.type);
    const int tile = row * map.get_width() + column;
    world.set(id, fields.x, map.get_centre(tile).x);
    world.set(id, fields.y, map.get_centre(tile).y);
    world.set(id, fields.velocity_x, velocity_x);
    world.set(id, fields.tile, tile);
    if (fields.type == kSchema.crate.type) {
      world.set(id, kSchema.crate_half_size, 0.5F);
    }
    return id;
  }

  Map map = *Map::parse(kTwoRooms, "two_rooms.map");
  World world{*WorldLayout::create(kSchema.schema, std::array<std::size_t, 4>{4, 4, 4, 4}, 2)};
};

TEST_F(WorldTest, WallsHideBodiesFromPlayersButNotFromSpectators) {
  const std::array bodies{spawn_body(kSchema.crate, 4, 4), spawn_body(kSchema.crate, 6, 1),
                          spawn_body(kSchema.player, 9, 2), spawn_body(kSchema.bullet, 9, 5)};
  const auto rule = make_line_of_sight_rule(map);
  const auto list_visibility = [&](ObjectId avatar) {
    world.set_viewer(0, {.avatar = avatar});
    ObjectMask mask(world.get_layout());
    rule->select_objects(world, 0, mask);
    std::vector<bool> visibility;
    visibility.reserve(bodies.size());
    for (const ObjectId body : bodies) {
      visibility.push_back(mask.test(body.index));
    }
    return visibility;
  };
  EXPECT_THAT(list_visibility(spawn_body(kSchema.player, 4, 1)),
              ElementsAre(true, false, false, false));
  EXPECT_THAT(list_visibility(spawn_body(kSchema.player, 1, 5)),
              ElementsAre(true, false, false, true));
  EXPECT_THAT(list_visibility({}), testing::Each(true));
}

TEST_F(WorldTest, BulletHitsThePlayerInItsPathAndNoneBehindAWall) {
  const ObjectId target = spawn_body(kSchema.player, 3, 1);
  const ObjectId bullet = spawn_body(kSchema.bullet, 1, 1, 40);
  spawn_body(kSchema.player, 6, 2);
  const ObjectId blocked_bullet = spawn_body(kSchema.bullet, 1, 2, 40);
  Physics physics(map, 60);
  std::vector<std::pair<ObjectId, ObjectId>> hits;
  for (int tick = 0; tick < 60; ++tick) {
    for (const BulletHit& hit : physics.step(world)) {
      hits.emplace_back(hit.bullet, hit.target);
      world.despawn(hit.bullet);
    }
  }
  EXPECT_THAT(hits, ElementsAre(std::pair(bullet, target), std::pair(blocked_bullet, ObjectId())));
}

TEST_F(WorldTest, RebuiltPhysicsContinuesTheMotionOfTheOriginal) {
  const ObjectId crate = spawn_body(kSchema.crate, 4, 2, 3);
  Physics original(map, 60);
  for (int tick = 0; tick < 20; ++tick) {
    original.step(world);
  }
  World rebuilt_world = world;
  Physics rebuilt(map, 60);
  for (int tick = 0; tick < 40; ++tick) {
    original.step(world);
    rebuilt.step(rebuilt_world);
  }
  EXPECT_LT(world.get(crate, kSchema.crate.velocity_x), 0);  // It has bounced off the wall.
  EXPECT_NEAR(rebuilt_world.get(crate, kSchema.crate.x), world.get(crate, kSchema.crate.x), 0.05);
}

TEST(ChatTest, DeliversOneLineOfTextPerSecond) {
  const auto match = *Match::create(make_game_definition(),
                                    {.match_id = "match", .parameters = {{"crate_count", 1.0}}});
  const auto send_line = [&](std::string_view text) {
    Frame frame{.tick = match->get_tick() + 1, .term = 1};
    if (frame.tick == 1) {
      frame.seat_changes = {test::make_join(7, "seven")};
    }
    const ByteSpan command = to_byte_span(text);
    frame.inputs.push_back(
        {.player = 7, .sequence = frame.tick, .command = Bytes(command.begin(), command.end())});
    EXPECT_TRUE(match->produce_frame(frame).is_ok());
    return std::string(to_string_view(frame.event_payloads));
  };
  EXPECT_EQ(send_line(""), "");
  EXPECT_EQ(send_line("two\nlines"), "");
  EXPECT_EQ(send_line("first"), "\7first");
  for (int tick = 1; tick < 60; ++tick) {
    EXPECT_EQ(send_line("too early"), "");
  }
  EXPECT_EQ(send_line("second"), "\7second");
}

TEST(CreationTest, RefusesMoreCratesThanTheMapHolds) {
  const GameDefinition game = make_game_definition();
  const MatchSpec spec{.match_id = "match", .parameters = {{"crate_count", 5000.0}}};
  EXPECT_THAT(Match::create(game, spec).get_status().get_message(),
              testing::HasSubstr("crate_count (5000) must be at most"));
}

}  // namespace
}  // namespace shooter
