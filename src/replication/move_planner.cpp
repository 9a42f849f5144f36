#include "replication/move_planner.h"

#include <algorithm>
#include <tuple>

namespace tickwire::replication {
namespace {

constexpr Duration kMaxReleaseDelay = 50ms;  // Half of the bound on view lag.
// The handovers of one drain all see the same loads, so a random term up to this size spreads them
// over standbys of similar load.
constexpr std::uint64_t kLoadSpreadPermille = 200;

int get_probing_percent(const StandbyObservation& standby) {
  return standby.health.is_lagging ? 0 : standby.health.probing_percent;
}

bool has_slow_probes(const StandbyObservation& standby) { return standby.health.has_slow_probes; }

bool is_behind(const StandbyObservation& standby) { return standby.health.rank.is_behind; }

bool is_degraded_or_full(const StandbyObservation& standby) {
  return standby.health.rank.is_degraded() || standby.health.rank.get_load() >= 1;
}

// A standby that is leaving can lead too: it serves the clients until it has another successor.
bool can_succeed(const StandbyObservation& standby, HandoverReason reason) {
  const StandbyHealth& health = standby.health;
  if (is_outdated(health.game_readiness) || health.diverged_tick != 0 || health.is_catching_up ||
      (reason == HandoverReason::kSlowRestore &&
       health.game_readiness != GameReadiness::kCurrent)) {
    return false;
  }
  return is_game_unusable(reason) ||
         (standby.is_known_to_clients && !health.is_lagging && !standby.is_blocking &&
          (!health.is_draining || get_probing_percent(standby) > kMajorityPercent));
}

std::optional<HandoverReason> select_reason(const MoveInput& input) {
  if (input.suspect == Suspect::kPrimary && !(input.fault && is_game_unusable(*input.fault))) {
    return HandoverReason::kClientsUnreachable;
  }
  return input.fault || !input.request ? input.fault : input.request->reason;
}

}  // namespace

Attribution attribute_outcome(const OutcomeObservation& outcome,
                              std::span<const StandbyObservation> standbys) {
  int probing_percent = 0;
  for (const StandbyObservation& standby : standbys) {
    if (outcome.counts_probes) {
      probing_percent = std::max(probing_percent, get_probing_percent(standby));
    }
  }
  const bool is_late = outcome.release_delay > kMaxReleaseDelay;
  // With two standbys, a release waits only for the faster one.
  const bool has_one_standby = standbys.size() == 1;
  // Both ends of a slow link can find themselves slow, and would exchange their roles repeatedly.
  if (has_one_standby && is_late &&
      (outcome.is_slow ? standbys.front().has_just_handed_over
                       : standbys.front().health.rank.is_slow)) {
    return {Suspect::kStandby, /*is_confirmed=*/true};
  }
  // This worker, or standbys that delay the release, explain the probes, and a move would only add
  // to their work. The balancer moves matches to a worker that has room.
  if (outcome.receives_clients &&
      (outcome.is_behind ||
       (is_late && !standbys.empty() && std::ranges::all_of(standbys, is_behind)))) {
    return {has_one_standby && !outcome.is_behind && outcome.release_delay >= outcome.stall_timeout
                ? Suspect::kStandby
                : Suspect::kNone};
  }
  // The worker's own network works, so the cause is probably at the clients or in a CPU. That
  // justifies one move, to a healthy worker with room.
  if (outcome.reaches_clients && !outcome.has_lost_route && !outcome.has_local_queue &&
      !(has_one_standby && is_late) &&
      (outcome.has_just_moved || std::ranges::all_of(standbys, is_degraded_or_full))) {
    return {};
  }
  // One slow probe is weak evidence, because the peers may not have measured a common delay yet.
  // With one standby, it cannot even tell the two machines apart.
  const bool has_slow_link = !has_one_standby && outcome.has_slow_probes &&
                             outcome.has_local_queue &&
                             !std::ranges::all_of(standbys, has_slow_probes);
  const bool is_starving = probing_percent > kMinorityPercent;
  if ((outcome.is_slow && (is_late || is_starving)) || (has_slow_link && is_starving) ||
      (!outcome.receives_clients && probing_percent > kMajorityPercent)) {
    return {Suspect::kPrimary, /*is_confirmed=*/true};
  }
  if (has_slow_link && is_late) {
    return {Suspect::kPrimary};
  }
  if (has_one_standby &&
      (outcome.release_delay >= outcome.stall_timeout ||
       (is_late && has_slow_probes(standbys.front()) && !outcome.has_slow_probes))) {
    return {Suspect::kStandby};
  }
  return {probing_percent > kMajorityPercent ? Suspect::kPrimary : Suspect::kNone};
}

bool is_ready_successor(const StandbyObservation& standby, HandoverReason reason) {
  return standby.is_responsive && can_succeed(standby, reason);
}

MovePlan plan_move(const MoveInput& input) {
  MovePlan plan{.reason = select_reason(input),
                .replaces_standby = input.suspect == Suspect::kStandby};
  if (!plan.reason) {
    return plan;
  }
  const HandoverReason reason = *plan.reason;
  const bool is_requested = input.request && input.request->reason == reason;
  std::tuple<bool, bool, bool, bool, bool, bool, bool, std::uint64_t> lowest_rank;
  for (const StandbyObservation& standby : input.standbys) {
    const StandbyHealth& health = standby.health;
    // Another standby may replace the requested successor, which a congested link may not reach.
    const bool is_alternative = is_requested && standby.id != input.request->successor_id;
    if (!can_succeed(standby, reason) ||
        (is_alternative && (reason != HandoverReason::kSlowMachine || health.rank.is_slow))) {
      continue;
    }
    plan.allows_takeover =
        reason == HandoverReason::kClientsUnreachable || reason == HandoverReason::kSlowMachine;
    const std::tuple rank(is_alternative, get_probing_percent(standby) <= kMajorityPercent,
                          !health.has_client_route, health.is_draining, standby.lacks_history,
                          health.rank.is_degraded(), health.is_missing_clients,
                          health.rank.load_permille + standby.random_bits % kLoadSpreadPermille);
    if (standby.is_responsive && (plan.successor_id == 0 || rank < lowest_rank)) {
      plan.successor_id = standby.id;
      lowest_rank = rank;
    }
  }
  return plan;
}

}  // namespace tickwire::replication
