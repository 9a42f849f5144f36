#include <fmt/format.h>
#include <gtest/gtest.h>

#include "match/private_state.h"
#include "match/world_delta.h"
#include "support/random_world.h"
#include "support/simd_targets.h"
#include "tickwire/game.h"

namespace tickwire {
namespace {

Bytes draw_bytes(Random& random, std::size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random.draw_bits()); });
  return bytes;
}

TEST(WorldDeltaTest, ReproducesEveryTickOfRandomWorlds) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    RandomWorld source(seed);
    const CodecPlan plan(source.get_world().share_layout());
    World copy = source.get_world();
    for (int tick = 1; tick <= 30; ++tick) {
      source.step();
      Bytes delta;
      write_world_delta(plan, copy, source.get_world(), delta);
      ASSERT_TRUE(apply_world_delta(plan, delta, copy)) << seed;
      WorldAccess::set_tick(copy, source.get_world().get_tick());
      WorldAccess::canonicalize(copy);
      ASSERT_EQ(WorldAccess::compute_hash(copy), WorldAccess::compute_hash(source.get_world()))
          << "seed " << seed << ", tick " << tick;
    }
  }
}

TEST(WorldDeltaTest, EveryInstructionSetWritesAndAppliesTheSameBytes) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    RandomWorld source(seed);
    const CodecPlan plan(source.get_world().share_layout());
    source.step();
    const World previous = source.get_world();
    source.step();
    Bytes expected_delta;
    write_world_delta(plan, previous, source.get_world(), expected_delta);
    for_each_simd_target([&] {
      Bytes delta;
      write_world_delta(plan, previous, source.get_world(), delta);
      EXPECT_EQ(delta, expected_delta) << seed;
      World copy = previous;
      ASSERT_TRUE(apply_world_delta(plan, delta, copy)) << seed;
      WorldAccess::set_tick(copy, source.get_world().get_tick());
      WorldAccess::canonicalize(copy);
      EXPECT_EQ(WorldAccess::compute_hash(copy), WorldAccess::compute_hash(source.get_world()));
    });
  }
}

// Journals store deltas, so a change of these bytes, also through CodecPlan's motion model, needs a
// new kFrameFormatVersion and a reader for the old one.
TEST(WorldDeltaTest, FormatIsThatOfFrameVersion2) {
  const auto schema = std::make_shared<Schema>();
  const TypeId type = schema->add_type("body");
  const IntField position = schema->add_int(type, "position");
  const IntField velocity = schema->add_int(type, "velocity");
  const IntField angle = schema->add_int(type, "angle", {.wrap_bits = 8});
  schema->add_motion(position, velocity, {.denominator = 60, .acceleration = -3});
  const CodecPlan plan(*WorldLayout::create(schema, std::array<std::size_t, 1>{8}, 2));
  World previous(plan.layout);
  for (int index = 0; index < 4; ++index) {
    previous.set(previous.spawn(type), velocity, 1000 * index - 1470);
  }
  World world = previous;
  world.set(world.get_id(1), position, -70000);
  world.set(world.get_id(2), angle, 255);
  world.set_viewer(1, {world.spawn(type), 7});
  world.set(world.get_id(4), position, 123456);
  world.despawn(world.get_id(0));
  WorldAccess::canonicalize(world);
  Bytes delta;
  write_world_delta(plan, previous, world, delta);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(delta, "")),
            "2e29130004001c002442a6690a788204a0f38821865164fe1107");
}

TEST(WorldDeltaTest, DeclaredMotionCostsNothingAndAFreeSlotKeepsItsGeneration) {
  const auto schema = std::make_shared<Schema>();
  const TypeId type = schema->add_type("body");
  const IntField position = schema->add_int(type, "position");
  const IntField velocity = schema->add_int(type, "velocity");
  schema->add_motion(position, velocity, {.denominator = 4, .acceleration = 4});
  const CodecPlan plan(*WorldLayout::create(schema, std::array<std::size_t, 1>{1001}, 1));
  World previous(plan.layout);
  for (int index = 0; index < 1000; ++index) {
    previous.set(previous.spawn(type), velocity, 4 * index);
  }
  World world = previous;
  world.for_each(type, [&](ObjectId id) {
    world.set(id, velocity, world.get(id, velocity) + 4);
    world.set(id, position, world.get(id, velocity) / 4);
  });
  world.despawn(world.spawn(type));

  Bytes delta;
  write_world_delta(plan, previous, world, delta);
  EXPECT_LE(delta.size(), 5U);
  ASSERT_TRUE(apply_world_delta(plan, delta, previous));
  EXPECT_EQ(previous.spawn(type).generation, 2);
}

TEST(WorldDeltaTest, TruncatedDeltaIsRefused) {
  RandomWorld source(3);
  const CodecPlan plan(source.get_world().share_layout());
  const World previous = source.get_world();
  source.step();
  Bytes delta;
  write_world_delta(plan, previous, source.get_world(), delta);
  for (std::size_t size = 0; size < delta.size(); ++size) {
    World copy = previous;
    EXPECT_FALSE(apply_world_delta(plan, ByteSpan(delta).first(size), copy)) << size;
  }
}

class PrivateStateTest : public testing::Test {
 protected:
  // Returns the size of the delta.
  std::size_t transfer_bytes(ByteSpan bytes, bool has_baseline = true) {
    Bytes delta;
    sender.write_delta(bytes, has_baseline, delta);
    EXPECT_TRUE(receiver.apply_delta(delta));
    EXPECT_TRUE(std::ranges::equal(receiver.get_bytes(), bytes));
    return delta.size();
  }

  Random random{1};
  PrivateState sender;
  PrivateState receiver;
};

TEST_F(PrivateStateTest, ReproducesBytesOfChangingSize) {
  Bytes bytes;
  for (int tick = 0; tick < 200; ++tick) {
    const Bytes tail = draw_bytes(random, static_cast<std::size_t>(random.draw_int(0, 50)));
    bytes.resize(random.draw_bool(0.2) ? random.draw_bits() % (bytes.size() + 1) : bytes.size());
    bytes.insert(random.draw_bool(0.5) ? bytes.begin() : bytes.end(), tail.begin(), tail.end());
    transfer_bytes(bytes);
  }
  transfer_bytes({});
  transfer_bytes(draw_bytes(random, kMaxSavedStateBytes));
}

TEST_F(PrivateStateTest, DeltaWithoutABaselineReplacesOtherBytes) {
  const Bytes bytes = draw_bytes(random, 100);
  sender.set_bytes(bytes);
  receiver.set_bytes(draw_bytes(random, 100));
  transfer_bytes(bytes, /*has_baseline=*/false);
}

TEST_F(PrivateStateTest, OnlyChangesCostBytesAlsoWhenTheDataMoves) {
  Bytes bytes = draw_bytes(random, 65536);
  transfer_bytes(bytes, /*has_baseline=*/false);
  EXPECT_EQ(transfer_bytes(bytes), 0U);
  bytes[1000] ^= std::byte{1};
  EXPECT_LT(transfer_bytes(bytes), 100U);
  std::size_t size = 0;
  for (int tick = 0; tick < 40; ++tick) {
    bytes.erase(bytes.begin() + 10);
    size = transfer_bytes(bytes);
  }
  EXPECT_LT(size, 1000U);
}

TEST_F(PrivateStateTest, TruncatedOrUnknownDeltaIsRefused) {
  Bytes delta;
  sender.write_delta(draw_bytes(random, 100), /*has_baseline=*/false, delta);
  EXPECT_FALSE(receiver.apply_delta(ByteSpan(delta).first(delta.size() - 1)));
  delta.front() = std::byte{3};
  EXPECT_FALSE(receiver.apply_delta(delta));
}

}  // namespace
}  // namespace tickwire
