// Lists the set bits of a mask with few branches, because those are unpredictable. Compiled
// once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_BIT_LIST_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_BIT_LIST_INL_H
#undef TICKWIRE_SNAPSHOT_BIT_LIST_INL_H
#else
#define TICKWIRE_SNAPSHOT_BIT_LIST_INL_H
#endif

#include "snapshot/bit_positions.h"
#include "snapshot/scratch_memory.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Adds the slots whose value has a bit of `value_mask` to `nonzero`.
HWY_INLINE void add_nonzero_slots(const std::int32_t* values, std::uint32_t value_mask,
                                  MaskSpan nonzero) {
  const UnsignedTag tag;
  for (std::uint64_t& bits : nonzero) {
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag), values += hn::Lanes(tag)) {
      bits |= to_bits(tag, (load_words(values) & broadcast(value_mask)) != hn::Zero(tag)) << lane;
    }
  }
}

using ByteListTag = hn::CappedTag<std::uint16_t, 8>;

// Stores `first_index + n` for each set bit `n` of `byte`, and returns their number. Overwrites
// eight entries.
HWY_INLINE std::size_t store_byte_bits(std::size_t byte, hn::Vec<ByteListTag> first_index,
                                       std::uint16_t* output) {
  const ByteListTag tag;
  for (std::size_t lane = 0; lane < 8; lane += hn::Lanes(tag)) {
    hn::StoreU(hn::Load(tag, &kBitPositions[byte][lane]) + first_index, tag, output + lane);
  }
  return static_cast<std::size_t>(std::popcount(byte));
}

#if HWY_TARGET == HWY_AVX3_DL
HWY_INLINE hn::Vec512<std::uint16_t> widen_half(__m512i bytes, bool is_upper) {
  const hn::Full256<std::uint8_t> tag;
  const hn::Vec512<std::uint8_t> vector{bytes};
  return hn::PromoteTo(hn::Full512<std::uint16_t>(),
                       is_upper ? hn::UpperHalf(tag, vector) : hn::LowerHalf(tag, vector));
}
#endif

// Appends `first_index + n` for each set bit `n` of `word`.
HWY_INLINE std::uint16_t* append_word_bits(std::uint64_t word, std::size_t first_index,
                                           std::uint16_t* output) {
#if HWY_TARGET == HWY_AVX3_DL
  const hn::Full512<std::uint16_t> tag;
  const __m512i positions =
      _mm512_maskz_compress_epi8(word, _mm512_load_si512(kByteIndices.data()));
  const auto first = hn::Set(tag, static_cast<std::uint16_t>(first_index));
  hn::StoreU(widen_half(positions, false) + first, tag, output);
  hn::StoreU(widen_half(positions, true) + first, tag, output + 32);
  return output + std::popcount(word);
#else
  const ByteListTag tag;
  auto first = hn::Set(tag, static_cast<std::uint16_t>(first_index));
  for (std::size_t bit = 0; bit < 64; bit += 8, first = first + hn::Set(tag, 8)) {
    output += store_byte_bits(word >> bit & 0xff, first, output);
  }
  return output;
#endif
}

// Stores the numbers of the set bits of `mask` in ascending order. Requires room for kListPadding
// entries after the list. The cost is proportional to the length of the mask.
HWY_INLINE std::span<std::uint16_t> list_bits(ConstMaskSpan mask, std::uint16_t* output) {
  std::uint16_t* end = output;
  for (std::size_t block = 0; block < mask.size(); ++block) {
    end = append_word_bits(mask[block], block * 64, end);
  }
  return {output, end};
}

// Calls `visit(n)` for each set bit `n` of `mask`, in ascending order. This suits a mask with only
// a few bits. Requires kMaskPadding readable words after `mask`.
template <class Visitor>
HWY_INLINE void for_each_rare_bit(ConstMaskSpan mask, Visitor visit) {
  const hn::CappedTag<std::uint64_t, kMaskPadding> tag;
  for (std::size_t first = 0; first < mask.size(); first += 64) {
    const std::size_t count = std::min<std::size_t>(mask.size() - first, 64);
    std::uint64_t is_empty = 0;
    for (std::size_t lane = 0; lane < count; lane += hn::Lanes(tag)) {
      is_empty |= to_bits(tag, hn::LoadU(tag, mask.data() + first + lane) == hn::Zero(tag)) << lane;
    }
    for (std::uint64_t blocks = ~is_empty & ~std::uint64_t{0} >> (64 - count); blocks != 0;
         blocks &= blocks - 1) {
      const std::size_t block = first + static_cast<std::size_t>(std::countr_zero(blocks));
      std::uint64_t bits = mask[block];
      do {
        visit(block * 64 + static_cast<std::size_t>(std::countr_zero(bits)));
      } while ((bits &= bits - 1) != 0);
    }
  }
}

HWY_INLINE std::span<std::uint16_t> list_rare_bits(ConstMaskSpan mask, std::uint16_t* output) {
  std::uint16_t* end = output;
  for_each_rare_bit(mask, [&](std::size_t index) { *end++ = static_cast<std::uint16_t>(index); });
  return {output, end};
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
