#include "match/block_prediction.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "match/block_prediction.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/motion-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void predict_values(const ColumnPlan& column, const std::int32_t* words, std::size_t first_slot,
                    const std::int32_t* values, std::int32_t* output) {
  const Motion motion = column.motion;
  const UnsignedVector acceleration = broadcast(motion.acceleration);
  const UnsignedVector value_mask = broadcast(column.value_mask);
  const std::int32_t* const velocities = words + column.trajectory.first_velocity_word + first_slot;
  const bool is_velocity = column.role == ColumnRole::kVelocity;
  for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(UnsignedTag())) {
    const UnsignedVector change =
        is_velocity
            ? acceleration
            : compute_travels(motion, load_words(velocities + lane) - acceleration, broadcast(1));
    store_words((load_words(values + lane) + change) & value_mask, output + lane);
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(predict_values);

void predict_block(const ColumnPlan& column, const std::int32_t* words, std::size_t first_slot,
                   const std::int32_t* values, std::int32_t* output) {
  HWY_DYNAMIC_DISPATCH(predict_values)(column, words, first_slot, values, output);
}

}  // namespace tickwire
#endif
