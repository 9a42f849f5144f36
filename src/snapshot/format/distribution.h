// The distributions of prediction errors, which are symmetric around zero.
//
// An error is a token and raw bits. Tokens 0 to 3 are the magnitudes 0 to 3, and later tokens cover
// half an octave each. The raw bits are the sign, and then the offset within the token.
#pragma once

#include <array>

#include "snapshot/format/codec_plan.h"

namespace tickwire {

inline constexpr unsigned kTokenCount = 63;
inline constexpr unsigned kFrequencyBits = 15;

constexpr unsigned get_offset_bits(unsigned token) { return std::max(token / 2, 1U) - 1; }
constexpr unsigned get_raw_bits(unsigned token) {
  return get_offset_bits(token) + std::min(token, 1U);
}
constexpr Word get_first_magnitude(unsigned token) {
  return (token - 2 * get_offset_bits(token)) << get_offset_bits(token);
}
// Requires `magnitude <= 2^31`.
constexpr unsigned to_token(Word magnitude) {
  const auto offset_bits = static_cast<unsigned>(30 - std::countl_zero(magnitude | 2));
  return 2 * offset_bits + (magnitude >> offset_bits);
}
constexpr Word get_magnitude(std::int32_t value) {
  return value < 0 ? 0 - static_cast<Word>(value) : static_cast<Word>(value);
}

// A curve distributes the magnitudes above zero. Its index is `scale * kShapeCount + shape`.
enum CurveShape : std::uint8_t { kUniform, kNormal, kLaplace, kInverseSquare, kInverse };
inline constexpr unsigned kShapeCount = 5;
inline constexpr unsigned kScaleCount = 64;  // In half octaves.
inline constexpr unsigned kCurveCount = kScaleCount * kShapeCount;

// Entry `t` is the share of tokens 1 to `t - 1`, in units of 2^-kFrequencyBits.
using Curve = std::array<std::uint16_t, kTokenCount + 1>;
using CurveTable = std::array<Curve, kCurveCount>;

// The curves are part of the wire format. Integer arithmetic makes them equal on all platforms.
[[nodiscard]] const CurveTable& get_curves();

inline constexpr std::array<std::uint16_t, 32> kZeroFrequencies{
    1,     16,    64,    128,   256,   512,   768,   1024,  1536,  2048,  3072,
    4096,  5632,  7168,  9216,  11264, 13824, 16384, 18944, 21504, 23552, 25600,
    27136, 28672, 29696, 30720, 31488, 32000, 32384, 32576, 32672, 32704};

// The default suits a value about which nothing is known.
struct Distribution {
  std::uint16_t zero_frequency = 16384;  // One of kZeroFrequencies.
  std::uint16_t curve = 10 * kShapeCount + kInverse;

  // Returns the units that the curve distributes.
  [[nodiscard]] Word get_curve_share() const {
    return (1U << kFrequencyBits) - kTokenCount - zero_frequency;
  }
  // Returns the summed frequency of the tokens up to `token`. Each has a frequency of at least 1.
  [[nodiscard]] Word get_token_end(const CurveTable& curves, unsigned token) const {
    const Word share = get_curve_share();
    return zero_frequency + token + (curves[curve][token + 1] * share >> kFrequencyBits);
  }
  [[nodiscard]] Word get_token_start(const CurveTable& curves, unsigned token) const {
    const Word share = get_curve_share();
    return (zero_frequency + token - 1 + (curves[curve][token] * share >> kFrequencyBits)) &
           (0 - std::min(token, 1U));
  }
};

}  // namespace tickwire
