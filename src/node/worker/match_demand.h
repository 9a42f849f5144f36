// What the replicas on a worker demand of it, now and once their promises come due.
#pragma once

#include "node/capacity/capacity_policy.h"
#include "node/replica/replica_list.h"

namespace tickwire {

enum class Seats : std::uint8_t {
  kOccupied,
  kPromised,  // Also the empty seats of a new match.
};

// Returns the sessions that `match` has, or would have, as primary.
[[nodiscard]] std::size_t count_seats(const HostedMatch& match, Seats seats);

// A takeover counts as soon as it has been claimed.
[[nodiscard]] Demand sum_demand(const HostedMatches& matches, Seats seats);

// `machine_count` is a lower bound for the cluster, or 0 if none is known.
[[nodiscard]] Workload sum_workload(const HostedMatches& matches, Seats seats,
                                    std::size_t machine_count);

}  // namespace tickwire
