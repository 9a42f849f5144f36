// What the replicas on a worker demand of it, now and once their promises come due.
#pragma once

#include <memory>
#include <vector>

#include "node/replica/hosted_match.h"

namespace tickwire {

using HostedMatches = std::vector<std::unique_ptr<HostedMatch>>;

struct WorkerDemand {
  Demand current;
  Demand promised;  // Adds the seats of new matches whose players have not joined yet.
};

[[nodiscard]] HostedMatch* find_replica(const HostedMatches& matches, ReplicaId id);

// Returns the match's sessions, or its player capacity while it is new.
[[nodiscard]] std::size_t count_seats_when_leading(const HostedMatch& match);
// The same for a primary or a candidate, and 0 for a standby.
[[nodiscard]] std::size_t count_promised_seats(const HostedMatch& match);

// A takeover counts as soon as it has been claimed.
[[nodiscard]] WorkerDemand sum_demand(const HostedMatches& matches);

}  // namespace tickwire
