#include <gmock/gmock.h>

#include <set>

#include "snapshot/measurement/bandwidth_breakdown.h"
#include "snapshot/measurement/codec_loopback.h"
#include "support/unit_schema.h"
#include "tickwire/random.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::int32_t kRadius = 1000;

struct Snapshot {
  std::optional<Tick> baseline;
  Bytes payload;
  World view;
};

// A server and the client of viewer 0, whose avatar is at the origin.
struct Connection : UnitSchema {
  explicit Connection(std::size_t capacity = 100) : world(*make_layout(capacity)) {
    world.set_viewer(0, {avatar});
  }

  // Ends the tick.
  Snapshot encode(std::optional<Tick> baseline, std::optional<Tick> acknowledged = {},
                  std::uint8_t depth = 0) {
    WorldAccess::canonicalize(world);
    history.record(world);
    Snapshot snapshot{baseline, {}, World(world.share_layout())};
    SnapshotRequest request{0, baseline, acknowledged, {depth}};
    encoder.encode({&request, 1}, snapshot.payload);
    project_view(world, *rule, 0, snapshot.view);
    WorldAccess::set_tick(world, world.get_tick() + 1);
    return snapshot;
  }

  StatusCode decode(const Snapshot& snapshot, bool is_chained = false) {
    const Status status =
        decoder.decode(snapshot.view.get_tick(), snapshot.baseline, snapshot.payload, is_chained);
    EXPECT_TRUE(!status.is_ok() || *decoder.get_newest_view() == snapshot.view);
    return status.get_code();
  }

  // Returns the changes.
  std::vector<ViewChange> deliver(std::optional<Tick> baseline) {
    EXPECT_EQ(decode(encode(baseline)), StatusCode::kOk);
    return {decoder.get_changes().begin(), decoder.get_changes().end()};
  }

  World world;
  ObjectId avatar = world.spawn(unit);
  std::shared_ptr<const RelevanceRule> rule = make_radius_rule(kRadius);
  TickHistory history{world.share_layout(), rule};
  SnapshotEncoder encoder{history};
  SnapshotDecoder decoder{world.share_layout(), 0};
};

class CodecTest : public testing::Test, public Connection {};

TEST(CodecOrderTest, DeltasApplyToTheirOwnBaselineInEitherOrder) {
  for (const bool is_reordered : {false, true}) {
    Connection connection;
    connection.deliver(std::nullopt);
    connection.world.set(connection.avatar, connection.y, 5);
    const Snapshot older = connection.encode(0);
    connection.world.set(connection.avatar, connection.y, 0);
    const Snapshot newer = connection.encode(0);
    EXPECT_EQ(connection.decode(is_reordered ? newer : older), StatusCode::kOk);
    EXPECT_EQ(connection.decode(is_reordered ? older : newer),
              is_reordered ? StatusCode::kFailedPrecondition : StatusCode::kOk);
    EXPECT_EQ(connection.decoder.get_newest_view()->get(connection.avatar, connection.y), 0);
    EXPECT_EQ(connection.decoder.get_acknowledged_tick(), 2);
  }
}

TEST_F(CodecTest, LostFirstSnapshotIsNeitherABaselineNorAcknowledged) {
  encode(std::nullopt);
  EXPECT_EQ(decode(encode(0)), StatusCode::kNotFound);
  EXPECT_EQ(decoder.get_acknowledged_tick(), std::nullopt);
  EXPECT_EQ(decoder.get_newest_view(), nullptr);
  EXPECT_THAT(deliver(std::nullopt), ElementsAre(ViewChange{avatar, ChangeKind::kEntered}));
}

TEST_F(CodecTest, ChainedSnapshotOnALostBaselineIsLostAndOneOnAnEvictedBaselineIsAnError) {
  deliver(std::nullopt);
  encode(0);
  deliver(0);
  EXPECT_EQ(decode(encode(1), /*is_chained=*/true), StatusCode::kUnavailable);
  while (decoder.get_ticks().front() == 0) {
    deliver(decoder.get_acknowledged_tick());
  }
  EXPECT_EQ(decode(encode(0), /*is_chained=*/true), StatusCode::kNotFound);
}

TEST_F(CodecTest, OlderBaselineOfANewPrimaryIsRetainedWhileItIsInUse) {
  for (Tick tick = 0; tick < 20; ++tick) {
    deliver(decoder.get_acknowledged_tick());
  }
  for (Tick tick = 0; tick < 100; ++tick) {
    deliver(5);
  }
}

TEST_F(CodecTest, BaselineStaysUsableForExactlyTheHistoryLength) {
  deliver(std::nullopt);
  for (Tick age = 1; age <= kMaxBaselineAge; ++age) {
    world.set(avatar, yaw, static_cast<std::int32_t>(age * age));
    deliver(0);
  }
  deliver(std::nullopt);
  EXPECT_FALSE(history.has_baseline(0));
  EXPECT_TRUE(history.has_baseline(1));
  EXPECT_FALSE(history.has_baseline(kMaxBaselineAge + 1));
}

TEST_F(CodecTest, GapInTheTicksDiscardsTheHistory) {
  deliver(std::nullopt);
  deliver(0);
  WorldAccess::set_tick(world, 10);
  deliver(std::nullopt);
  EXPECT_FALSE(history.has_baseline(1));
  EXPECT_FALSE(history.has_baseline(9));
  deliver(10);
}

TEST_F(CodecTest, ObjectMovesAfterIdlingPastSixteenAndThirtyTwoBitTicks) {
  WorldAccess::set_tick(world, (Tick{1} << 32) - 39'990);
  deliver(std::nullopt);
  for (int count = 0; count < 40'000; ++count) {
    Bytes payload;
    history.record(world);
    encoder.encode(0, world.get_tick() - 1, payload);
    ASSERT_TRUE(decoder.decode(world.get_tick(), world.get_tick() - 1, payload).is_ok());
    WorldAccess::set_tick(world, world.get_tick() + 1);
  }
  world.set(avatar, y, 7);
  deliver(world.get_tick() - 15);
  EXPECT_EQ(decoder.get_newest_view()->get(avatar, y), 7);
}

TEST_F(CodecTest, ObjectThatLeavesBeforeTheFirstAcknowledgementIsNotDespawned) {
  const ObjectId drone = spawn_unit(world, 2 * kRadius);
  deliver(std::nullopt);
  world.set(drone, x, 0);
  deliver(0);
  world.set(drone, x, 2 * kRadius);
  encode(1);
  encode(2);
  encode(3);
  ASSERT_EQ(decode(encode(0, 0)), StatusCode::kOk);
  EXPECT_THAT(decoder.get_changes(), ElementsAre(ViewChange{drone, ChangeKind::kLeft}));
}

TEST(CodecPrivacyTest, SpawnsRevealNothingOfAnAvatarOutsideTheView) {
  const auto encode_spawn = [](std::int32_t hidden_x) {
    Connection connection;
    connection.world.set_viewer(1, {connection.spawn_unit(connection.world, hidden_x)});
    connection.deliver(std::nullopt);
    for (Tick tick = 0; tick < 20; ++tick) {
      connection.deliver(tick);
    }
    connection.spawn_unit(connection.world, kRadius - 100);
    return connection.encode(20).payload;
  };
  EXPECT_EQ(encode_spawn(kRadius + 700), encode_spawn(kRadius + 900));
}

TEST(CodecPrivacyTest, TableOfSpawnsRevealsNothingOfAHiddenOwner) {
  const auto encode_spawns = [](std::int32_t hidden_x) {
    Connection connection;
    connection.world.set_viewer(1, {connection.spawn_unit(connection.world, hidden_x)});
    connection.deliver(std::nullopt);
    for (int index = 0; index < 60; ++index) {
      connection.world.set_owner(connection.spawn_unit(connection.world, index), index < 5 ? 0 : 1);
    }
    return connection.encode(0).payload;
  };
  EXPECT_EQ(encode_spawns(2 * kRadius), encode_spawns(20 * kRadius));
}

TEST_F(CodecTest, TableIsFittedAgainWhenTheErrorsOfAFieldHaveShrunk) {
  while (!world.spawn(unit).is_null()) {
  }
  deliver(std::nullopt);
  Random random(1);
  std::size_t size = 0;
  for (Tick tick = 1; tick < 1000; ++tick) {
    const std::int32_t max_change = tick < 400 ? 1000 : 1;
    world.for_each(unit, [&](ObjectId id) {
      world.set(id, yaw, world.get(id, yaw) + random.draw_int(-max_change, max_change));
    });
    const Snapshot snapshot = encode(tick - 1, tick - 1);
    ASSERT_EQ(decode(snapshot), StatusCode::kOk);
    size = snapshot.payload.size();
  }
  EXPECT_LT(size, 50) << "under 2 bits for each of 100 objects, and not 11";
}

TEST_F(CodecTest, ReusedIndexOfAFullTypeIsADespawnAndASpawnWithoutOldFields) {
  while (!world.spawn(unit).is_null()) {
  }
  const ObjectId rocket = world.get_id(7);
  world.set_owner(rocket, 0);
  world.set(rocket, ammunition, 3);
  world.set(rocket, name, "rocket");
  deliver(std::nullopt);
  world.despawn(rocket);
  const ObjectId crate = world.spawn(unit);
  ASSERT_EQ(crate.index, rocket.index);
  encode(0);
  EXPECT_THAT(deliver(0), ElementsAre(ViewChange{rocket, ChangeKind::kDespawned},
                                      ViewChange{crate, ChangeKind::kSpawned}));
  EXPECT_EQ(decoder.get_newest_view()->get(crate, name), "");
  EXPECT_EQ(decoder.get_newest_view()->get(crate, ammunition), 0);
}

TEST(CodecLimitTest, WorldAtTheObjectLimitWithRandomBitsDecodesExactly) {
  Connection connection(kMaxObjectCount - 1);
  World& world = connection.world;
  world.spawn(connection.flag);
  while (!world.spawn(connection.unit).is_null()) {
  }
  Random random(1);
  for (const std::optional<Tick> baseline : {std::optional<Tick>(), std::optional<Tick>(0)}) {
    world.for_each(connection.unit, [&](ObjectId id) {
      world.set_owner(id, 0);
      for (const Column column :
           std::array<Column, 3>{connection.velocity_x, connection.name, connection.ammunition}) {
        world.set(id, IntField{column}, static_cast<std::int32_t>(random.draw_bits()));
      }
    });
    connection.deliver(baseline);
  }
  EXPECT_EQ(connection.decoder.get_newest_view()->get_alive_mask().count(), kMaxObjectCount);
}

TEST(CodecLimitTest, SchemaWithoutTypesDecodes) {
  World world(*WorldLayout::create(std::make_shared<Schema>(), {}, 1));
  CodecLoopback loopback(world.share_layout(), make_whole_world_rule());
  loopback.add_client(0, 1);
  for (Tick tick = 0; tick < 3; ++tick) {
    WorldAccess::set_tick(world, tick);
    loopback.record(world);
    loopback.encode_snapshots();
    ASSERT_TRUE(loopback.decode_snapshot(loopback.get_clients().front(), nullptr).is_ok());
  }
  EXPECT_TRUE(*loopback.get_clients().front().decoder->get_newest_view() == world);
}

TEST_F(CodecTest, ObjectsThatFollowTheirMotionCostNothing) {
  for (std::int32_t count = 0; count < 50; ++count) {
    world.set(spawn_unit(world, count), velocity_x, count % 7);
  }
  const auto advance = [&](std::optional<Tick> baseline) {
    world.for_each(
        unit, [&](ObjectId id) { world.set(id, x, world.get(id, x) + world.get(id, velocity_x)); });
    const Snapshot snapshot = encode(baseline);
    EXPECT_EQ(decode(snapshot), StatusCode::kOk);
    return snapshot.payload.size();
  };
  advance(std::nullopt);
  advance(0);
  for (int count = 0; count < 10; ++count) {
    // The checksum, two sizes and the viewer's flags, and then the size of each empty chunk.
    EXPECT_LE(advance(1), 7 + count + 1);
  }
}

TEST_F(CodecTest, ConstantChangeOfAllButOneObjectCostsNoBitsPerObject) {
  while (!world.spawn(unit).is_null()) {
  }
  deliver(std::nullopt);
  for (Tick tick = 1; tick < 8; ++tick) {
    world.for_each(unit, [&](ObjectId id) { world.set(id, y, id.index == 50 ? 0 : 1000 * tick); });
    const Snapshot snapshot = encode(tick - 1);
    ASSERT_EQ(decode(snapshot), StatusCode::kOk);
    if (tick > 3) {
      EXPECT_LE(snapshot.payload.size(), 10);  // The checksum, sizes, flags, and one index.
    }
  }
}

TEST(CodecOutlierTest, FewCollisionsAmongManyDriftingObjectsDecodeExactly) {
  Connection connection(400);
  World& world = connection.world;
  while (!world.spawn(connection.unit).is_null()) {
  }
  connection.deliver(std::nullopt);
  Random random(1);
  Snapshot snapshot = connection.encode(0);
  for (Tick tick = 2; tick < 20; ++tick) {
    ASSERT_EQ(connection.decode(snapshot), StatusCode::kOk);
    world.for_each(connection.unit, [&](ObjectId id) {
      const std::int32_t change =
          id.index % 10 == 0 ? random.draw_int(-2000, 2000) : random.draw_int(-1, 0);
      world.set(id, connection.velocity_x, world.get(id, connection.velocity_x) + change);
      world.set(id, connection.y, world.get(id, connection.y) % 2 == 0 ? 1 : 0);
    });
    snapshot = connection.encode(tick - 1);
  }
  EXPECT_EQ(connection.decode(snapshot), StatusCode::kOk);
}

TEST_F(CodecTest, ChangesAreRelativeToThePreviousViewNotTheBaseline) {
  const ObjectId visitor = spawn_unit(world, 2 * kRadius);
  deliver(std::nullopt);
  world.set(visitor, x, 0);
  const ObjectId bullet = spawn_unit(world, 1);
  EXPECT_THAT(deliver(0), ElementsAre(ViewChange{visitor, ChangeKind::kEntered},
                                      ViewChange{bullet, ChangeKind::kSpawned}));
  EXPECT_THAT(deliver(0), IsEmpty());
  world.set(visitor, x, 2 * kRadius);
  world.despawn(bullet);
  world.mark_teleported(avatar);
  encode(0);
  EXPECT_THAT(deliver(0), ElementsAre(ViewChange{avatar, ChangeKind::kTeleported},
                                      ViewChange{visitor, ChangeKind::kLeft},
                                      ViewChange{bullet, ChangeKind::kDespawned}));
}

TEST_F(CodecTest, ObjectStillLeavesWhenTheBaselineReturnsToTheAcknowledgedView) {
  const ObjectId visitor = spawn_unit(world, 2 * kRadius);
  deliver(std::nullopt);
  world.set(visitor, x, 0);
  EXPECT_THAT(deliver(0), ElementsAre(ViewChange{visitor, ChangeKind::kEntered}));
  world.set(visitor, x, 2 * kRadius);
  encode(1, 0);  // Two deltas against snapshots in flight are lost.
  encode(2, 0);
  EXPECT_THAT(deliver(0), ElementsAre(ViewChange{visitor, ChangeKind::kLeft}));
}

// A match's last tick is encoded again until the client has it.
TEST_F(CodecTest, ObjectStillLeavesInARepeatedSnapshotOfTheSameTick) {
  const ObjectId visitor = spawn_unit(world, 2 * kRadius);
  deliver(std::nullopt);
  deliver(0);
  ASSERT_EQ(decode(encode(1, 1)), StatusCode::kOk);
  world.set(visitor, x, 0);
  ASSERT_EQ(decode(encode(1, 1)), StatusCode::kOk);
  world.set(visitor, x, 2 * kRadius);
  Snapshot repeated = encode(1, 1);
  repeated.payload.clear();
  SnapshotRequest request{0, 1, 1};
  encoder.encode({&request, 1}, repeated.payload);
  ASSERT_EQ(decode(repeated), StatusCode::kOk);
  EXPECT_THAT(decoder.get_changes(), ElementsAre(ViewChange{visitor, ChangeKind::kLeft}));
}

TEST(CodecStreamLimitTest, ObjectStillLeavesWhenTheStreamIsGivenUp) {
  Connection connection;
  World& world = connection.world;
  std::vector<ObjectId> visitors;
  while (visitors.size() < 80) {
    visitors.push_back(connection.spawn_unit(world, 2 * kRadius));
  }
  connection.deliver(std::nullopt);
  // Half of the visitors enter in each tick, and the others leave. No view is acknowledged.
  Random random(1);
  for (std::size_t tick = 1; tick < 120; ++tick) {
    for (std::size_t index = 0; index < visitors.size(); ++index) {
      world.set(visitors[index], connection.x,
                (index + tick) % 2 == 0 ? random.draw_int(-500, 500) : 2 * kRadius);
      world.set(visitors[index], connection.y, random.draw_int(-500, 500));
      world.set(visitors[index], connection.yaw, random.draw_int(0, 0xffff));
    }
    const std::vector<ViewChange> changes = connection.deliver(0);
    ASSERT_EQ(std::ranges::count(changes, ChangeKind::kLeft, &ViewChange::kind), tick == 1 ? 0 : 40)
        << tick;
  }
}

TEST_F(CodecTest, NewEncoderStartsWithThePreviousDivision) {
  std::vector<ObjectId> units;
  while (units.size() < 80) {
    units.push_back(spawn_unit(world, 1));
  }
  Random random(1);
  deliver(std::nullopt);
  for (Tick tick = 1; tick < 20; ++tick) {
    for (const ObjectId id : units) {
      world.set(id, yaw, random.draw_int(0, 0xffff));
    }
    deliver(tick - 1);
  }
  ASSERT_THAT(encoder.get_division(), testing::Not(IsEmpty()));
  const auto encode_delta = [&](ByteSpan division) {
    Bytes payload;
    SnapshotEncoder successor(history, division);
    successor.encode(0, 19, payload);
    EXPECT_EQ(std::ranges::equal(successor.get_division(), encoder.get_division()),
              !division.empty());
    return payload;
  };
  for (Tick tick = 20; tick < 23; ++tick) {
    encode(19);  // Nothing changes, so these ticks suggest no direct column.
  }
  EXPECT_NE(encode_delta({}), encode_delta(encoder.get_division()));
  EXPECT_TRUE(decoder.decode(22, 19, encode_delta(encoder.get_division())).is_ok());
}

TEST_F(CodecTest, NewEncoderStartsItsStreamAtABaselineThatTheClientHasPassed) {
  const auto change_world = [&] { world.set(spawn_unit(world, 1), yaw, 7); };
  deliver(std::nullopt);
  for (Tick tick = 1; tick <= 4; ++tick) {
    change_world();
    deliver(tick - 1);
  }
  SnapshotEncoder successor(history);
  const auto encode_on_successor = [&](Tick baseline) {
    change_world();
    Snapshot snapshot = encode(baseline);
    snapshot.payload.clear();
    SnapshotRequest request{0, baseline, baseline, {.depth = 1, .may_inherit_baseline = true}};
    successor.encode({&request, 1}, snapshot.payload);
    const std::byte window_code = snapshot.payload.at(sizeof(std::uint32_t));
    EXPECT_NE(window_code, std::byte{0}) << "the chunk is standalone";
    return snapshot;
  };
  encode_on_successor(2);  // It is lost.
  EXPECT_EQ(decode(encode_on_successor(2)), StatusCode::kOk);
  EXPECT_EQ(decode(encode_on_successor(2)), StatusCode::kOk);
  EXPECT_EQ(decode(encode_on_successor(6)), StatusCode::kOk);
}

TEST_F(CodecTest, SnapshotAfterMoreLossesThanItsDepthIsCompletedByTheNextOnes) {
  Random random(1);
  const auto encode_change = [&](Tick baseline) {
    world.set(spawn_unit(world, 1), yaw, random.draw_int(0, 0xffff));
    return encode(baseline, baseline, /*depth=*/4);
  };
  deliver(std::nullopt);
  for (Tick baseline = 0; baseline < 20; ++baseline) {
    ASSERT_EQ(decode(encode_change(baseline)), StatusCode::kOk);
  }
  for (const int loss_count : {3, 5}) {
    for (int count = 0; count < loss_count; ++count) {
      encode_change(20);
    }
    const std::optional<Tick> acknowledged = decoder.get_acknowledged_tick();
    if (loss_count >= 4) {
      EXPECT_EQ(decode(encode_change(20)), StatusCode::kUnavailable);
      EXPECT_EQ(decoder.get_acknowledged_tick(), acknowledged);
      decode(encode_change(20));
    }
    EXPECT_EQ(decode(encode_change(20)), StatusCode::kOk);
  }
}

TEST_F(CodecTest, BaselineMayReturnToAViewBeforeAChainOnAFullSnapshot) {
  deliver(std::nullopt);
  for (const std::optional<Tick> baseline :
       std::vector<std::optional<Tick>>{0, 1, std::nullopt, 3}) {
    spawn_unit(world, 1);
    ASSERT_EQ(decode(encode(baseline), /*is_chained=*/true), StatusCode::kOk);
  }
  deliver(1);
}

// Each standalone snapshot has a chained successor, as on a thin link after a failover.
TEST(CodecBaselineTest, EveryAcknowledgedViewOfARunOfStandaloneSnapshotsStaysUsable) {
  constexpr std::size_t kCapacity = 20'000;  // The decoder's capacity is then six views.
  constexpr Tick kLastTick = 60;
  for (std::size_t index = 0;; ++index) {
    Connection connection(kCapacity);
    std::set<Tick> acknowledged_ticks;
    for (Tick tick = 0; tick <= kLastTick; ++tick) {
      connection.spawn_unit(connection.world, 1);
      const bool is_chained = tick % 3 != 0;
      ASSERT_EQ(
          connection.decode(connection.encode(is_chained ? std::optional(tick - 1) : std::nullopt),
                            is_chained),
          StatusCode::kOk);
      acknowledged_ticks.insert(*connection.decoder.get_acknowledged_tick());
    }
    if (index == acknowledged_ticks.size()) {
      EXPECT_GT(index, 6U);
      break;
    }
    connection.deliver(*std::next(acknowledged_ticks.begin(), static_cast<std::ptrdiff_t>(index)));
  }
}

// The field is chained, then direct, and then chained again. Every third snapshot is lost.
TEST_F(CodecTest, ViewsStayExactWhenAFieldChangesBetweenChainedAndDirect) {
  while (!world.spawn(unit).is_null()) {
  }
  deliver(std::nullopt);
  Random random(1);
  std::array<Tick, 8> acknowledged_ticks{};
  std::size_t max_quiet_size = 0;
  for (Tick tick = 1; tick < 2400; ++tick) {
    const bool is_busy = tick > 100 && tick < 400;
    world.for_each(unit, [&](ObjectId id) {
      if (is_busy || tick % 37 == 7) {
        world.set(id, yaw, random.draw_int(0, 0xffff));
      }
    });
    Tick& baseline = acknowledged_ticks[tick % acknowledged_ticks.size()];
    const Snapshot snapshot = encode(baseline, baseline);
    if (tick % 3 != 0) {
      ASSERT_EQ(decode(snapshot), StatusCode::kOk) << tick;
      ASSERT_THAT(decoder.get_changes(), IsEmpty()) << tick;
    }
    baseline = *decoder.get_acknowledged_tick();
    if (tick == 399) {
      EXPECT_LT(snapshot.payload.size(), 250) << "one delta of 100 values, and not eight";
      EXPECT_THAT(encoder.get_division(), testing::Contains(testing::Ne(std::byte{0})));
    }
    max_quiet_size = tick > 500 ? std::max(max_quiet_size, snapshot.payload.size()) : 0;
  }
  EXPECT_THAT(encoder.get_division(), testing::Each(std::byte{0})) << "the field must be chained";
  EXPECT_LT(max_quiet_size, 400) << "no chunk may add the objects again";
}

TEST_F(CodecTest, PrivateFieldsFollowChangesOfOwnerAndGroup) {
  const ObjectId id = spawn_unit(world, 1);
  world.set(id, ammunition, 11);
  world.set(id, order, 22);
  world.set_group(id, 1);
  const auto deliver_fields = [&](std::optional<Tick> baseline) {
    deliver(baseline);
    return std::pair(decoder.get_newest_view()->get(id, ammunition),
                     decoder.get_newest_view()->get(id, order));
  };
  EXPECT_EQ(deliver_fields(std::nullopt), std::pair(0, 0));
  world.set_owner(id, 0);
  EXPECT_EQ(deliver_fields(0), std::pair(11, 0));
  world.set_owner(id, 1);
  world.set_viewer(0, {avatar, 1});
  EXPECT_EQ(deliver_fields(1), std::pair(0, 22));
  world.set_group(id, 2);
  EXPECT_EQ(deliver_fields(2), std::pair(0, 0));
}

// Stronger than comparing views: not one bit of a payload may depend on a hidden value.
TEST(CodecPrivacyTest, PayloadsDoNotDependOnHiddenFields) {
  const auto collect_payloads = [](std::uint64_t hidden_seed) {
    Connection connection;
    World& world = connection.world;
    Random public_random(1);
    Random hidden_random(hidden_seed);
    std::vector<Bytes> payloads;
    for (Tick tick = 0; tick < 80; ++tick) {
      connection.spawn_unit(world, public_random.draw_int(-2 * kRadius, 2 * kRadius));
      world.for_each(connection.unit, [&](ObjectId id) {
        if (public_random.draw_bool(0.2)) {
          world.set(id, connection.velocity_x, public_random.draw_int(-9, 9));
          world.set_owner(id, static_cast<PlayerIndex>(public_random.draw_int(1, 2)));
        }
        for (const IntField field : {connection.ammunition, connection.order, connection.secret}) {
          world.set(id, field, world.get(id, field) + hidden_random.draw_int(0, 9) / 9);
        }
      });
      payloads.push_back(
          connection.encode(tick < 5 ? std::nullopt : std::optional(tick - 5)).payload);
    }
    return payloads;
  };
  EXPECT_EQ(collect_payloads(2), collect_payloads(3));
}

TEST_F(CodecTest, CorruptPayloadChangesNoViewAndRequestsAFullSnapshot) {
  deliver(std::nullopt);
  const World first_view = *decoder.get_newest_view();
  world.set(avatar, y, 12345);
  const Snapshot snapshot = encode(0);
  for (std::size_t bit = 0; bit < 32; ++bit) {
    Snapshot corrupt = snapshot;
    corrupt.payload[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_EQ(decode(corrupt), StatusCode::kDataLoss);
  }
  for (Snapshot truncated = snapshot; !truncated.payload.empty();) {
    truncated.payload.pop_back();
    EXPECT_EQ(decode(truncated), StatusCode::kDataLoss);
  }
  EXPECT_TRUE(*decoder.get_newest_view() == first_view);
  EXPECT_EQ(decoder.get_acknowledged_tick(), std::nullopt);
  EXPECT_EQ(decode(snapshot), StatusCode::kOk);
  EXPECT_EQ(decoder.get_acknowledged_tick(), 1);
}

TEST_F(CodecTest, ChecksumRejectsADeltaAgainstAnotherBaseline) {
  deliver(std::nullopt);
  world.set(avatar, y, 1);
  deliver(0);
  Snapshot mislabelled = encode(0);
  mislabelled.baseline = 1;
  EXPECT_EQ(decode(mislabelled), StatusCode::kDataLoss);
}

TEST_F(CodecTest, BreakdownAttributesBytesToTheFieldThatChanges) {
  CodecLoopback loopback(world.share_layout(), rule);
  loopback.add_client(0, 4);
  constexpr Tick kWarmUpTicks = 30;  // Until the field is direct, and its table is fitted.
  BitUsage usage(*schema);
  Random random(1);
  while (!world.spawn(unit).is_null()) {
  }
  for (Tick tick = 0; tick < kWarmUpTicks + 50; ++tick) {
    WorldAccess::set_tick(world, tick);
    world.for_each(unit, [&](ObjectId id) { world.set(id, yaw, random.draw_int(0, 0xffff)); });
    loopback.record(world);
    loopback.encode_snapshots();
    ASSERT_TRUE(
        loopback
            .decode_snapshot(loopback.get_clients().front(), tick < kWarmUpTicks ? nullptr : &usage)
            .is_ok());
  }
  const BandwidthBreakdown breakdown = summarize_bit_usage(*schema, usage);
  EXPECT_EQ(breakdown.snapshot_count, 50);
  ASSERT_EQ(breakdown.types.size(), 1);
  EXPECT_EQ(breakdown.types[0].fields[0].name, "yaw");
  // 100 objects with 16 random bits each, and a code within 4% of that.
  EXPECT_NEAR(sum_kinds(breakdown.types[0].fields[0].bytes), 204, 4);
  EXPECT_NEAR(breakdown.other_bytes, 12, 1);
}

}  // namespace
}  // namespace tickwire
