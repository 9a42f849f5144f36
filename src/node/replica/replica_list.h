// The replicas on one worker.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "node/replica/hosted_match.h"

namespace tickwire {

using HostedMatches = std::vector<std::unique_ptr<HostedMatch>>;

[[nodiscard]] inline HostedMatch* find_replica(const HostedMatches& matches, ReplicaId id) {
  const auto match = std::ranges::find(matches, id, &HostedMatch::get_id);
  return match == matches.end() ? nullptr : match->get();
}

}  // namespace tickwire
