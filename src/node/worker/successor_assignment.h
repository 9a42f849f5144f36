// Gathers the inputs of the successor planner on one worker, and passes its plan to the primaries.
#pragma once

#include "node/worker/match_demand.h"

namespace tickwire {

void assign_successors(const HostedMatches& matches, const UnitCosts& costs, TimePoint now);

}  // namespace tickwire
