// What the arena replicates. The server, the bot and the viewer share this declaration.
#pragma once

#include <array>
#include <memory>

#include "arena/geometry.h"
#include "tickwire/world.h"

namespace arena {

using tickwire::IntField;
using tickwire::ObjectId;
using tickwire::PlayerIndex;
using tickwire::TypeId;
using tickwire::World;

enum class Weapon : std::uint8_t { kNone, kRocket, kGrenade, kRailgun };
enum class PickupKind : std::uint8_t { kHealth, kArmor, kBonus };

inline constexpr std::int32_t kMaxHealth = 100;
inline constexpr std::int32_t kMaxArmor = 100;
inline constexpr std::size_t kMaxNameBytes = 15;
// The value of the `move_direction` input for standing still. 0 to 255 are in 1/256 turn.
inline constexpr std::int32_t kNoDirection = -1;

// Two fields that are read and written together.
struct Vector2Field {
  IntField x;
  IntField y;

  [[nodiscard]] Vector2 get(const World& world, ObjectId id) const {
    return {world.get(id, x), world.get(id, y)};
  }
  void set(World& world, ObjectId id, Vector2 value) const {
    world.set(id, x, value.x);
    world.set(id, y, value.y);
  }
};

// A type that moves in three dimensions.
struct BodyType {
  TypeId type;
  Vector2Field position;
  IntField height;
  Vector2Field velocity;
  IntField vertical_velocity;
  std::int32_t gravity = 0;
};

struct PlayerType : BodyType {
  IntField yaw;
  IntField pitch;
  IntField health;          // 0 while the player waits to respawn.
  IntField armor;           // Owner only.
  IntField cooldown_ticks;  // Owner only: inputs until the next shot.
  IntField timer_tick;      // Server only: the respawn, and then the end of spawn protection.
  tickwire::ReferenceField score_row;
};

struct ProjectileType : BodyType {
  IntField expiry_tick;  // Server only.
};

struct DroneType : BodyType {
  Vector2Field goal;  // Server only.
};

struct PickupType {
  TypeId type;
  Vector2Field position;
  IntField kind;
};

// One row of the scoreboard. Its owner is the player.
struct ScoreRowType {
  TypeId type;
  tickwire::BytesField name;
  IntField points;
  IntField kills;
  IntField deaths;
  IntField is_connected;
};

// One object per match. It is also the avatar of spectators, who thus see the hotspot.
struct MatchStateType {
  TypeId type;
  Vector2Field center;
  IntField hotspot_radius;
  IntField end_tick;
  tickwire::FloatField event_credit;  // Server only; see EventBudget.

  [[nodiscard]] ObjectId get_object(const World& world) const {
    return world.get_id(world.get_range(type).first_index);
  }
  [[nodiscard]] std::int32_t get_arena_size(const World& world) const {
    return 2 * world.get(get_object(world), center.x);
  }
};

struct InputFields {
  tickwire::InputField move_direction;
  tickwire::InputField yaw;
  tickwire::InputField pitch;
  tickwire::InputField jump;
  tickwire::InputField weapon;  // The Weapon to fire.
};

struct KillEvent {
  PlayerIndex killer = 0;
  PlayerIndex victim = 0;
  std::int32_t weapon = 0;
  Vector2 position;
};

struct PickupEvent {
  PlayerIndex player = 0;
  std::uint16_t kind = 0;
  std::int32_t total_points = 0;
  Vector2 position;
};

struct EventTypes {
  tickwire::EventType kill;
  tickwire::EventType pickup;
  tickwire::EventType announcement;  // The payload is the text of a `say` backend command.
};

struct ArenaSchema {
  std::shared_ptr<const tickwire::Schema> schema;
  PlayerType player;
  ProjectileType rocket;
  ProjectileType grenade;
  BodyType ball;
  DroneType drone;
  PickupType pickup;
  ScoreRowType score_row;
  MatchStateType match_state;
  InputFields input;
  EventTypes event;
};

[[nodiscard]] const ArenaSchema& get_schema();

// Returns null for a spectator, and for a player who is not in `world`.
[[nodiscard]] ObjectId find_player_avatar(const World& world, PlayerIndex player);

}  // namespace arena
