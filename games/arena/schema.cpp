#include "arena/schema.h"

#include <string>
#include <utility>

namespace arena {
namespace {

using tickwire::FieldOptions;
using tickwire::Schema;
using tickwire::TypeOptions;
using tickwire::Visibility;

constexpr FieldOptions kServerOnly{.visibility = Visibility::kServer};

Vector2Field add_vector(Schema& schema, TypeId type, const std::string& prefix,
                        FieldOptions options = {}) {
  return {schema.add_int(type, prefix + "x", options), schema.add_int(type, prefix + "y", options)};
}

BodyType add_body_type(Schema& schema, std::string name, TypeOptions type_options,
                       std::int32_t gravity, FieldOptions options = {}) {
  BodyType body{.type = schema.add_type(std::move(name), type_options), .gravity = gravity};
  body.position = add_vector(schema, body.type, "", options);
  body.height = schema.add_int(body.type, "z", options);
  body.velocity = add_vector(schema, body.type, "velocity_", options);
  body.vertical_velocity = schema.add_int(body.type, "velocity_z", options);
  schema.set_position({body.position.x, body.position.y, body.height});
  schema.add_motion(body.position.x, body.velocity.x);
  schema.add_motion(body.position.y, body.velocity.y);
  schema.add_motion(body.height, body.vertical_velocity, {.acceleration = gravity});
  return body;
}

PlayerType add_player_type(Schema& schema) {
  // The motion model gets no gravity, because a player is on the floor most of the time.
  PlayerType player{add_body_type(schema, "player",
                                  {.has_owner = true, .can_teleport = true, .rewindable = true}, 0,
                                  {.predicted = true})};
  const TypeId type = player.type;
  player.yaw = schema.add_int(type, "yaw", {.predicted = true, .wrap_bits = 16});
  player.pitch = schema.add_int(type, "pitch", {.predicted = true});
  player.health = schema.add_int(type, "health");
  player.armor = schema.add_int(type, "armor", {.visibility = Visibility::kOwner});
  player.cooldown_ticks =
      schema.add_int(type, "cooldown_ticks", {.visibility = Visibility::kOwner, .predicted = true});
  player.timer_tick = schema.add_int(type, "timer_tick", kServerOnly);
  player.score_row = schema.add_reference(type, "score_row");
  return player;
}

ProjectileType add_projectile_type(Schema& schema, std::string name, std::int32_t gravity) {
  ProjectileType projectile{
      add_body_type(schema, std::move(name),
                    {.predicted_spawn = true, .omitted_from_prediction = true}, gravity)};
  projectile.expiry_tick = schema.add_int(projectile.type, "expiry_tick", kServerOnly);
  return projectile;
}

DroneType add_drone_type(Schema& schema) {
  DroneType drone{add_body_type(schema, "drone", {.omitted_from_prediction = true}, 0)};
  drone.goal = add_vector(schema, drone.type, "goal_", kServerOnly);
  return drone;
}

PickupType add_pickup_type(Schema& schema) {
  PickupType pickup{.type = schema.add_type("pickup")};
  pickup.position = add_vector(schema, pickup.type, "");
  pickup.kind = schema.add_int(pickup.type, "kind");
  schema.set_position({pickup.position.x, pickup.position.y});
  return pickup;
}

ScoreRowType add_score_row_type(Schema& schema) {
  const TypeId type = schema.add_type(
      "score_row", {.always_relevant = true, .has_owner = true, .omitted_from_prediction = true});
  return {.type = type,
          .name = schema.add_bytes(type, "name", kMaxNameBytes),
          .points = schema.add_int(type, "points"),
          .kills = schema.add_int(type, "kills"),
          .deaths = schema.add_int(type, "deaths"),
          .is_connected = schema.add_int(type, "is_connected")};
}

MatchStateType add_match_state_type(Schema& schema) {
  const TypeId type = schema.add_type("match_state", {.capacity = 1, .always_relevant = true});
  const MatchStateType state{
      .type = type,
      .center = add_vector(schema, type, "center_"),
      .hotspot_radius = schema.add_int(type, "hotspot_radius"),
      .end_tick = schema.add_int(type, "end_tick"),
      .event_credit = schema.add_float(type, "event_credit", 0, kServerOnly)};
  schema.set_position({state.center.x, state.center.y});
  return state;
}

InputFields add_input_fields(Schema& schema) {
  return {.move_direction = schema.add_input("move_direction", kNoDirection, 255),
          .yaw = schema.add_input("yaw", 0, kFullTurn - 1),
          .pitch = schema.add_input("pitch", -kFullTurn / 4, kFullTurn / 4),
          .jump = schema.add_input("jump", 0, 1),
          .weapon = schema.add_input("weapon", 0, static_cast<int>(Weapon::kRailgun))};
}

ArenaSchema build_schema() {
  using enum tickwire::EventFieldKind;
  const auto schema = std::make_shared<Schema>();
  return {.schema = schema,
          .player = add_player_type(*schema),
          .rocket = add_projectile_type(*schema, "rocket", 0),
          .grenade = add_projectile_type(*schema, "grenade", kGravity),
          .ball = add_body_type(*schema, "ball", {.omitted_from_prediction = true}, kGravity),
          .drone = add_drone_type(*schema),
          .pickup = add_pickup_type(*schema),
          .score_row = add_score_row_type(*schema),
          .match_state = add_match_state_type(*schema),
          .input = add_input_fields(*schema),
          .event = {.kill = schema->add_event("kill", {{"killer", kUint16},
                                                       {"victim", kUint16},
                                                       {"weapon", kInt32},
                                                       {"x", kInt32},
                                                       {"y", kInt32}}),
                    .pickup = schema->add_event("pickup", {{"player", kUint16},
                                                           {"kind", kUint16},
                                                           {"total_points", kInt32},
                                                           {"x", kInt32},
                                                           {"y", kInt32}}),
                    .announcement = schema->add_event("announcement", {{"text", kText}})}};
}

}  // namespace

const ArenaSchema& get_schema() {
  static const ArenaSchema schema = build_schema();
  return schema;
}

ObjectId find_player_avatar(const World& world, PlayerIndex player) {
  if (player == tickwire::kNoPlayer) {
    return {};
  }
  const ObjectId avatar = world.get_viewer(player).avatar;
  const bool is_player =
      world.contains(avatar) && world.get_type(avatar) == get_schema().player.type;
  return is_player ? avatar : ObjectId{};
}

}  // namespace arena
