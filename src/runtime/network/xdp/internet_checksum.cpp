#include "runtime/network/xdp/internet_checksum.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "runtime/network/xdp/internet_checksum.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Returns the sum of the 16-bit words of `bytes`, whose size is a multiple of 64.
std::uint32_t sum_blocks(ByteSpan bytes) {
  UnsignedVector low_sums = broadcast(0);
  UnsignedVector high_sums = broadcast(0);
  const std::size_t step = hn::Lanes(UnsignedTag()) * sizeof(std::uint32_t);
  for (std::size_t offset = 0; offset < bytes.size(); offset += step) {
    const UnsignedVector pairs = load_words(reinterpret_cast<const std::int32_t*>(&bytes[offset]));
    low_sums = low_sums + (pairs & broadcast(UINT16_MAX));
    high_sums = high_sums + hn::ShiftRight<16>(pairs);
  }
  return sum_lanes(low_sums + high_sums);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(sum_blocks);

std::uint16_t sum_words(ByteSpan bytes, std::uint64_t sum) {
  if (const std::size_t size = bytes.size() / 64 * 64; size != 0) {
    sum += HWY_DYNAMIC_DISPATCH(sum_blocks)(bytes.first(size));
    bytes = bytes.subspan(size);
  }
  for (std::uint32_t pair = 0; bytes.size() >= sizeof pair; bytes = bytes.subspan(sizeof pair)) {
    std::memcpy(&pair, bytes.data(), sizeof pair);
    sum += pair;
  }
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    sum += std::to_integer<std::uint64_t>(bytes[index]) << 8 * index;
  }
  // Four folds reduce any 64-bit sum, and take no branch.
  for (const int bit_count : {32, 16, 16, 16}) {
    sum = (sum & ((std::uint64_t{1} << bit_count) - 1)) + (sum >> bit_count);
  }
  return sum;
}

}  // namespace tickwire
#endif
