// Writes a subset of a set that the reader knows. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#undef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#else
#define TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#endif

#include "snapshot/bit_list-inl.h"
#include "snapshot/payload_format.h"
#include "snapshot/payload_writer.h"
#include "snapshot/piece_writer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Stores, for each bit of `listed`, the number of bits of `set` below it. `indices` is the list of
// `listed`, or empty if the caller has not made that.
HWY_INLINE void list_ranks(ConstMaskSpan set, ConstMaskSpan listed,
                           [[maybe_unused]] std::span<const std::uint16_t> indices,
                           std::uint16_t* ranks) {
  std::size_t rank = 0;
#if HWY_TARGET == HWY_AVX3_DL
  for (std::size_t block = 0; block < set.size(); ++block) {
    ranks = append_word_bits(_pext_u64(listed[block], set[block]), rank, ranks);
    rank += static_cast<std::size_t>(std::popcount(set[block]));
  }
#else
  std::array<std::uint16_t, kMaxBlockCount> end_ranks;
  for (std::size_t block = 0; block < set.size(); ++block) {
    rank += static_cast<std::size_t>(std::popcount(set[block]));
    end_ranks[block] = static_cast<std::uint16_t>(rank);
  }
  HWY_UNROLL(2)
  for (const std::size_t index : indices.empty() ? list_few_bits(listed, ranks) : indices) {
    *ranks++ = static_cast<std::uint16_t>(end_ranks[index / 64] -
                                          std::popcount(set[index / 64] >> (index % 64)));
  }
#endif
}

// Appends the Rice code of each gap, whatever its length. `ranks[-1]` precedes the first gap.
inline HWY_NOINLINE Piece* append_long_gaps(const std::uint16_t* ranks, std::size_t count,
                                            unsigned gap_bits, Piece* output) {
  constexpr unsigned kMaxZeroCount = 32;
  for (const std::uint16_t* end = ranks + count; ranks != end; ++ranks) {
    const auto gap = static_cast<std::uint16_t>(ranks[0] - ranks[-1] - 1);
    unsigned zero_count = gap >> gap_bits;
    for (; zero_count > kMaxZeroCount; zero_count -= kMaxZeroCount) {
      *output++ = make_piece(0, kMaxZeroCount);
    }
    *output++ = make_piece(((gap & make_low_mask(gap_bits)) * 2 + 1) << zero_count,
                           zero_count + 1 + gap_bits);
  }
  return output;
}

HWY_INLINE Piece* append_gaps(const std::uint16_t* ranks, std::size_t count, unsigned gap_bits,
                              Piece* output) {
  const UnsignedTag tag;
  const hn::Rebind<std::uint16_t, UnsignedTag> narrow_tag;
  const UnsignedVector one = broadcast(1);
  for (std::size_t row = 0; row < count; row += hn::Lanes(tag)) {
    const std::size_t lane_count = std::min(count - row, hn::Lanes(tag));
    const auto steps = hn::LoadU(narrow_tag, ranks + row) - hn::LoadU(narrow_tag, ranks + row - 1);
    const UnsignedVector gaps =
        hn::IfThenElseZero(hn::FirstN(tag, lane_count), hn::PromoteTo(tag, steps) - one);
    const UnsignedVector zero_counts = gaps >> broadcast(gap_bits);
    const UnsignedVector lengths = zero_counts + broadcast(gap_bits + 1);
    if (HWY_UNLIKELY(is_any(is_greater(lengths, broadcast(kMaxShortCodeBits))))) {
      output = append_long_gaps(ranks + row, lane_count, gap_bits, output);
      continue;
    }
    const UnsignedVector low_bits = gaps & broadcast((1U << gap_bits) - 1);
    output =
        append_short_codes((low_bits + low_bits + one) << zero_counts, lengths, lane_count, output);
  }
  return output;
}

// Appends the subset `members` of `set` at `output`, and returns the numbers of its bits, which are
// in `scratch.indices`. Both masks are padded.
HWY_INLINE std::span<const std::uint16_t> append_subset(ConstMaskSpan set, ConstMaskSpan members,
                                                        PayloadScratch& scratch, Piece*& output) {
  const std::span indices = list_bits(members, scratch.indices.data());
  if (indices.empty()) {
    *output++ = make_piece(0, 1);
    return indices;
  }
  const std::size_t set_size = count_bits(set);
  const bool is_inverted = 2 * indices.size() > set_size;
  const std::size_t listed_count = is_inverted ? set_size - indices.size() : indices.size();
  *output++ = make_piece(is_inverted ? 3 : 1, 2);
  *output++ = make_golomb_piece(listed_count, kSubsetSizeOrder);
  if (listed_count == 0) {
    return indices;
  }
  std::uint16_t* ranks = scratch.ranks.data() + kListPadding;
  ranks[-1] = UINT16_MAX;
  if (is_inverted) {
    std::ranges::transform(set, members, scratch.missing.begin(), std::bit_xor());
    list_ranks(set, std::span(scratch.missing).first(set.size()), {}, ranks);
  } else {
    list_ranks(set, members, indices, ranks);
  }
  output = append_gaps(ranks, listed_count, get_gap_bits(set_size, listed_count), output);
  return indices;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
