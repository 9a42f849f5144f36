// The ones' complement sum of RFC 1071. All sums are in network byte order.
#pragma once

#include <cstring>

#include "tickwire/types.h"

namespace tickwire {

// Returns a number whose folded value is the sum of `bytes`. Requires at most 65,535 bytes,
// at an even address.
[[nodiscard]] std::uint64_t sum_bytes(ByteSpan bytes);

// The same for the few bytes of a header, whose number must be a multiple of 4.
[[nodiscard]] inline std::uint64_t sum_header(ByteSpan bytes) {
  std::uint64_t sum = 0;
  for (std::uint32_t pair = 0; !bytes.empty(); bytes = bytes.subspan(sizeof pair)) {
    std::memcpy(&pair, bytes.data(), sizeof pair);
    sum += pair;
  }
  return sum;
}

[[nodiscard]] inline std::uint16_t fold_sum(std::uint64_t sum) {
  for (const int bit_count : {32, 16, 16, 16}) {
    sum = (sum & ((std::uint64_t{1} << bit_count) - 1)) + (sum >> bit_count);
  }
  return static_cast<std::uint16_t>(sum);
}

}  // namespace tickwire
