// What chunks predict, and what the direct section takes from their additions.
#include <gmock/gmock.h>

#include "snapshot/format/range_coder.h"
#include "snapshot/measurement/codec_loopback.h"
#include "support/unit_schema.h"
#include "tickwire/random.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

class ChunkTest : public testing::Test, public UnitSchema {
 public:
  static constexpr std::int32_t kRadius = 1000;
  static constexpr std::size_t kCapacity = 2000;

  // Returns the avatar. An object at `avatar_x + 2 * kRadius` is outside its view.
  ObjectId add_client(PlayerIndex viewer, Tick age, std::int32_t avatar_x = 0) {
    const ObjectId avatar = spawn_unit(world, avatar_x);
    world.set_viewer(viewer, {avatar});
    loopback.add_client(viewer, age);
    return avatar;
  }

  std::vector<ObjectId> spawn_units(std::size_t count) {
    std::vector<ObjectId> ids(count);
    std::ranges::generate(ids, [&] { return spawn_unit(world, 0); });
    return ids;
  }

  void randomize_yaws() {
    world.for_each(unit, [&](ObjectId id) { world.set(id, yaw, random.draw_int(0, 0xffff)); });
  }

  // Ends the tick, verifies every view, and returns the size of the first client's payload.
  std::size_t deliver_snapshots() {
    WorldAccess::canonicalize(world);
    loopback.record(world);
    loopback.encode_snapshots();
    World expected_view(world.share_layout());
    for (const CodecLoopback::Client& client : loopback.get_clients()) {
      project_view(world, *rule, client.viewer, expected_view);
      const Status status = loopback.decode_snapshot(client, nullptr);
      EXPECT_TRUE(status.is_ok() && *client.decoder->get_newest_view() == expected_view)
          << "viewer " << client.viewer << ", tick " << world.get_tick() << ": "
          << status.get_message();
    }
    WorldAccess::set_tick(world, world.get_tick() + 1);
    return loopback.get_clients().front().payload.size();
  }

  Random random{1};
  World world{*make_layout(kCapacity)};
  std::shared_ptr<const RelevanceRule> rule = make_radius_rule(kRadius);
  CodecLoopback loopback{world.share_layout(), rule};
};

TEST_F(ChunkTest, ObjectsThatKeepChangingCostNoIndices) {
  add_client(0, 1);
  const std::vector<ObjectId> ids = spawn_units(1000);
  std::size_t size = 0;
  for (int tick = 0; tick < 200; ++tick) {
    // So few changes leave the field chained. Their indices would take 4 bytes.
    for (std::size_t index = 0; index < ids.size(); index += 250) {
      world.set(ids[index], yaw, tick);
    }
    size = deliver_snapshots();
  }
  EXPECT_LE(size, 9) << "8 bytes are the checksum, three sizes and the viewer section";
}

TEST_F(ChunkTest, ViewsStayExactWhenUpdatesStartAndStopRepeating) {
  add_client(0, 3);
  const std::vector<ObjectId> ids = spawn_units(300);
  for (int tick = 0; tick < 600 && !HasFailure(); ++tick) {
    const std::size_t first = tick / 100 % 2 == 0 ? 0 : static_cast<std::size_t>(tick) % 50;
    for (std::size_t index = first; index < ids.size(); index += 50) {
      world.set(ids[index], y, world.get(ids[index], y) ^ 1);
    }
    deliver_snapshots();
  }
}

TEST_F(ChunkTest, ObjectsThatSpawnedBeforeAFieldBecameDirectGetItsUpdates) {
  add_client(0, 10);
  add_client(1, 100);
  spawn_units(200);
  for (int tick = 0; tick < 300 && !HasFailure(); ++tick) {
    // The older baseline has over 256 additions after it.
    spawn_units(5);
    if (tick > 120) {
      randomize_yaws();
    }
    deliver_snapshots();
  }
}

TEST_F(ChunkTest, ClientsWithTheSameKeptObjectsGetTheirOwnRecentAdditions) {
  add_client(0, 6, -kRadius / 4);
  add_client(1, 6, kRadius / 4);
  const std::vector<ObjectId> ids = spawn_units(50);
  for (int tick = 0; tick < 200 && !HasFailure(); ++tick) {
    randomize_yaws();
    // For three ticks, it is in one of the views. In one of them it has no update.
    const int phase = tick % 10;
    world.set(ids[0], x, phase < 3 ? kRadius : 3 * kRadius);
    world.set(ids[0], yaw, phase == 1 ? tick - 1 : tick);
    deliver_snapshots();
  }
}

TEST_F(ChunkTest, GenerationsOfAnyDistanceDecodeExactly) {
  add_client(0, 2);
  std::vector<ObjectId> ids = spawn_units(4);
  for (int tick = 0; tick < 60 && !HasFailure(); ++tick) {
    ObjectId& id = ids[static_cast<std::size_t>(tick) % ids.size()];
    for (int count = 1 << tick % 15; count > 0; --count) {
      world.despawn(id);
      id = spawn_unit(world, 0);
    }
    deliver_snapshots();
  }
}

TEST(SymbolModelTest, SymbolsShareAllUnitsAndNoneLosesItsLast) {
  Random random(1);
  SymbolModel model;
  for (int run = 0; run < 200; ++run) {
    const auto symbol = static_cast<unsigned>(random.draw_int(0, 3));
    for (int count = 1 << random.draw_int(0, 9); count > 0; --count) {
      model.record_value(symbol);
      std::uint32_t end = 0;
      for (unsigned other = 0; other < 4; ++other) {
        ASSERT_EQ(model.get_start(other), end);
        ASSERT_GT(model.get_count(other), 0);
        end += model.get_count(other);
      }
      ASSERT_EQ(end, 1 << SymbolModel::kUnitBits);
    }
  }
}

TEST(SymbolModelTest, RepeatedSymbolGetsNearlyAllUnits) {
  for (unsigned symbol = 0; symbol < 4; ++symbol) {
    SymbolModel model;
    for (int count = 0; count < 200; ++count) {
      model.record_value(symbol);
    }
    EXPECT_GT(model.get_count(symbol), 65'400);
  }
}

}  // namespace
}  // namespace tickwire
