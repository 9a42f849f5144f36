#include "arena/bot.h"

#include <algorithm>
#include <cmath>

#include "arena/placement.h"
#include "arena/player_input.h"
#include "tickwire/client.h"

namespace arena {
namespace {

constexpr std::int32_t kGoalTickSpread = 25;
constexpr double kPickupGoalProbability = 0.3;
constexpr double kJumpProbability = 0.25;  // Per goal.
constexpr std::int32_t kMaxTurnRate = 500;
constexpr std::int32_t kYawNoise = 60;
constexpr std::int32_t kPitchNoise = 80;
constexpr std::int32_t kMinPitch = -400;
constexpr std::int32_t kMaxPitch = 1200;
constexpr double kMaxShotsPerSecond = 2;

bool has_target_in_sight(const World& world, ObjectId avatar, Vector2 position, std::int32_t yaw) {
  const PlayerType& type = get_schema().player;
  const Vector2 ray = make_polar_vector(yaw, kRailgunRange);
  bool has_target = false;
  world.for_each(type.type, [&](ObjectId id) {
    const Vector2 offset = type.position.get(world, id) - position;
    has_target = has_target || (intersect_ray(ray, kRailgunRange, offset, kPlayerRadius) >= 0 &&
                                id != avatar && world.get(id, type.health) > 0);
  });
  return has_target;
}

}  // namespace

ArenaBot::ArenaBot(const tickwire::MatchParameters& parameters, std::uint64_t seed)
    : settings_(read_settings(parameters)),
      random_(seed),
      yaw_(random_.draw_int(0, kFullTurn - 1)) {}

tickwire::Input ArenaBot::choose_input(const tickwire::Client& client) {
  const tickwire::SessionInfo& session = client.get_session();
  return plan_input(client.get_predicted_world(), session.player, session.tick_rate);
}

void ArenaBot::predict_input(tickwire::InputContext& context) { apply_player_input(context); }

tickwire::Input ArenaBot::plan_input(const World& world, PlayerIndex player, int tick_rate) {
  const ArenaSchema& schema = get_schema();
  tickwire::Input input;
  const ObjectId avatar = find_player_avatar(world, player);
  if (avatar.is_null()) {
    return input;
  }
  if (--remaining_goal_ticks_ <= 0) {
    choose_goal(world, player);
    input.set(schema.input.jump, random_.draw_bool(kJumpProbability) ? 1 : 0);
  }
  turn();
  const Vector2 position = schema.player.position.get(world, avatar);
  input.set(schema.input.move_direction, compute_angle(goal_ - position) / 256);
  input.set(schema.input.yaw, yaw_);
  input.set(schema.input.pitch, pitch_);
  if (world.get(avatar, schema.player.cooldown_ticks) == 0) {
    input.set(schema.input.weapon,
              static_cast<std::int32_t>(choose_weapon(world, avatar, position, tick_rate)));
  }
  return input;
}

void ArenaBot::choose_goal(const World& world, PlayerIndex player) {
  remaining_goal_ticks_ = kMeanGoalTicks + random_.draw_int(-kGoalTickSpread, kGoalTickSpread);
  turn_rate_ = random_.draw_int(-kMaxTurnRate, kMaxTurnRate);
  goal_ = draw_goal(settings_, player, random_);
  if (random_.draw_bool(kPickupGoalProbability)) {
    const PickupType& type = get_schema().pickup;
    const Vector2 home = get_home(settings_, player);
    world.for_each(type.type, [&](ObjectId pickup) {
      const Vector2 position = type.position.get(world, pickup);
      if (is_within(position - home, kWanderRadius)) {
        goal_ = position;
      }
    });
  }
}

void ArenaBot::turn() {
  yaw_ = (yaw_ + turn_rate_ + random_.draw_int(-kYawNoise, kYawNoise)) & (kFullTurn - 1);
  const std::int32_t change = random_.draw_int(-kPitchNoise, kPitchNoise);
  pitch_ += pitch_ + change < kMinPitch || pitch_ + change > kMaxPitch ? -change : change;
}

Weapon ArenaBot::choose_weapon(const World& world, ObjectId avatar, Vector2 position,
                               int tick_rate) {
  if (has_target_in_sight(world, avatar, position, yaw_)) {
    return Weapon::kRailgun;
  }
  // Together, the bots fire at most half of the projectile population.
  const auto player_count = static_cast<double>(world.count_objects(get_schema().score_row.type));
  const double replacement_rate =
      static_cast<double>(settings_.rocket_count + settings_.grenade_count) /
      settings_.projectile_lifetime_s;
  const double shot_rate =
      std::min(kMaxShotsPerSecond, replacement_rate / 2 / std::max(player_count, 1.0));
  if (!random_.draw_bool(shot_rate / tick_rate)) {
    return Weapon::kNone;
  }
  return random_.draw_int(0, 2) == 0 ? Weapon::kGrenade : Weapon::kRocket;
}

std::unique_ptr<tickwire::Bot> create_bot(const tickwire::MatchParameters& parameters,
                                          std::uint64_t seed) {
  return std::make_unique<ArenaBot>(parameters, seed);
}

std::int32_t compute_angle(Vector2 offset) {
  return static_cast<std::int32_t>(std::atan2(offset.y, offset.x) / kRadiansPerAngleUnit) &
         (kFullTurn - 1);
}

}  // namespace arena
