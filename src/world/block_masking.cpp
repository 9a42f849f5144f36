#include "world/block_masking.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "world/block_masking.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

void mask_columns(ConstMaskSpan alive, std::span<std::int32_t> columns) {
  const UnsignedTag tag;
  const std::size_t stride = 64 * alive.size();
  for (std::size_t block = 0; block < alive.size(); ++block) {
    const std::uint64_t bits = alive[block];
    for (std::size_t first = 64 * block; ~bits != 0 && first < columns.size(); first += stride) {
      for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
        std::int32_t* const values = &columns[first + lane];
        store_words(hn::IfThenElseZero(to_lane_mask(tag, bits >> lane), load_words(values)),
                    values);
      }
    }
  }
}

bool test_generations(ConstMaskSpan alive, const std::uint16_t* generations) {
  const hn::CappedTag<std::uint16_t, 32> tag;
  std::uint64_t null_bits = 0;
  for (const std::uint64_t bits : alive) {
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag), generations += hn::Lanes(tag)) {
      null_bits |= to_bits(tag, hn::LoadU(tag, generations) == hn::Zero(tag)) << lane & bits;
    }
  }
  return null_bits != 0;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(mask_columns);
HWY_EXPORT(test_generations);

void clear_free_slots(ConstMaskSpan alive, std::span<std::int32_t> columns) {
  HWY_DYNAMIC_DISPATCH(mask_columns)(alive, columns);
}

bool has_null_generation(ConstMaskSpan alive, std::span<const std::uint16_t> generations) {
  return HWY_DYNAMIC_DISPATCH(test_generations)(alive, generations.data());
}

}  // namespace tickwire
#endif
