#pragma once

#include "arena/schema.h"
#include "arena/settings.h"
#include "tickwire/game.h"

namespace arena {

// What the server's rules work on during one call into the Game.
struct TickState {
  tickwire::TickContext& context;
  const Settings& settings;
  int tick_rate;
  World& world = context.get_world();
  tickwire::Random& random = context.get_random();
  const ArenaSchema& schema = get_schema();

  // Ticks are stored in 32-bit fields, which last for 194 days at the highest tick rate.
  [[nodiscard]] std::int32_t get_tick() const {
    return static_cast<std::int32_t>(world.get_tick());
  }
  [[nodiscard]] std::int32_t to_ticks(double seconds) const {
    return static_cast<std::int32_t>(seconds * tick_rate);
  }
  void add_to_field(ObjectId id, IntField field, std::int32_t amount) const {
    world.set(id, field, world.get(id, field) + amount);
  }
  // Requires at least one object of `type`.
  [[nodiscard]] ObjectId draw_object(TypeId type) const {
    const tickwire::TypeRange& range = world.get_range(type);
    while (true) {
      const std::size_t index =
          range.first_index + random.draw_int(0, static_cast<std::int32_t>(range.capacity) - 1);
      if (world.get_alive_mask().test(index)) {
        return world.get_id(index);
      }
    }
  }
};

}  // namespace arena
