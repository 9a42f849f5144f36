// Byte strings from a fuzzer's input.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "tickwire/types.h"

namespace tickwire::test {

inline Bytes consume_bytes(FuzzedDataProvider& input, std::size_t max_size) {
  return input.ConsumeBytes<std::byte>(input.ConsumeIntegralInRange<std::size_t>(0, max_size));
}

// Changes up to three bytes, and sometimes the size, which stays at most `max_size`.
inline void mutate_bytes(FuzzedDataProvider& input, Bytes& bytes, std::size_t max_size) {
  for (int count = input.ConsumeIntegralInRange(0, 3); count > 0 && !bytes.empty(); --count) {
    bytes[input.ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1)] ^=
        std::byte{input.ConsumeIntegral<std::uint8_t>()};
  }
  if (input.ConsumeIntegralInRange(0, 7) == 7) {
    bytes.resize(input.ConsumeIntegralInRange<std::size_t>(0, max_size));
  }
  bytes.resize(std::min(bytes.size(), max_size));
}

}  // namespace tickwire::test
