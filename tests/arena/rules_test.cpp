#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "arena/player_input.h"
#include "arena/scoreboard.h"
#include "support/arena_match.h"
#include "world/view.h"

namespace arena {
namespace {

constexpr Vector2 kOrigin{100 * kMeter, 100 * kMeter};

// Two players past their spawn protection, in a world without other objects.
class RulesTest : public testing::Test {
 protected:
  explicit RulesTest(double pickup_count = 0)
      : match({{"projectile_count", 0.0},
               {"bouncing_count", 0.0},
               {"steered_count", 0.0},
               {"pickup_count", pickup_count},
               {"event_rate_hz", 0.5}}) {
    match.add_player(0);
    match.add_player(1);
    match.run_ticks(200);
    move_player(0, kOrigin);
    move_player(1, kOrigin + Vector2{5 * kMeter, 0});
    match.run_ticks(30);
  }

  World& get_world() { return const_cast<World&>(match.get_world()); }
  void move_player(PlayerIndex index, Vector2 position) {
    player.position.set(get_world(), match.get_avatar(index), position);
  }
  std::int32_t get_field(PlayerIndex index, IntField field) {
    return get_world().get(match.get_avatar(index), field);
  }
  // Applies one input of player 0, who looks along the x axis.
  const tickwire::Frame& press(tickwire::InputField field, std::int32_t value, int view_age = 0) {
    tickwire::Input input;
    input.set(schema.input.move_direction, kNoDirection);
    input.set(field, value);
    match.add_input(0, input, get_world().get_tick() - view_age);
    return match.step();
  }
  const tickwire::Frame& fire(Weapon weapon, int view_age = 0) {
    get_world().set(match.get_avatar(0), player.cooldown_ticks, 0);
    return press(schema.input.weapon, static_cast<std::int32_t>(weapon), view_age);
  }
  World project(PlayerIndex viewer) {
    World view = get_world();
    tickwire::project_view(get_world(), *match.get_match().get_relevance_rule(), viewer, view);
    return view;
  }

  const ArenaSchema& schema = get_schema();
  const PlayerType& player = schema.player;
  ArenaMatch match;
};

TEST_F(RulesTest, PlayerMovesOnlyWithInputsAndStopsAtTheWall) {
  move_player(0, {kMeter, kMeter});
  press(schema.input.move_direction, 128);
  const std::int32_t x = get_field(0, player.position.x);
  EXPECT_LT(x, kMeter);
  match.run_ticks(5);
  EXPECT_EQ(get_field(0, player.position.x), x);
  for (int tick = 0; tick < 30; ++tick) {
    press(schema.input.move_direction, 128);
  }
  EXPECT_EQ(get_field(0, player.position.x), 0);
}

TEST_F(RulesTest, JumpRisesAndLandsExactlyOnTheFloor) {
  press(schema.input.jump, 1);
  std::int32_t max_height = 0;
  for (int tick = 0; tick < 60; ++tick) {
    press(schema.input.jump, 0);
    max_height = std::max(max_height, get_field(0, player.height));
  }
  EXPECT_NEAR(max_height, kMeter, 16);
  EXPECT_EQ(get_field(0, player.height), 0);
}

TEST_F(RulesTest, RailgunHitsWhereTheShooterSawTheTarget) {
  move_player(1, kOrigin + Vector2{5 * kMeter, 3 * kMeter});
  match.run_ticks(4);
  fire(Weapon::kRailgun);
  EXPECT_EQ(get_field(1, player.health), kMaxHealth);
  fire(Weapon::kRailgun, 10);
  EXPECT_LT(get_field(1, player.health), kMaxHealth);
}

TEST_F(RulesTest, RocketHitsAnotherPlayerAndDisappears) {
  fire(Weapon::kRocket);
  EXPECT_EQ(get_world().count_objects(schema.rocket.type), 1U);
  match.run_ticks(20);
  EXPECT_EQ(get_world().count_objects(schema.rocket.type), 0U);
  EXPECT_EQ(get_field(0, player.health), kMaxHealth);
  EXPECT_LT(get_field(1, player.health), kMaxHealth);
}

TEST_F(RulesTest, CooldownLimitsTheRateOfFire) {
  for (int tick = 0; tick < 30; ++tick) {
    press(schema.input.weapon, static_cast<std::int32_t>(Weapon::kGrenade));
  }
  EXPECT_EQ(get_world().count_objects(schema.grenade.type), 3U);
}

TEST_F(RulesTest, KillIsScoredAndTheVictimRespawnsWithProtection) {
  fire(Weapon::kRailgun);
  const tickwire::Frame& frame = fire(Weapon::kRailgun);
  ASSERT_EQ(frame.events.size(), 1U);
  const auto kill = frame.get_event(0).to_event().read_payload<KillEvent>();
  EXPECT_EQ(kill->killer, 0);
  EXPECT_EQ(kill->victim, 1);
  const std::vector<Score> scores = read_scoreboard(get_world());
  EXPECT_EQ(scores[0].kills, 1);
  EXPECT_EQ(scores[1].deaths, 1);
  EXPECT_EQ(get_field(1, player.health), 0);

  match.run_ticks(60);
  move_player(1, kOrigin + Vector2{5 * kMeter, 0});
  match.step();
  fire(Weapon::kRailgun);
  EXPECT_EQ(get_field(1, player.health), kMaxHealth);
}

TEST_F(RulesTest, PredictionOnTheViewMatchesTheServer) {
  World predicted = project(0);
  tickwire::Input input;
  input.set(schema.input.move_direction, 40);
  input.set(schema.input.jump, 1);
  input.set(schema.input.weapon, static_cast<std::int32_t>(Weapon::kGrenade));
  for (tickwire::InputSequence sequence = 1; sequence <= 20; ++sequence) {
    tickwire::InputContext context{predicted, 0, input, sequence, tickwire::InputMode::kPrediction,
                                   60};
    apply_player_input(context);
    match.add_input(0, input, get_world().get_tick());
    match.step();
  }
  const ObjectId avatar = match.get_avatar(0);
  for (const tickwire::FieldInfo& field : schema.schema->get_type(player.type).fields) {
    EXPECT_EQ(predicted.get(avatar, IntField{field.column}),
              project(0).get(avatar, IntField{field.column}))
        << field.name;
  }
  EXPECT_EQ(predicted.count_objects(schema.grenade.type), 2U);
  predicted.for_each(schema.grenade.type, [&](ObjectId id) {
    EXPECT_EQ(schema.grenade.velocity.get(predicted, id),
              schema.grenade.velocity.get(get_world(), id));
  });
}

TEST_F(RulesTest, ArmorReachesOnlyItsOwner) {
  get_world().set(match.get_avatar(0), player.armor, 30);
  EXPECT_EQ(project(0).get(match.get_avatar(0), player.armor), 30);
  ASSERT_TRUE(project(1).contains(match.get_avatar(0)));
  EXPECT_EQ(project(1).get(match.get_avatar(0), player.armor), 0);
}

TEST_F(RulesTest, SpectatorSeesPlayersAndHasNoScore) {
  constexpr PlayerIndex kSpectator = 64;
  match.add_player(kSpectator);
  match.step();
  EXPECT_TRUE(project(kSpectator).contains(match.get_avatar(0)));
  EXPECT_EQ(read_scoreboard(project(kSpectator)).size(), 2U);
}

TEST_F(RulesTest, DisconnectIsShownAndLeaveRemovesThePlayer) {
  using Kind = tickwire::SeatChange::Kind;
  match.get_next_frame().seat_changes.push_back({.kind = Kind::kDisconnect, .player = 1});
  match.step();
  EXPECT_FALSE(read_scoreboard(get_world())[1].is_connected);
  match.get_next_frame().seat_changes.push_back({.kind = Kind::kLeave, .player = 1});
  match.step();
  EXPECT_EQ(read_scoreboard(get_world()).size(), 1U);
  EXPECT_EQ(get_world().count_objects(player.type), 1U);
}

TEST_F(RulesTest, BackendCommandsAnnounceAndSetTheEnd) {
  match.get_next_frame().backend_commands = {"say hello", "end_in soon", "end_in -1", "other"};
  const tickwire::Frame& frame = match.step();
  ASSERT_EQ(frame.events.size(), 1U);
  EXPECT_EQ(frame.get_event(0).payload.size(), 5U);
  EXPECT_FALSE(frame.is_last);

  fire(Weapon::kRailgun);
  fire(Weapon::kRailgun);
  match.get_next_frame().backend_commands = {"end_in 1"};
  match.run_ticks(61);
  ASSERT_TRUE(match.get_match().is_over());
  const auto ranking = nlohmann::json::parse(match.get_match().get_result())["ranking"];
  EXPECT_EQ(ranking[0]["player_id"], "player-0");
  EXPECT_EQ(ranking[0]["kills"], 1);
  EXPECT_EQ(ranking[1]["deaths"], 1);
}

class PickupRulesTest : public RulesTest {
 protected:
  PickupRulesTest() : RulesTest(1) {}
};

TEST_F(PickupRulesTest, NearestPlayerWinsAContestedPickup) {
  move_player(1, kOrigin + Vector2{kMeter, 0});
  get_world().for_each(schema.pickup.type, [&](ObjectId id) {
    schema.pickup.position.set(get_world(), id, kOrigin + Vector2{kMeter * 3 / 4, 0});
  });
  const tickwire::Frame& frame = match.step();
  ASSERT_EQ(frame.events.size(), 1U);
  EXPECT_EQ(frame.get_event(0).to_event().read_payload<PickupEvent>()->player, 1);
  EXPECT_EQ(get_world().count_objects(schema.pickup.type), 1U);
}

}  // namespace
}  // namespace arena
