#include "replication/consensus/voter_placement.h"

#include <algorithm>
#include <limits>
#include <set>
#include <utility>

namespace tickwire {

namespace {

// A primary releases nothing without a standby.
constexpr int kMinReplicaCount = 2;

int count_machines(const ZoneSizes& sizes, int limit_per_zone = std::numeric_limits<int>::max()) {
  int count = 0;
  for (const auto& [zone, size] : sizes) {
    count += std::min(size, limit_per_zone);
  }
  return count;
}

// True if no zone needs a majority of `voter_count` voters, and each leaves enough replicas.
bool can_spread_voters(const ClusterLayout& layout, int voter_count, int standby_count) {
  const int zone_limit = voter_count / 2;
  const int host_count = count_machines(layout.replica_machines);
  return count_machines(layout.voter_machines, zone_limit) >= voter_count &&
         count_machines(layout.replica_machines, zone_limit) > standby_count &&
         std::ranges::all_of(layout.replica_machines, [&](const auto& zone) {
           return host_count - zone.second >= kMinReplicaCount;
         });
}

}  // namespace

LayoutTolerance compute_layout_tolerance(const ClusterLayout& layout, int standby_count,
                                         int failure_tolerance) {
  if (standby_count == 0) {
    return {};
  }
  const int machine_count = count_machines(layout.voter_machines);
  // Three voters in three zones survive a zone, where five would give one zone a majority.
  const bool prefers_three_voters = failure_tolerance == 1 &&
                                    can_spread_voters(layout, 3, standby_count) &&
                                    !can_spread_voters(layout, kMaxVoterCount, standby_count);
  const int voter_count = machine_count >= kMaxVoterCount && !prefers_three_voters
                              ? kMaxVoterCount
                              : std::clamp(machine_count, 2, 3);
  const int spare_host_count = count_machines(layout.replica_machines) - kMinReplicaCount;
  return {.voter_count = voter_count,
          .machine_count =
              std::clamp(spare_host_count, 0, std::min(failure_tolerance, (voter_count - 1) / 2)),
          .tolerates_zone_loss =
              voter_count > 2 && can_spread_voters(layout, voter_count, standby_count)};
}

bool survives_zone_loss(const ReplicaConfiguration& config, int failure_tolerance) {
  return std::ranges::all_of(count_voters_by_zone(config), [&](const auto& zone) {
    const auto survives = [&](const VoterEndpoint& voter) {
      return voter.worker.zone != zone.first;
    };
    const std::size_t standby_count = std::ranges::count_if(config.standbys, survives);
    const bool has_primary = survives(config.primary);
    // Rule D2: a takeover needs every standby, unless rule D4 applies.
    return (has_primary || failure_tolerance > 1 || standby_count == config.standbys.size()) &&
           config.is_quorum(standby_count + (has_primary ? 1 : 0),
                            std::ranges::count_if(config.witnesses, survives));
  });
}

// With fewer than three zones, one of them has a majority in any case.
int get_zone_voter_limit(int voter_count, const ZoneSizes& zone_sizes) {
  return zone_sizes.size() >= 3 ? voter_count / 2 : voter_count;
}

ZoneSizes count_voters_by_zone(const ReplicaConfiguration& config) {
  ZoneSizes counts;
  for (const VoterEndpoint& voter : config.list_voters()) {
    ++counts[voter.worker.zone];
  }
  return counts;
}

void remove_surplus_witnesses(ReplicaConfiguration& config, int max_voter_count) {
  std::set<std::string> machines{config.primary.worker.machine};
  for (const ReplicaEndpoint& standby : config.standbys) {
    machines.insert(standby.worker.machine);
  }
  std::vector<VoterEndpoint>& witnesses = config.witnesses;
  for (VoterEndpoint& witness : std::exchange(witnesses, {})) {
    if (machines.insert(witness.worker.machine).second) {
      witnesses.push_back(std::move(witness));
    }
  }
  while (!witnesses.empty() && std::cmp_greater(config.count_voters(), max_voter_count)) {
    const ZoneSizes counts = count_voters_by_zone(config);
    const auto surplus = std::ranges::max_element(
        witnesses.rbegin(), witnesses.rend(), {},
        [&](const VoterEndpoint& witness) { return counts.at(witness.worker.zone); });
    witnesses.erase(std::prev(surplus.base()));
  }
}

}  // namespace tickwire
