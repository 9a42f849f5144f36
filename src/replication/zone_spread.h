// Whether the replicas of a match are in different zones.
#pragma once

#include <algorithm>

#include "replication/match_config.h"

namespace tickwire::replication {

// Returns a standby that is in the zone of the primary or of an earlier standby, or nullptr.
inline const ReplicaEndpoint* find_standby_in_shared_zone(const MatchConfig& config) {
  for (auto standby = config.standbys.begin(); standby != config.standbys.end(); ++standby) {
    const auto is_in_zone = [&](const ReplicaEndpoint& other) {
      return other.worker.zone == standby->worker.zone;
    };
    if (is_in_zone(config.primary) || std::any_of(config.standbys.begin(), standby, is_in_zone)) {
      return &*standby;
    }
  }
  return nullptr;
}

// True if `config` would have one more zone, or one standby fewer in the primary's, with `learner`
// instead of the standby in a shared zone.
inline bool improves_zone_spread(const MatchConfig& config, const ReplicaEndpoint& learner) {
  const auto is_in_zone = [&](const ReplicaEndpoint& member) {
    return member.worker.zone == learner.worker.zone;
  };
  const ReplicaEndpoint* const displaced = find_standby_in_shared_zone(config);
  return displaced != nullptr && !is_in_zone(config.primary) &&
         (displaced->worker.zone == config.primary.worker.zone ||
          std::ranges::none_of(config.standbys, is_in_zone));
}

}  // namespace tickwire::replication
