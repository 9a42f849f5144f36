// The code of one value of a record: a linear predictor, and a prefix code for what it leaves.
//
// The remainder is zigzag-mapped to a symbol. A symbol is written as the prefix of its class, then
// its offset in that class. With `scaled` = symbol >> scale, the classes are:
//   0       the symbol 0, in shapes that have this class; they subtract 1 from other symbols
//   1..14   scaled = 0, 1, 2, 3, 4-5, 6-7, 8-11, 12-15, ..., 96-127
//   15      any other symbol: its number of nibbles less one in 3 bits, then those nibbles
#pragma once

#include <array>

#include "common/bit_stream.h"
#include "snapshot/format/codec_plan.h"

namespace tickwire {

inline constexpr std::size_t kClassCount = 16;
inline constexpr std::size_t kZeroClass = 0;
inline constexpr std::size_t kEscapeClass = kClassCount - 1;
inline constexpr unsigned kMaxPrefixBits = 7;
inline constexpr unsigned kNibbleCountBits = 3;
inline constexpr std::size_t kMaxSymbolBits = kMaxPrefixBits + kNibbleCountBits + 32;
// A prefix, an offset of up to 5 bits and the scale must fit 31 bits.
inline constexpr unsigned kMaxScale = 19;
inline constexpr unsigned kMaxSlopeShift = 24;

// The number of offset bits of `symbol_class`, from 1 to 14, at scale 0.
constexpr unsigned get_offset_bits(std::size_t symbol_class) {
  return symbol_class < 3 ? 0 : static_cast<unsigned>(symbol_class - 3) / 2;
}

// The least scaled value of `symbol_class`, from 1 to 15.
constexpr Word get_class_base(std::size_t symbol_class) {
  const auto index = static_cast<Word>(symbol_class - 1);
  return index < 2 ? index : (2 + index % 2) << get_offset_bits(symbol_class);
}

// A prefix code over the classes. Shapes are those of common distributions; the encoder selects
// one.
struct CodeShape {
  std::array<std::uint8_t, kClassCount> lengths;  // 0 for a class that this shape escapes.
  std::array<Word, kClassCount> prefixes;         // Each shifted left by 8, plus its length.
  Word zero_offset;                               // 1 if the shape has the zero class, else 0.
  Word scaled_limit;                              // Scaled values from this one on are escaped.
};

inline constexpr std::size_t kShapeCount = 42;
extern const std::array<CodeShape, kShapeCount> kCodeShapes;

enum class Usage : std::uint8_t {
  kConstant,  // The symbol is always 0, and is not written.
  kRare,      // Written only if a bit at the start of the record says that a rare symbol is not 0.
  kFrequent,
};

// Predicts a value as `bias + regressor * slope / 2^slope_shift`.
struct Predictor {
  std::int32_t bias = 0;
  std::int16_t slope = 0;
  std::uint8_t slope_shift = 0;

  [[nodiscard]] Word get_rounding() const { return Word{1} << slope_shift >> 1; }
  [[nodiscard]] Word predict(Word regressor) const {
    const auto product =
        static_cast<std::int32_t>(regressor * static_cast<Word>(slope) + get_rounding());
    return static_cast<Word>(bias) + static_cast<Word>(product >> slope_shift);
  }
  bool operator==(const Predictor&) const = default;
};

// The default suits a value about which nothing is known.
struct ValueCode {
  Predictor predictor;
  Usage usage = Usage::kRare;
  std::uint8_t shape = 0;
  std::uint8_t scale = 2;

  bool operator==(const ValueCode&) const = default;
};

inline Word to_symbol(Word remainder, Word value_mask) {
  return static_cast<Word>(encode_zigzag(extend_sign(remainder, value_mask)));
}

}  // namespace tickwire
