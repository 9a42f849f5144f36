#include "world/block_comparison.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "world/block_comparison.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

template <class Value>
HWY_INLINE std::uint64_t compare_blocks(const Value* left, const Value* right) {
  const hn::CappedTag<Value, 32> tag;
  std::uint64_t bits = 0;
  for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
    bits |= to_bits(tag, hn::LoadU(tag, left + lane) != hn::LoadU(tag, right + lane)) << lane;
  }
  return bits;
}

std::uint64_t compare_generations(const std::uint16_t* left, const std::uint16_t* right) {
  return compare_blocks(left, right);
}

std::uint64_t compare_words(const std::int32_t* left, const std::int32_t* right) {
  return compare_blocks(left, right);
}

std::uint64_t test_flags(const std::int32_t* values, std::int32_t flags) {
  const IntTag tag;
  std::uint64_t bits = 0;
  for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
    bits |= to_bits(tag, (hn::LoadU(tag, values + lane) & hn::Set(tag, flags)) != hn::Zero(tag))
            << lane;
  }
  return bits;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(compare_generations);
HWY_EXPORT(compare_words);
HWY_EXPORT(test_flags);

std::uint64_t find_differences(const std::uint16_t* left, const std::uint16_t* right) {
  return HWY_DYNAMIC_DISPATCH(compare_generations)(left, right);
}

std::uint64_t find_differences(const std::int32_t* left, const std::int32_t* right) {
  return HWY_DYNAMIC_DISPATCH(compare_words)(left, right);
}

std::uint64_t find_flagged(const std::int32_t* values, std::int32_t flags) {
  return HWY_DYNAMIC_DISPATCH(test_flags)(values, flags);
}

}  // namespace tickwire
#endif
