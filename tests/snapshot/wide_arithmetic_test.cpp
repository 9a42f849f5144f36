#include "snapshot/format/wide_arithmetic.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/entropy.h"

namespace tickwire {
namespace {

TEST(WideArithmeticTest, DivisionAgreesWithThatOfTheCompiler) {
  __extension__ using UnsignedInt128 = unsigned __int128;
  SeededEntropy entropy(1);
  // Runs of zeros and ones give the estimates that need a correction.
  const auto draw_value = [&] {
    const std::uint64_t value = entropy.draw_id() >> (entropy.draw_id() % 64);
    const std::uint64_t shifted = value
                                  << (entropy.draw_id() % 2 == 0 ? 0 : entropy.draw_id() % 64);
    return entropy.draw_id() % 2 == 0 ? shifted : ~shifted;
  };
  for (int count = 0; count < 300'000; ++count) {
    const std::uint64_t divisor = std::max<std::uint64_t>(draw_value(), 1);
    const std::uint64_t high = count % 3 == 0 ? divisor - 1 : draw_value() % divisor;
    const std::uint64_t low = count % 2 == 0 ? UINT64_MAX : draw_value();
    ASSERT_EQ(divide_wide(high, low, divisor),
              static_cast<std::uint64_t>((UnsignedInt128{high} << 64 | low) / divisor))
        << high << " " << low << " " << divisor;
  }
}

TEST(WideArithmeticTest, ReversesBytes) {
  EXPECT_EQ(reverse_bytes(0x0102030405060788), 0x8807060504030201);
}

}  // namespace
}  // namespace tickwire
