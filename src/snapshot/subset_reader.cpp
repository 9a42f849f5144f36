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
  std::size_t zero_count = 0;
  for (; (reader.peek_bits() & make_low_mask(kMaxBitsPerCall)) == 0 && reader.is_ok();
       zero_count += kMaxBitsPerCall) {
    reader.skip_bits(kMaxBitsPerCall);
  }
  const auto last_zeros = static_cast<std::size_t>(std::countr_zero(reader.peek_bits()));
  reader.skip_bits(last_zeros + 1);
  return (zero_count + last_zeros) << gap_bits | reader.read_bits(gap_bits);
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

}  // namespace

void read_members(BitReader& reader, ConstMaskSpan set, MaskSpan subset) {
  const bool is_inverted = reader.read_bool();
  const std::uint64_t listed_count = reader.read_golomb(kSubsetSizeOrder);
  const std::size_t set_size = count_bits(set);
  if (listed_count > set_size) {
    reader.fail();
    return;
  }
  if (is_inverted) {
    std::ranges::copy(set, subset.begin());
  }
  const unsigned gap_bits = listed_count == 0 ? 0 : get_gap_bits(set_size, listed_count);
  std::size_t block = 0;
  std::size_t block_rank = 0;  // Of the first member in `block`.
  for (std::size_t count = 0, rank = 0; count < listed_count; ++count, ++rank) {
    rank += read_gap(reader, gap_bits);
    if (rank >= set_size) {
      reader.fail();
      return;
    }
    while (rank - block_rank >= static_cast<std::size_t>(std::popcount(set[block]))) {
      block_rank += static_cast<std::size_t>(std::popcount(set[block++]));
    }
    subset[block] ^= std::uint64_t{1} << select_bit(set[block], rank - block_rank);
  }
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(read_members);

void read_subset(BitReader& reader, ConstMaskSpan set, MaskSpan subset) {
  std::ranges::fill(subset, 0);
  if (reader.read_bool()) {
    HWY_DYNAMIC_DISPATCH(read_members)(reader, set, subset);
  }
}

}  // namespace tickwire
#endif
