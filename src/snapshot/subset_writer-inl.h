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

// One block of a set and of its subset.
struct SubsetWords {
  std::uint64_t set;
  std::uint64_t members;
};

struct SubsetSizes {
  std::uint32_t set_size = 0;
  std::uint32_t member_count = 0;
};

// Lists the blocks in which `get_words(block)` has members.
template <class GetWords>
HWY_INLINE SubsetSizes scan_blocks(std::size_t first_block, std::size_t end_block,
                                   GetWords get_words, OccupiedBlock* HWY_RESTRICT blocks) {
  SubsetSizes sizes;
  for (std::size_t block = first_block; block < end_block; ++block) {
    const SubsetWords words = get_words(block);
    *blocks = {words.members, words.set, static_cast<std::uint32_t>(block * 64), sizes.set_size};
    blocks += words.members != 0 ? 1 : 0;
    sizes.set_size += static_cast<std::uint32_t>(std::popcount(words.set));
    sizes.member_count += static_cast<std::uint32_t>(std::popcount(words.members));
  }
  return sizes;
}

// Writes the gaps between the ranks of the members, and stores their indices. This is one loop
// without a branch per block, because with few members per block that branch is unpredictable.
HWY_INLINE void write_rank_gaps(const OccupiedBlock* block, SubsetSizes sizes,
                                std::uint32_t* HWY_RESTRICT indices, BitCursor& cursor) {
  constexpr unsigned kMaxZeroCount = 32;
  const unsigned gap_bits = get_gap_bits(sizes.set_size, sizes.member_count);
  const std::uint64_t gap_mask = make_low_mask(gap_bits);
  std::uint64_t members = block->members;
  std::uint32_t previous_rank = ~0U;
  for (const std::uint32_t* end = indices + sizes.member_count; indices != end; ++indices) {
    const std::uint64_t others = members & (members - 1);
    const std::uint64_t lower_bits = (members - 1) ^ others;
    *indices = block->first_index + static_cast<std::uint32_t>(std::popcount(lower_bits));
    const std::uint32_t rank =
        block->first_rank + static_cast<std::uint32_t>(std::popcount(block->set & lower_bits));
    const std::uint64_t is_last = others == 0 ? 1 : 0;
    members = others | (block[1].members & (0 - is_last));
    block += is_last;

    const std::uint32_t gap = rank + ~std::exchange(previous_rank, rank);
    unsigned zero_count = gap >> gap_bits;
    for (; HWY_UNLIKELY(zero_count > kMaxZeroCount); zero_count -= kMaxZeroCount) {
      cursor.write_bits(0, kMaxZeroCount);
    }
    cursor.write_bits(((gap & gap_mask) * 2 + 1) << zero_count, zero_count + 1 + gap_bits);
  }
}

template <class GetWords>
struct Subset {
  std::size_t first_block;
  std::size_t end_block;
  GetWords get_words;
  std::size_t member_count = 0;
  bool is_inverted = false;  // More than half of the set are members.

  HWY_INLINE void write(PayloadScratch& scratch, BitCursor& cursor) {
    OccupiedBlock* blocks = scratch.blocks.data();
    const SubsetSizes sizes = scan_blocks(first_block, end_block, get_words, blocks);
    member_count = sizes.member_count;
    cursor.write_bool(member_count != 0);
    if (member_count == 0) {
      return;
    }
    const auto get_missing_words = [&](std::size_t block) {
      const SubsetWords words = get_words(block);
      return SubsetWords{words.set, words.set ^ words.members};
    };
    is_inverted = 2 * member_count > sizes.set_size;
    const SubsetSizes listed =
        is_inverted ? scan_blocks(first_block, end_block, get_missing_words, blocks) : sizes;
    cursor.write_bool(is_inverted);
    cursor.write_golomb(listed.member_count, kSubsetSizeOrder);
    if (listed.member_count > 0) {
      write_rank_gaps(blocks, listed, scratch.indices.data(), cursor);
    }
  }

  // Returns the object indices in ascending order. Requires `write`, which has usually found them.
  HWY_INLINE std::span<const std::uint32_t> list_members(PayloadScratch& scratch) const {
    std::uint32_t* next = scratch.indices.data();
    for (std::size_t block = first_block; is_inverted && block < end_block; ++block) {
      for_each_bit(get_words(block).members, block * 64,
                   [&](std::size_t index) { *next++ = static_cast<std::uint32_t>(index); });
    }
    return {scratch.indices.data(), member_count};
  }
};

// `get_words(block)` returns the SubsetWords of a block.
template <class GetWords>
HWY_INLINE Subset<GetWords> write_subset(std::size_t first_block, std::size_t end_block,
                                         GetWords get_words, PayloadScratch& scratch,
                                         BitCursor& cursor) {
  Subset<GetWords> subset{first_block, end_block, get_words};
  subset.write(scratch, cursor);
  return subset;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
