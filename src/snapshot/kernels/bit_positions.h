// Look-up tables for listing the set bits of a mask.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tickwire {

// For each byte: the numbers of its set bits in ascending order, then unspecified entries.
alignas(64) inline constexpr auto kBitPositions = [] {
  std::array<std::array<std::uint16_t, 8>, 256> positions{};
  for (std::size_t byte = 0; byte < positions.size(); ++byte) {
    for (std::size_t bit = 0, count = 0; bit < 8; count += byte >> bit++ & 1) {
      positions[byte][count] = static_cast<std::uint16_t>(bit);
    }
  }
  return positions;
}();

alignas(64) inline constexpr auto kByteIndices = [] {
  std::array<std::uint8_t, 64> indices{};
  for (std::size_t index = 0; index < indices.size(); ++index) {
    indices[index] = static_cast<std::uint8_t>(index);
  }
  return indices;
}();

}  // namespace tickwire
