// Helpers for code that Highway compiles once per instruction set. Include it after
// <hwy/foreach_target.h>. Every target must compute identical results: replicas may differ in CPU.
#if defined(TICKWIRE_WORLD_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_WORLD_SIMD_INL_H
#undef TICKWIRE_WORLD_SIMD_INL_H
#else
#define TICKWIRE_WORLD_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstdint>
#include <cstring>

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// At most 16 lanes, so that a block of 64 objects is a whole number of vectors.
using IntTag = hn::CappedTag<std::int32_t, 16>;
using UnsignedTag = hn::RebindToUnsigned<IntTag>;
using FloatTag = hn::RebindToFloat<IntTag>;
using IntVector = hn::Vec<IntTag>;
using UnsignedVector = hn::Vec<UnsignedTag>;
using LaneMask = hn::Mask<UnsignedTag>;

// Requires operands below 2^31, because not every target compares unsigned lanes natively.
HWY_INLINE LaneMask is_greater(UnsignedVector left, UnsignedVector right) {
  return hn::RebindMask(UnsignedTag(), hn::BitCast(IntTag(), left) > hn::BitCast(IntTag(), right));
}

HWY_INLINE bool is_any(LaneMask mask) { return !hn::AllFalse(UnsignedTag(), mask); }

// Selects lane `n` if bit `n` of `bits` is set.
template <class Tag>
HWY_INLINE hn::Mask<Tag> to_lane_mask(Tag tag, std::uint64_t bits) {
  return hn::LoadMaskBits(tag, reinterpret_cast<const std::uint8_t*>(&bits));
}

template <class Tag>
HWY_INLINE std::uint64_t to_bits(Tag tag, hn::Mask<Tag> mask) {
  std::uint64_t bits = 0;
  hn::StoreMaskBits(tag, mask, reinterpret_cast<std::uint8_t*>(&bits));
  return bits;
}

// Selects the lanes of the vector at bit `lane` of `words`.
template <class Tag>
HWY_INLINE hn::Mask<Tag> load_lane_mask(Tag tag, const std::uint64_t* words, std::size_t lane) {
  if constexpr (hn::MaxLanes(Tag()) >= 8 && !HWY_HAVE_SCALABLE) {
    return hn::LoadMaskBits(tag, reinterpret_cast<const std::uint8_t*>(words) + lane / 8);
  } else {
    return to_lane_mask(tag, words[lane / 64] >> (lane % 64));
  }
}

// Arithmetic on stored values wraps, so it is done on unsigned lanes.
HWY_INLINE UnsignedVector load_words(const std::int32_t* words) {
  return hn::BitCast(UnsignedTag(), hn::LoadU(IntTag(), words));
}

// Loads signed integers of up to 32 bits.
template <class Narrow>
HWY_INLINE UnsignedVector load_narrow_words(const Narrow* values) {
  if constexpr (sizeof(Narrow) == sizeof(std::int32_t)) {
    return load_words(values);
  } else {
    return hn::BitCast(UnsignedTag(),
                       hn::PromoteTo(IntTag(), hn::LoadU(hn::Rebind<Narrow, IntTag>(), values)));
  }
}

HWY_INLINE void store_words(UnsignedVector vector, std::int32_t* words) {
  hn::StoreU(hn::BitCast(IntTag(), vector), IntTag(), words);
}

HWY_INLINE UnsignedVector broadcast(std::uint32_t value) { return hn::Set(UnsignedTag(), value); }

HWY_INLINE UnsignedVector shift_right_signed(UnsignedVector vector, UnsignedVector bit_counts) {
  return hn::BitCast(UnsignedTag(),
                     hn::BitCast(IntTag(), vector) >> hn::BitCast(IntTag(), bit_counts));
}

HWY_INLINE std::uint32_t sum_lanes(UnsignedVector vector) {
  return hn::GetLane(hn::SumOfLanes(UnsignedTag(), vector));
}

// Replaces the top `unused_bits` bits with copies of the bit below them.
HWY_INLINE UnsignedVector extend_lane_signs(UnsignedVector vector, int unused_bits) {
  const UnsignedVector bit_counts = broadcast(static_cast<std::uint32_t>(unused_bits));
  return shift_right_signed(vector << bit_counts, bit_counts);
}

// Moves the lanes whose bit is set to the front. The other lanes of the result are unspecified.
HWY_INLINE UnsignedVector compress_lanes(UnsignedVector vector, std::uint64_t bits) {
  const UnsignedTag tag;
#if HWY_MAX_BYTES == 32 && HWY_ARCH_X86
  // With Highway 1.0.3 and GCC 12, each AVX2 Compress copies its look-up table to the stack.
  static constexpr auto kLaneOrders = [] {
    std::array<std::array<std::uint8_t, 8>, 256> orders{};
    for (std::size_t mask = 0; mask < orders.size(); ++mask) {
      for (std::size_t lane = 0, count = 0; lane < 8; count += mask >> lane++ & 1) {
        orders[mask][count] = static_cast<std::uint8_t>(lane);
      }
    }
    return orders;
  }();
  const auto order =
      hn::LoadU(hn::Rebind<std::uint8_t, UnsignedTag>(), kLaneOrders[bits & 0xff].data());
  return hn::TableLookupLanes(vector, hn::IndicesFromVec(tag, hn::PromoteTo(tag, order)));
#elif HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  // On Zen 4 and 5, the form that zeroes the other lanes waits for the register that it overwrites.
  static_cast<void>(tag);
  return {_mm512_mask_compress_epi32(vector.raw, static_cast<__mmask16>(bits), vector.raw)};
#else
  return hn::Compress(vector, to_lane_mask(tag, bits));
#endif
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
