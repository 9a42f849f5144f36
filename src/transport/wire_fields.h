// Field encodings that the messages of both directions use.
#pragma once

#include <array>

#include "common/byte_stream.h"
#include "transport/admission.h"

namespace tickwire {

// Reads a tick, a term or a sequence number. Fails `reader` at kMaxWireCounter or above.
inline std::uint64_t read_counter(ByteReader& reader) {
  const std::uint64_t value = reader.read_varint();
  if (value >= kMaxWireCounter) {
    reader.fail();
    return 0;
  }
  return value;
}

// Writes one byte, with the first flag in the least significant bit.
template <std::same_as<bool>... Flags>
void write_flags(ByteWriter& writer, Flags... flags) {
  static_assert(sizeof...(Flags) <= 8);
  unsigned byte = 0;
  unsigned index = 0;
  ((byte |= static_cast<unsigned>(flags) << index++), ...);
  writer.write_fixed(static_cast<std::uint8_t>(byte));
}

// Fails `reader` if a bit beyond the first `Count` is set.
template <std::size_t Count>
std::array<bool, Count> read_flags(ByteReader& reader) {
  const unsigned byte = reader.read_fixed<std::uint8_t>();
  if (byte >> Count != 0) {
    reader.fail();
  }
  std::array<bool, Count> flags{};
  for (std::size_t index = 0; index < Count; ++index) {
    flags[index] = ((byte >> index) & 1) != 0;
  }
  return flags;
}

}  // namespace tickwire
