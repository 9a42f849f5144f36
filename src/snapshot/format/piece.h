// A piece is a bit string of up to kMaxBitsPerCall bits in one word. The content is in the highest
// bits. The lowest byte holds the length, plus kPieceContinuedBit if another piece of the same
// record follows.
#pragma once

#include "common/bit_stream.h"

namespace tickwire {

using Piece = std::uint64_t;

inline constexpr Piece kPieceContinuedBit = 0x80;

// Requires `length <= kMaxBitsPerCall` and `content < 2^length`.
constexpr Piece make_piece(std::uint64_t content, unsigned length) {
  return content << (64 - kMaxBitsPerCall) << (kMaxBitsPerCall - length) | length;
}

// The bits of BitCursor::write_golomb. Requires `value < 2^26` and `order < 26`.
constexpr Piece make_golomb_piece(std::uint64_t value, unsigned order) {
  const std::uint64_t biased = value + (std::uint64_t{1} << order);
  const auto suffix_bits = static_cast<unsigned>(std::bit_width(biased >> 1));
  return make_piece(((biased & make_low_mask(suffix_bits)) * 2 + 1) << (suffix_bits - order),
                    2 * suffix_bits - order + 1);
}

constexpr unsigned get_piece_length(Piece piece) { return piece % kPieceContinuedBit; }
constexpr bool is_continued(Piece piece) { return (piece & kPieceContinuedBit) != 0; }

}  // namespace tickwire
