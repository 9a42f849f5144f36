#include "snapshot/encoder/token_costs.h"

#include <cmath>

namespace tickwire {

const TokenCosts& get_token_costs() {
  static const TokenCosts costs = [] {
    TokenCosts result;
    for (unsigned token = 1; token < kTokenCount; ++token) {
      for (unsigned curve = 0; curve < kCurveCount; ++curve) {
        const Curve& shares = get_curves()[curve];
        result.token_bits[token][curve] =
            static_cast<float>(kFrequencyBits - std::log2(shares[token + 1] - shares[token] + 1));
      }
    }
    for (std::size_t index = 0; index < kZeroFrequencies.size(); ++index) {
      const double probability = kZeroFrequencies[index] / double{1 << kFrequencyBits};
      result.zero_bits[index] = -std::log2(probability);
      result.nonzero_bits[index] = -std::log2(1 - probability);
    }
    return result;
  }();
  return costs;
}

}  // namespace tickwire
