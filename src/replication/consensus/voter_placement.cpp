#include "replication/consensus/voter_placement.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tickwire {

int get_desired_voter_count(int standby_count, const ZoneSizes& zone_sizes) {
  int machine_count = 0;
  int usable_count = 0;
  for (const auto& [zone, size] : zone_sizes) {
    machine_count += size;
    usable_count += std::min(size, get_zone_voter_limit(kMaxVoterCount, zone_sizes));
  }
  if (standby_count == 0) {
    return 1;
  }
  return usable_count >= kMaxVoterCount ? kMaxVoterCount : std::clamp(machine_count, 2, 3);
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
