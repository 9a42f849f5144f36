#include "node/sessions/path_comparison.h"

#include <cmath>

namespace tickwire {
namespace {

// A snapshot that takes over a tick longer than the next one is useful only if that is lost.
constexpr Duration kMaxRoundTripDifference = 50ms;
// Exceeds the noise of two estimates on links with 10% outages.
constexpr double kMaxLossRateDifference = 0.25;

}  // namespace

bool is_much_worse(const LinkState& path, const LinkState& other) {
  if (path.flow != other.flow) {
    return path.flow > other.flow;
  }
  if (path.flow >= LinkFlow::kSilent) {
    return false;
  }
  if (std::abs(path.loss_rate - other.loss_rate) > kMaxLossRateDifference) {
    return path.loss_rate > other.loss_rate;
  }
  if ((path.kind == LinkKind::kStalling) != (other.kind == LinkKind::kStalling)) {
    return path.kind == LinkKind::kStalling;
  }
  return other.round_trip_time > 0s &&
         path.round_trip_time > other.round_trip_time + kMaxRoundTripDifference;
}

}  // namespace tickwire
