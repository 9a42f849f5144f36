#include "node/placement/placement_calls.h"

#include <cmath>

#include "match/match_id.h"

namespace tickwire {
namespace {

// The weight of a worker's own traffic. The rest is that of its machine's mean.
constexpr double kOwnTrafficWeight = 0.25;
constexpr double kScorePerExcessLoad = 200;

}  // namespace

// A match without players still sends frames to its standbys.
double estimate_traffic(const MatchSpec& spec, std::size_t seat_count) {
  return static_cast<double>(seat_count + 1) * std::max(spec.tick_rate, kMinTickRate);
}

double compute_placement_score(const ReplicaDescription& replica, const DirectoryClient& directory,
                               double correlated_traffic, double load) {
  const auto role = replica.is_primary ? &HostedTraffic::as_primary : &HostedTraffic::as_standby;
  const double hosted_traffic = std::lerp(directory.get_mean_traffic().*role,
                                          directory.get_own_traffic().*role, kOwnTrafficWeight);
  // The primary of a match with a chosen id must register it in the store.
  const bool cannot_register = replica.is_primary && !directory.is_store_available() &&
                               !is_generated_match_id(replica.spec.match_id);
  return (hosted_traffic + correlated_traffic) /
             estimate_traffic(replica.spec, replica.spec.player_capacity) +
         kScorePerExcessLoad * std::max(load - kMaxIgnoredLoad, 0.0) +
         (cannot_register ? kLastResortScore : 0);
}

}  // namespace tickwire
