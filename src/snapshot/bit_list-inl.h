// Lists the set bits of a mask without a branch per bit or word, because those are unpredictable.
// Compiled once per instruction set.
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

// Appends `first_index + n` for each set bit `n` of `byte`.
HWY_INLINE std::uint16_t* append_byte_bits(std::size_t byte, std::size_t first_index,
                                           std::uint16_t* output) {
  const hn::CappedTag<std::uint16_t, 8> tag;
  for (std::size_t lane = 0; lane < 8; lane += hn::Lanes(tag)) {
    hn::StoreU(hn::Load(tag, &kBitPositions[byte][lane]) +
                   hn::Set(tag, static_cast<std::uint16_t>(first_index)),
               tag, output + lane);
  }
  return output + std::popcount(byte);
}

// Appends `first_index + n` for each set bit `n` of `word`.
HWY_INLINE std::uint16_t* append_word_bits(std::uint64_t word, std::size_t first_index,
                                           std::uint16_t* output) {
#if HWY_TARGET == HWY_AVX3_DL
  const __m512i positions =
      _mm512_maskz_compress_epi8(word, _mm512_load_si512(kByteIndices.data()));
  const __m512i first = _mm512_set1_epi16(static_cast<std::int16_t>(first_index));
  const hn::Full256<std::uint8_t> half_tag;
  const hn::Vec512<std::uint8_t> bytes{positions};
  _mm512_storeu_si512(
      output, _mm512_add_epi16(_mm512_cvtepu8_epi16(hn::LowerHalf(half_tag, bytes).raw), first));
  if (std::popcount(word) > 32) {
    _mm512_storeu_si512(
        output + 32,
        _mm512_add_epi16(_mm512_cvtepu8_epi16(hn::UpperHalf(half_tag, bytes).raw), first));
  }
  return output + std::popcount(word);
#else
  for (std::size_t bit = 0; bit < 64; bit += 8) {
    output = append_byte_bits(word >> bit & 0xff, first_index + bit, output);
  }
  return output;
#endif
}

// Lists the nonzero bytes first, and then their bits.
HWY_INLINE std::uint16_t* append_sparse_bits(ConstMaskSpan mask, std::uint16_t* output) {
  const hn::CappedTag<std::uint8_t, 64> tag;
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(mask.data());
  std::array<std::uint16_t, kMaxBlockCount * 8 + kListPadding> offsets;
  std::uint16_t* end = offsets.data();
  for (std::size_t first = 0; first < mask.size_bytes(); first += 64) {
    std::uint64_t is_nonzero = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      is_nonzero |= to_bits(tag, hn::LoadU(tag, bytes + first + lane) != hn::Zero(tag)) << lane;
    }
    is_nonzero &= ~std::uint64_t{0} >> (64 - std::min<std::size_t>(mask.size_bytes() - first, 64));
    end = append_word_bits(is_nonzero, first, end);
  }
  for (const std::size_t offset : std::span(offsets.data(), end)) {
    output = append_byte_bits(bytes[offset], offset * 8, output);
  }
  return output;
}

// Stores the numbers of the set bits of `mask` in ascending order. Requires kMaskPadding readable
// words after `mask`, and kListPadding entries after the list.
HWY_INLINE std::span<std::uint16_t> list_bits(ConstMaskSpan mask, std::uint16_t* output) {
  constexpr std::size_t kMinSparseBlockCount = 6;
  if (HWY_TARGET != HWY_AVX3_DL && mask.size() >= kMinSparseBlockCount) {
    return {output, append_sparse_bits(mask, output)};
  }
  std::uint16_t* end = output;
  for (std::size_t block = 0; block < mask.size(); ++block) {
    end = append_word_bits(mask[block], block * 64, end);
  }
  return {output, end};
}

// Like list_bits, and faster if the mask has only a few bits.
HWY_INLINE std::span<std::uint16_t> list_few_bits(ConstMaskSpan mask, std::uint16_t* output) {
  return {output, append_sparse_bits(mask, output)};
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
