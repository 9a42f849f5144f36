// Lists the members of a sparse subset with their ranks in the enclosing set, without a branch per
// member or word. Compiled once per instruction set.
#if defined(TICKWIRE_SNAPSHOT_MEMBER_LIST_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKWIRE_SNAPSHOT_MEMBER_LIST_INL_H
#undef TICKWIRE_SNAPSHOT_MEMBER_LIST_INL_H
#else
#define TICKWIRE_SNAPSHOT_MEMBER_LIST_INL_H
#endif

#include "snapshot/kernels/bit_list-inl.h"
#include "snapshot/kernels/piece_writer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

struct SubsetSizes {
  std::size_t set_size = 0;
  std::size_t member_count = 0;
};

// Either `list_members` stores the number of each bit of `members`, and its rank: the number of
// bits of `set` below it. It requires kMaskPadding readable words after `members`, and room for
// kListPadding more entries.
#if HWY_TARGET == HWY_AVX3_DL

using ListTag = hn::Full512<std::uint16_t>;
using ListVector = hn::Vec<ListTag>;

// The bytes of a subset's mask that are not zero, and what locates each of them.
struct OccupiedBytes {
  template <class Value>
  using Array = std::array<Value, kMaxBlockCount * 8 + 64>;

  Array<std::uint8_t> members;
  Array<std::uint8_t> set;
  Array<std::uint16_t> first_indices;
  Array<std::uint16_t> first_ranks;
};

HWY_INLINE ListVector select_lanes(__m512i table, ListVector positions) {
  return {_mm512_permutexvar_epi16(positions.raw, table)};
}

// Returns their number, and stores the size of the set.
HWY_INLINE std::size_t list_occupied_bytes(ConstMaskSpan set, const std::uint64_t* members,
                                           OccupiedBytes& bytes, std::size_t& set_size) {
  const ListTag tag;
  PieceVector total = hn::Zero(PieceTag());
  std::size_t count = 0;
  for (std::size_t block = 0; block < set.size(); block += 8) {
    const auto is_block = hn::FirstN(PieceTag(), std::min<std::size_t>(set.size() - block, 8));
    const __m512i member_bytes = hn::MaskedLoad(is_block, PieceTag(), members + block).raw;
    const PieceVector set_words = hn::MaskedLoad(is_block, PieceTag(), set.data() + block);
    const PieceVector sizes = hn::PopulationCount(set_words);
    const PieceVector word_ranks = accumulate_lanes<1>({sizes}, total)[0] - sizes;
    // Each byte of the product is the number of bits in the lower bytes of its word.
    const __m512i byte_ranks = _mm512_mullo_epi64(_mm512_popcnt_epi8(set_words.raw),
                                                  _mm512_set1_epi64(0x0101010101010100));
    const __mmask64 is_occupied = _mm512_test_epi8_mask(member_bytes, member_bytes);
    _mm512_storeu_si512(&bytes.members[count], compress_bytes(member_bytes, is_occupied));
    _mm512_storeu_si512(&bytes.set[count], compress_bytes(set_words.raw, is_occupied));
    const __m512i offsets = locate_bits(is_occupied);
    const __m512i ranks = compress_bytes(byte_ranks, is_occupied);
    for (const bool is_upper : {false, true}) {
      const ListVector wide_offsets = widen_half(offsets, is_upper);
      const std::size_t row = count + (is_upper ? 32 : 0);
      hn::StoreU(
          hn::ShiftLeft<3>(wide_offsets) + hn::Set(tag, static_cast<std::uint16_t>(block * 64)),
          tag, &bytes.first_indices[row]);
      hn::StoreU(select_lanes(word_ranks.raw, hn::ShiftLeft<2>(hn::ShiftRight<3>(wide_offsets))) +
                     widen_half(ranks, is_upper),
                 tag, &bytes.first_ranks[row]);
    }
    count += static_cast<std::size_t>(std::popcount(is_occupied));
  }
  std::fill_n(&bytes.members[count], 8, 0);
  set_size = hn::GetLane(total);
  return count;
}

// A step over eight occupied bytes lists several times as many bits as a step over a word.
inline HWY_NOINLINE SubsetSizes list_members(ConstMaskSpan set, const std::uint64_t* members,
                                             std::uint16_t* indices, std::uint16_t* ranks) {
  const ListTag tag;
  SubsetSizes sizes;
  OccupiedBytes bytes;
  const std::size_t byte_count = list_occupied_bytes(set, members, bytes, sizes.set_size);
  for (std::size_t first = 0; first < byte_count; first += 8) {
    std::uint64_t bits;
    std::int64_t set_bits;
    std::memcpy(&bits, &bytes.members[first], sizeof bits);
    std::memcpy(&set_bits, &bytes.set[first], sizeof set_bits);
    const __m512i positions = locate_bits(bits);
    const auto store_half = [&](bool is_upper) HWY_ATTR {
      const std::size_t row = sizes.member_count + (is_upper ? 32 : 0);
      const ListVector wide_positions = widen_half(positions, is_upper);
      const ListVector byte = hn::ShiftRight<3>(wide_positions);
      const ListVector bit = wide_positions & hn::Set(tag, 7);
      const ListVector lower_bits =
          hn::AndNot(hn::Set(tag, UINT16_MAX) << bit,
                     select_lanes(widen_half(_mm512_set1_epi64(set_bits), false).raw, byte));
      hn::StoreU(select_lanes(hn::LoadDup128(tag, &bytes.first_indices[first]).raw, byte) + bit,
                 tag, indices + row);
      hn::StoreU(select_lanes(hn::LoadDup128(tag, &bytes.first_ranks[first]).raw, byte) +
                     hn::PopulationCount(lower_bits),
                 tag, ranks + row);
    };
    store_half(false);
    if (HWY_UNLIKELY(std::popcount(bits) > 32)) {
      store_half(true);
    }
    sizes.member_count += static_cast<std::size_t>(std::popcount(bits));
  }
  return sizes;
}

#else

inline HWY_NOINLINE SubsetSizes list_members(ConstMaskSpan set, const std::uint64_t* members,
                                             std::uint16_t* HWY_RESTRICT indices,
                                             std::uint16_t* HWY_RESTRICT ranks) {
  SubsetSizes sizes{.member_count = list_sparse_bits({members, set.size()}, indices).size()};
  std::array<std::uint32_t, kMaxBlockCount> end_ranks;
#pragma GCC unroll 4
  for (std::size_t block = 0; block < set.size(); ++block) {
    sizes.set_size += static_cast<std::size_t>(std::popcount(set[block]));
    end_ranks[block] = static_cast<std::uint32_t>(sizes.set_size);
  }
#pragma GCC unroll 2
  for (std::size_t row = 0; row < sizes.member_count; ++row) {
    const std::size_t index = indices[row];
    ranks[row] = static_cast<std::uint16_t>(end_ranks[index / 64] -
                                            std::popcount(set[index / 64] >> (index % 64)));
  }
  return sizes;
}

#endif

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
