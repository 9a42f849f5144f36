// A payload that lists, per object, the residuals of its columns against the motion model.
#pragma once

#include <algorithm>

#include "common/bit_stream.h"
#include "world/bit_set.h"
#include "world/world_access.h"

namespace tickwire {

// Advances every object of `view` to `tick` by the schema's motion model.
inline void advance_view(World& view, Tick tick) {
  const auto age = static_cast<std::int64_t>(tick - view.get_tick());
  for (const TypeInfo& type : view.get_schema().get_types()) {
    for (const MotionInfo& motion : type.motions) {
      const std::span positions = view.get_column(motion.position);
      const std::span velocities = view.get_column(motion.velocity);
      const MotionOptions& options = motion.options;
      view.for_each(motion.position.type, [&](ObjectId id) {
        const std::size_t slot = view.get_slot(id);
        const auto distance = static_cast<std::int32_t>(velocities[slot] * age +
                                                        options.acceleration * age * (age + 1) / 2);
        positions[slot] = static_cast<std::int32_t>(
            positions[slot] + std::int64_t{distance} * options.numerator / options.denominator);
        velocities[slot] = static_cast<std::int32_t>(velocities[slot] + options.acceleration * age);
      });
    }
  }
  WorldAccess::set_tick(view, tick);
}

inline void clear_view(World& view, Tick tick) {
  std::ranges::fill(WorldAccess::get_alive_mask(view).get_words(), 0);
  std::ranges::fill(WorldAccess::get_generations(view), 0);
  std::ranges::fill(WorldAccess::get_words(view), 0);
  WorldAccess::set_tick(view, tick);
}

inline Column make_column(TypeId type, std::size_t index) {
  return {type, static_cast<std::uint8_t>(index)};
}

}  // namespace tickwire
