// A player's own movement. It runs on the server, and on the client as prediction, so it collides
// only with the map and does not use Box2D.
#pragma once

#include <tickwire/input.h>

#include "map.h"
#include "schema.h"

namespace shooter {

inline Point get_position(const World& world, ObjectId id, const BodyFields& fields) {
  return {world.get(id, fields.x), world.get(id, fields.y)};
}

inline bool is_player_in_wall(const Map& map, Point centre) {
  for (const float offset_x : {-kPlayerRadius, kPlayerRadius}) {
    for (const float offset_y : {-kPlayerRadius, kPlayerRadius}) {
      if (map.is_wall(map.get_tile({centre.x + offset_x, centre.y + offset_y}))) {
        return true;
      }
    }
  }
  return false;
}

inline void move_player(const Map& map, InputContext& context) {
  constexpr float kSpeed = 7;
  World& world = context.world;
  const ObjectId player = world.get_viewer(context.player).avatar;
  const auto move = [&](FloatField position, FloatField velocity, InputField control) {
    const float start = world.get(player, position);
    world.set(player, velocity, context.input.get(control) / 100.0F * kSpeed);
    world.set(player, position, start + world.get(player, velocity) / context.tick_rate);
    if (is_player_in_wall(map, get_position(world, player, kSchema.player))) {
      world.set(player, position, start);
      world.set(player, velocity, 0);
    }
  };
  move(kSchema.player.x, kSchema.player.velocity_x, kSchema.move_x);
  move(kSchema.player.y, kSchema.player.velocity_y, kSchema.move_y);
  world.set(player, kSchema.player_aim, context.input.get(kSchema.aim));
}

}  // namespace shooter
