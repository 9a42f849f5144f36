// Writes a subset of a set that the reader knows. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#undef TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#else
#define TICKWIRE_SNAPSHOT_SUBSET_WRITER_INL_H
#endif

#include "snapshot/payload_format.h"
#include "snapshot/payload_writer.h"
#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Lists the set bits in `indices`, which has 64 spare entries. Writing whole groups of entries and
// then discarding the excess avoids a mispredicted branch per word.
inline std::span<const std::uint32_t> list_bits(ConstMaskSpan mask,
                                                std::uint32_t* HWY_RESTRICT indices) {
  constexpr int kGroupSize = 8;
  std::uint32_t* end = indices;
  for (std::uint32_t block = 0; block < mask.size(); ++block) {
    std::uint64_t bits = mask[block];
    std::uint32_t* group = end;
    end += std::popcount(bits);
    for (; bits != 0; group += kGroupSize) {
      for (int entry = 0; entry < kGroupSize; ++entry) {
        group[entry] = block * 64 + static_cast<std::uint32_t>(std::countr_zero(bits));
        bits &= bits - 1;
      }
    }
  }
  return {indices, end};
}

inline void write_rank_gaps(ConstMaskSpan set, const std::uint32_t* rank_bases,
                            std::span<const std::uint32_t> indices, unsigned gap_bits,
                            BitCursor& output) {
  constexpr unsigned kMaxZeroCount = 32;
  BitCursor cursor = output;
  std::uint32_t next_rank = 0;
  for (const std::uint32_t index : indices) {
    const std::uint32_t rank =
        rank_bases[index / 64] +
        static_cast<std::uint32_t>(std::popcount(set[index / 64] & make_low_mask(index % 64)));
    const std::uint32_t gap = rank - next_rank;
    next_rank = rank + 1;
    unsigned zero_count = gap >> gap_bits;
    for (; HWY_UNLIKELY(zero_count > kMaxZeroCount); zero_count -= kMaxZeroCount) {
      cursor.write_bits(0, kMaxZeroCount);
    }
    cursor.write_bits(((gap & make_low_mask(gap_bits)) * 2 + 1) << zero_count,
                      zero_count + 1 + gap_bits);
  }
  output = cursor;
}

// Returns the members of `subset` in ascending order, in `scratch`.
inline std::span<const std::uint32_t> write_subset(ConstMaskSpan set, ConstMaskSpan subset,
                                                   PayloadScratch& scratch, BitCursor& cursor) {
  const std::size_t member_count = count_bits(subset);
  cursor.write_bool(member_count != 0);
  if (member_count == 0) {
    return {};
  }
  std::uint32_t set_size = 0;
  for (std::size_t block = 0; block < set.size(); ++block) {
    scratch.rank_bases[block] = set_size;
    set_size += static_cast<std::uint32_t>(std::popcount(set[block]));
  }
  const bool is_inverted = 2 * member_count > set_size;
  const std::size_t listed_count = is_inverted ? set_size - member_count : member_count;
  cursor.write_bool(is_inverted);
  cursor.write_golomb(listed_count, kSubsetSizeOrder);
  if (is_inverted && listed_count > 0) {
    const MaskSpan missing = std::span(scratch.listed).first(set.size());
    std::ranges::transform(set, subset, missing.begin(), std::bit_xor());
    write_rank_gaps(set, scratch.rank_bases.data(), list_bits(missing, scratch.indices.data()),
                    get_gap_bits(set_size, listed_count), cursor);
  }
  const std::span members = list_bits(subset, scratch.indices.data());
  if (!is_inverted) {
    write_rank_gaps(set, scratch.rank_bases.data(), members, get_gap_bits(set_size, listed_count),
                    cursor);
  }
  return members;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
