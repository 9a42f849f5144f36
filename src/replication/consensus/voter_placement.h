// How many voters a match should have, and in which zones.
#pragma once

#include "replication/replica_host.h"

namespace tickwire {

// Returns 1 without standbys. Otherwise it is 5 with five machines, unless there are three zones
// and one of them would have a majority, and else 3, or 2 with fewer than three machines.
[[nodiscard]] int get_desired_voter_count(int standby_count, const ZoneSizes& zone_sizes);

// Returns how many of `voter_count` voters one zone may have.
[[nodiscard]] int get_zone_voter_limit(int voter_count, const ZoneSizes& zone_sizes);

[[nodiscard]] ZoneSizes count_voters_by_zone(const ReplicaConfiguration& config);

// Removes the witnesses that share a machine with an earlier voter. While there are more than
// `max_voter_count` voters, it then removes the last witness of the zones with the most voters.
void remove_surplus_witnesses(ReplicaConfiguration& config, int max_voter_count);

}  // namespace tickwire
