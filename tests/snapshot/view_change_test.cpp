// An object that only leaves the view is never reported as despawned, whatever the send policy
// does.
#include <gtest/gtest.h>

#include <deque>

#include "snapshot/decoder/decoder.h"
#include "snapshot/encoder/encoder.h"
#include "support/unit_schema.h"
#include "tickwire/random.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr std::int32_t kRadius = 1000;

// The objects are wide and often cross the edge of the view, so the stream soon reaches its limit.
class RandomSender : public UnitSchema {
 public:
  // An acknowledgement reaches the sender after at least `delay_tick_count` ticks.
  explicit RandomSender(std::uint64_t seed, std::size_t delay_tick_count = 0)
      : random_(seed), pending_acknowledgements_(delay_tick_count) {
    world_.set_viewer(0, {avatar_});
    while (!world_.spawn(unit).is_null()) {
    }
  }

  void run_tick() {
    step_world();
    is_in_outage_ ^= random_.draw_bool(0.08);
    is_chaining_ ^= random_.draw_bool(0.1);
    pending_acknowledgements_.push_back(decoder_.get_acknowledged_tick());
    if (random_.draw_bool(0.04)) {
      acknowledged_ = pending_acknowledgements_.front();
    }
    pending_acknowledgements_.pop_front();
    const Tick tick = world_.get_tick();
    if (random_.draw_bool(0.2)) {
      SnapshotRequest request{.has_payload = false};
      Bytes payload;
      encoder_.encode({&request, random_.draw_bool(0.5) ? 1U : 0U}, payload);
      return;
    }
    send_snapshot(is_chaining_ && sent_tick_ ? sent_tick_ : acknowledged_);
    if (random_.draw_bool(0.1) && acknowledged_ < tick) {
      send_snapshot(acknowledged_);
    }
    sent_tick_ = tick;
  }

  [[nodiscard]] int get_exit_count() const { return exit_count_; }

 private:
  void step_world() {
    WorldAccess::set_tick(world_, world_.get_tick() + 1);
    world_.despawn(world_.get_id(static_cast<std::size_t>(random_.draw_int(1, 199))));
    world_.spawn(unit);
    world_.for_each(unit, [&](ObjectId id) {
      if (id != avatar_ && random_.draw_bool(0.3)) {
        world_.set(id, x, random_.draw_bool(0.4) ? random_.draw_int(-500, 500) : 2 * kRadius);
        for (const Column column : std::array<Column, 2>{velocity_x, name}) {
          world_.set(id, IntField{column}, static_cast<std::int32_t>(random_.draw_bits()));
        }
      }
    });
    WorldAccess::canonicalize(world_);
    history_.record(world_);
  }

  void send_snapshot(std::optional<Tick> baseline) {
    if (baseline && !history_.has_baseline(*baseline)) {
      baseline.reset();
    }
    Bytes payload;
    SnapshotRequest request{0, baseline, acknowledged_};
    encoder_.encode({&request, 1}, payload);
    if (is_in_outage_) {
      return;
    }
    const Status status =
        decoder_.decode(world_.get_tick(), baseline, payload, baseline != acknowledged_);
    ASSERT_NE(status.get_code(), StatusCode::kDataLoss) << status.get_message();
    if (!status.is_ok() || !baseline) {
      return;
    }
    for (const auto [id, kind] : decoder_.get_changes()) {
      if (kind == ChangeKind::kLeft || kind == ChangeKind::kDespawned) {
        ASSERT_EQ(kind == ChangeKind::kLeft, world_.contains(id))
            << "object " << id.index << " at tick " << world_.get_tick();
        exit_count_ += kind == ChangeKind::kLeft ? 1 : 0;
      }
    }
  }

  Random random_;
  std::deque<std::optional<Tick>> pending_acknowledgements_;
  World world_{*make_layout(200)};
  ObjectId avatar_ = world_.spawn(unit);
  TickHistory history_{world_.share_layout(), make_radius_rule(kRadius)};
  SnapshotEncoder encoder_{history_};
  SnapshotDecoder decoder_{world_.share_layout(), 0, kMaxBaselineAge};
  std::optional<Tick> acknowledged_;
  std::optional<Tick> sent_tick_;
  bool is_in_outage_ = false;
  bool is_chaining_ = false;
  int exit_count_ = 0;
};

TEST(ViewChangeTest, ExitsAndDespawnsAreExactWithChainsOutagesAndRepeatedTicks) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    RandomSender sender(seed);
    for (int tick = 0; tick < 600; ++tick) {
      ASSERT_NO_FATAL_FAILURE(sender.run_tick());
    }
    EXPECT_GT(sender.get_exit_count(), 200);
  }
}

TEST(ViewChangeTest, ExitsAndDespawnsAreExactAroundALateFirstAcknowledgement) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    RandomSender sender(seed, /*delay_tick_count=*/30);
    for (int tick = 0; tick < 100; ++tick) {
      ASSERT_NO_FATAL_FAILURE(sender.run_tick());
    }
  }
}

class SeatReuseTest : public testing::Test, protected UnitSchema {
 protected:
  // Only the seat's first holder sees the other units. Returns the payload of the second holder's
  // first delta.
  Bytes encode_first_delta(bool despawns_hidden_units) {
    World world(*make_layout(200));
    const ObjectId avatar = world.spawn(unit);
    world.set_viewer(0, {avatar});
    std::vector<ObjectId> units(100);
    std::ranges::generate(units, [&] { return world.spawn(unit); });
    TickHistory history(world.share_layout(), make_radius_rule(kRadius));
    SnapshotEncoder encoder(history);
    const auto encode_tick = [&](Tick tick, SnapshotRequest request) {
      WorldAccess::set_tick(world, tick);
      WorldAccess::canonicalize(world);
      history.record(world);
      Bytes payload;
      encoder.encode({&request, 1}, payload);
      return payload;
    };
    encode_tick(1, {.join_tick = 1});
    world.set(avatar, x, 2 * kRadius);
    encode_tick(2, {.join_tick = 2});
    for (const ObjectId id : std::span(units).first(despawns_hidden_units ? units.size() : 0)) {
      world.despawn(id);
    }
    return encode_tick(3, {.baseline = 2, .join_tick = 2});
  }
};

TEST_F(SeatReuseTest, PayloadsDoNotDependOnObjectsThatOnlyThePreviousHolderSaw) {
  EXPECT_EQ(encode_first_delta(/*despawns_hidden_units=*/true),
            encode_first_delta(/*despawns_hidden_units=*/false));
}

}  // namespace
}  // namespace tickwire
