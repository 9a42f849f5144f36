// The range coder's integer operations, in standard C++ for every client platform.
#pragma once

#include <hwy/base.h>

#include <bit>
#include <cstdint>
#include <initializer_list>

namespace tickwire {

inline std::uint64_t multiply_high(std::uint64_t left, std::uint64_t right) {
  std::uint64_t high = 0;
  hwy::Mul128(left, right, &high);
  return high;
}

// Returns (`high` * 2^64 + `low`) / `divisor`, by long division with two digits of 32 bits.
// Requires `high < divisor`.
inline std::uint64_t divide_wide(std::uint64_t high, std::uint64_t low, std::uint64_t divisor) {
  const int shift = std::countl_zero(divisor) & 63;
  divisor <<= shift;
  std::uint64_t remainder = high << shift | low >> 1 >> (63 - shift);
  low <<= shift;
  std::uint64_t quotient = 0;
  for (const std::uint64_t next_digit : {low >> 32, low & UINT32_MAX}) {
    // This estimate is at most 2 too high.
    std::uint64_t digit = remainder / (divisor >> 32);
    for (std::uint64_t rest = remainder % (divisor >> 32);
         rest <= UINT32_MAX &&
         (digit > UINT32_MAX || digit * (divisor & UINT32_MAX) > (rest << 32 | next_digit));
         rest += divisor >> 32) {
      --digit;
    }
    remainder = (remainder << 32 | next_digit) - digit * divisor;
    quotient = quotient << 32 | digit;
  }
  return quotient;
}

// Compilers turn this into one instruction.
HWY_INLINE std::uint64_t reverse_bytes(std::uint64_t value) {
  value = (value & 0x00ff00ff00ff00ff) << 8 | (value >> 8 & 0x00ff00ff00ff00ff);
  value = (value & 0x0000ffff0000ffff) << 16 | (value >> 16 & 0x0000ffff0000ffff);
  return value << 32 | value >> 32;
}

}  // namespace tickwire
