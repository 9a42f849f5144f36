#include "snapshot/subset_reader.h"

#include <algorithm>

#include "snapshot/payload_format.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/subset_reader.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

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

// Returns the position of the set bit of `bits` that has `rank` set bits below it.
HWY_INLINE unsigned select_bit(std::uint64_t bits, std::size_t rank) {
  unsigned position = 0;
  for (unsigned width = 32; width > 0; width /= 2) {
    const auto below =
        static_cast<std::size_t>(std::popcount(bits & make_low_mask(position + width)));
    position += below <= rank ? width : 0;
  }
  return position;
}

// Overwrites `indices` with the listed members of `set`.
HWY_INLINE bool read_listed(BitReader& input, ConstMaskSpan set, std::size_t set_size,
                            std::span<std::uint32_t> indices) {
  BitReader reader = input;
  const unsigned gap_bits = indices.empty() ? 0 : get_gap_bits(set_size, indices.size());
  std::size_t block = 0;
  std::size_t block_rank = 0;  // Of the first member in `block`.
  std::size_t rank = 0;
  for (std::uint32_t& index : indices) {
    rank += read_gap(reader, gap_bits);
    if (rank >= set_size) {
      return false;
    }
    while (rank - block_rank >= static_cast<std::size_t>(std::popcount(set[block]))) {
      block_rank += static_cast<std::size_t>(std::popcount(set[block++]));
    }
    index = static_cast<std::uint32_t>(block * 64 + select_bit(set[block], rank++ - block_rank));
  }
  input = reader;
  return true;
}

}  // namespace

std::span<const std::uint32_t> read_members(BitReader& reader, ConstMaskSpan set,
                                            std::span<std::uint32_t> storage) {
  const bool is_inverted = reader.read_bool();
  const std::uint64_t listed_count = reader.read_golomb(kSubsetSizeOrder);
  const std::size_t set_size = count_bits(set);
  if (listed_count > set_size || !read_listed(reader, set, set_size, storage.first(listed_count)) ||
      !reader.is_ok()) {
    reader.fail();
    return {};
  }
  if (!is_inverted) {
    return storage.first(listed_count);
  }
  std::array<std::uint64_t, kMaxBlockCount> members;
  std::ranges::copy(set, members.begin());
  for (const std::uint32_t index : storage.first(listed_count)) {
    members[index / 64] ^= std::uint64_t{1} << (index % 64);
  }
  std::size_t count = 0;
  for_each_bit(std::span(members).first(set.size()),
               [&](std::size_t index) { storage[count++] = static_cast<std::uint32_t>(index); });
  return storage.first(count);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(read_members);

std::span<const std::uint32_t> read_subset(BitReader& reader, ConstMaskSpan set,
                                           std::span<std::uint32_t> storage) {
  if (!reader.read_bool()) {
    return {};
  }
  return HWY_DYNAMIC_DISPATCH(read_members)(reader, set, storage);
}

}  // namespace tickwire
#endif
