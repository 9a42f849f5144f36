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

struct Subset {
  const std::uint16_t* members;  // The numbers of their bits.
  std::size_t member_count;
  std::size_t set_size;
  const std::uint16_t* ranks;  // Of the members, or of the others if the subset is inverted.

  [[nodiscard]] std::span<const std::uint16_t> get_members() const {
    return {members, member_count};
  }
  [[nodiscard]] bool is_inverted() const { return 2 * member_count > set_size; }
  [[nodiscard]] std::size_t count_listed() const {
    return is_inverted() ? set_size - member_count : member_count;
  }
};

// Lists subsets one after the other in the scratch memory.
class SubsetLister {
 public:
  explicit SubsetLister(PayloadScratch& scratch)
      : scratch_(scratch), indices_(scratch.indices.data()), ranks_(scratch.ranks.data()) {}

  // `is_dense` is a guess that `members` is most of `set`.
  HWY_NOINLINE Subset list_subset(ConstMaskSpan set, ConstMaskSpan members, bool is_dense) {
    *ranks_++ = UINT16_MAX;
    const SubsetSizes sizes =
        is_dense ? SubsetSizes{count_bits(set), list_bits(members, indices_).size()}
                 : list_members(set, members.data(), indices_, ranks_);
    const Subset subset{indices_, sizes.member_count, sizes.set_size, ranks_};
    if ((is_dense || subset.is_inverted()) && subset.count_listed() != 0) {
      for (std::size_t block = 0; block < set.size(); ++block) {
        scratch_.listed[block] = members[block] ^ (subset.is_inverted() ? set[block] : 0);
      }
      list_members(set, scratch_.listed.data(), scratch_.other_indices.data(), ranks_);
    }
    indices_ += sizes.member_count;
    ranks_ += subset.count_listed();
    return subset;
  }

 private:
  PayloadScratch& scratch_;
  std::uint16_t* indices_;
  std::uint16_t* ranks_;
};

HWY_INLINE Piece* append_subset(const Subset& subset, Piece* output) {
  if (subset.member_count == 0) {
    *output = make_piece(0, 1);
    return output + 1;
  }
  const std::size_t count = subset.count_listed();
  const Piece size = make_golomb_piece(count, kSubsetSizeOrder);
  *output++ = make_piece((size >> kPieceContentShift) * 4 + (subset.is_inverted() ? 3 : 1),
                         get_piece_length(size) + 2);
  return count == 0
             ? output
             : append_gaps(subset.ranks, count, get_gap_bits(subset.set_size, count), output);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
