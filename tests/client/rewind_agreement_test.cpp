// The server's rewind gives the value that the client has drawn.
#include <gtest/gtest.h>

#include <limits>

#include "match/rewind_history.h"
#include "tickwire/render_frame.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

class RewindAgreementTest : public testing::Test {
 protected:
  // Records `from` as the world of tick 0, and `to` as that of tick 1.
  RenderFrame record_frame() {
    WorldAccess::set_tick(to, 1);
    history.record(from);
    history.record(to);
    return {.from = from, .to = to, .fraction = 0.25F};
  }

  std::shared_ptr<Schema> schema = std::make_shared<Schema>();
  TypeId target = schema->add_type("target", {.rewindable = true});
  IntField x = schema->add_int(target, "x");
  IntField yaw = schema->add_int(target, "yaw", {.wrap_bits = 10});
  FloatField range = schema->add_float(target, "range", 0);
  World from{*WorldLayout::create(schema, std::vector<std::size_t>{1}, 1)};
  ObjectId id = from.spawn(target);
  World to = from;
  RewindHistory history{from.share_layout(), 60};
};

TEST_F(RewindAgreementTest, HalfTurnHasOneDirection) {
  for (const int start : {0, 512, 700}) {
    from.set(id, yaw, start);
    to.set(id, yaw, (start + 512) % 1024);
    const RenderFrame frame = record_frame();
    EXPECT_EQ(history.rewind(frame.get_view_time(), id, yaw), frame.blend(id, yaw)) << start;
  }
}

TEST_F(RewindAgreementTest, ExtremeFloatsAreEqual) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  for (const auto& [first, second] : {std::pair{5.0F, kInfinity},
                                      {kInfinity, 5.0F},
                                      {kInfinity, kInfinity},
                                      {std::numeric_limits<float>::quiet_NaN(), 5.0F},
                                      {-0x1p127F, 0x1p127F}}) {
    from.set(id, range, first);
    to.set(id, range, second);
    const RenderFrame frame = record_frame();
    EXPECT_EQ(history.rewind(frame.get_view_time(), id, range), frame.blend(id, range)) << first;
  }
}

TEST_F(RewindAgreementTest, TimeInsideTheHistoryIsKeptIfItsOlderViewIsOutside) {
  for (Tick tick = 0; tick <= 100; ++tick) {
    WorldAccess::set_tick(to, tick);
    to.set(id, x, static_cast<std::int32_t>(100 * tick));
    history.record(to);
  }
  // The history starts at tick 82.
  EXPECT_EQ(history.rewind({80, 84, 192}, id, x), 8300);
  EXPECT_EQ(history.rewind({80, 84, 64}, id, x), 8200);
}

}  // namespace
}  // namespace tickwire
