#include "arena/physics.h"

namespace arena {
namespace {

constexpr float kDragFactor = 0.998F;

// Calls `visit(position, velocity, acceleration)` with the columns of each axis.
template <class Visitor>
void for_each_axis(World& world, const BodyType& type, Visitor visit) {
  const BodyColumns columns(world, type);
  visit(columns.x, columns.velocity_x, 0);
  visit(columns.y, columns.velocity_y, 0);
  visit(columns.z, columns.velocity_z, type.gravity);
}

// Adds `change` to `whole + fraction` and leaves `fraction` in (-1, 1).
void add_with_fraction(std::int32_t& whole, float& fraction, float change) {
  fraction += change;
  const auto carry = static_cast<std::int32_t>(fraction);
  whole += carry;
  fraction -= static_cast<float>(carry);
}

}  // namespace

BodyColumns::BodyColumns(World& world, const BodyType& type)
    : x(world.get_column(type.position.x)),
      y(world.get_column(type.position.y)),
      z(world.get_column(type.height)),
      velocity_x(world.get_column(type.velocity.x)),
      velocity_y(world.get_column(type.velocity.y)),
      velocity_z(world.get_column(type.vertical_velocity)) {}

// Both functions also move free slots, which keeps the loops free of branches. The server resets
// those slots at the end of the tick.
void integrate_exactly(World& world, const BodyType& type) {
  for_each_axis(world, type, [](auto position, auto velocity, std::int32_t acceleration) {
    for (std::size_t slot = 0; slot < position.size(); ++slot) {
      velocity[slot] += acceleration;
      position[slot] += velocity[slot];
    }
  });
}

void integrate_with_drag(World& world, const BodyType& type, std::span<float> fractions) {
  const auto get_fractions = [&](std::span<std::int32_t> column) {
    return fractions.subspan(static_cast<std::size_t>(column.data() - world.get_words().data()));
  };
  for_each_axis(world, type, [&](auto position, auto velocity, std::int32_t acceleration) {
    const std::span<float> position_fractions = get_fractions(position);
    const std::span<float> velocity_fractions = get_fractions(velocity);
    for (std::size_t slot = 0; slot < position.size(); ++slot) {
      const float before = static_cast<float>(velocity[slot]) + velocity_fractions[slot];
      const float after = before * kDragFactor + static_cast<float>(acceleration);
      add_with_fraction(velocity[slot], velocity_fractions[slot], after - before);
      add_with_fraction(position[slot], position_fractions[slot], after);
    }
  });
}

}  // namespace arena
