#include <gmock/gmock.h>

#include "support/scripted_match.h"

namespace tickwire {
namespace {

// Each input turns the only object by 200 of 256.
class TurningGame : public Game {
 public:
  TurningGame(IntField angle, std::vector<std::int32_t>& read_angles)
      : angle_(angle), read_angles_(read_angles) {}

  void start(TickContext& context) override { id_ = context.get_world().spawn(angle_.type); }
  void handle_join(TickContext& /*context*/, const JoinInfo& /*join*/) override {}
  void handle_leave(TickContext& /*context*/, PlayerIndex /*player*/,
                    LeaveReason /*reason*/) override {}
  void apply_input(TickContext& /*context*/, InputContext& input) override {
    read_angles_.push_back(input.world.get(id_, angle_));
    input.world.set(id_, angle_, read_angles_.back() + 200);
  }
  void step(TickContext& /*context*/) override {}
  void save(Bytes& /*output*/) const override {}
  Status load(ByteSpan /*saved*/) override { return {}; }

 private:
  IntField angle_;
  std::vector<std::int32_t>& read_angles_;
  ObjectId id_;
};

TEST(WrappedInputTest, PredictedFieldWrapsBetweenTheInputsOfOneTick) {
  const auto schema = std::make_shared<Schema>();
  const TypeId turret = schema->add_type("turret", {.has_owner = true});
  const IntField angle = schema->add_int(turret, "angle", {.predicted = true, .wrap_bits = 8});
  std::vector<std::int32_t> read_angles;
  const GameDefinition game{.name = "test",
                            .build = "test-1",
                            .schema = schema,
                            .create_match = [&](const MatchInfo& /*info*/) -> Result<MatchSetup> {
                              return MatchSetup{
                                  .game = std::make_unique<TurningGame>(angle, read_angles),
                                  .relevance = make_whole_world_rule()};
                            }};
  test::ScriptedMatch primary(game);
  primary.add_players(1);
  primary.run_tick();
  primary.get_next_frame().inputs = {{0, 1}, {0, 2}, {0, 3}};
  primary.run_tick();
  EXPECT_THAT(read_angles, testing::ElementsAre(0, 200, 144));
}

}  // namespace
}  // namespace tickwire
