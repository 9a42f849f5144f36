// How many voters a match should have, and in which zones.
#pragma once

#include "replication/replica_host.h"

namespace tickwire {

// What a cluster lets a match survive that has all its voters.
struct LayoutTolerance {
  int voter_count = 1;  // That the match should have.
  // It plays on if this many machines fail together. At most the match's `failure_tolerance`.
  int machine_count = 0;
  bool tolerates_zone_loss = false;  // It plays on without any one zone.
};

// Placement, `is_degraded`, the admission of a creation and `doctor` all follow this function.
[[nodiscard]] LayoutTolerance compute_layout_tolerance(const ClusterLayout& layout,
                                                       int standby_count, int failure_tolerance);

// True if the voters of `config` keep a quorum, and a replica that may lead, without any one zone.
[[nodiscard]] bool survives_zone_loss(const ReplicaConfiguration& config, int failure_tolerance);

// Returns how many of `voter_count` voters one zone may have.
[[nodiscard]] int get_zone_voter_limit(int voter_count, const ZoneSizes& zone_sizes);

[[nodiscard]] ZoneSizes count_voters_by_zone(const ReplicaConfiguration& config);

// Removes the witnesses that share a machine with an earlier voter. While there are more than
// `max_voter_count` voters, it then removes the last witness of the zones with the most voters.
void remove_surplus_witnesses(ReplicaConfiguration& config, int max_voter_count);

}  // namespace tickwire
