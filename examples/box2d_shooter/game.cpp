#include "game.h"

#include <fmt/format.h>

#include <cmath>

#include "line_of_sight.h"
#include "movement.h"
#include "physics.h"

namespace shooter {
namespace {

constexpr int kFullHealth = 3;  // In hits.
constexpr int kShotsPerSecond = 3;
constexpr float kBulletSpeed = 40;
constexpr int kMaxCratesPerTile = 5;

// Fields have 32 bits, which last for over a year at 60 ticks per second.
std::int32_t get_tick(const World& world) { return static_cast<std::int32_t>(world.get_tick()); }

void set_velocity(World& world, ObjectId id, const BodyFields& fields, float angle, float speed) {
  world.set(id, fields.velocity_x, std::cos(angle) * speed);
  world.set(id, fields.velocity_y, std::sin(angle) * speed);
}

// All state that changes is in the World, so the game needs no `save`.
class ShooterGame final : public Game {
 public:
  ShooterGame(const MatchInfo& info, Map map)
      : info_(info), map_(std::move(map)), physics_(map_, info.tick_rate) {}

  void start(TickContext& context) override {
    const int crate_count = info_.parameters.get_int("crate_count");
    for (int index = 0; index < crate_count; ++index) {
      spawn_crate(context);
    }
    physics_.synchronize_bodies(context.get_world());
    context.log(LogLevel::kInfo, fmt::format("started on map {} with {} crates",
                                             info_.parameters.get_string("map"), crate_count));
  }

  Status restore(const World& world, ByteSpan /*saved*/) override {
    physics_.synchronize_bodies(world);
    return {};
  }

  void handle_join(TickContext& context, const JoinInfo& join) override {
    if (join.is_spectator) {
      return;
    }
    World& world = context.get_world();
    const ObjectId score = world.spawn(kSchema.score);
    world.set_owner(score, join.player);
    world.set(score, kSchema.score_name, join.player_id.substr(0, kSchema.score_name.max_size));
    const ObjectId player = world.spawn(kSchema.player.type);
    world.set_owner(player, join.player);
    world.set(player, kSchema.player_score, score);
    world.set_viewer(join.player, {.avatar = player});
    respawn_player(context, player);
  }

  void handle_leave(TickContext& context, PlayerIndex viewer, LeaveReason /*reason*/) override {
    World& world = context.get_world();
    if (const ObjectId player = world.get_viewer(viewer).avatar; world.contains(player)) {
      world.despawn(world.get(player, kSchema.player_score));
      world.despawn(player);
    }
  }

  void apply_input(TickContext& context, InputContext& input) override {
    move_player(map_, input);
    World& world = context.get_world();
    const ObjectId player = world.get_viewer(input.player).avatar;
    set_position(world, player, kSchema.player, get_position(world, player, kSchema.player));
    if (input.input.get(kSchema.fire) != 0 &&
        get_tick(world) >= world.get(player, kSchema.player_next_shot_tick)) {
      world.set(player, kSchema.player_next_shot_tick,
                get_tick(world) + info_.tick_rate / kShotsPerSecond);
      spawn_bullet(world, player);
    }
  }

  // The only command is a line of chat. Each player may send one per second, and spectators none.
  void handle_player_command(TickContext& context, PlayerIndex sender, ByteSpan text) override {
    World& world = context.get_world();
    const ObjectId player = world.get_viewer(sender).avatar;
    const auto is_control = [](std::byte byte) { return byte < std::byte{' '}; };
    if (!world.contains(player) || text.empty() || std::ranges::any_of(text, is_control) ||
        get_tick(world) < world.get(player, kSchema.player_next_chat_tick)) {
      return;
    }
    world.set(player, kSchema.player_next_chat_tick, get_tick(world) + info_.tick_rate);
    Bytes payload(1 + text.size(), static_cast<std::byte>(sender));
    std::ranges::copy(text, payload.begin() + 1);
    context.emit_event(kSchema.chat_event, payload, {});
    context.log(
        LogLevel::kInfo,
        fmt::format("chat of {}: {}",
                    world.get(world.get(player, kSchema.player_score), kSchema.score_name),
                    std::string_view(reinterpret_cast<const char*>(text.data()), text.size())));
  }

  void step(TickContext& context) override {
    World& world = context.get_world();
    for (const BulletHit& hit : physics_.step(world)) {
      handle_hit(context, hit);
    }
    world.for_each(kSchema.bullet.type, [&](ObjectId bullet) {
      if (get_tick(world) >= world.get(bullet, kSchema.bullet_expiry_tick)) {
        world.despawn(bullet);
      }
    });
    update_pings(context);
  }

  void handle_end_request(TickContext& context) override {
    context.finish(fmt::format("{} ended without a winner", info_.match_id));
  }

 private:
  void set_position(World& world, ObjectId id, const BodyFields& fields, Point position) const {
    world.set(id, fields.x, position.x);
    world.set(id, fields.y, position.y);
    world.set(id, fields.tile, map_.get_tile(position));
  }

  // Returns a point in one of `tiles`, at least a metre from its edges.
  Point draw_position(Random& random, const std::vector<int>& tiles) const {
    constexpr double kRange = kTileSize / 2 - 1;
    Point point = map_.get_centre(tiles[random.draw_bits() % tiles.size()]);
    point.x += static_cast<float>(random.draw_real(-kRange, kRange));
    point.y += static_cast<float>(random.draw_real(-kRange, kRange));
    return point;
  }

  void spawn_crate(TickContext& context) const {
    World& world = context.get_world();
    Random& random = context.get_random();
    const ObjectId crate = world.spawn(kSchema.crate.type);
    set_position(world, crate, kSchema.crate, draw_position(random, map_.get_floor_tiles()));
    set_velocity(world, crate, kSchema.crate,
                 static_cast<float>(random.draw_real(0, 2 * std::numbers::pi)), 3);
    world.set(crate, kSchema.crate_half_size, static_cast<float>(random.draw_real(0.2, 0.5)));
  }

  void spawn_bullet(World& world, ObjectId player) const {
    constexpr float kMuzzleDistance = kPlayerRadius + 4 * kBulletRadius;
    const float angle = world.get(player, kSchema.player_aim) * kRadiansPerAngleUnit;
    Point muzzle = get_position(world, player, kSchema.player);
    muzzle.x += std::cos(angle) * kMuzzleDistance;
    muzzle.y += std::sin(angle) * kMuzzleDistance;
    const ObjectId bullet = world.spawn(kSchema.bullet.type);
    if (!bullet.is_null()) {
      set_position(world, bullet, kSchema.bullet, muzzle);
      set_velocity(world, bullet, kSchema.bullet, angle, kBulletSpeed);
      world.set(bullet, kSchema.bullet_shooter, player);
      world.set(bullet, kSchema.bullet_expiry_tick, get_tick(world) + info_.tick_rate);
    }
  }

  void respawn_player(TickContext& context, ObjectId player) const {
    World& world = context.get_world();
    set_position(world, player, kSchema.player,
                 draw_position(context.get_random(), map_.get_spawn_tiles()));
    world.set(player, kSchema.player_health, kFullHealth);
    world.mark_teleported(player);
  }

  void handle_hit(TickContext& context, const BulletHit& hit) const {
    World& world = context.get_world();
    if (!world.contains(hit.bullet)) {
      return;  // It has hit another body in this tick.
    }
    const ObjectId shooter = world.get(hit.bullet, kSchema.bullet_shooter);
    world.despawn(hit.bullet);
    if (!world.contains(hit.target) || world.get_type(hit.target) != kSchema.player.type ||
        !world.contains(shooter) || hit.target == shooter) {
      return;
    }
    const std::int32_t health = world.get(hit.target, kSchema.player_health) - 1;
    world.set(hit.target, kSchema.player_health, health);
    if (health == 0) {
      score_kill(context, shooter, hit.target);
    }
  }

  void score_kill(TickContext& context, ObjectId shooter, ObjectId victim) const {
    World& world = context.get_world();
    context.emit(kSchema.kill_event, KillEvent{world.get_owner(shooter), world.get_owner(victim)});
    respawn_player(context, victim);
    const ObjectId score = world.get(shooter, kSchema.player_score);
    const std::int32_t kill_count = world.get(score, kSchema.score_kill_count) + 1;
    world.set(score, kSchema.score_kill_count, kill_count);
    if (kill_count == info_.parameters.get_int("kill_limit")) {
      context.finish(
          fmt::format("{} won {}", world.get(score, kSchema.score_name), info_.match_id));
    }
  }

  // Updates each player once a second, in different ticks.
  void update_pings(TickContext& context) const {
    World& world = context.get_world();
    world.for_each(kSchema.score, [&](ObjectId score) {
      const PlayerIndex player = world.get_owner(score);
      if ((get_tick(world) + player) % info_.tick_rate == 0) {
        if (const auto round_trip_time = context.get_round_trip_time(player)) {
          world.set(score, kSchema.score_ping_ms, static_cast<int>(round_trip_time->count()));
        }
      }
    });
  }

  MatchInfo info_;
  Map map_;
  Physics physics_;
};

// Runs on every replica before it joins the match, so slow work belongs here.
Result<MatchSetup> create_match(const MatchInfo& info) {
  const Result<Map> map = Map::load(info.parameters.get_string("map"));
  if (!map.is_ok()) {
    return map.get_status();
  }
  const std::size_t crate_count = info.parameters.get_int("crate_count");
  const std::size_t max_crate_count = map->get_floor_tiles().size() * kMaxCratesPerTile;
  if (crate_count > max_crate_count) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("crate_count ({}) must be at most {} on map {}", crate_count,
                              max_crate_count, info.parameters.get_string("map")));
  }
  return MatchSetup{.game = std::make_unique<ShooterGame>(info, *map),
                    .relevance = make_line_of_sight_rule(*map),
                    .capacities = {{kSchema.player.type, info.player_capacity},
                                   {kSchema.score, info.player_capacity},
                                   {kSchema.crate.type, crate_count}}};
}

}  // namespace

GameDefinition make_game_definition() {
  return {
      .name = "box2d_shooter",
      .build = "box2d_shooter-1",
      .schema = kSchema.schema,
      .parameters = {{.name = "map", .default_value = std::string("depot")},
                     {.name = "crate_count",
                      .default_value = 1900.0,
                      .min = 1,
                      .max = 5000,
                      .is_integer = true,
                      .sweep_value = 30.0},
                     {.name = "kill_limit", .default_value = 100.0, .min = 1, .is_integer = true}},
      .create_match = create_match};
}

}  // namespace shooter
