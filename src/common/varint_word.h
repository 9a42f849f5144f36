// Writes the varints of ByteWriter without a branch on their length, for values whose length a
// processor cannot predict. It uses an ordinary loop for values of more than 28 bits.
#pragma once

#include "common/byte_stream.h"

namespace tickwire {

// Returns the end of the varint. Requires kMaxVarintBytes at `output`.
inline std::byte* store_varint(std::uint64_t value, std::byte* output) {
  for (; value >> 28 != 0; value >>= 7) {
    *output++ = static_cast<std::byte>(value | 0x80);
  }
  const auto last_index = static_cast<unsigned>(std::bit_width(value | 1) - 1) / 7;
  const auto word =
      static_cast<std::uint32_t>((value & 0x7f) | (value << 1 & 0x7f00) | (value << 2 & 0x7f0000) |
                                 (value << 3 & 0x7f000000) | 0x808080U >> (24 - 8 * last_index));
  std::memcpy(output, &word, sizeof word);
  return output + last_index + 1;
}

}  // namespace tickwire
