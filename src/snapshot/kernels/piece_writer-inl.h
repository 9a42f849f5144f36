// Makes pieces of short codes, and concatenates pieces. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_PIECE_WRITER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_PIECE_WRITER_INL_H
#undef TICKWIRE_SNAPSHOT_PIECE_WRITER_INL_H
#else
#define TICKWIRE_SNAPSHOT_PIECE_WRITER_INL_H
#endif

#include "common/bit_stream.h"
#include "snapshot/format/piece.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

using CodeTag = hn::CappedTag<std::uint16_t, 16>;
using CodeVector = hn::Vec<CodeTag>;

struct ShortCodes {
  CodeVector bits;
  CodeVector lengths;  // A length may exceed 16, for a code that ends with zeros.
};

HWY_INLINE Piece* append_code(std::uint64_t bits, unsigned length, Piece* output) {
  for (; HWY_UNLIKELY(length > kMaxBitsPerCall); length -= kMaxBitsPerCall) {
    *output++ = make_piece(std::exchange(bits, 0), kMaxBitsPerCall);
  }
  *output = make_piece(bits, length);
  return output + 1;
}

inline HWY_NOINLINE Piece* append_single_codes(CodeVector bits, CodeVector lengths,
                                               std::size_t count, Piece* output) {
  std::array<std::array<std::uint16_t, hn::MaxLanes(CodeTag())>, 2> lanes;
  hn::StoreU(bits, CodeTag(), lanes[0].data());
  hn::StoreU(lengths, CodeTag(), lanes[1].data());
  for (std::size_t lane = 0; lane < count; ++lane) {
    output = append_code(lanes[0][lane], lanes[1][lane], output);
  }
  return output;
}

#if HWY_TARGET != HWY_SCALAR
// Concatenates the two halves of each lane of `Tag`. The result is wrong where it does not fit.
template <class Tag>
HWY_INLINE ShortCodes join_halves(Tag tag, const ShortCodes& codes) {
  constexpr int kHalfBits = 4 * sizeof(hn::TFromD<Tag>);
  const auto low_half = hn::Set(tag, make_low_mask(kHalfBits));
  const auto bits = hn::BitCast(tag, codes.bits);
  const auto lengths = hn::BitCast(tag, codes.lengths);
  const auto shifts = lengths & hn::Set(tag, 2 * kHalfBits - 1);
  return {hn::BitCast(CodeTag(), (bits & low_half) | (hn::ShiftRight<kHalfBits>(bits) << shifts)),
          hn::BitCast(CodeTag(), (lengths & low_half) + hn::ShiftRight<kHalfBits>(lengths))};
}

// `codes` has one code per 64 bits.
HWY_INLINE void store_pieces(const ShortCodes& codes, Piece* output) {
  const hn::Repartition<Piece, CodeTag> tag;
  const auto lengths = hn::BitCast(tag, codes.lengths);
  const auto shifts = (hn::Zero(tag) - lengths) & hn::Set(tag, 63);
  hn::StoreU((hn::BitCast(tag, codes.bits) << shifts) | lengths, tag, output);
}
#endif

// Appends `count` codes, usually four to a piece. `get_codes(row)` returns a vector of them.
template <class GetCodes>
HWY_INLINE Piece* append_short_codes(std::size_t count, Piece* output, GetCodes get_codes) {
  const CodeTag tag;
  for (std::size_t row = 0; row < count; row += hn::Lanes(tag)) {
    const std::size_t lane_count = std::min(count - row, hn::Lanes(tag));
    const ShortCodes codes = get_codes(row);
#if HWY_TARGET != HWY_SCALAR
    const hn::Repartition<std::int32_t, CodeTag> pair_tag;
    const auto is_used = hn::FirstN(tag, lane_count);
    const ShortCodes pairs = join_halves(
        hn::Repartition<std::uint32_t, CodeTag>(),
        {hn::IfThenElseZero(is_used, codes.bits), hn::IfThenElseZero(is_used, codes.lengths)});
    if (HWY_LIKELY(hn::AllFalse(pair_tag, hn::BitCast(pair_tag, pairs.lengths) >
                                              hn::Set(pair_tag, kMaxBitsPerCall / 2)))) {
      store_pieces(join_halves(hn::Repartition<Piece, CodeTag>(), pairs), output);
      output += (lane_count + 3) / 4;
      continue;
    }
#endif
    output = append_single_codes(codes.bits, codes.lengths, lane_count, output);
  }
  return output;
}

// Either `write_pieces` concatenates `pieces`, which are not continued, and returns the number of
// bits. It may overwrite the pieces, 48 words after them, 8 bytes before `output` and 64 bytes
// after the result.
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3

using PieceTag = hn::Full512<Piece>;
using PieceVector = hn::Vec<PieceTag>;

// A step is a long chain of dependent instructions, so each is applied to several vectors in turn.
inline constexpr std::size_t kGroupVectorCount = 4;
using PieceGroup = std::array<PieceVector, kGroupVectorCount>;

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
inline HWY_NOINLINE std::size_t write_pieces(std::span<Piece> pieces, std::byte* output) {
  const PieceTag tag;
  for (std::size_t index = 0; index < kGroupVectorCount; ++index) {
    hn::StoreU(hn::Zero(tag), tag, pieces.data() + pieces.size() + 8 * index);
  }
  PieceVector bit_count = hn::Zero(tag);
  PieceVector total = hn::Zero(tag);
  Piece* sums_end = pieces.data();
  for (const Piece* next = pieces.data(); next < pieces.data() + pieces.size();
       next += 8 * kGroupVectorCount) {
    PieceGroup lengths;
    for (std::size_t index = 0; index < kGroupVectorCount; ++index) {
      lengths[index] = hn::LoadU(tag, next + 8 * index) & hn::Set(tag, kPieceContinuedBit - 1);
    }
    PieceGroup parts = accumulate_lanes(lengths, bit_count);
    PieceGroup overflows;
    std::array<__mmask8, kGroupVectorCount> completes_word;
    for (std::size_t index = 0; index < kGroupVectorCount; ++index) {
      const PieceVector contents{_mm512_maskz_srlv_epi64(0xff, hn::LoadU(tag, next + 8 * index).raw,
                                                         (hn::Set(tag, 64) - lengths[index]).raw)};
      const PieceVector shifts = (parts[index] - lengths[index]) & hn::Set(tag, 63);
      const PieceVector free_bits = hn::Set(tag, 64) - shifts;
      overflows[index] = {_mm512_maskz_srlv_epi64(0xff, contents.raw, free_bits.raw)};
      parts[index] = (contents << shifts) + overflows[index];
      completes_word[index] = _mm512_cmpge_epu64_mask(lengths[index].raw, free_bits.raw);
    }
    parts = accumulate_lanes(parts, total);
    for (std::size_t index = 0; index < kGroupVectorCount; ++index) {
      const PieceVector sums = parts[index] - overflows[index];
      _mm512_storeu_si512(sums_end,
                          _mm512_mask_compress_epi64(sums.raw, completes_word[index], sums.raw));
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
  return hn::GetLane(bit_count);
}

#else

// With an operand in a register, x86 has instructions that need no copy of the other operand.
HWY_INLINE std::uint64_t hide_constant(std::uint64_t value) {
  asm("" : "+r"(value));
  return value;
}

inline HWY_NOINLINE std::size_t write_pieces(std::span<Piece> pieces, std::byte* output) {
  const std::uint64_t seven = hide_constant(7);
  const std::uint64_t three = hide_constant(3);
  std::uint64_t last_bits = 0;  // The last bit of the output is the highest.
  std::uint64_t biased_count = 7;
#pragma GCC unroll 8
  for (const Piece& piece : pieces) {
    // Loading the length by itself takes fewer instructions than masking the word twice.
    const std::uint64_t length = *reinterpret_cast<const std::uint8_t*>(&piece);
    last_bits = (last_bits >> length) + (piece - length);
    biased_count += length;
    const std::uint64_t last_bytes = last_bits >> (~biased_count & seven);
    std::memcpy(output + (biased_count >> three) - sizeof last_bytes, &last_bytes,
                sizeof last_bytes);
  }
  return biased_count - 7;
}

#endif

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
