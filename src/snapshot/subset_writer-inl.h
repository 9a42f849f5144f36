// Writes a subset of a set that the reader knows. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#undef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#else
#define TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#endif

#include "snapshot/member_list-inl.h"
#include "snapshot/payload_format.h"
#include "snapshot/payload_writer.h"
#include "snapshot/piece_writer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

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
// in `scratch.indices`. `is_dense` is a guess that it is most of the set.
HWY_INLINE std::span<const std::uint16_t> append_subset(ConstMaskSpan set, ConstMaskSpan members,
                                                        bool is_dense, PayloadScratch& scratch,
                                                        Piece*& output) {
  std::uint16_t* indices = scratch.indices.data();
  std::uint16_t* ranks = scratch.ranks.data() + kListPadding;
  const SubsetSizes sizes = is_dense
                                ? SubsetSizes{count_bits(set), list_bits(members, indices).size()}
                                : list_members(set, members.data(), indices, ranks);
  if (sizes.member_count == 0) {
    *output++ = make_piece(0, 1);
    return {};
  }
  const bool is_inverted = 2 * sizes.member_count > sizes.set_size;
  const std::size_t listed_count =
      is_inverted ? sizes.set_size - sizes.member_count : sizes.member_count;
  const Piece size = make_golomb_piece(listed_count, kSubsetSizeOrder);
  *output++ = make_piece((size >> kPieceContentShift) * 4 + (is_inverted ? 3 : 1),
                         get_piece_length(size) + 2);
  if (listed_count != 0) {
    if (is_inverted || is_dense) {
      for (std::size_t block = 0; block < set.size(); ++block) {
        scratch.listed[block] = members[block] ^ (is_inverted ? set[block] : 0);
      }
      list_members(set, scratch.listed.data(), scratch.other_indices.data(), ranks);
    }
    ranks[-1] = UINT16_MAX;
    output = append_gaps(ranks, listed_count, get_gap_bits(sizes.set_size, listed_count), output);
  }
  return {indices, sizes.member_count};
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
