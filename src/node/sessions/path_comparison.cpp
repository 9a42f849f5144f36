#include "node/sessions/path_comparison.h"

#include <cmath>

namespace tickwire {
namespace {

// A snapshot that takes over a tick longer than the next one is useful only if that is lost.
constexpr Duration kMaxRoundTripDifference = 50ms;
// Exceeds the noise of two estimates on links with 10% outages.
constexpr double kMaxLossRateDifference = 0.25;
constexpr double kMaxRateFactor = 4;
constexpr Duration kMinRestartGain = 500ms;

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

bool is_much_faster(const LinkState& path, const LinkState& other) {
  return path.rate > kMaxRateFactor * other.rate;
}

bool is_transfer_much_slower(const LinkState& path, const LinkState& other,
                             std::size_t payload_size, std::size_t extra_shard_count) {
  const std::size_t byte_count =
      (path.last_shard_packet + extra_shard_count - path.reported_packet) * path.max_shard_size;
  return other.flow == LinkFlow::kClear &&
         get_transfer_time(byte_count, path.rate) >
             get_transfer_time(payload_size, other.rate) + kMinRestartGain;
}

}  // namespace tickwire
