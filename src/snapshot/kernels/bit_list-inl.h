// Lists the set bits of a mask with few branches, because those are unpredictable. Compiled
// once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_BIT_LIST_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_BIT_LIST_INL_H
#undef TICKWIRE_SNAPSHOT_BIT_LIST_INL_H
#else
#define TICKWIRE_SNAPSHOT_BIT_LIST_INL_H
#endif

#include "common/bit_stream.h"
#include "snapshot/kernels/bit_positions.h"
#include "snapshot/kernels/scratch_memory.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

using MaskTag = hn::CappedTag<std::uint64_t, kMaskPadding>;
using MaskVector = hn::Vec<MaskTag>;

// Reads and writes up to kMaskPadding words past the masks.
template <class Combine, class... Source>
HWY_INLINE void combine_masks(std::size_t block_count, std::uint64_t* output, Combine combine,
                              const Source*... sources) {
  const MaskTag tag;
  for (std::size_t block = 0; block < block_count; block += hn::Lanes(tag)) {
    hn::StoreU(combine(hn::LoadU(tag, sources + block)...), tag, output + block);
  }
}

HWY_INLINE void intersect_masks(std::size_t block_count, const std::uint64_t* left,
                                const std::uint64_t* right, std::uint64_t* output) {
  combine_masks(
      block_count, output, [](MaskVector a, MaskVector b) HWY_ATTR { return a & b; }, left, right);
}

HWY_INLINE void subtract_masks(std::size_t block_count, const std::uint64_t* left,
                               const std::uint64_t* right, std::uint64_t* output) {
  combine_masks(
      block_count, output, [](MaskVector a, MaskVector b) HWY_ATTR { return hn::AndNot(b, a); },
      left, right);
}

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

// Appends `first_index + n` for each set bit `n` of a byte, and overwrites eight entries. The byte
// is given as its offset in kBitPositions, which has as many bits.
HWY_INLINE std::uint16_t* append_table_bits(std::size_t table_offset,
                                            hn::Vec<ByteListTag> first_index,
                                            std::uint16_t* output) {
  const ByteListTag tag;
  const auto* positions = reinterpret_cast<const std::uint16_t*>(
      reinterpret_cast<const std::byte*>(&kBitPositions) + table_offset);
  for (std::size_t lane = 0; lane < 8; lane += hn::Lanes(tag)) {
    hn::StoreU(hn::Load(tag, positions + lane) + first_index, tag, output + lane);
  }
  return output + static_cast<std::size_t>(std::popcount(table_offset));
}

// Appends `first + n` for each set bit `n` of the low `ByteCount` bytes of `word`, and advances
// `first` past them.
template <std::size_t ByteCount>
HWY_INLINE std::uint16_t* append_byte_bits(std::uint64_t word, hn::Vec<ByteListTag>& first,
                                           std::uint16_t* output) {
  constexpr int kEntryShift = std::countr_zero(sizeof kBitPositions[0]);
  const hn::Vec<ByteListTag> step = hn::Set(ByteListTag(), 8);
  for (int bit = 0; bit < 8 * int{ByteCount}; bit += 8, first = first + step) {
    output =
        append_table_bits(std::rotr(word, bit - kEntryShift) & 0xff << kEntryShift, first, output);
  }
  return output;
}

#if HWY_TARGET == HWY_AVX3_DL
// Like compress_lanes.
HWY_INLINE __m512i compress_bytes(__m512i bytes, std::uint64_t bits) {
  return _mm512_mask_compress_epi8(bytes, bits, bytes);
}

// The numbers of the set bits of `word`, followed by unspecified bytes.
HWY_INLINE __m512i locate_bits(std::uint64_t word) {
  return compress_bytes(_mm512_load_si512(kByteIndices.data()), word);
}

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
  const __m512i positions = locate_bits(word);
  const auto first = hn::Set(tag, static_cast<std::uint16_t>(first_index));
  hn::StoreU(widen_half(positions, false) + first, tag, output);
  hn::StoreU(widen_half(positions, true) + first, tag, output + 32);
  return output + std::popcount(word);
#else
  auto first = hn::Set(ByteListTag(), static_cast<std::uint16_t>(first_index));
  return append_byte_bits<8>(word, first, output);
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

// Like list_bits, for a mask with up to a few bits per word. Requires kMaskPadding readable words
// after `mask`.
HWY_INLINE std::span<std::uint16_t> list_sparse_bits(ConstMaskSpan mask, std::uint16_t* output) {
  std::uint16_t* end = output;
#if HWY_TARGET == HWY_AVX3_DL
  // The first step collects the bytes that are not zero, and the second lists their bits.
  const hn::Full512<std::uint16_t> tag;
  std::array<std::uint8_t, kMaxBlockCount * 8 + 64> bytes;
  std::array<std::uint16_t, kMaxBlockCount * 8 + 64> first_indices;  // Of those bytes.
  std::size_t byte_count = 0;
  for (std::size_t block = 0; block < mask.size(); block += 8) {
    const auto word_count = static_cast<unsigned>(std::min<std::size_t>(mask.size() - block, 8));
    const __m512i words = _mm512_maskz_mov_epi64(static_cast<__mmask8>(make_low_mask(word_count)),
                                                 _mm512_loadu_si512(mask.data() + block));
    const std::uint64_t occupied = _mm512_test_epi8_mask(words, words);
    _mm512_storeu_si512(&bytes[byte_count], compress_bytes(words, occupied));
    const __m512i offsets = locate_bits(occupied);
    const auto first = hn::Set(tag, static_cast<std::uint16_t>(block * 64));
    hn::StoreU(hn::ShiftLeft<3>(widen_half(offsets, false)) + first, tag,
               &first_indices[byte_count]);
    if (HWY_UNLIKELY(std::popcount(occupied) > 32)) {
      hn::StoreU(hn::ShiftLeft<3>(widen_half(offsets, true)) + first, tag,
                 &first_indices[byte_count + 32]);
    }
    byte_count += static_cast<std::size_t>(std::popcount(occupied));
  }
  for (std::size_t first = 0; first < byte_count; first += 8) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[first], sizeof word);
    word &= ~std::uint64_t{0} >> (64 - 8 * std::min<std::size_t>(byte_count - first, 8));
    const __m512i positions = locate_bits(word);
    const auto table = hn::LoadDup128(tag, &first_indices[first]);
    const auto store_half = [&](bool is_upper) HWY_ATTR {
      const auto half = widen_half(positions, is_upper);
      const hn::Vec512<std::uint16_t> bases{
          _mm512_permutexvar_epi16(hn::ShiftRight<3>(half).raw, table.raw)};
      hn::StoreU(bases | (half & hn::Set(tag, 7)), tag, end + (is_upper ? 32 : 0));
    };
    store_half(false);
    if (HWY_UNLIKELY(std::popcount(word) > 32)) {
      store_half(true);
    }
    end += std::popcount(word);
  }
#else
  // The first step lists the bytes that are not zero.
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(mask.data());
  std::array<std::uint16_t, kMaxBlockCount * 8 + kListPadding> offsets;
  std::uint16_t* offsets_end = offsets.data();
  const hn::CappedTag<std::uint8_t, 32> tag;
  auto first_offset = hn::Zero(ByteListTag());
  for (std::size_t first = 0; first < mask.size_bytes(); first += 32) {
    std::uint64_t is_zero = 0;
    for (std::size_t lane = 0; lane < 32; lane += hn::Lanes(tag)) {
      is_zero |= to_bits(tag, hn::LoadU(tag, bytes + first + lane) == hn::Zero(tag)) << lane;
    }
    const auto count = static_cast<unsigned>(std::min<std::size_t>(mask.size_bytes() - first, 32));
    offsets_end = append_byte_bits<4>(~is_zero & make_low_mask(count), first_offset, offsets_end);
  }
  HWY_UNROLL(4)
  for (const std::uint16_t& offset : std::span(offsets.data(), offsets_end)) {
    // Two loads of the offset take fewer instructions than a move from one register to the other.
    const std::size_t byte = bytes[*static_cast<const volatile std::uint16_t*>(&offset)];
    end = append_table_bits(byte * sizeof kBitPositions[0],
                            hn::ShiftLeft<3>(hn::Set(ByteListTag(), offset)), end);
  }
#endif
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
