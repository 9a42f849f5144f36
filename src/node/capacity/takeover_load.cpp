#include "node/capacity/takeover_load.h"

#include <algorithm>

namespace tickwire {

TakeoverLoad::TakeoverLoad(const HostedMatches& matches, const LoadController& load,
                           const WorkerDirectory& directory, Seats seats)
    : load_(load), machine_count_(directory.count_sampled_machines()) {
  for (const auto& match : matches) {
    if (!match->is_active() || match->is_primary() || match->get_replica().is_candidate()) {
      continue;
    }
    const MatchSpec& spec = match->get_spec();
    const std::vector<ReplicaEndpoint>& standbys = match->get_replica().get_config().standbys;
    if (!standbys.empty() && std::ssize(standbys) < spec.standby_count) {
      continue;  // The match is using the slack already.
    }
    add_sessions(shares_[match->get_primary_machine()], spec,
                 seats == Seats::kPromised ? count_seats_when_leading(*match)
                                           : match->count_replicated_sessions(),
                 spec.standby_count > 1);
  }
}

void TakeoverLoad::add_standby(const ReplicaDescription& standby) {
  add_sessions(shares_[standby.primary_machine], standby.spec, standby.spec.player_capacity,
               standby.spec.standby_count > 1);
}

void TakeoverLoad::add_expected_standbys(const MatchSpec& spec, int count) {
  for (int index = 0; index < count; ++index) {
    add_sessions(expected_share_, spec, spec.player_capacity, spec.standby_count > 1);
  }
}

void TakeoverLoad::add_sessions(MachineShare& share, const MatchSpec& spec,
                                std::size_t session_count, bool is_shared) const {
  Demand sessions;
  sessions.add_sessions(spec.tick_rate, session_count);
  const double load = load_.project_load(sessions, kMinSnapshotRate);
  if (is_shared) {
    share.shared_load += load;
    share.max_shared_load = std::max(share.max_shared_load, load);
  } else {
    share.certain_load += load;
  }
  if (spec.standby_count == 1) {
    // The failed machine has as many standbys as primaries, and each such match needs a new one.
    share.certain_load +=
        load_.project_load({.replica_ticks = 2.0 * spec.tick_rate}, kMinSnapshotRate);
  }
}

// The less loaded standby takes over, so each gets half, and one of them the odd match.
double TakeoverLoad::get_max_load() const {
  if (machine_count_ == 1 || machine_count_ == 2) {
    return 0;  // A match needs two machines to play, so no takeover would help.
  }
  double max_load = expected_share_.max_shared_load / 2;
  for (const auto& [machine, share] : shares_) {
    max_load =
        std::max(max_load, share.certain_load + (share.shared_load + share.max_shared_load) / 2);
  }
  const auto other_machine_count =
      static_cast<double>(std::max<std::size_t>(machine_count_, 3) - 1);
  return max_load +
         (expected_share_.certain_load + expected_share_.shared_load / 2) / other_machine_count;
}

}  // namespace tickwire
