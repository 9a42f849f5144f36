#include "runtime/network/xdp/internet_checksum.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "runtime/network/xdp/internet_checksum.cpp"
#include <hwy/foreach_target.h>

#include "world/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

constexpr std::size_t kMaxVectorBytes = 64;

// Requires an even size of at least kMaxVectorBytes. The last vector overlaps the one before it, so
// that no loop over a remainder is mispredicted.
std::uint32_t sum_vectors(ByteSpan bytes) {
  const hn::CappedTag<std::uint16_t, kMaxVectorBytes / 2> tag;
  const hn::CappedTag<std::uint32_t, kMaxVectorBytes / 4> sum_tag;
  const auto* const words = reinterpret_cast<const std::uint16_t*>(bytes.data());
  auto sums = hn::Zero(sum_tag);
  const auto add_words = [&](hn::Vec<decltype(tag)> vector) HWY_ATTR {
#if HWY_TARGET == HWY_SCALAR
    sums = sums + hn::PromoteTo(sum_tag, vector);
#else
    const auto pairs = hn::BitCast(sum_tag, vector);
    sums = sums + ((pairs & hn::Set(sum_tag, UINT16_MAX)) + hn::ShiftRight<16>(pairs));
#endif
  };
  const std::size_t last_index = bytes.size() / 2 - hn::Lanes(tag);
  std::size_t index = 0;
  for (; index < last_index; index += hn::Lanes(tag)) {
    add_words(hn::LoadU(tag, words + index));
  }
  add_words(
      hn::IfThenZeroElse(hn::FirstN(tag, index - last_index), hn::LoadU(tag, words + last_index)));
  return hn::GetLane(hn::SumOfLanes(sum_tag, sums));
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(sum_vectors);

std::uint64_t sum_bytes(ByteSpan bytes) {
  if (bytes.size() < HWY_NAMESPACE::kMaxVectorBytes) {
    std::array<std::byte, HWY_NAMESPACE::kMaxVectorBytes> padded{};
    std::copy(bytes.begin(), bytes.end(), padded.begin());
    return sum_header(padded);
  }
  return HWY_DYNAMIC_DISPATCH(sum_vectors)(bytes.first(bytes.size() / 2 * 2)) +
         bytes.size() % 2 * std::to_integer<std::uint64_t>(bytes.back());
}

}  // namespace tickwire
#endif
