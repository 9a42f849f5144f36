#include "snapshot/decoder/view_prediction.h"

#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/decoder/view_prediction.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// The compiler vectorizes these loops. A free slot has generation 0.
void advance_motion(const TypePlan& type, Motion motion, Word age,
                    const std::uint16_t* HWY_RESTRICT generations,
                    std::int32_t* HWY_RESTRICT positions, std::int32_t* HWY_RESTRICT velocities) {
  const Word position_mask = type.columns[motion.position_column].value_mask;
  const Word velocity_mask = type.columns[motion.velocity_column].value_mask;
  const std::size_t stride = type.range.stride;
  const auto advance_positions = [&](auto compute_travel) HWY_ATTR {
    for (std::size_t slot = 0; slot < stride; ++slot) {
      const Word position =
          static_cast<Word>(positions[slot]) + compute_travel(static_cast<Word>(velocities[slot]));
      positions[slot] =
          generations[slot] != 0 ? static_cast<std::int32_t>(position & position_mask) : 0;
    }
  };
  if (motion.shift == 0) {
    // Without rounding the travel is affine in the velocity, and needs no 64-bit product.
    const Word offset = motion.compute_travel(0, age);
    const Word slope = motion.compute_travel(1, age) - offset;
    if (offset != 0) {
      advance_positions([=](Word velocity) { return velocity * slope + offset; });
    }
    // Without an offset, the zeros of a free slot stay zero by themselves.
    for (std::size_t slot = 0; offset == 0 && slot < stride; ++slot) {
      positions[slot] = static_cast<std::int32_t>(
          (static_cast<Word>(positions[slot]) + static_cast<Word>(velocities[slot]) * slope) &
          position_mask);
    }
  } else {
    advance_positions([=](Word velocity) { return motion.compute_travel(velocity, age); });
  }
  const Word velocity_change = motion.acceleration * age;
  for (std::size_t slot = 0; velocity_change != 0 && slot < stride; ++slot) {
    const Word velocity = static_cast<Word>(velocities[slot]) + velocity_change;
    velocities[slot] =
        generations[slot] != 0 ? static_cast<std::int32_t>(velocity & velocity_mask) : 0;
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(advance_motion);

void advance_objects(const TypePlan& type, Word age, World& view) {
  for (const Motion& motion : type.motions) {
    HWY_DYNAMIC_DISPATCH(advance_motion)
    (type, motion, age, WorldAccess::get_generations(view).data() + type.range.first_index,
     view.get_column({type.id, motion.position_column}).data(),
     view.get_column({type.id, motion.velocity_column}).data());
  }
}

}  // namespace tickwire
#endif
