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

// Appends the codes of the first `count` lanes, or of all if there are fewer, four or two to a
// piece.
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
  const auto pair_lengths = first_lengths + hn::ShiftRight<32>(length_pairs);
  const auto quad_lengths = pair_lengths + hn::Shuffle01(pair_lengths);
  if (HWY_UNLIKELY(is_any(
          is_greater(hn::BitCast(UnsignedTag(), quad_lengths), broadcast(kMaxBitsPerCall))))) {
    hn::StoreU(hn::ShiftLeft<kPieceContentShift>(contents) + pair_lengths, tag, output);
    return output + (count + 1) / 2;
  }
  const auto quads =
      hn::ShiftLeft<kPieceContentShift>(contents | (hn::Shuffle01(contents) << pair_lengths)) +
      quad_lengths;
  hn::StoreU(hn::ConcatEven(tag, quads, quads), tag, output);
  return output + (count + 3) / 4;
#endif
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3

using PieceTag = hn::Full512<Piece>;
using PieceVector = hn::Vec<PieceTag>;

// A step is a long chain of dependent instructions, so each is applied to several vectors in turn.
inline constexpr std::size_t kGroupSize = 4;
using PieceGroup = std::array<PieceVector, kGroupSize>;

template <int Distance, std::size_t Size>
HWY_INLINE void add_lower_lanes(std::array<PieceVector, Size>& group) {
  for (PieceVector& vector : group) {
    vector = vector + PieceVector{_mm512_maskz_alignr_epi64(0xff, vector.raw,
                                                            _mm512_setzero_si512(), 8 - Distance)};
  }
}

// Returns the running sums of `group` from `total` on, and adds all of its lanes to `total`.
template <std::size_t Size>
HWY_INLINE std::array<PieceVector, Size> accumulate_lanes(std::array<PieceVector, Size> group,
                                                          PieceVector& total) {
  const auto last_lane = hn::IndicesFromVec(PieceTag(), hn::Set(PieceTag(), 7));
  add_lower_lanes<1>(group);
  add_lower_lanes<2>(group);
  add_lower_lanes<4>(group);
  for (PieceVector& vector : group) {
    const PieceVector sum = hn::TableLookupLanes(vector, last_lane);
    vector = vector + total;
    total = total + sum;
  }
  return group;
}

// Each piece is shifted to its position in an output word, and may overflow into the next. The
// parts have no bit in common, so a word is the difference between two running sums of them: those
// at the pieces that complete it and the word before it.
HWY_INLINE BitCursor write_pieces(std::span<Piece> pieces, std::byte* output, BitCursor cursor) {
  const PieceTag tag;
  const std::size_t first_bit = cursor.count_bits_from(output);
  output += first_bit / 8;
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    hn::StoreU(hn::Zero(tag), tag, pieces.data() + pieces.size() + 8 * index);
  }
  PieceVector bit_count = hn::Set(tag, first_bit % 8);
  PieceVector total = hn::Set(tag, std::to_integer<Piece>(*output) & make_low_mask(first_bit % 8));
  Piece* sums_end = pieces.data();
  for (const Piece* next = pieces.data(); next < pieces.data() + pieces.size();
       next += 8 * kGroupSize) {
    PieceGroup lengths;
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      lengths[index] = hn::LoadU(tag, next + 8 * index) & hn::Set(tag, kPieceContinuedBit - 1);
    }
    PieceGroup parts = accumulate_lanes(lengths, bit_count);
    PieceGroup overflows;
    std::array<__mmask8, kGroupSize> completes_word;
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      const PieceVector contents =
          hn::ShiftRight<kPieceContentShift>(hn::LoadU(tag, next + 8 * index));
      const PieceVector shifts = (parts[index] - lengths[index]) & hn::Set(tag, 63);
      const PieceVector free_bits = hn::Set(tag, 64) - shifts;
      overflows[index] = {_mm512_maskz_srlv_epi64(0xff, contents.raw, free_bits.raw)};
      parts[index] = (contents << shifts) + overflows[index];
      completes_word[index] = _mm512_cmpge_epu64_mask(lengths[index].raw, free_bits.raw);
    }
    parts = accumulate_lanes(parts, total);
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      const PieceVector sums = parts[index] - overflows[index];
      _mm512_storeu_si512(sums_end, _mm512_maskz_compress_epi64(completes_word[index], sums.raw));
      sums_end += std::popcount(unsigned{completes_word[index]});
    }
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

// Writes `pieces` at `cursor`, which started at `output`. May overwrite the pieces, 48 words after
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
