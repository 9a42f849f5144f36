// The bits that the distributions of format/distribution.h take, for fitting.
#pragma once

#include "snapshot/format/distribution.h"

namespace tickwire {

struct TokenCosts {
  // By token and curve: the bits of a token above zero, without those of the zero frequency.
  std::array<std::array<float, kCurveCount>, kTokenCount> token_bits{};
  // By index in kZeroFrequencies.
  std::array<double, kZeroFrequencies.size()> zero_bits{};
  std::array<double, kZeroFrequencies.size()> nonzero_bits{};
};

[[nodiscard]] const TokenCosts& get_token_costs();

}  // namespace tickwire
