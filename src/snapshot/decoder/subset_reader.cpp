#include "snapshot/decoder/subset_reader.h"

#include <algorithm>

#include "snapshot/format/payload_format.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/decoder/subset_reader.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

// Compiled per instruction set for the sake of the bit manipulation instructions.
HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

HWY_INLINE std::size_t read_gap(BitReader& reader, unsigned gap_bits) {
  constexpr unsigned kMaxZeroCount = 32;
  std::size_t skipped_count = 0;
  for (; HWY_UNLIKELY((reader.peek_bits() & make_low_mask(kMaxZeroCount)) == 0) && reader.is_ok();
       skipped_count += kMaxZeroCount) {
    reader.skip_bits(kMaxZeroCount);
  }
  const std::uint64_t bits = reader.peek_bits();
  const auto zero_count =
      static_cast<unsigned>(std::countr_zero(bits | std::uint64_t{1} << kMaxZeroCount));
  reader.skip_bits(zero_count + 1 + gap_bits);
  return (skipped_count + zero_count) << gap_bits |
         (bits >> (zero_count + 1) & make_low_mask(gap_bits));
}

// Sets the bits of `listed_count` ranks below `set_size` in `ranks`.
HWY_INLINE bool read_ranks(BitReader& input, std::size_t set_size, std::size_t listed_count,
                           MaskSpan ranks) {
  // A gap with fewer zeros than this leaves as many bits for the next, which need not wait for a
  // load.
  constexpr unsigned kShortZeroCount = 16;
  BitReader reader = input;
  const unsigned gap_bits = listed_count == 0 ? 0 : get_gap_bits(set_size, listed_count);
  std::uint64_t next_bits = reader.peek_bits();
  for (std::size_t rank = 0; listed_count > 0; --listed_count) {
    if (HWY_LIKELY((next_bits & make_low_mask(kShortZeroCount)) != 0)) {
      const auto zero_count = hwy::Num0BitsBelowLS1Bit_Nonzero64(next_bits);
      const std::uint64_t bits = reader.peek_bits() >> 1 >> zero_count;
      rank += zero_count << gap_bits | (bits & make_low_mask(gap_bits));
      next_bits = bits >> gap_bits;
      reader.skip_bits(zero_count + 1 + gap_bits);
    } else {
      rank += read_gap(reader, gap_bits);
      next_bits = reader.peek_bits();
    }
    if (rank >= set_size) {
      return false;
    }
    set_bit(ranks, rank++);
  }
  input = reader;
  return true;
}

// Moves the low bits of `bits` to the positions of the set bits of `mask`.
HWY_INLINE std::uint64_t deposit_bits(std::uint64_t bits, std::uint64_t mask) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return _pdep_u64(bits, mask);
#else
  std::uint64_t deposited = 0;
  for (; mask != 0; mask &= mask - 1, bits >>= 1) {
    deposited |= mask & (0 - mask) & (0 - (bits & 1));
  }
  return deposited;
#endif
}

}  // namespace

std::span<std::uint16_t> read_members(BitReader& reader, ConstMaskSpan set, std::size_t first_index,
                                      Subset& subset) {
  const std::uint64_t inversion = reader.read_bool() ? ~std::uint64_t{0} : 0;
  const std::uint64_t listed_count = reader.read_golomb(kSubsetSizeOrder);
  std::size_t set_size = 0;
  for (const std::uint64_t word : set) {
    set_size += hwy::PopCount(word);
  }
  MaskBuffer ranks;
  std::fill_n(ranks.begin(), set.size() + 2, 0);
  if (listed_count > set_size || !read_ranks(reader, set_size, listed_count, ranks) ||
      !reader.is_ok()) {
    reader.fail();
    return {};
  }
  std::size_t rank = 0;
  for (std::size_t block = 0; block < set.size(); ++block) {
    const std::uint64_t bits = ranks[rank / 64] >> rank % 64 | ranks[rank / 64 + 1]
                                                                   << 1 << (63 - rank % 64);
    subset.mask[block] = deposit_bits(bits ^ inversion, set[block]);
    rank += hwy::PopCount(set[block]);
  }
  const ConstMaskSpan mask = std::span(subset.mask).first(set.size());
  const std::span members = inversion == 0 && listed_count < 4 * set.size()
                                ? list_sparse_bits(mask, subset.indices.data())
                                : list_bits(mask, subset.indices.data());
  const hn::CappedTag<std::uint16_t, kListPadding> tag;
  for (std::size_t entry = 0; first_index != 0 && entry < members.size(); entry += hn::Lanes(tag)) {
    hn::StoreU(
        hn::LoadU(tag, &members[entry]) + hn::Set(tag, static_cast<std::uint16_t>(first_index)),
        tag, &members[entry]);
  }
  return members;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(read_members);

std::span<std::uint16_t> read_subset(BitReader& reader, ConstMaskSpan set, std::size_t first_index,
                                     Subset& subset) {
  if (!reader.read_bool()) {
    return {};
  }
  return HWY_DYNAMIC_DISPATCH(read_members)(reader, set, first_index, subset);
}

}  // namespace tickwire
#endif
