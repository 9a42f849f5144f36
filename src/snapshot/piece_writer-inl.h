// Makes pieces of short codes, and concatenates pieces. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_PIECE_WRITER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_PIECE_WRITER_INL_H
#undef TICKWIRE_SNAPSHOT_PIECE_WRITER_INL_H
#else
#define TICKWIRE_SNAPSHOT_PIECE_WRITER_INL_H
#endif

#include "common/bit_stream.h"
#include "snapshot/piece.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Two codes of this length fill a piece.
inline constexpr unsigned kMaxShortCodeBits = kMaxBitsPerCall / 2;

// Appends the codes of the first `count` lanes, or of all if there are fewer, two to a piece.
HWY_INLINE Piece* append_short_codes(UnsignedVector codes, UnsignedVector lengths,
                                     std::size_t count, Piece* output) {
#if HWY_TARGET == HWY_SCALAR
  *output = make_piece(hn::GetLane(codes), hn::GetLane(lengths));
  return output + std::min<std::size_t>(count, 1);
#else
  const hn::Repartition<std::uint64_t, UnsignedTag> tag;
  count = std::min(count, hn::Lanes(UnsignedTag()));
  const auto is_used = hn::FirstN(UnsignedTag(), count);
  const auto code_pairs = hn::BitCast(tag, hn::IfThenElseZero(is_used, codes));
  const auto length_pairs = hn::BitCast(tag, hn::IfThenElseZero(is_used, lengths));
  const auto low_half = hn::Set(tag, UINT32_MAX);
  const auto first_lengths = length_pairs & low_half;
  const auto contents = (code_pairs & low_half) | (hn::ShiftRight<32>(code_pairs) << first_lengths);
  hn::StoreU(hn::ShiftLeft<kPieceContentShift>(contents) + first_lengths +
                 hn::ShiftRight<32>(length_pairs),
             tag, output);
  return output + (count + 1) / 2;
#endif
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3

using PieceTag = hn::Full512<Piece>;
using PieceVector = hn::Vec<PieceTag>;

template <int Count>
HWY_INLINE PieceVector shift_lanes_up(PieceVector vector) {
  return {_mm512_maskz_alignr_epi64(0xff, vector.raw, _mm512_setzero_si512(), 8 - Count)};
}

// Returns the running sums of `values` from `total` on, and adds all of them to `total`.
HWY_INLINE PieceVector accumulate_lanes(PieceVector values, PieceVector& total) {
  values = values + shift_lanes_up<1>(values);
  values = values + shift_lanes_up<2>(values);
  values = values + shift_lanes_up<4>(values);
  const PieceVector sums = values + total;
  total =
      total + hn::TableLookupLanes(values, hn::IndicesFromVec(PieceTag(), hn::Set(PieceTag(), 7)));
  return sums;
}

// Each piece is shifted to its position in an output word, and may overflow into the next. The
// parts have no bit in common, so a word is the difference between two running sums of them: those
// at the pieces that complete it and the word before it.
HWY_INLINE BitCursor write_pieces(std::span<Piece> pieces, std::byte* output, BitCursor cursor) {
  const PieceTag tag;
  const std::size_t first_bit = cursor.count_bits_from(output);
  output += first_bit / 8;
  hn::StoreU(hn::Zero(tag), tag, pieces.data() + pieces.size());
  PieceVector bit_count = hn::Set(tag, first_bit % 8);
  PieceVector total = hn::Set(tag, std::to_integer<Piece>(*output) & make_low_mask(first_bit % 8));
  Piece* sums_end = pieces.data();
  for (std::size_t index = 0; index < pieces.size(); index += 8) {
    const PieceVector vector = hn::LoadU(tag, &pieces[index]);
    const PieceVector lengths = vector & hn::Set(tag, kPieceContinuedBit - 1);
    const PieceVector contents = hn::ShiftRight<kPieceContentShift>(vector);
    const PieceVector shifts = (accumulate_lanes(lengths, bit_count) - lengths) & hn::Set(tag, 63);
    const PieceVector free_bits = hn::Set(tag, 64) - shifts;
    const PieceVector overflow{_mm512_maskz_srlv_epi64(0xff, contents.raw, free_bits.raw)};
    const PieceVector sums = accumulate_lanes((contents << shifts) + overflow, total) - overflow;
    const __mmask8 completes_word = _mm512_cmpge_epu64_mask(lengths.raw, free_bits.raw);
    _mm512_storeu_si512(sums_end, _mm512_maskz_compress_epi64(completes_word, sums.raw));
    sums_end += std::popcount(unsigned{completes_word});
  }
  *sums_end++ = hn::GetLane(total);
  __m512i previous = _mm512_setzero_si512();
  for (std::size_t index = 0; pieces.data() + index < sums_end; index += 8) {
    const __m512i sums = _mm512_loadu_si512(pieces.data() + index);
    _mm512_storeu_si512(output + 8 * index,
                        _mm512_sub_epi64(sums, _mm512_maskz_alignr_epi64(0xff, sums, previous, 7)));
    previous = sums;
  }
  const std::size_t end_bit = hn::GetLane(bit_count);
  cursor = BitCursor(output + end_bit / 8);
  cursor.write_bits(std::to_integer<std::uint64_t>(output[end_bit / 8]), end_bit % 8);
  return cursor;
}

#else

// Writes `pieces` at `cursor`, which started at `output`. May overwrite the pieces, 16 words after
// them, and 64 bytes after the result.
HWY_INLINE BitCursor write_pieces(std::span<Piece> pieces, std::byte* output, BitCursor cursor) {
  std::uint64_t bit_count = cursor.count_bits_from(output);
  output += bit_count / 8;
  bit_count %= 8;
  std::uint64_t bits = std::to_integer<std::uint64_t>(*output) & make_low_mask(bit_count);
#pragma GCC unroll 4
  for (const Piece piece : pieces) {
    bits |= piece >> kPieceContentShift << bit_count;
    std::memcpy(output, &bits, sizeof bits);
    bit_count += piece;  // Only the low 6 bits of the sum are used.
    const std::uint64_t written_bit_count = bit_count & 56;
    bits >>= written_bit_count;
    output += written_bit_count / 8;
    bit_count %= 8;
  }
  cursor = BitCursor(output);
  cursor.write_bits(bits, bit_count);
  return cursor;
}

#endif

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
