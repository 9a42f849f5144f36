#include "node/capacity/match_demand.h"

#include <algorithm>

namespace tickwire {
namespace {

// For this long, the empty seats of a new match count as load.
constexpr Duration kSeatPromiseDuration = 60s;

}  // namespace

HostedMatch* find_replica(const HostedMatches& matches, ReplicaId id) {
  const auto match = std::ranges::find(matches, id, &HostedMatch::get_id);
  return match == matches.end() ? nullptr : match->get();
}

std::size_t count_seats_when_leading(const HostedMatch& match) {
  return std::max(match.count_replicated_sessions(),
                  match.get_age() < kSeatPromiseDuration ? match.get_spec().player_capacity : 0);
}

std::size_t count_promised_seats(const HostedMatch& match) {
  return match.is_primary() || match.get_replica().is_candidate() ? count_seats_when_leading(match)
                                                                  : 0;
}

WorkerDemand sum_demand(const HostedMatches& matches) {
  WorkerDemand demand;
  for (const auto& match : matches) {
    if (!match->is_active()) {
      continue;
    }
    const int tick_rate = match->get_spec().tick_rate;
    demand.current.add_replica(tick_rate, match->count_sessions());
    demand.promised.add_replica(tick_rate, count_promised_seats(*match));
  }
  return demand;
}

}  // namespace tickwire
