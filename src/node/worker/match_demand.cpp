#include "node/worker/match_demand.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace tickwire {
namespace {

// For this long, the empty seats of a new match count as load.
constexpr Duration kEmptySeatDuration = 60s;

bool is_leading(const HostedMatch& match) {
  return match.is_primary() || match.get_replica().is_candidate();
}

// During a burst of creations, each worker will soon host standbys of the other workers' new
// primaries. It estimates their number as that of the standbys that its own primaries still need.
struct ExpectedStandbys {
  double tick_count = 0;
  Demand primaries;  // Of the matches that they will belong to.
};

ExpectedStandbys estimate_expected_standbys(const HostedMatches& matches) {
  double missing_tick_count = 0;
  double unplaced_tick_count = 0;
  Demand new_primaries;
  for (const auto& match : matches) {
    const MatchSpec& spec = match->get_spec();
    if (match->is_active()) {
      missing_tick_count += spec.tick_rate * (is_leading(*match) ? spec.standby_count : -1);
    }
    if (match->get_replica().get_role() == ReplicaRole::kCreating) {
      unplaced_tick_count += spec.tick_rate * spec.standby_count;
      new_primaries.add_primary(spec.tick_rate, spec.player_capacity);
    }
  }
  ExpectedStandbys expected{.tick_count = std::clamp(missing_tick_count, 0.0, unplaced_tick_count)};
  if (expected.tick_count > 0) {
    expected.primaries.add_demand(new_primaries, expected.tick_count / unplaced_tick_count);
  }
  return expected;
}

// Returns the demand that the failure of one other machine would add to this worker, for the
// machine where it is largest. Each standby of a match is equally likely to take over, and the
// result is rounded up to whole matches of the mean size.
Demand estimate_takeovers(const HostedMatches& matches, SeatCounting seats,
                          std::size_t machine_count) {
  Demand takeovers;
  if (machine_count == 1 || machine_count == 2) {
    return takeovers;  // A match needs two machines to play, so no takeover would help.
  }
  Demand promotions;
  double standby_count = 0;
  std::map<std::string_view, double> shares;  // By machine.
  double max_share = 0;
  for (const auto& match : matches) {
    if (!match->is_active()) {
      continue;
    }
    const MatchSpec& spec = match->get_spec();
    if (!is_leading(*match)) {
      promotions.add_primary(spec.tick_rate, count_seats(*match, seats));
      ++standby_count;
      max_share = std::max(
          max_share, shares[match->get_primary_machine()] += 1.0 / std::max(spec.standby_count, 1));
    } else if (seats == SeatCounting::kOccupied &&
               (match->get_replica().get_term() > 1 || !match->is_primary())) {
      // This match came from another machine, so it occupies the reserve until it ends. New work
      // is admitted only with a complete reserve.
      Demand promotion;
      promotion.add_primary(spec.tick_rate, count_seats(*match, seats));
      takeovers.add_demand(promotion, -1);
    }
  }
  if (seats == SeatCounting::kAdmitted && machine_count > 0) {
    takeovers.add_demand(estimate_expected_standbys(matches).primaries,
                         1 / static_cast<double>(machine_count - 1));
  }
  if (standby_count > 0) {
    takeovers.add_demand(promotions, std::ceil(max_share) / standby_count);
  }
  return takeovers;
}

}  // namespace

std::size_t count_seats(const HostedMatch& match, SeatCounting seats) {
  const bool counts_empty_seats =
      seats == SeatCounting::kAdmitted && match.get_age() < kEmptySeatDuration;
  return counts_empty_seats ? match.get_spec().player_capacity + match.count_spectator_sessions()
                            : match.count_replicated_sessions();
}

Demand get_promotion_demand(const HostedMatch& match, SeatCounting seats) {
  Demand demand;
  demand.add_primary(match.get_spec().tick_rate, count_seats(match, seats));
  demand.standby_ticks = -demand.primary_ticks;
  return demand;
}

Demand sum_demand(const HostedMatches& matches, SeatCounting seats) {
  Demand demand;
  for (const auto& match : matches) {
    if (!match->is_active()) {
      continue;
    }
    const MatchSpec& spec = match->get_spec();
    if (is_leading(*match)) {
      demand.add_primary(spec.tick_rate, count_seats(*match, seats));
    } else {
      demand.add_standby(spec.tick_rate);
    }
  }
  // If all workers were full of primaries before their standbys arrive, every creation would fail.
  if (seats == SeatCounting::kAdmitted) {
    demand.standby_ticks += estimate_expected_standbys(matches).tick_count;
  }
  return demand;
}

Workload sum_workload(const HostedMatches& matches, SeatCounting seats, std::size_t machine_count) {
  return {sum_demand(matches, seats), estimate_takeovers(matches, seats, machine_count)};
}

}  // namespace tickwire
