#include "snapshot/format/floor.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/format/floor.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void select_low_slots(const std::int32_t* positions, const std::int32_t* residuals,
                      Word height_mask, std::int32_t floor, MaskSpan slots) {
  const IntTag tag;
  for (std::size_t block = 0; block < slots.size(); ++block) {
    std::uint64_t high_bits = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      const std::size_t slot = block * 64 + lane;
      const UnsignedVector predictions =
          load_words(positions + slot) -
          (residuals != nullptr ? load_words(residuals + slot) : broadcast(0));
      const IntVector heights = hn::BitCast(tag, predictions ^ broadcast(height_mask));
      high_bits |= to_bits(tag, heights > hn::Set(tag, floor)) << lane;
    }
    slots[block] = ~high_bits;
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(select_low_slots);

bool can_have_floor(const TypePlan& type, const RecordFormats& formats) {
  return type.falling_motion &&
         !contains_column(formats.get_direct_columns(type),
                          type.columns[type.falling_motion->position_column]);
}

void select_landed_objects(const CodecPlan& plan, const RecordFormats& formats,
                           std::span<const Floor> floors, const World& world,
                           const std::int32_t* residuals, MaskSpan landed) {
  std::ranges::fill(landed, 0);
  for (std::size_t index = 0; index < floors.size(); ++index) {
    const TypePlan& type = plan.types[index];
    if (floors[index] && can_have_floor(type, formats)) {
      const std::size_t first_word = type.columns[type.falling_motion->position_column].first_word;
      HWY_DYNAMIC_DISPATCH(select_low_slots)
      (world.get_words().data() + first_word,
       residuals != nullptr ? residuals + first_word : nullptr,
       get_height_mask(*type.falling_motion), *floors[index], get_blocks(landed, type.range));
    }
  }
}

}  // namespace tickwire
#endif
