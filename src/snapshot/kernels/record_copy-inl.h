// Copies the pieces of some records to the list of a payload. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_RECORD_COPY_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_RECORD_COPY_INL_H
#undef TICKWIRE_SNAPSHOT_RECORD_COPY_INL_H
#else
#define TICKWIRE_SNAPSHOT_RECORD_COPY_INL_H
#endif

#include "snapshot/kernels/packed_records.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// In these three functions, `indices` count from the object `first_index`.

// Copies two pieces of each record, and keeps the second if there is one.
inline HWY_NOINLINE Piece* append_any_records(const PackedRecords& records, std::size_t first_index,
                                              Indices indices, Piece* output) {
  const hn::CappedTag<Piece, 2> tag;
  const auto content_mask = hn::Set(tag, ~kPieceContinuedBit);
  const Piece* pieces = records.get_pieces(first_index);
#pragma GCC unroll 4
  for (const std::size_t index : indices) {
    const Piece* pair = pieces + 2 * index;
    // Single bytes take fewer instructions. The second means nothing unless the first is continued.
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(pair);
    const std::size_t first_byte = bytes[0];
    if (HWY_UNLIKELY(is_continued(first_byte & bytes[sizeof(Piece)]))) {
      records.for_each_piece(first_index + index, [&](Piece piece) { *output++ = piece; });
      continue;
    }
    for (std::size_t lane = 0; lane < 2; lane += hn::Lanes(tag)) {
      hn::StoreU(hn::LoadU(tag, pair + lane) & content_mask, tag, output + lane);
    }
    output += 1 + first_byte / kPieceContinuedBit;
  }
  return output;
}

// Suits records of one piece.
inline HWY_NOINLINE Piece* append_short_records(const PackedRecords& records,
                                                std::size_t first_index, Indices indices,
                                                Piece* output) {
  constexpr std::size_t kGroupSize = 8;
  const Piece* pieces = records.get_pieces(first_index);
  for (; indices.size() >= kGroupSize; indices = indices.subspan(kGroupSize)) {
    Piece all_bits = 0;
    for (std::size_t row = 0; row < kGroupSize; ++row) {
      all_bits |= output[row] = pieces[2 * std::size_t{indices[row]}];
    }
    output = HWY_LIKELY(!is_continued(all_bits))
                 ? output + kGroupSize
                 : append_any_records(records, first_index, indices.first(kGroupSize), output);
  }
  return append_any_records(records, first_index, indices, output);
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
HWY_INLINE hn::Vec512<Piece> load_four_pairs(const Piece* pieces, const std::uint16_t* indices) {
  const auto load_pair = [&](std::size_t row) HWY_ATTR {
    return hn::LoadU(hn::Full128<Piece>(), pieces + 2 * std::size_t{indices[row]}).raw;
  };
  __m512i pairs = _mm512_zextsi128_si512(load_pair(0));
  pairs = _mm512_inserti32x4(pairs, load_pair(1), 1);
  pairs = _mm512_inserti32x4(pairs, load_pair(2), 2);
  return {_mm512_inserti32x4(pairs, load_pair(3), 3)};
}
#endif

// Suits records of up to two pieces.
inline HWY_NOINLINE Piece* append_long_records(const PackedRecords& records,
                                               std::size_t first_index, Indices indices,
                                               Piece* output) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  const Piece* pieces = records.get_pieces(first_index);
  constexpr std::size_t kGroupSize = 8;
  for (; indices.size() >= kGroupSize; indices = indices.subspan(kGroupSize)) {
    const std::array pairs{load_four_pairs(pieces, &indices[0]),
                           load_four_pairs(pieces, &indices[4])};
    const __m512i continued_bit = _mm512_set1_epi64(kPieceContinuedBit);
    const unsigned are_continued =
        _mm512_kunpackb(_mm512_test_epi64_mask(pairs[1].raw, continued_bit),
                        _mm512_test_epi64_mask(pairs[0].raw, continued_bit));
    const unsigned are_kept = 0x5555 | are_continued * 2;
    if (HWY_UNLIKELY((are_kept & are_continued & 0xaaaa) != 0)) {
      output = append_any_records(records, first_index, indices.first(kGroupSize), output);
      continue;
    }
    for (std::size_t half = 0; half < 2; ++half) {
      const auto bits = static_cast<__mmask8>(are_kept >> 8 * half);
      const __m512i vector = hn::AndNot(hn::Vec512<Piece>{continued_bit}, pairs[half]).raw;
      _mm512_storeu_si512(output, _mm512_mask_compress_epi64(vector, bits, vector));
      output += std::popcount(unsigned{bits});
    }
  }
#endif
  return append_any_records(records, first_index, indices, output);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
