// Sums the demand of a worker's replicas, with their occupied or with their admitted seats.
#pragma once

#include "node/capacity/capacity_policy.h"
#include "node/replica/replica_list.h"

namespace tickwire {

enum class SeatCounting : std::uint8_t {
  kOccupied,
  kAdmitted,  // Also the empty player seats of a new match.
};

// Returns the sessions that `match` has, or would have, as primary.
[[nodiscard]] std::size_t count_seats(const HostedMatch& match, SeatCounting seats);
// Returns the demand of `match` as a primary, minus its demand as a standby.
[[nodiscard]] Demand get_promotion_demand(const HostedMatch& match, SeatCounting seats);

// A takeover counts as soon as it has been claimed.
[[nodiscard]] Demand sum_demand(const HostedMatches& matches, SeatCounting seats);

// `machine_count` is a lower bound for the cluster, or 0 if none is known.
[[nodiscard]] Workload sum_workload(const HostedMatches& matches, SeatCounting seats,
                                    std::size_t machine_count);

}  // namespace tickwire
