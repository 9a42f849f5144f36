// A real client and server agree on where an object was when it had just entered the view.
#include <gtest/gtest.h>

#include "support/player_network.h"

namespace tickwire {
namespace {

struct TargetSchema {
  std::shared_ptr<Schema> schema = std::make_shared<Schema>();
  TypeId target = schema->add_type("target", {.capacity = 128, .rewindable = true});
  IntField x = schema->add_int(target, "x");
  InputField drawn_x = schema->add_input("drawn_x", 0, 1'000'000);
  InputField has_entered = schema->add_input("has_entered", 0, 1);
};

// Every object is in the view for four of eight ticks.
struct PeriodicRule final : RelevanceRule {
  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override {
    if (world.get_tick() % 8 < 4) {
      make_whole_world_rule()->select_objects(world, viewer, mask);
    }
  }
};

// Compares each drawn position with the rewound one.
class ComparingGame final : public Game {
 public:
  ComparingGame(const TargetSchema& schema, int target_count, std::array<int, 2>& comparison_counts)
      : schema_(schema), target_count_(target_count), comparison_counts_(comparison_counts) {}

  void start(TickContext& context) override {
    for (int count = 0; count < target_count_; ++count) {
      context.get_world().spawn(schema_.target);
    }
  }

  void handle_join(TickContext& /*context*/, const JoinInfo& /*join*/) override {}
  void handle_leave(TickContext& /*context*/, PlayerIndex /*player*/,
                    LeaveReason /*reason*/) override {}

  void apply_input(TickContext& context, InputContext& input) override {
    if (const std::int32_t drawn_x = input.input.get(schema_.drawn_x); drawn_x != 0) {
      input.world.for_each(schema_.target, [&](ObjectId id) {
        EXPECT_NEAR(context.rewind(input.view_time, id, schema_.x).value_or(0), drawn_x, 1);
      });
      ++comparison_counts_.at(input.input.get(schema_.has_entered));
    }
  }

  void step(TickContext& context) override {
    World& world = context.get_world();
    world.for_each(schema_.target, [&](ObjectId id) {
      world.set(id, schema_.x, static_cast<std::int32_t>(100 * world.get_tick()));
    });
  }

 private:
  const TargetSchema& schema_;
  int target_count_;
  std::array<int, 2>& comparison_counts_;  // By the value of `has_entered`.
};

// The parameter is the number of objects that enter together.
using EnteringObjectTest = testing::TestWithParam<int>;

TEST_P(EnteringObjectTest, IsRewoundToWhereItWasDrawn) {
  const TargetSchema schema;
  std::array<int, 2> comparison_counts{};
  GameDefinition game = test::make_test_game();
  game.schema = schema.schema;
  game.create_match = [&](const MatchInfo&) {
    return MatchSetup{
        .game = std::make_unique<ComparingGame>(schema, GetParam(), comparison_counts),
        .relevance = std::make_shared<PeriodicRule>(),
        .is_deterministic = true};
  };
  test::SessionCluster cluster(test::make_test_spec(), 3, game);
  test::PlayerNetwork network(cluster);
  LinkModel& link = network.add_link();
  Client client = *Client::connect({.schema = schema.schema, .entropy_seed = 1},
                                   network.issue_token("player"), cluster.now);

  network.run_for(5s, [&] {
    while (const auto datagram = link.poll_downlink(cluster.now)) {
      client.handle_datagram(datagram->address, datagram->bytes, cluster.now);
    }
    Input input;
    if (const auto frame = client.interpolate(cluster.now)) {
      frame->to.for_each(schema.target, [&](ObjectId id) {
        input.set(schema.drawn_x, static_cast<std::int32_t>(frame->blend(id, schema.x)));
        input.set(schema.has_entered, frame->to.get_tick() % 8 == 0 ? 1 : 0);
      });
    }
    while (client.is_input_due(cluster.now)) {
      ASSERT_TRUE(client.submit_input(input, cluster.now).is_ok());
    }
    while (const auto datagram = client.poll_datagram(cluster.now)) {
      link.push_uplink(datagram->destination, datagram->payload, cluster.now);
    }
  });

  EXPECT_GT(comparison_counts[0], 50);
  EXPECT_GT(comparison_counts[1], 20);
}

INSTANTIATE_TEST_SUITE_P(AroundTheLimitOfAnInput, EnteringObjectTest, testing::Values(1, 64, 65));

}  // namespace
}  // namespace tickwire
