// The replicated state, inputs and events of the shooter. The server and the client share it.
#pragma once

#include <tickwire/event.h>
#include <tickwire/schema.h>

#include <cmath>
#include <memory>
#include <numbers>

namespace shooter {

using namespace tickwire;

// In metres. It is below Box2D's collision tolerance of 5 mm, so a body that is rebuilt from its
// rounded position does not visibly move.
inline constexpr float kPrecision = 0.004F;
inline constexpr int kAngleBits = 12;
inline constexpr float kRadiansPerAngleUnit = 2 * std::numbers::pi_v<float> / (1 << kAngleBits);

// Returns a value in [0, 2^kAngleBits).
inline std::int32_t to_angle_units(float radians) {
  return static_cast<std::int32_t>(std::lround(radians / kRadiansPerAngleUnit) &
                                   ((1 << kAngleBits) - 1));
}

inline constexpr float kPlayerRadius = 0.5F;
inline constexpr float kBulletRadius = 0.1F;

// The fields of every type that has a Box2D body.
struct BodyFields {
  TypeId type;
  FloatField x;
  FloatField y;
  FloatField velocity_x;  // Per second.
  FloatField velocity_y;
  IntField tile;  // Map::get_tile of the position, for the relevance rule.

  BodyFields(Schema& schema, const std::string& name, TypeOptions type_options,
             FieldOptions field_options = {})
      : type(schema.add_type(name, type_options)),
        x(schema.add_float(type, "x", kPrecision, field_options)),
        y(schema.add_float(type, "y", kPrecision, field_options)),
        velocity_x(schema.add_float(type, "velocity_x", kPrecision, field_options)),
        velocity_y(schema.add_float(type, "velocity_y", kPrecision, field_options)),
        tile(schema.add_int(type, "tile", {.visibility = Visibility::kServer})) {
    schema.set_position({x, y});
    schema.add_motion(x, velocity_x, {.denominator = 60});
    schema.add_motion(y, velocity_y, {.denominator = 60});
  }
};

struct ShooterSchema {
  static constexpr FieldOptions kServerOnly{.visibility = Visibility::kServer};

  std::shared_ptr<Schema> schema = std::make_shared<Schema>();

  BodyFields player{*schema,
                    "player",
                    {.capacity = kMaxPlayerCount, .has_owner = true, .can_teleport = true},
                    {.predicted = true}};
  IntField player_aim =
      schema->add_int(player.type, "aim", {.predicted = true, .wrap_bits = kAngleBits});
  IntField player_health = schema->add_int(player.type, "health");
  IntField player_next_shot_tick = schema->add_int(player.type, "next_shot_tick", kServerOnly);
  IntField player_next_chat_tick = schema->add_int(player.type, "next_chat_tick", kServerOnly);
  ReferenceField player_score = schema->add_reference(player.type, "score");

  BodyFields crate{*schema, "crate", {.omitted_from_prediction = true}};
  IntField crate_angle = schema->add_int(crate.type, "angle", {.wrap_bits = kAngleBits});
  IntField crate_spin = schema->add_int(crate.type, "spin");  // Angle units per second.
  FloatField crate_half_size = schema->add_float(crate.type, "half_size", 0.05F);

  BodyFields bullet{*schema, "bullet", {.capacity = 256, .omitted_from_prediction = true}};
  ReferenceField bullet_shooter = schema->add_reference(bullet.type, "shooter", kServerOnly);
  IntField bullet_expiry_tick = schema->add_int(bullet.type, "expiry_tick", kServerOnly);

  // The scoreboard is a type of its own, because a player behind a wall is in no view.
  TypeId score = schema->add_type(
      "score", {.capacity = kMaxPlayerCount, .always_relevant = true, .has_owner = true});
  BytesField score_name = schema->add_bytes(score, "name", 15);
  IntField score_kill_count = schema->add_int(score, "kill_count");
  IntField score_ping_ms = schema->add_int(score, "ping_ms");

  InputField move_x = schema->add_input("move_x", -100, 100);
  InputField move_y = schema->add_input("move_y", -100, 100);
  InputField aim = schema->add_input("aim", 0, (1 << kAngleBits) - 1);
  InputField fire = schema->add_input("fire", 0, 1);

  EventType kill_event = schema->add_event("kill");
  // One byte with the sender's PlayerIndex, and then the text of its command.
  EventType chat_event = schema->add_event("chat");

  ShooterSchema() { schema->add_motion(crate_angle, crate_spin, {.denominator = 60}); }
};

inline const ShooterSchema kSchema;

struct KillEvent {
  PlayerIndex shooter;
  PlayerIndex victim;
};

}  // namespace shooter
