#include "snapshot/format/distribution.h"

namespace tickwire {
namespace {

constexpr unsigned kFractionBits = 24;
constexpr std::uint64_t kOne = std::uint64_t{1} << kFractionBits;

// Returns (1 + x / 2^doubling_count)^(-2^doubling_count), which approaches e^-x.
std::uint64_t compute_decay(std::uint64_t x, unsigned doubling_count) {
  std::uint64_t result = kOne * kOne / (kOne + (x >> doubling_count));
  for (unsigned count = 0; count < doubling_count; ++count) {
    result = result * result >> kFractionBits;
  }
  return result;
}

// Returns the share of the magnitudes that exceed `x` times the scale. Both are fixed-point.
std::uint64_t compute_survival(CurveShape shape, std::uint64_t x) {
  const std::uint64_t limited = std::min(x, 64 * kOne);
  switch (shape) {
    case kUniform:
      return kOne - std::min(x / 2, kOne);
    case kNormal:
      return compute_decay(limited * 4 / 5 + (limited * limited >> kFractionBits) * 3 / 8, 5);
    case kLaplace:
      return compute_decay(x, 4);
    case kInverseSquare:
      return compute_decay(x, 1);
    default:
      return compute_decay(x, 0);
  }
}

Curve make_curve(CurveShape shape, unsigned scale) {
  // In quarters: 2, 3, 4, 6, 8 and so on.
  const std::uint64_t scale_quarters = std::uint64_t{2 + scale % 2} << (scale / 2);
  Curve curve{};
  for (unsigned token = 2; token < kTokenCount; ++token) {
    const std::uint64_t x = 4 * kOne * (get_first_magnitude(token) - 1) / scale_quarters;
    curve[token] =
        std::max(curve[token - 1], static_cast<std::uint16_t>((kOne - compute_survival(shape, x)) >>
                                                              (kFractionBits - kFrequencyBits)));
  }
  curve[kTokenCount] = 1U << kFrequencyBits;
  return curve;
}

}  // namespace

const CurveTable& get_curves() {
  alignas(64) static const CurveTable curves = [] {
    CurveTable result;
    for (unsigned index = 0; index < kCurveCount; ++index) {
      result[index] = make_curve(static_cast<CurveShape>(index % kShapeCount), index / kShapeCount);
    }
    return result;
  }();
  return curves;
}

}  // namespace tickwire
