// Advances whole types of bodies by one tick, a column at a time.
#pragma once

#include <span>
#include <vector>

#include "arena/schema.h"

namespace arena {

// The columns of a body type, by slot, for loops over many objects.
struct BodyColumns {
  BodyColumns(World& world, const BodyType& type);

  [[nodiscard]] Vector2 get_position(std::size_t slot) const { return {x[slot], y[slot]}; }
  [[nodiscard]] Vector2 get_velocity(std::size_t slot) const {
    return {velocity_x[slot], velocity_y[slot]};
  }
  void set_velocity(std::size_t slot, Vector2 horizontal, std::int32_t vertical) const {
    velocity_x[slot] = horizontal.x;
    velocity_y[slot] = horizontal.y;
    velocity_z[slot] = vertical;
  }

  std::span<std::int32_t> x, y, z, velocity_x, velocity_y, velocity_z;
};

// Integer motion, exactly as the schema declares it: these bodies cost no bytes between changes.
void integrate_exactly(World& world, const BodyType& type);

// Motion in floats with drag, which the schema's motion model predicts badly. The world holds the
// integer parts; `fractions` holds the rest, one entry per word of the world.
void integrate_with_drag(World& world, const BodyType& type, std::span<float> fractions);

}  // namespace arena
