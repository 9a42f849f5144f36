// Writes a subset of a set that the reader knows. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#undef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#else
#define TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#endif

#include "snapshot/encoder/payload_writer.h"
#include "snapshot/format/payload_format.h"
#include "snapshot/kernels/member_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Appends the Rice code of each gap between `ranks`: its quotient as that many zeros, a 1, and its
// remainder. Overwrites the entries before and after `ranks`.
HWY_INLINE Piece* append_gaps(std::uint16_t* ranks, std::size_t count, unsigned gap_bits,
                              Piece* output) {
  const CodeTag tag;
  ranks[-1] = UINT16_MAX;
  ranks[count] = static_cast<std::uint16_t>(ranks[count - 1] + 1);
  // The zeros count as the end of the code before them, which then needs no shift.
  output = append_code(0, ranks[0] >> gap_bits, output);
  const CodeVector one = hn::Set(tag, 1);
  const CodeVector remainder_mask = hn::Set(tag, static_cast<std::uint16_t>((1U << gap_bits) - 1));
  const CodeVector min_length = hn::Set(tag, static_cast<std::uint16_t>(gap_bits + 1));
  return append_short_codes(count, output, [&](std::size_t row) HWY_ATTR {
    const CodeVector current = hn::LoadU(tag, ranks + row);
    const CodeVector remainders =
        (current - one - hn::LoadU(tag, ranks + row - 1)) & remainder_mask;
    const CodeVector next_gaps = hn::LoadU(tag, ranks + row + 1) - one - current;
    return ShortCodes{remainders + remainders + one,
                      hn::ShiftRightSame(next_gaps, static_cast<int>(gap_bits)) + min_length};
  });
}

HWY_INLINE bool is_inverted(SubsetSizes sizes) { return 2 * sizes.member_count > sizes.set_size; }

// `ranks` are those of the members, or of the others if the subset is inverted.
inline HWY_NOINLINE Piece* append_ranks(SubsetSizes sizes, std::uint16_t* ranks, Piece* output) {
  if (sizes.member_count == 0) {
    *output = make_piece(0, 1);
    return output + 1;
  }
  const std::size_t count =
      is_inverted(sizes) ? sizes.set_size - sizes.member_count : sizes.member_count;
  // A flag for members and one for the inversion precede the count.
  const Piece size = make_golomb_piece(count, kSubsetSizeOrder);
  *output++ =
      size + ((is_inverted(sizes) ? Piece{3} : Piece{1}) << (62 - get_piece_length(size))) + 2;
  return count == 0 ? output
                    : append_gaps(ranks, count, get_gap_bits(sizes.set_size, count), output);
}

// Both functions return the members, which they store in `indices`. `is_dense` is a guess that they
// are most of the set.

HWY_INLINE Indices append_subset(ConstMaskSpan set, ConstMaskSpan members, bool is_dense,
                                 std::uint16_t* indices, SubsetScratch& scratch, Piece*& output) {
  std::uint16_t* ranks = scratch.ranks.entries.data();
  const SubsetSizes sizes = is_dense
                                ? SubsetSizes{count_bits(set), list_bits(members, indices).size()}
                                : list_members(set, members.data(), indices, ranks);
  if ((is_dense || is_inverted(sizes)) && sizes.member_count != sizes.set_size) {
    for (std::size_t block = 0; block < set.size(); ++block) {
      scratch.complement[block] = members[block] ^ (is_inverted(sizes) ? set[block] : 0);
    }
    list_members(set, scratch.complement.data(), scratch.other_indices.data(), ranks);
  }
  output = append_ranks(sizes, ranks, output);
  return {indices, sizes.member_count};
}

// The set is that of all bits of `members`, so an index is its own rank.
HWY_INLINE Indices append_index_subset(ConstMaskSpan members, bool is_dense, RankBuffer& indices,
                                       SubsetScratch& scratch, Piece*& output) {
  std::uint16_t* ranks = indices.entries.data();
  const Indices list = is_dense ? list_bits(members, ranks) : list_sparse_bits(members, ranks);
  const SubsetSizes sizes{64 * members.size(), list.size()};
  if (is_inverted(sizes)) {
    std::ranges::transform(members, scratch.complement.begin(), std::bit_not());
    ranks = scratch.ranks.entries.data();
    list_bits(std::span(scratch.complement).first(members.size()), ranks);
  }
  output = append_ranks(sizes, ranks, output);
  return list;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
