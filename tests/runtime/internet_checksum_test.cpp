#include "runtime/network/xdp/internet_checksum.h"

#include <gtest/gtest.h>

#include "support/simd_targets.h"
#include "tickwire/random.h"

namespace tickwire {
namespace {

std::uint16_t compute_reference_sum(ByteSpan bytes, std::uint32_t sum) {
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    sum += std::to_integer<std::uint32_t>(bytes[index]) << 8 * (index % 2);
    sum = (sum & 0xffff) + (sum >> 16);
  }
  return sum;
}

TEST(InternetChecksumTest, EqualsTheBytewiseSumAtEverySizeAndEvenOffset) {
  Random random(1);
  Bytes bytes(1600);
  for (std::byte& byte : bytes) {
    byte = static_cast<std::byte>(random.draw_bits());
  }
  const Bytes largest(65535, std::byte{0xff});
  for_each_simd_target([&] {
    for (std::size_t size = 0; size <= 1500; ++size) {
      const ByteSpan part = std::span(bytes).subspan(2 * (size % 7), size);
      ASSERT_EQ(fold_sum(sum_bytes(part) + size), compute_reference_sum(part, size))
          << "size=" << size;
    }
    EXPECT_EQ(fold_sum(sum_bytes(largest) + 0xffff), compute_reference_sum(largest, 0xffff));
  });
}

}  // namespace
}  // namespace tickwire
