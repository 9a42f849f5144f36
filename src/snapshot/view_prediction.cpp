#include "snapshot/view_prediction.h"

#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/view_prediction.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// The compiler vectorizes this loop. A free slot has generation 0.
void advance_motion(const TypePlan& type, Motion motion, Word age,
                    const std::uint16_t* HWY_RESTRICT generations,
                    std::int32_t* HWY_RESTRICT positions, std::int32_t* HWY_RESTRICT velocities) {
  const Word position_mask = type.columns[motion.position_column].value_mask;
  const Word velocity_mask = type.columns[motion.velocity_column].value_mask;
  const std::size_t stride = type.range.stride;
  for (std::size_t slot = 0; slot < stride; ++slot) {
    const Word alive_mask = generations[slot] != 0 ? ~Word{0} : 0;
    const auto velocity = static_cast<Word>(velocities[slot]);
    const Word position = static_cast<Word>(positions[slot]) + motion.compute_travel(velocity, age);
    positions[slot] = static_cast<std::int32_t>(position & position_mask & alive_mask);
    velocities[slot] = static_cast<std::int32_t>((velocity + motion.acceleration * age) &
                                                 velocity_mask & alive_mask);
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(advance_motion);

void advance_view(const CodecPlan& plan, Word age, World& view) {
  for (const TypePlan& type : plan.types) {
    for (const Motion& motion : type.motions) {
      HWY_DYNAMIC_DISPATCH(advance_motion)
      (type, motion, age, WorldAccess::get_generations(view).data() + type.range.first_index,
       view.get_column({type.id, motion.position_column}).data(),
       view.get_column({type.id, motion.velocity_column}).data());
    }
  }
}

}  // namespace tickwire
#endif
