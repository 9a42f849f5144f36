#include "transport/estimation/parity_policy.h"

#include <algorithm>
#include <cmath>

#include "snapshot/fragments.h"

namespace tickwire {
namespace {

// A share of split snapshots that is too small to matter to view lag.
constexpr double kToleratedFailureRate = 0.09;
// Above this, more parity would add more load than protection.
constexpr double kMaxShardLossRate = 0.3;

}  // namespace

double compute_failure_rate(std::size_t data_count, std::size_t parity_count, double loss_rate) {
  const auto shard_count = static_cast<double>(data_count + parity_count);
  double probability = std::pow(1 - loss_rate, shard_count);
  double success_rate = probability;
  for (std::size_t lost_count = 1; lost_count <= parity_count; ++lost_count) {
    const auto lost = static_cast<double>(lost_count);
    probability *= (shard_count - lost + 1) / lost * loss_rate / (1 - loss_rate);
    success_rate += probability;
  }
  return 1 - success_rate;
}

std::size_t choose_parity_count(std::size_t data_count, double shard_loss_rate) {
  const double loss_rate = std::min(shard_loss_rate, kMaxShardLossRate);
  const double target = std::max(loss_rate, kToleratedFailureRate);
  if (static_cast<double>(data_count) * loss_rate <= target) {
    return 0;
  }
  std::size_t parity_count = 0;
  while (parity_count < kMaxParityShardCount &&
         compute_failure_rate(data_count, parity_count, loss_rate) > target) {
    ++parity_count;
  }
  return parity_count;
}

}  // namespace tickwire
