#include "snapshot/format/value_code.h"

#include <algorithm>

namespace tickwire {
namespace {

using PrefixLengths = std::array<std::uint8_t, kClassCount>;

// Length-limited Huffman codes for the named distributions of the scaled value. The number is the
// distribution's scale parameter. These are part of the wire format.
constexpr std::array<PrefixLengths, kShapeCount> kPrefixLengths{{
    {1, 4, 5, 5, 6, 5, 6, 5, 5, 5, 5, 5, 5, 5, 5, 4},  // Log-uniform, half zero.
    {0, 3, 4, 4, 5, 4, 5, 4, 4, 4, 4, 4, 4, 4, 4, 3},  // Log-uniform.
    {0, 1, 2, 3, 4, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 4},  // Normal 1.4.
    {0, 1, 2, 3, 4, 5, 0, 0, 0, 0, 0, 0, 0, 0, 0, 5},  // Normal 2.
    {0, 2, 2, 2, 3, 4, 5, 0, 0, 0, 0, 0, 0, 0, 0, 5},  // Normal 2.8.
    {0, 2, 2, 3, 3, 3, 4, 5, 0, 0, 0, 0, 0, 0, 0, 5},  // Normal 4.
    {0, 3, 3, 3, 3, 2, 3, 4, 5, 0, 0, 0, 0, 0, 0, 5},  // Normal 4.8.
    {0, 3, 3, 3, 4, 2, 3, 3, 5, 0, 0, 0, 0, 0, 0, 5},  // Normal 5.6.
    {0, 3, 3, 3, 4, 2, 3, 3, 5, 6, 0, 0, 0, 0, 0, 6},  // Normal 6.7.
    {0, 3, 3, 3, 3, 3, 3, 3, 4, 5, 0, 0, 0, 0, 0, 5},  // Normal 8.
    {0, 4, 4, 4, 4, 3, 3, 2, 3, 4, 5, 0, 0, 0, 0, 5},  // Normal 9.5.
    {0, 4, 4, 4, 5, 3, 3, 2, 3, 3, 6, 0, 0, 0, 0, 6},  // Normal 11.
    {0, 1, 2, 3, 4, 5, 6, 0, 0, 0, 0, 0, 0, 0, 0, 6},  // Laplace 1.4.
    {0, 1, 2, 3, 4, 5, 6, 7, 0, 0, 0, 0, 0, 0, 0, 7},  // Laplace 2.
    {0, 2, 2, 3, 3, 3, 4, 5, 6, 0, 0, 0, 0, 0, 0, 6},  // Laplace 2.8.
    {0, 2, 3, 3, 3, 3, 3, 4, 5, 6, 0, 0, 0, 0, 0, 6},  // Laplace 4.
    {0, 3, 3, 3, 3, 3, 3, 3, 4, 5, 6, 0, 0, 0, 0, 6},  // Laplace 5.6.
    {0, 3, 3, 3, 4, 3, 3, 3, 4, 4, 5, 6, 0, 0, 0, 6},  // Laplace 8.
    {0, 1, 2, 4, 5, 5, 6, 5, 6, 6, 7, 7, 7, 7, 7, 7},  // Cauchy 1.
    {0, 2, 2, 3, 4, 4, 4, 4, 5, 5, 6, 6, 7, 7, 7, 7},  // Cauchy 2.
    {0, 2, 3, 3, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 7, 7},  // Cauchy 2.8.
    {0, 3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 7, 6, 7, 5},  // Cauchy 4.
    {0, 3, 3, 3, 4, 3, 4, 3, 4, 4, 5, 5, 7, 6, 7, 5},  // Cauchy 5.6.
    {0, 4, 4, 3, 4, 2, 3, 2, 5, 0, 0, 0, 0, 0, 0, 5},  // Uniform 12.
    {0, 4, 4, 4, 5, 3, 3, 2, 2, 6, 0, 0, 0, 0, 0, 6},  // Uniform 16.
    {0, 2, 2, 3, 3, 4, 6, 6, 6, 6, 6, 6, 6, 5, 6, 5},  // Normal 2 with outliers.
    {0, 2, 3, 3, 3, 3, 4, 4, 6, 6, 7, 6, 7, 6, 6, 5},  // Normal 4 with outliers.
    {1, 3, 3, 4, 4, 4, 5, 6, 0, 0, 0, 0, 0, 0, 0, 6},  // Normal 4, half zero.
    {1, 4, 4, 4, 5, 3, 4, 4, 6, 0, 0, 0, 0, 0, 0, 6},  // Normal 5.6, half zero.
    {1, 2, 3, 5, 5, 5, 6, 7, 0, 0, 0, 0, 0, 0, 0, 7},  // Laplace 2, half zero.
    {1, 3, 4, 4, 4, 4, 4, 5, 6, 7, 0, 0, 0, 0, 0, 7},  // Laplace 4, half zero.
    {1, 4, 4, 4, 4, 4, 4, 4, 5, 6, 7, 0, 0, 0, 0, 7},  // Laplace 5.6, half zero.
    {1, 3, 3, 4, 5, 5, 6, 5, 6, 6, 7, 7, 7, 7, 7, 7},  // Cauchy 2, half zero.
    {2, 3, 3, 3, 3, 3, 4, 5, 0, 0, 0, 0, 0, 0, 0, 5},  // Normal 4, a quarter zero.
    {2, 3, 3, 4, 4, 3, 3, 4, 5, 0, 0, 0, 0, 0, 0, 5},  // Normal 5.6, a quarter zero.
    {2, 2, 2, 3, 4, 5, 6, 7, 0, 0, 0, 0, 0, 0, 0, 7},  // Laplace 2, a quarter zero.
    {2, 3, 3, 3, 4, 3, 4, 4, 5, 6, 0, 0, 0, 0, 0, 6},  // Laplace 4, a quarter zero.
    {2, 3, 3, 4, 4, 3, 4, 3, 5, 6, 7, 0, 0, 0, 0, 7},  // Laplace 5.6, a quarter zero.
    {2, 2, 3, 4, 4, 4, 5, 5, 5, 5, 6, 6, 7, 7, 7, 7},  // Cauchy 2, a quarter zero.
    {1, 4, 4, 4, 5, 3, 3, 0, 0, 0, 0, 0, 0, 0, 0, 5},  // Uniform 8, half zero.
    {2, 3, 4, 5, 5, 5, 5, 4, 5, 4, 5, 4, 5, 4, 5, 4},  // Log-uniform, a quarter zero.
    {1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1},  // Any width, half zero.
}};

constexpr Word reverse_bits(Word value, unsigned bit_count) {
  Word reversed = 0;
  for (unsigned bit = 0; bit < bit_count; ++bit) {
    reversed = reversed << 1 | (value >> bit & 1);
  }
  return reversed;
}

constexpr void assign_prefix(CodeShape& shape, std::size_t symbol_class, Word prefix) {
  const std::uint8_t length = shape.lengths[symbol_class];
  shape.prefixes[symbol_class] = prefix << 8 | length;
  if (symbol_class != kEscapeClass && symbol_class != kZeroClass) {
    shape.scaled_limit = std::max(shape.scaled_limit, get_class_base(symbol_class + 1));
  }
}

// Assigns canonical prefixes, reversed because the stream is least significant bit first.
constexpr CodeShape make_shape(const PrefixLengths& lengths) {
  CodeShape shape{.lengths = lengths, .zero_offset = lengths[kZeroClass] != 0 ? 1U : 0U};
  Word next_prefix = 0;
  for (unsigned length = 1; length <= kMaxPrefixBits; ++length) {
    next_prefix *= 2;
    for (std::size_t symbol_class = 0; symbol_class < kClassCount; ++symbol_class) {
      if (lengths[symbol_class] == length) {
        assign_prefix(shape, symbol_class, reverse_bits(next_prefix++, length));
      }
    }
  }
  return shape;
}

// True if every bit string starts with exactly one prefix.
constexpr bool is_complete(const PrefixLengths& lengths) {
  unsigned covered_count = 0;
  for (const unsigned length : lengths) {
    covered_count += length == 0 ? 0 : 1U << (kMaxPrefixBits - length);
  }
  return covered_count == 1U << kMaxPrefixBits && lengths[kEscapeClass] != 0;
}

static_assert(std::ranges::all_of(kPrefixLengths, is_complete));

}  // namespace

constinit const std::array<CodeShape, kShapeCount> kCodeShapes = [] {
  std::array<CodeShape, kShapeCount> shapes{};
  std::ranges::transform(kPrefixLengths, shapes.begin(), make_shape);
  return shapes;
}();

}  // namespace tickwire
